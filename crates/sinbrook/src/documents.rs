//! The commands that issue documents, and those that list unsaved ones.

use anyhow::{anyhow, bail};
use clap::{Args, Subcommand};
use jiff::civil::Date;
use serde::Serialize;
use serde_json::{Value, json};
use sinbrook_client::ClientError;
use sinbrook_protocol::Amount;

use crate::action::{ActionArguments, PeerArguments, send_with_question};
use crate::listing::{ListArguments, format_cell};

#[derive(Subcommand)]
pub enum Command {
    /// Issue an invoice
    Invoice {
        #[command(flatten)]
        peer: PeerArguments,
        #[command(flatten)]
        document: DatedDocument,
        /// The date by which it is to be paid
        #[arg(long, value_name = "YYYY-MM-DD")]
        due_date: Option<Date>,
    },
    /// Issue a credit note
    CreditNote {
        #[command(flatten)]
        peer: PeerArguments,
        #[command(flatten)]
        document: DatedDocument,
        /// The invoice that it corrects
        #[arg(long, value_name = "NUMBER")]
        invoice: Option<String>,
        /// Issue it although the node has asked about it
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        limit: RaiseLimit,
    },
    /// Announce a bank payment to a supplier, which keeps its invoices out of set-offs
    AnnouncePayment(HoldArguments),
    /// Confirm a bank payment from a customer
    ConfirmPayment {
        #[command(flatten)]
        payment: HoldArguments,
        /// The customer did not announce it
        #[arg(long, requires = "amount")]
        unannounced: bool,
        /// The date on which the bank credited it
        #[arg(long, value_name = "YYYY-MM-DD")]
        value_date: Option<Date>,
        /// The id in `sinbrook transfers` of the transfer that it records, which gives the defaults
        #[arg(long, value_name = "ID")]
        transfer: Option<String>,
        /// Record it although the node has asked about it. With the source bank, book it at once, as for cash
        #[arg(long)]
        yes: bool,
        /// An earlier payment records this money: only end the announcement
        #[arg(long, conflicts_with = "yes")]
        duplicate: bool,
        #[command(flatten)]
        limit: RaiseLimit,
    },
    /// Approve a supplier's invoice that exceeded the daily approval limit, or an increase of it
    Approve {
        #[command(flatten)]
        invoice: ReleaseArguments,
        /// The most that may be set off of it. A second approval of an invoice needs this
        #[arg(long)]
        amount: Option<Amount>,
    },
    /// Keep all or part of a supplier's invoices, or of this firm's own, out of set-offs
    Dispute {
        #[command(flatten)]
        hold: HoldArguments,
        /// Whose invoices, if both firms have such: the other firm's (payable) or this firm's (receivable)
        #[arg(long, value_parser = ["payable", "receivable"])]
        direction: Option<String>,
    },
    /// End a dispute, or withdraw the announcement of a payment that was not sent
    Release(ReleaseArguments),
    /// List the documents that wait for their peer
    Outbox(ListArguments),
    /// List the queued documents that were refused later, newest first
    Refusals(ListArguments),
    /// Withdraw a queued document that was never sent
    Withdraw {
        #[command(flatten)]
        peer: PeerArguments,
        /// Its number or its id in `sinbrook outbox`
        number: String,
        /// Also if it may have been sent, as before a restart. It still becomes saved if the other firm got it
        #[arg(long)]
        force: bool,
    },
    /// Remove a refusal from the list
    Dismiss {
        /// Its id in `sinbrook refusals`
        id: u64,
        #[command(flatten)]
        action: ActionArguments,
    },
}

#[derive(Args, Serialize)]
pub struct DatedDocument {
    /// The document's number. Repeating a command with the same number is harmless
    number: String,
    /// The total, such as 1240.50
    amount: Amount,
    /// The date on the document
    #[arg(long, value_name = "YYYY-MM-DD")]
    issue_date: Option<Date>,
}

#[derive(Args, Serialize)]
pub struct HoldArguments {
    #[command(flatten)]
    #[serde(skip)]
    peer: PeerArguments,
    /// A reference that is new on this trustline, or that of the announcement to confirm
    #[arg(value_name = "REFERENCE")]
    number: String,
    /// An invoice that it covers; repeat the option for several
    #[arg(long = "invoice", value_name = "NUMBER")]
    invoices: Vec<String>,
    /// The default is the part of the invoices that is neither paid nor held, or the announced amount
    #[arg(long)]
    amount: Option<Amount>,
}

#[derive(Args, Serialize)]
pub struct ReleaseArguments {
    #[command(flatten)]
    #[serde(skip)]
    peer: PeerArguments,
    /// The number or reference
    number: String,
}

#[derive(Args, Default)]
pub struct RaiseLimit {
    /// If this firm would then owe more than its accepted limit, raise that limit
    #[arg(long)]
    pub raise_limit: bool,
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    let keep_limit = RaiseLimit::default();
    match command {
        Command::Invoice { peer, document, due_date } => {
            issue_document(&peer, &document, json!({"kind": "invoice", "due_date": due_date}), keep_limit)
        }
        Command::CreditNote { peer, document, invoice, yes, limit } => {
            let request = json!({"kind": "credit_note", "invoice": invoice, "decision": yes.then_some("record")});
            issue_document(&peer, &document, request, limit)
        }
        Command::AnnouncePayment(hold) => {
            issue_document(&hold.peer, &hold, json!({"kind": "announcement"}), keep_limit)
        }
        Command::ConfirmPayment { payment, unannounced, value_date, transfer, yes, duplicate, limit } => {
            let announcement = Some(&payment.number).filter(|_| !unannounced && transfer.is_none());
            let decision = yes.then_some("record").or(duplicate.then_some("duplicate"));
            let request = json!({
                "kind": "payment", "announcement": announcement, "value_date": value_date, "transfer": transfer,
                "decision": decision,
            });
            issue_document(&payment.peer, &payment, request, limit)
        }
        Command::Approve { invoice, amount } => {
            issue_document(&invoice.peer, &invoice, json!({"kind": "approval", "amount": amount}), keep_limit)
        }
        Command::Dispute { hold, direction } => {
            issue_document(&hold.peer, &hold, json!({"kind": "dispute", "direction": direction}), keep_limit)
        }
        Command::Release(release) => issue_document(&release.peer, &release, json!({"kind": "release"}), keep_limit),
        Command::Outbox(list) => {
            list.print_list("/v1/outbox", &(), &["id", "peer_name", "kind", "number", "amount", "reason"])
        }
        Command::Withdraw { peer, number, force } => withdraw_document(&peer, &number, force),
        Command::Dismiss { id, action } => {
            action.connection.connect()?.delete(&format!("/v1/refusals/{id}"))?;
            action.print_result(&json!({}), "The refusal is removed.")
        }
        Command::Refusals(list) => {
            list.print_list("/v1/refusals", &(), &["id", "refused_at", "peer_name", "kind", "number", "error/message"])
        }
    }
}

/// Posts the fields of `arguments` together with those of `request`.
fn issue_document(
    peer: &PeerArguments,
    arguments: &impl Serialize,
    mut request: Value,
    limit: RaiseLimit,
) -> anyhow::Result<()> {
    let (client, trustline) = peer.connect()?;
    request["trustline_id"] = json!(trustline);
    for (name, value) in json!(arguments).as_object().into_iter().flatten() {
        request[name] = value.clone();
    }
    let post = |ask| client.post(&format!("/v1/documents?raise_limit={}&ask={ask}", limit.raise_limit), &request);
    peer.action.print_receipt(send_with_question(request["decision"].is_string(), post)?.map_err(add_advice)?)
}

/// Returns `error` with the option that answers it, if there is one.
pub fn add_advice(error: ClientError) -> anyhow::Error {
    match error {
        ClientError::Api { code, message, .. } if code == "over_own_limit" => {
            anyhow!("{message}; repeat the command with --raise-limit to do that")
        }
        ClientError::Api { code, message, .. } if code == "needs_confirmation" => {
            anyhow!("{message}; repeat the command with --yes to record it anyway")
        }
        ClientError::Api { code, message, .. } if code == "possible_duplicate" => {
            anyhow!(
                "{message}; repeat the command with --yes to record it, or with --duplicate to only end the announcement"
            )
        }
        error => error.into(),
    }
}

fn withdraw_document(peer: &PeerArguments, number: &str, is_forced: bool) -> anyhow::Result<()> {
    let (client, trustline) = peer.connect()?;
    let mut queued: Vec<Value> = client.list_all("/v1/outbox", &[("trustline_id", &trustline.to_string())])?;
    let has_number = queued.iter().any(|item| item["number"] == number);
    queued.retain(|item| item[if has_number { "number" } else { "id" }] == number);
    let [item] = &queued[..] else {
        bail!("{} queued documents have the number {number:?}; see their ids in `sinbrook outbox`", queued.len());
    };
    client.delete(&format!("/v1/trustlines/{trustline}/outbox/{}?force={is_forced}", format_cell(&item["id"])))?;
    let text = if item["can_withdraw"] == true && !is_forced {
        "Withdrawn: the other firm never got it."
    } else {
        "Withdrawn: it is not sent again. If the other firm got it earlier, it still becomes saved."
    };
    let recovery: Value = client.get("/v1/recovery", &[])?;
    let holders = Vec::from_iter(recovery["holders"].as_array().into_iter().flatten());
    let (count, total) = (holders.iter().filter(|holder| holder["current"] == true).count(), holders.len());
    let note = (total > 0 && 2 * count <= total).then(|| {
        format!(
            "\n{count} of the {total} holders of the recovery record have this so far, so an old disk could undo it."
        )
    });
    peer.action.print_result(&json!({}), &format!("{text}{}", note.unwrap_or_default()))
}
