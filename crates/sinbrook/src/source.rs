//! `sinbrook source` and `sinbrook exclude`.

use jiff::civil::Date;
use serde_json::{Value, json};
use sinbrook_client::api::{Batch, Receipt, SaveState};
use sinbrook_protocol::ledger::Source;
use sinbrook_service::SourceStatus;

use crate::action::{ActionArguments, PeerArguments};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show or choose the only route by which customers' debts fall
    Source {
        /// books: complete exports of the open items; bank: bank statements; typed: commands and the API
        #[arg(value_parser = ["books", "bank", "typed"])]
        source: Option<String>,
        /// For bank, the first day whose rows are booked. The balances must have all earlier payments
        #[arg(long, value_name = "DAY", requires = "source")]
        from: Option<Date>,
        #[command(flatten)]
        action: ActionArguments,
    },
    /// Keep own invoices out of set-offs, as for a factor or a direct debit
    Exclude {
        #[command(flatten)]
        peer: PeerArguments,
        /// The numbers of the invoices
        #[arg(required = true, value_name = "INVOICE")]
        invoices: Vec<String>,
        /// Return them to set-offs, whatever has excluded them
        #[arg(long)]
        release: bool,
    },
}

/// Runs `command`.
pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Source { source, from, action } => {
            let client = action.connection.connect()?;
            let response: Value = match source {
                Some(source) => client.put("/v1/source", &json!({"source": source, "from": from}))?,
                None => client.get("/v1/source", &[])?,
            };
            action.print_result(&response, &describe_source(&serde_json::from_value(response.clone())?))
        }
        Command::Exclude { peer, invoices, release } => {
            let (client, id) = peer.connect()?;
            let request = json!({"trustline_id": id, "invoices": invoices, "excluded": !release});
            let Batch::<Receipt> { items } = client.post("/v1/exclusions", &request)?;
            let receipt = items.into_iter().max_by_key(|receipt| receipt.state == SaveState::Queued);
            receipt.map_or(Ok(()), |receipt| peer.action.print_receipt(receipt))
        }
    }
}

fn describe_source(status: &SourceStatus) -> String {
    let source = match status.source {
        Source::Books => "books: `sinbrook import FILE --complete` states what is open",
        Source::Bank => "bank: `sinbrook bank-statement FILE` books the payments",
        Source::Typed => "typed: commands and the API book payments and credit notes",
    };
    let mut lines = vec![format!("The source is {source}.")];
    lines.extend(status.from.map(|day| format!("Bank rows count from {day} on.")));
    lines.extend(status.posted_through.map(|day| format!("Payments are recorded up to {day}.")));
    if status.old_peer_count > 0 {
        lines.push(format!("{} trustlines get the source once their peer has upgraded.", status.old_peer_count));
    }
    lines.join("\n")
}
