//! What an import asks on a terminal, and the summary on which the owner answers.

use std::io::{self, Write};

use anyhow::Context;
use serde::Deserialize;
use serde_json::Value;
use sinbrook_reconciliation::import::{Attestation, ImportSummary};
use sinbrook_reports::exports::ExportSummary;

use super::Arguments;
use crate::action::ask_confirmation;
use crate::listing::print_table;
use crate::terminal::Stdout;

const COLLECTION_QUESTION: &str = "Whose invoices are factored or collected by direct debit? Set-offs with them are \
                                   switched off. Answer none, all, or names separated by commas";

/// Completes `arguments` with the owner's answers. `preview` returns the node's reports for them.
pub(super) fn ask_questions(
    arguments: &mut Arguments,
    preview: &dyn Fn(&Arguments) -> anyhow::Result<Vec<Value>>,
) -> anyhow::Result<()> {
    let mut is_proposed = false;
    loop {
        let reports = preview(arguments)?;
        let summary_value = &reports.last().context("the node has returned no report")?["summary"];
        let summary = ImportSummary::deserialize(summary_value)?;
        if let Some(cause) = reports.iter().find_map(|report| report["side_question"].as_str()) {
            let question = format!("The side of the file is not known: {cause}. Does it list receivables or payables?");
            arguments.side = Some(ask_text(&question, "")?);
        } else if let Some(Attestation { is_proposal: true, posted_through, set_off_export }) = &summary.attestation {
            ask_attestation(arguments, *posted_through, set_off_export.as_ref())?;
            is_proposed = true;
        } else if summary.needs_collection_answer {
            arguments.collected_customers = Some(ask_text(COLLECTION_QUESTION, "none")?);
        } else if is_proposed || !summary.concerns.is_empty() {
            print_summary(summary_value)?;
            arguments.confirm = true;
            return ask_confirmation("Post this?", "nothing was posted");
        } else {
            return Ok(());
        }
    }
}

fn ask_attestation(
    arguments: &mut Arguments,
    day: jiff::civil::Date,
    export: Option<&ExportSummary>,
) -> anyhow::Result<()> {
    if arguments.posted_through.is_none() {
        let question = "Up to which day do the files have all payments, credit notes and cancellations?";
        let answer = ask_text(question, &day.to_string())?;
        arguments.posted_through =
            Some(answer.parse().with_context(|| format!("{answer:?} is not a day such as {day}"))?);
    }
    if let Some(export) = export.filter(|_| arguments.set_offs_through.is_none()) {
        let question = format!(
            "Which is the last export of set-offs that you had booked when you made the files? The newest is {}. \
             Answer with its number, or none",
            describe_export(export)
        );
        arguments.set_offs_through = Some(ask_text(&question, &export.number.to_string())?);
    }
    Ok(())
}

/// Returns the answer to `question`. An empty line confirms `proposal`.
fn ask_text(question: &str, proposal: &str) -> anyhow::Result<String> {
    eprint!("{} [{proposal}] ", question.replace(char::is_control, " "));
    let answer =
        io::stdin().lines().next().transpose()?.context("the question has no answer, so nothing was posted")?;
    Ok(if answer.trim().is_empty() { proposal } else { answer.trim() }.into())
}

fn describe_export(export: &ExportSummary) -> String {
    format!("export {}, which ends on {}", export.number, export.to)
}

/// Prints the balances, the attestation and the concerns of the `summary` of a report, if it has one.
pub(super) fn print_summary(value: &Value) -> io::Result<()> {
    let Ok(summary) = ImportSummary::deserialize(value) else { return Ok(()) };
    if let Some(accounts) = value["accounts"].as_array().filter(|accounts| !accounts.is_empty()) {
        let columns = ["peer_name", "old_balance", "new_balance", "payable_amount", "state", "error/message"];
        let has_value = |column: &&str| accounts.iter().any(|account| account.pointer(&format!("/{column}")).is_some());
        writeln!(Stdout, "\nBalances:")?;
        print_table(accounts, &Vec::from_iter(columns.into_iter().filter(has_value)))?;
    }
    let attestation = summary.attestation.iter().map(|Attestation { posted_through, set_off_export, is_proposal }| {
        format!(
            "{}: all payments, credit notes and cancellations up to {posted_through} are in the files, and {}.",
            if *is_proposal { "Proposed" } else { "Attested" },
            set_off_export
                .as_ref()
                .map_or("no set-off".into(), |export| format!("the set-offs up to {}", describe_export(export)))
        )
    });
    let collection = summary.needs_collection_answer.then(|| {
        "Warning: an invoice that is factored or collected by direct debit must not be set off; \
         name those customers once with --collected-customers, or set it to none"
            .into()
    });
    let concerns = summary.concerns.iter().map(|concern| format!("Check: {concern}"));
    let mut lines = attestation.chain(concerns).chain(collection);
    lines.try_for_each(|line| writeln!(Stdout, "\n{}", line.replace(char::is_control, " ")))
}
