//! Turns files of invoices into documents, without IO.
//!
//! A complete export becomes a statement on each trustline, which overwrites its open amounts. Any other file posts its
//! new documents, and only lowers what is clearable. No rule compares two amounts to decide whether they are the same
//! money, and the documents carry the files' numbers, so they can wait in the outbox.

mod applied;
mod closed;
mod collection;
mod concerns;
mod corrections;
mod counterparties;
mod credit_parts;
mod documents;
mod draft;
mod exclusions;
mod identity;
mod lists;
mod matches;
mod moved;
mod opening;
mod options;
mod report;
mod saved;
mod statement;
mod surplus;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use jiff::civil::Date;
use sinbrook_formats::calendar::to_civil_date;
use sinbrook_formats::import::item::ItemStatus;
use sinbrook_formats::import::matching::CounterpartyIndex;
use sinbrook_formats::import::{Field, FileSide, ImportError, ImportItem, ImportState, ParsedFile, RowError};
use sinbrook_protocol::ledger::{Document, DocumentBody, Rejection, Side, Source};
use sinbrook_protocol::{Amount, LinkId};

pub(crate) use self::collection::is_collected;
pub use self::collection::{NOTED_NUMBER, is_named_as_collected};
use self::counterparties::LinkResult;
pub use self::documents::PlannedDocuments;
pub(crate) use self::draft::AccountDraft;
use self::draft::DraftReader;
pub use self::matches::match_export_rows;
use self::moved::MovedInvoices;
pub use self::options::{ImportContext, ImportOptions};
pub use self::report::{
    AccountChange, Attestation, DocumentResult, ImportPlan, ImportReport, ImportSummary, ImportedItem,
};
use self::report::{RowEffect, RowResult, SkipReason};
use crate::payments::{AccountView, FirmView, LogReader};

/// A document or a receipt of a file.
#[derive(Clone, Copy)]
struct Row<'a> {
    item: &'a ImportItem,
    side: FileSide,
    file: &'a ParsedFile,
    /// The index of its result. A receipt or a debit has none.
    result_index: Option<u32>,
}

impl Row<'_> {
    fn is_e_invoice(&self) -> bool {
        self.file.is_e_invoice()
    }

    /// Returns whether a connector has read it from the records of the books, and not from a file.
    fn is_from_connector(&self) -> bool {
        self.file.column_layout.columns.is_empty() && !self.is_e_invoice()
    }

    /// Returns whether its file has a column for one of `fields`.
    fn has_column(&self, fields: &[Field]) -> bool {
        self.file.column_layout.columns.iter().filter_map(|column| column.field).any(|field| fields.contains(&field))
    }
}

/// What is the same for all trustlines.
struct Planner<'a> {
    context: &'a ImportContext,
    logs: &'a dyn DraftReader,
    options: &'a ImportOptions,
    counterparties: CounterpartyIndex,
    today: Date,
    /// The source of this firm's receivables after the import.
    source: Source,
    /// The sides of which the files list every open item.
    complete_sides: BTreeSet<FileSide>,
    /// Present if one of those sides becomes a statement.
    attestation: Option<Attestation>,
}

/// Plans the import of `files`, which share the trustlines' limits.
///
/// It fails if a complete export is ambiguous or older than the last one. Otherwise each row has its own result.
pub fn plan_import(
    context: &ImportContext,
    logs: &impl LogReader,
    files: Vec<ParsedFile>,
    options: &ImportOptions,
) -> Result<ImportPlan, ImportError> {
    let planner = Planner::new(context, logs, &files, options)?;
    let rows = list_rows(&files, planner.is_statement(FileSide::Receivables));
    let peers = context.accounts.iter().map(|account| (account.id, account.peer_name.clone())).collect();
    let mut plan = ImportPlan { peers, ..ImportPlan::default() };
    let links = planner.match_rows(&rows)?;
    planner.check_statement_rows(&files, &rows, &links)?;
    plan.summary.concerns.extend(planner.check_unmatched_contacts(&rows, &links));
    let moved_invoices = MovedInvoices::find(&planner, &rows, &links, &mut plan)?;
    plan.results.reserve_exact(rows.len());
    let mut row_counts = vec![0; context.accounts.len()];
    links.iter().flatten().for_each(|link| row_counts[link.get_index()] += 1);
    let mut account_rows = Vec::from_iter(row_counts.into_iter().map(Vec::with_capacity));
    for (row, link) in rows.iter().zip(links) {
        plan.results.extend(row.result_index.map(|_| planner.build_unmatched_result(row, &link)));
        link.into_iter().for_each(|link| account_rows[link.get_index()].push(*row));
    }
    drop(rows);
    plan.summary.concerns.extend(planner.check_omitted_debtors(&files, &account_rows)?);
    let collected_links = planner.list_collected_links()?;
    for (account, rows) in context.accounts.iter().zip(account_rows) {
        let is_collected = collected_links.contains(&account.link);
        let affects_all = options.complete || options.posted_through.is_some() || options.collected_customers.is_some();
        if affects_all || !rows.is_empty() || moved_invoices.has_link(account.link) {
            planner.read_draft(account.link, |draft| {
                planner.plan_account(draft, &rows, is_collected, &moved_invoices, &mut plan)
            })??;
        }
    }
    let has_receivables = files.iter().any(|file| file.get_side() == FileSide::Receivables);
    let is_attested = options.posted_through.is_some() || planner.attestation.is_some();
    plan.summary.needs_collection_answer = has_receivables
        && (is_attested || plan.noted_count > 0)
        && !(planner.has_collection_answer() || options.cannot_change_terms);
    plan.warnings.extend(collection::describe_noted_customers(plan.noted_count));
    if has_receivables && !is_attested && plan.summary.accounts.iter().any(|account| account.new_invoice_count > 0) {
        plan.warnings.push(describe_confirmation(planner.source).into());
    }
    if planner.source != context.firm.source {
        plan.warnings
            .push("books become this firm's source: only a complete export then lowers what customers owe".into());
    } else if planner.complete_sides.contains(&FileSide::Receivables) && planner.source != Source::Books {
        plan.warnings
            .push("an export overwrites the balances only with the source books; change the source first".into());
    }
    (plan.summary.source, plan.summary.attestation) = (planner.source, planner.attestation);
    Ok(ImportPlan { files, ..plan })
}

fn list_rows(files: &[ParsedFile], includes_debits: bool) -> Vec<Row<'_>> {
    let (mut rows, mut result_indexes) = (Vec::with_capacity(files.iter().map(ParsedFile::count_documents).sum()), 0..);
    for file in files {
        let build_row = |item, result_index| Row { item, side: file.get_side(), file, result_index };
        rows.extend(file.items.iter().map(|item| build_row(item, result_indexes.next())));
        let debits = file.debits.iter().filter(|_| includes_debits);
        rows.extend(
            file.payments.iter().chain(&file.allocated_payments).chain(debits).map(|item| build_row(item, None)),
        );
    }
    rows
}

fn describe_confirmation(source: Source) -> &'static str {
    match source {
        Source::Books => "the new invoices can be set off once a complete export lists them",
        Source::Bank => "the new invoices can be set off once the bank statements reach their dates",
        Source::Typed => {
            "the new invoices can be set off once you attest that all payments up to their dates are recorded: \
             set the option posted-through"
        }
    }
}

impl<'a> Planner<'a> {
    fn new(
        context: &'a ImportContext,
        logs: &'a dyn DraftReader,
        files: &[ParsedFile],
        options: &'a ImportOptions,
    ) -> Result<Self, ImportError> {
        let mut counterparties = CounterpartyIndex::default();
        for account in &context.accounts {
            counterparties.add_trustline(account.link, &account.peer_name, account.account_code.as_deref());
        }
        let tables = files.iter().filter(|file| options.complete && !file.is_e_invoice());
        let complete_sides: BTreeSet<_> = tables.map(ParsedFile::get_side).collect();
        // An attested export shows that a firm which has chosen no source keeps books.
        let is_attested_export = complete_sides.contains(&FileSide::Receivables) && options.posted_through.is_some();
        let source = if is_attested_export && !context.has_chosen_source { Source::Books } else { context.firm.source };
        let today = context.firm.today;
        let mut planner =
            Self { context, logs, options, counterparties, today, source, complete_sides, attestation: None };
        if planner.complete_sides.iter().any(|side| planner.is_statement(*side)) {
            let lacks_export = options.set_offs_through.is_none() && context.booked_export.is_some();
            planner.attestation = Some(Attestation {
                posted_through: options.posted_through.unwrap_or_else(|| planner.propose_posted_day()),
                set_off_export: context.booked_export.clone(),
                is_proposal: options.posted_through.is_none() || lacks_export,
            });
        }
        let has_receivables = files.iter().any(|file| file.get_side() == FileSide::Receivables);
        planner.find_option_error(has_receivables).map_or(Ok(planner), |message| Err(ImportError::Option(message)))
    }

    /// Returns yesterday, or today if the last statement of one of the complete sides has attested that.
    fn propose_posted_day(&self) -> Date {
        let list_days = |account: &'a AccountView| {
            let saved = Side::ALL
                .into_iter()
                .filter_map(|creditor| account.state.get_account(creditor).statements[account.side]);
            let queued = account.queued_documents.iter().filter_map(|document| match &document.body {
                DocumentBody::Statement(part) => Some(part.header),
                _ => None,
            });
            let headers = saved
                .chain(queued)
                .filter(|header| self.complete_sides.iter().any(|side| side.get_list() == header.list));
            headers.map(|header| to_civil_date(header.posted_through))
        };
        self.context.accounts.iter().flat_map(list_days).chain(self.today.yesterday()).max().unwrap_or(self.today)
    }

    fn find_option_error(&self, has_receivables: bool) -> Option<String> {
        let ImportOptions { complete, posted_through, next_payment_run, .. } = *self.options;
        Some(match (posted_through, next_payment_run) {
            _ if complete && self.complete_sides.is_empty() => {
                "complete needs a CSV export of the open items, because an e-invoice shows no later payment".into()
            }
            (Some(day), _) if day > self.today => format!("the posted day {day} is after today, {} in UTC", self.today),
            (Some(_), _) if !self.has_statement() && !has_receivables => {
                "with payables, a posted day needs the option complete".into()
            }
            (Some(_), _) if !self.has_statement() && self.source == Source::Books => {
                "with the source books, a posted day needs the option complete and an export of all open items".into()
            }
            (Some(_), _) if !self.has_statement() && self.source == Source::Bank => {
                "with the source bank, only a bank statement sets the posted day; the source books changes that".into()
            }
            (_, Some(_)) if !self.is_statement(FileSide::Payables) => {
                "the next payment run needs a complete export of payables".into()
            }
            (_, Some(day)) if day < self.today => {
                format!("next_payment_run {day} is before today, {} in UTC", self.today)
            }
            _ => return None,
        })
    }

    fn is_statement(&self, side: FileSide) -> bool {
        self.complete_sides.contains(&side) && (side == FileSide::Payables || self.source == Source::Books)
    }

    fn has_statement(&self) -> bool {
        self.attestation.is_some()
    }

    fn get_account(&self, link: LinkId) -> &'a AccountView {
        &self.context.accounts[link.get_index()]
    }

    /// Runs `inspect` on the trustline of `link` with its queued documents.
    fn read_draft<T>(&self, link: LinkId, inspect: impl FnOnce(&mut AccountDraft) -> T) -> Result<T, ImportError> {
        self.read_stored_draft(link, |draft| {
            draft.apply_queued_documents();
            inspect(draft)
        })
    }

    /// Runs `inspect` on the log of `link` alone.
    fn read_stored_draft<T>(
        &self,
        link: LinkId,
        inspect: impl FnOnce(&mut AccountDraft) -> T,
    ) -> Result<T, ImportError> {
        let (mut inspect, mut result) = (Some(inspect), None);
        let visit = &mut |draft: &mut AccountDraft| result = inspect.take().map(|inspect| inspect(draft));
        let outcome = self.logs.visit_draft(self.get_account(link), self.context.now, visit);
        outcome.map_err(|error| ImportError::Ledger(error.to_string()))?;
        Ok(result.expect("a successful read visits the draft"))
    }

    /// Returns the result of `row` unless a trustline takes it. A complete export has other customers too.
    fn build_unmatched_result(&self, row: &Row, link: &LinkResult) -> RowResult {
        match (link, &row.item.status) {
            (_, ItemStatus::Closed(_, reason)) => RowResult::from_closure(reason),
            (Err(error), _) if self.is_statement(row.side) && error.code == "unknown_counterparty" => {
                SkipReason::Unmatched.into()
            }
            (Err(error), _) => RowEffect::Refused(error.clone()).into(),
            (Ok(_), _) => RowEffect::Held.into(),
        }
    }

    /// Adds the documents of one trustline to `plan`. What restricts clearing comes first, and what confirms invoices
    /// last, so that no prefix of them makes paid debt clearable.
    fn plan_account(
        &self,
        draft: &mut AccountDraft,
        rows: &[Row],
        is_collected: bool,
        moved_invoices: &MovedInvoices,
        plan: &mut ImportPlan,
    ) -> Result<(), ImportError> {
        let (account, old_balance) = (draft.account, draft.get_balance());
        self.plan_set_off_term(draft, rows, is_collected, plan);
        let mut payable_amount = None;
        for side in [FileSide::Payables, FileSide::Receivables] {
            let rows: Vec<_> = rows.iter().copied().filter(|row| row.side == side).collect();
            if side == FileSide::Receivables && !rows.is_empty() {
                plan.summary.concerns.extend(self.check_side(draft, &rows));
            }
            if side == FileSide::Receivables && !rows.is_empty() {
                self.plan_source(draft);
            }
            if self.is_statement(side) {
                let stated_amount = self.plan_statement(draft, side, &rows, moved_invoices, plan)?;
                payable_amount = payable_amount.or(stated_amount.filter(|_| side == FileSide::Payables));
            } else {
                self.plan_list(draft, side, &rows, moved_invoices, plan);
            }
        }
        let excess = draft.state.get_over_limit_amount(account.side.get_opposite());
        if excess > Amount::ZERO && !rows.is_empty() {
            let peer_name = &account.peer_name;
            plan.warnings.push(format!("{peer_name:?} owes {excess} more than its limit lets the balance show"));
        }
        let is_changed = old_balance != draft.get_balance() || draft.get_adjusted_count() > 0;
        let indexes = plan.documents.len()..plan.documents.len() + draft.documents.len();
        plan.documents.add_documents(account.link, &draft.documents);
        let error = draft.rejections.first().map(convert_rejection);
        if is_changed || !rows.is_empty() || payable_amount.is_some() || error.is_some() {
            plan.summary.accounts.push(AccountChange {
                trustline_id: account.id,
                peer_name: account.peer_name.clone(),
                old_balance,
                new_balance: draft.get_balance(),
                new_invoice_count: draft.new_invoice_count,
                adjusted_count: draft.get_adjusted_count(),
                payable_amount,
                state: match (indexes.is_empty(), account.queued_documents.is_empty()) {
                    _ if error.is_some() => ImportState::Refused,
                    (true, true) => ImportState::AlreadySaved,
                    (true, false) => ImportState::Queued,
                    (false, _) => ImportState::New,
                },
                error,
            });
            plan.account_documents.push(indexes);
        }
        Ok(())
    }

    /// Gives the firm's source to an account that has the default, because it was opened after that choice.
    fn plan_source(&self, draft: &mut AccountDraft) {
        if self.source != Source::Typed && draft.state.get_account(draft.account.side).source == Source::Typed {
            let source = FirmView { source: self.source, ..self.context.firm.clone() }.build_source();
            draft.require_document(Document { number: self.format_unique_number("source"), ..source });
        }
    }

    /// Returns a number that no other import gives a document.
    fn format_unique_number(&self, prefix: &str) -> String {
        format!("{prefix} {}", self.context.now.0)
    }
}

impl ImportPlan {
    /// Stores the `result` of `row`, whose document indexes are relative to `draft`. The row has caused the documents and
    /// the rejections since `progress`.
    fn set_result(&mut self, draft: &AccountDraft, progress: (usize, usize), row: &Row, mut result: RowResult) {
        if let Some(rejection) = draft.rejections.get(progress.1) {
            result = convert_rejection(rejection).into();
        }
        let [start, end] = [progress.0, draft.documents.len()].map(|index| (self.documents.len() + index) as u32);
        result.documents = start..end;
        if let RowEffect::Posted(index) = &mut result.effect {
            *index += self.documents.len();
        }
        result.saved_number.take_if(|number| **number == *row.item.number);
        result.link = Some(draft.account.link);
        row.result_index.into_iter().for_each(|index| self.results[index as usize] = result.clone());
    }
}

/// Returns the result of a row whose document [`AccountDraft::add_document`] has answered with `result`.
fn convert_result(result: Result<usize, Rejection>) -> RowResult {
    match result {
        Ok(index) => RowEffect::Posted(index).into(),
        Err(Rejection::Covered) => SkipReason::Covered.into(),
        Err(Rejection::Duplicate) => RowEffect::Known(ImportState::AlreadySaved).into(),
        Err(rejection) => convert_rejection(&rejection).into(),
    }
}

fn convert_rejection(rejection: &Rejection) -> RowError {
    let code = match rejection {
        Rejection::OverLimit { .. } => "over_limit",
        Rejection::NotOpen => "not_open",
        Rejection::Conflict => "conflict",
        _ => "invalid",
    };
    RowError::new(code, rejection.to_string())
}
