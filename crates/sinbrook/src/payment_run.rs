//! The commands of payment runs.

use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use clap::{Args, Subcommand};
use jiff::civil::Date;
use serde_json::json;
use sinbrook_client::{Client, ClientError};
use sinbrook_protocol::Amount;
use sinbrook_reconciliation::payments::OmissionCause;
use sinbrook_service::payment_runs::{
    PaymentRun, RunCancellation, RunPayment, RunPreview, RunRequest, RunResult, RunState, RunSummary, SelectedSupplier,
    SupplierBills,
};

use crate::action::{ActionArguments, ask_confirmation, find_trustline};
use crate::bank_details::format_details;
use crate::listing::{ListArguments, print_table};
use crate::output_file::OutputFile;

#[derive(Subcommand)]
pub enum Command {
    /// Announce the bills that are due, net of set-offs, and write the file for the bank
    PaymentRun(RunArguments),
    /// List the payment runs, newest first
    PaymentRuns(ListArguments),
    /// List the payments of one run, with their references and states
    RunPayments {
        /// The id of the run
        #[arg(value_parser = parse_run_id)]
        run: String,
        #[command(flatten)]
        action: ActionArguments,
    },
    /// Write the file of an earlier payment run again
    PaymentFile {
        /// The id of the run
        #[arg(value_parser = parse_run_id)]
        run: String,
        /// The file to write, which ends in .xml or .csv [default: RUN.xml]
        #[arg(long, value_name = "FILE")]
        output: Option<PathBuf>,
        #[command(flatten)]
        action: ActionArguments,
    },
    /// Cancel a payment run, or some of its payments, that the bank has not executed
    CancelPayment {
        /// The id of the run
        #[arg(value_parser = parse_run_id)]
        run: String,
        /// The references of the payments [default: all]
        references: Vec<String>,
        /// Do not ask
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        action: ActionArguments,
    },
}

#[derive(Args)]
pub struct RunArguments {
    /// The last due date. An invoice without one is due on its issue date
    #[arg(long, value_name = "YYYY-MM-DD")]
    due_by: Date,
    /// The day on which the bank is to pay, up to 3 days ahead [default: today]
    #[arg(long, value_name = "YYYY-MM-DD")]
    execution_date: Option<Date>,
    /// Pay only this supplier; may be repeated
    #[arg(long, value_name = "PEER")]
    supplier: Vec<String>,
    /// Do not pay this supplier; may be repeated
    #[arg(long, value_name = "PEER")]
    skip: Vec<String>,
    /// Only list the bills
    #[arg(long)]
    dry_run: bool,
    /// The file to write: ISO 20022 pain.001 if it ends in .xml, or CSV if it ends in .csv [default: RUN.xml]
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Do not ask
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    action: ActionArguments,
}

fn parse_run_id(text: &str) -> Result<String, &'static str> {
    let is_id = !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_alphanumeric());
    if is_id { Ok(text.into()) } else { Err("it is no id of `sinbrook payment-runs`") }
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::PaymentRun(arguments) => make_run(&arguments),
        Command::PaymentRuns(list) => {
            let columns = ["id", "state", "created_at", "due_by", "execution_date", "payment_count", "total"];
            list.print_list("/v1/payment-runs", &(), &columns)
        }
        Command::RunPayments { run, action } => {
            let run: PaymentRun = action.connection.connect()?.get(&format!("/v1/payment-runs/{run}"), &[])?;
            let build_row = |payment: &RunPayment| {
                let mut row = json!(payment);
                row["account"] = format_details(&payment.transfer.bank_details).into();
                row
            };
            if !action.json {
                let rows = Vec::from_iter(run.payments.iter().map(build_row));
                print_table(&rows, &["reference", "peer_name", "amount", "state", "account"])?;
            }
            action.print_result(&json!(run), &format!("Total: {} {}", run.summary.total, run.summary.currency))
        }
        Command::PaymentFile { run, output, action } => {
            let output = output.unwrap_or(format!("{run}.xml").into());
            let client = action.connection.connect()?;
            download_file(&client, &run, &output)?;
            let PaymentRun { payments, .. } = client.get(&format!("/v1/payment-runs/{run}"), &[])?;
            for RunPayment { transfer, .. } in payments.iter().filter(|payment| payment.is_outdated) {
                eprintln!(
                    "Warning: the bills or the account of payment {} have changed. If your bank has not got this file, do \
                     not send it: cancel the run, and start a new one.",
                    transfer.reference
                );
            }
            action.print_result(&json!({"output": output}), &format!("Wrote {}. Send it only once.", output.display()))
        }
        Command::CancelPayment { run, references, yes, action } => {
            let client = action.connection.connect()?;
            if !yes {
                let question = "The bills can then be set off or paid again. Is it certain that the bank will not pay?";
                ask_confirmation(question, "nothing was cancelled")?;
            }
            let request = RunCancellation { references: Some(references).filter(|items| !items.is_empty()) };
            let result: serde_json::Value = client.post(&format!("/v1/payment-runs/{run}/cancel"), &request)?;
            let text = match result["state"] == "cancelled" {
                true => "Cancelled. Do not send the file of this run.",
                false => {
                    "Cancelled. Do not send the file of this run. Its other payments stay announced, so cancel them too \
                     unless your bank has got it."
                }
            };
            action.print_result(&result, text)
        }
    }
}

fn make_run(arguments: &RunArguments) -> anyhow::Result<()> {
    let RunArguments { due_by, execution_date, action, .. } = arguments;
    let client = action.connection.connect()?;
    let preview = read_preview(&client, arguments)?;
    if arguments.dry_run {
        print_bills(&preview.suppliers, action)?;
        return action.print_result(&json!(preview), &format!("A run would pay {}.", preview.total));
    }
    // The run changes the logs, so a file that cannot be written must fail first.
    let output = arguments.output.as_deref().unwrap_or(Path::new("payments.xml"));
    get_format(output)?;
    drop(OutputFile::create(output)?);
    // A script would send that file again if this run has none.
    let has_old_file = arguments.output.is_some() && output.metadata().is_ok_and(|file| file.len() > 0);
    ensure!(!has_old_file, "--output {} exists; choose another name, so that no file is sent twice", output.display());
    if !arguments.yes {
        print_bills(&preview.suppliers, action)?;
        let question = format!("Make these set-offs final, and announce payments of {}?", preview.total);
        ask_confirmation(&question, "nothing was announced")?;
    }
    // With --yes nobody has seen the bills, so the run takes those of its own moment.
    let select_supplier = |SupplierBills { peer, amount, bills, bank_details, .. }: &SupplierBills| {
        let paid_bills = bills.iter().filter(|bill| bill.amount > Amount::ZERO);
        SelectedSupplier {
            trustline_id: peer.trustline_id,
            max_amount: if arguments.yes { Amount::MAX } else { Amount::MAX.min(*amount) },
            bills: (!arguments.yes).then(|| paid_bills.map(|bill| (bill.number.clone(), bill.amount)).collect()),
            bank_details: bank_details.clone().filter(|_| !arguments.yes),
        }
    };
    let suppliers = preview.suppliers.iter().map(select_supplier);
    let request = RunRequest {
        due_by: *due_by,
        execution_date: *execution_date,
        suppliers: Some(suppliers.collect()),
        request_id: None,
    };
    let result: RunResult = match client.post("/v1/payment-runs", &request) {
        result @ Err(ClientError::Api { .. }) => result?,
        result => result.context("the run has no result; repeating it is safe")?,
    };
    print_bills(&result.suppliers, action)?;
    print_earlier_runs(&client, &result)?;
    let Some(RunSummary { id, payment_count, total, currency, .. }) = &result.run else {
        return action.print_result(&json!(result), "Nothing was announced, and no file was written.");
    };
    let output = arguments.output.clone().unwrap_or(format!("{id}.xml").into());
    download_file(&client, id, &output)
        .with_context(|| format!("run {id} is saved; see `sinbrook payment-file {id}`"))?;
    let text = format!(
        "Run {id} pays {total} {currency}; transfers: {payment_count}. Send {} to your bank once.",
        output.display()
    );
    action.print_result(&json!(result), &text)
}

/// Returns the due bills of the suppliers that `arguments` select.
fn read_preview(client: &Client, arguments: &RunArguments) -> anyhow::Result<RunPreview> {
    let find_all =
        |peers: &[String]| peers.iter().map(|peer| find_trustline(client, peer)).collect::<Result<Vec<_>, _>>();
    let (selected, skipped) = (find_all(&arguments.supplier)?, find_all(&arguments.skip)?);
    let RunPreview { mut suppliers, .. } = client.get("/v1/due-bills", &[("due_by", &arguments.due_by.to_string())])?;
    suppliers.retain(|SupplierBills { peer, .. }| {
        (selected.is_empty() || selected.contains(&peer.trustline_id)) && !skipped.contains(&peer.trustline_id)
    });
    Ok(RunPreview { total: suppliers.iter().map(|supplier| supplier.amount).sum(), suppliers })
}

fn print_bills(suppliers: &[SupplierBills], action: &ActionArguments) -> io::Result<()> {
    let mut rows = Vec::new();
    for SupplierBills { peer, bills, warning, .. } in suppliers {
        warning.iter().for_each(|warning| eprintln!("Warning for {:?}: {warning}.", peer.peer_name));
        rows.extend(bills.iter().map(|bill| {
            let causes = Vec::from_iter(bill.left_out.iter().map(|part| format!("{}: {}", part.amount, part.message)));
            json!({
                "supplier": peer.peer_name, "number": bill.number, "due_date": bill.due_date, "total": bill.total,
                "set_off": bill.set_off, "to_pay": bill.amount, "left_out": causes.join("; ")
            })
        }));
    }
    let columns = ["supplier", "number", "due_date", "total", "set_off", "to_pay", "left_out"];
    if action.json || rows.is_empty() { Ok(()) } else { print_table(&rows, &columns) }
}

/// Names each earlier run whose file the user may lack: those without a download, and the latest one if bills are left out
/// as announced, because a crash may have followed its download.
fn print_earlier_runs(client: &Client, result: &RunResult) -> anyhow::Result<()> {
    let mut omissions = result.suppliers.iter().flat_map(|supplier| &supplier.bills).flat_map(|bill| &bill.left_out);
    let has_announced_bills = omissions.any(|part| part.cause == OmissionCause::Announced);
    let mut runs: Vec<RunSummary> = client.list_all("/v1/payment-runs", &[])?;
    runs.retain(|run| result.run.as_ref().is_none_or(|own| own.id != run.id));
    let ready_runs = runs.iter().filter(|run| run.state == RunState::Ready).enumerate();
    let named_runs = ready_runs.filter(|(index, run)| !run.is_downloaded || *index == 0 && has_announced_bills);
    for (_, RunSummary { id, created_at, total, .. }) in named_runs {
        let time = created_at.strftime("%F %R UTC");
        eprintln!(
            "Run {id} of {time} pays {total}. If your bank has not got its file, `sinbrook payment-file {id}` writes it."
        );
    }
    for RunSummary { id, .. } in runs.iter().filter(|run| run.state == RunState::Incomplete) {
        eprintln!(
            "Run {id} has no file on this disk. Repeat this command once its suppliers are online. Or, if your bank has \
             not got a file, run `sinbrook cancel-payment {id}`."
        );
    }
    Ok(())
}

fn get_format(output: &Path) -> anyhow::Result<&'static str> {
    match ["xml", "csv"]
        .into_iter()
        .find(|format| output.extension().is_some_and(|end| end.eq_ignore_ascii_case(format)))
    {
        Some(format) => Ok(format),
        None => bail!("--output {} must end in .xml or .csv", output.display()),
    }
}

fn download_file(client: &Client, run_id: &str, output: &Path) -> anyhow::Result<()> {
    let body = client.get_stream(&format!("/v1/payment-runs/{run_id}/file"), &[("format", get_format(output)?)])?;
    OutputFile::create(output)?.write_content(body)
}
