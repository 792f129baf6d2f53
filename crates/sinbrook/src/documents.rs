//! The commands that issue documents, and those that list unsaved ones.

use anyhow::{Context, anyhow, ensure};
use clap::{Args, Subcommand};
use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use sinbrook_node::api::documents::OVER_OWN_LIMIT;
use sinbrook_node::client::ClientError;
use sinbrook_protocol::Amount;

use crate::action::PeerArguments;
use crate::listing::ListArguments;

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
        #[command(flatten)]
        limit: RaiseLimit,
    },
    /// Approve a supplier's invoice that exceeded the daily approval limit
    Approve(ReleaseArguments),
    /// Dispute all or part of a supplier's invoices, which keeps that amount out of set-offs
    Dispute(HoldArguments),
    /// End a dispute, or withdraw a payment announcement
    Release(ReleaseArguments),
    /// List the documents that wait for their peer
    Outbox(ListArguments),
    /// List the queued documents that were refused later, newest first
    Refusals(ListArguments),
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
    raise_limit: bool,
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    let keep_limit = RaiseLimit::default();
    match command {
        Command::Invoice { peer, document, due_date } => {
            issue_document(&peer, &document, json!({"kind": "invoice", "due_date": due_date}), keep_limit)
        }
        Command::CreditNote { peer, document, invoice, limit } => {
            issue_document(&peer, &document, json!({"kind": "credit_note", "invoice": invoice}), limit)
        }
        Command::AnnouncePayment(hold) => issue_hold(hold, "announcement"),
        Command::ConfirmPayment { payment, unannounced, limit } => {
            let announcement = Some(&payment.number).filter(|_| !unannounced);
            issue_document(&payment.peer, &payment, json!({"kind": "payment", "announcement": announcement}), limit)
        }
        Command::Approve(release) => issue_document(&release.peer, &release, json!({"kind": "approval"}), keep_limit),
        Command::Dispute(hold) => issue_hold(hold, "dispute"),
        Command::Release(release) => issue_document(&release.peer, &release, json!({"kind": "release"}), keep_limit),
        Command::Outbox(list) => list.print_list("/v1/outbox", &(), &["peer_name", "kind", "number", "amount"]),
        Command::Refusals(list) => {
            list.print_list("/v1/refusals", &(), &["refused_at", "peer_name", "kind", "number", "error/message"])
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
    match client.post_document(&format!("/v1/documents?raise_limit={}", limit.raise_limit), &request) {
        Err(ClientError::Api { code, message, .. }) if code == OVER_OWN_LIMIT => {
            Err(anyhow!("{message}; repeat the command with --raise-limit to do that"))
        }
        result => peer.action.print_receipt(result?),
    }
}

fn issue_hold(mut hold: HoldArguments, kind: &str) -> anyhow::Result<()> {
    if hold.amount.is_none() {
        ensure!(!hold.invoices.is_empty(), "give --invoice, --amount or both");
        hold.invoices.sort();
        hold.invoices.dedup();
        let amount = find_default_amount(&hold)?;
        eprintln!("The amount is {amount}.");
        hold.amount = Some(amount);
    }
    issue_document(&hold.peer, &hold, json!({"kind": kind}), RaiseLimit::default())
}

/// Returns the part of the invoices that is neither paid nor held, or the amount of the hold that this one repeats.
fn find_default_amount(hold: &HoldArguments) -> anyhow::Result<Amount> {
    let (client, trustline) = hold.peer.connect()?;
    let trustline = trustline.to_string();
    let is_stale = client.get::<Value>("/v1/holds", &[("trustline_id", &trustline)])?["stale_trustline_count"] != 0;
    ensure!(!is_stale, "the trustline has not caught up since the node started; wait for the peer, or give --amount");
    let find_item = |path: &str, number: &str| {
        let query = [("trustline_id", &*trustline), ("direction", "payable"), ("search", number)];
        anyhow::Ok(client.list_all::<Value>(path, &query)?.into_iter().find(|item| item["number"] == number))
    };
    if let Some(repeated) = find_item("/v1/holds", &hold.number)? {
        return Ok(Amount::deserialize(&repeated["amount"])?);
    }
    let find_unheld_amount = |number: &String| {
        let invoice = find_item("/v1/invoices", number)?.filter(|invoice| invoice["status"] != "paid");
        let invoice = invoice.with_context(|| format!("this supplier has no unpaid invoice {number:?}"))?;
        let mut amount = Amount::deserialize(&invoice["remainder"])?;
        // All of an unapproved invoice counts as held, although no dispute or payment covers it.
        if invoice["status"] == "held" {
            amount -= Amount::deserialize(&invoice["held_amount"])?;
        }
        ensure!(amount > Amount::ZERO, "invoice {number:?} is already disputed or announced; see `sinbrook holds`");
        Ok(amount)
    };
    hold.invoices.iter().map(find_unheld_amount).sum()
}
