//! The commands of the firm's own bank account and of its suppliers' accounts.

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use serde_json::{Value, json};
use sinbrook_client::api::{Batch, BatchResult, MAX_BATCH_ITEMS};
use sinbrook_protocol::ledger::BankDetails;
use sinbrook_service::bank_details::{BankApprovalRequest, OwnBankDetails, SupplierAccount};

use crate::action::{ActionArguments, ask_confirmation, find_trustline};
use crate::listing::print_table;

const APPROVAL_QUESTION: &str = "Whoever controls a supplier's computer can state any account. Have you confirmed \
    this with the supplier, in person or by a telephone number that you know?";

#[derive(Subcommand)]
pub enum Command {
    /// Show or set the bank account from which this firm pays, and to which its customers pay
    BankDetails {
        #[command(flatten)]
        details: DetailArguments,
        #[command(flatten)]
        action: ActionArguments,
    },
    /// List the suppliers' bank accounts, those that await approval first
    SupplierAccounts {
        /// Only this state
        #[arg(long, value_parser = ["changed", "new", "missing", "approved"])]
        state: Option<String>,
        #[command(flatten)]
        action: ActionArguments,
    },
    /// Approve the bank account that a supplier has stated, or enter one for it
    ApproveAccount {
        /// The supplier: its account code, its name, or the trustline's id
        #[arg(required_unless_present = "all_new")]
        peer: Option<String>,
        /// Approve the first account of every supplier. A change always needs its own approval
        #[arg(long, conflicts_with_all = ["peer", "DetailArguments"])]
        all_new: bool,
        /// Do not ask
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        details: DetailArguments,
        #[command(flatten)]
        action: ActionArguments,
    },
}

#[derive(Args)]
pub struct DetailArguments {
    /// The name in which the bank keeps the account [default: the firm's name]
    #[arg(long, value_name = "NAME")]
    holder: Option<String>,
    /// The IBAN
    #[arg(long)]
    iban: Option<String>,
    /// The BIC (SWIFT code) of the bank
    #[arg(long)]
    bic: Option<String>,
    /// The number of an account that has no IBAN
    #[arg(long, value_name = "NUMBER")]
    account_number: Option<String>,
    /// The national code of its bank, such as a routing number or a sort code
    #[arg(long, value_name = "CODE")]
    bank_code: Option<String>,
    /// The holder's town, which banks require with --country for transfers outside the EEA
    #[arg(long)]
    town: Option<String>,
    /// The holder's country, such as CH
    #[arg(long, value_name = "CODE")]
    country: Option<String>,
}

impl DetailArguments {
    /// Returns the details, if any is given.
    fn into_details(self, default_holder: &str) -> Option<BankDetails> {
        let Self { holder, iban, bic, account_number, bank_code, town, country } = self;
        let details = BankDetails { holder: String::new(), iban, bic, account_number, bank_code, town, country };
        (holder.is_some() || details != BankDetails::default())
            .then(|| BankDetails { holder: holder.unwrap_or(default_holder.into()), ..details })
    }
}

/// Returns `details` on one line.
pub fn format_details(details: &BankDetails) -> String {
    let BankDetails { holder, iban, bic, account_number, bank_code, town, country } = details;
    let fields = [iban, account_number, bank_code, bic, town, country].into_iter().flatten().chain([holder]);
    Vec::from_iter(fields.map(String::as_str)).join(", ")
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::BankDetails { details, action } => {
            let client = action.connection.connect()?;
            let profile: Value = client.get("/v1/profile", &[])?;
            let own: OwnBankDetails = match details.into_details(profile["name"].as_str().unwrap_or_default()) {
                Some(details) => client.put("/v1/bank-details", &details)?,
                None => client.get("/v1/bank-details", &[])?,
            };
            let text = own.bank_details.as_ref().map_or("No account is set; give --iban.".into(), format_details);
            action.print_result(&json!(own), &text)
        }
        Command::SupplierAccounts { state, action } => {
            let filter = state.as_deref().map(|state| ("state", state));
            let accounts: Vec<SupplierAccount> =
                action.connection.connect()?.list_all("/v1/supplier-accounts", filter.as_slice())?;
            if action.json {
                return action.print_result(&json!({"items": accounts}), "");
            }
            let build_row = |account: &SupplierAccount| {
                let mut row = json!(account);
                [row["stated"], row["approved"]] =
                    [&account.stated, &account.approved].map(|details| json!(details.as_ref().map(format_details)));
                row
            };
            let columns = ["peer_name", "account_code", "state", "stated", "approved", "approved_by"];
            Ok(print_table(&Vec::from_iter(accounts.iter().map(build_row)), &columns)?)
        }
        Command::ApproveAccount { peer, yes, details, action, .. } => approve_accounts(peer, details, yes, &action),
    }
}

/// Approves the account of `peer`, or without one each first account. The node gets exactly the details that were shown.
fn approve_accounts(
    peer: Option<String>,
    details: DetailArguments,
    is_confirmed: bool,
    action: &ActionArguments,
) -> anyhow::Result<()> {
    let client = action.connection.connect()?;
    let id = peer.map(|peer| find_trustline(&client, &peer)).transpose()?.map(|id| id.to_string());
    let filter = id.as_deref().map_or(("state", "new"), |id| ("trustline_id", id));
    let accounts: Vec<SupplierAccount> = client.list_all("/v1/supplier-accounts", &[filter])?;
    let typed = details.into_details(&accounts.first().context("no such supplier awaits approval")?.peer.peer_name);
    let mut requests = Vec::new();
    for SupplierAccount { peer, stated, approved, revision, .. } in accounts {
        if let Some(stated) = stated.as_ref().filter(|stated| typed.as_ref().is_some_and(|typed| typed != *stated)) {
            eprintln!("{:?} has stated this, which stays unapproved: {}", peer.peer_name, format_details(stated));
        }
        let bank_details = (typed.clone().or(stated))
            .with_context(|| format!("{:?} has stated no account; enter it with --iban", peer.peer_name))?;
        let old_text = approved.map(|old| format!(" (until now: {})", format_details(&old))).unwrap_or_default();
        eprintln!("{:?}: {}{old_text}", peer.peer_name, format_details(&bank_details));
        requests.push(BankApprovalRequest { trustline_id: peer.trustline_id, bank_details, revision: Some(revision) });
    }
    if !is_confirmed {
        ask_confirmation(APPROVAL_QUESTION, "nothing was approved")?;
    }
    if let (Some(id), [request]) = (id, &requests[..]) {
        let path = format!("/v1/trustlines/{id}/bank-details?revision={}", request.revision.unwrap_or_default());
        let account = client.put(&path, &request.bank_details)?;
        return action.print_result(&account, "Approved.");
    }
    let mut items = Vec::new();
    for chunk in requests.chunks(MAX_BATCH_ITEMS) {
        let batch: Batch<BatchResult<SupplierAccount>> =
            client.post("/v1/supplier-accounts/batch", &json!({"items": chunk}))?;
        items.extend(batch.items);
    }
    let list_error = |item: &BatchResult<_>| {
        if let BatchResult::Refused { error } = item { Some(error.message.clone()) } else { None }
    };
    let errors = Vec::from_iter(items.iter().filter_map(list_error));
    action.print_result(&json!({"items": items}), &format!("Approved: {}.", items.len() - errors.len()))?;
    ensure!(errors.is_empty(), "refused: {}", errors.join("; "));
    Ok(())
}
