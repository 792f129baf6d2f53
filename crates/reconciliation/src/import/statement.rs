//! Turns the rows of a complete export into a statement.

use std::collections::{BTreeMap, HashSet};

use sinbrook_formats::calendar::{to_civil_date, to_protocol_date};
use sinbrook_formats::import::item::ItemStatus;
use sinbrook_formats::import::{FileSide, ImportError, ImportItem, ItemKind, ParsedFile};
use sinbrook_formats::numbers::remove_year;
use sinbrook_protocol::ledger::encoding::encode;
use sinbrook_protocol::ledger::{DocumentKind, Rejection, Statement, StatementHeader, StatementRow};
use sinbrook_protocol::{Amount, Digest};
use sinbrook_reports::Direction;
use sinbrook_reports::exports::AssumedPayment;

use super::counterparties::LinkResult;
use super::draft::AccountDraft;
use super::identity::DocumentMatch;
use super::lists::AccountRows;
use super::moved::MovedInvoices;
use super::report::{ImportPlan, RowEffect, RowResult, SkipReason};
use super::saved::SavedDocument;
use super::{Planner, Row};

/// What the files state about one account.
#[derive(Default)]
struct StatedItems<'a> {
    /// By saved number: the open amount, and the invoice unless this import posts it.
    invoices: BTreeMap<String, (Amount, Option<SavedDocument>)>,
    credits: Vec<Amount>,
    /// The saved numbers of the bills that the statement shows as zero, because they are not paid by transfer.
    unpayable_numbers: HashSet<String>,
    /// The rows with a cause of exclusion whose invoices are closed until the statement.
    reopened_rows: Vec<(Row<'a>, SavedDocument)>,
    /// The releases of exclusions, which follow the statement.
    releases: Vec<sinbrook_protocol::ledger::Document>,
    /// The credit notes so far, which a second file may repeat.
    credit_notes: HashSet<(String, Option<jiff::civil::Date>, Amount)>,
}

fn create_row_error(item: &ImportItem, cause: &str) -> ImportError {
    let ImportItem { row, number, counterparty, .. } = item;
    ImportError::AmbiguousExport(format!("row {}, {number:?} of {counterparty:?}: {cause}", row.unwrap_or_default()))
}

impl Planner<'_> {
    /// Fails if a row of a statement may belong to a trustline, but does not prove what is open there.
    pub(super) fn check_statement_rows(
        &self,
        files: &[ParsedFile],
        rows: &[Row],
        links: &[LinkResult],
    ) -> Result<(), ImportError> {
        for (Row { item, .. }, link) in
            rows.iter().zip(links).filter(|(row, _)| self.is_statement(row.side) && !row.is_e_invoice())
        {
            match (link, &item.status) {
                (_, ItemStatus::Closed(..)) => {}
                (Err(error), _) if error.code == "ambiguous_counterparty" => {
                    return Err(create_row_error(item, &error.message));
                }
                (Ok(_), ItemStatus::Unclear(cause)) if !item.is_overpaid => return Err(create_row_error(item, cause)),
                _ => {}
            }
        }
        // Otherwise a firm's other name would close all of its invoices.
        let mut errors = rows.iter().zip(links).filter_map(|(row, link)| Some((row, link.as_ref().err()?)));
        if let Some((row, error)) =
            errors.find(|(row, error)| self.is_statement(row.side) && error.code == "other_seller")
            && links.iter().all(Result::is_err)
        {
            return Err(create_row_error(row.item, &error.message));
        }
        let mut payments =
            files.iter().filter(|file| self.is_statement(file.get_side())).flat_map(ParsedFile::list_hidden_payments);
        let has_trustline = |item: &ImportItem| {
            self.counterparties.find_customer_link(&item.counterparty, &item.counterparty_aliases).is_ok()
        };
        payments
            .find(|(item, _)| has_trustline(item))
            .map_or(Ok(()), |(item, cause)| Err(create_row_error(item, &cause)))
    }

    /// Plans the statement of `side`, after its new invoices. Returns what it shows as owed, unless the account is unused.
    pub(super) fn plan_statement(
        &self,
        draft: &mut AccountDraft,
        side: FileSide,
        rows: &[Row],
        moved_invoices: &MovedInvoices,
        plan: &mut ImportPlan,
    ) -> Result<Option<Amount>, ImportError> {
        let (account, creditor) = (draft.account, draft.get_creditor(side));
        let (summary, debtor) = (draft.state.get_account(creditor), creditor.get_opposite());
        let has_items = !rows.is_empty() || draft.state.get_claims(creditor) > Amount::ZERO;
        let has_history =
            summary.statements[account.side].is_some() || summary.credit + summary.set_off_amount > Amount::ZERO;
        // An empty list also bounds the invoices of its days that arrive later.
        let may_be_invoiced = draft.state.get_limit(debtor) > Amount::ZERO || !account.has_caught_up;
        let Some(attestation) = self.attestation.as_ref().filter(|_| has_items || has_history || may_be_invoiced)
        else {
            return Ok(None);
        };
        let posted_through = to_protocol_date(attestation.posted_through);
        if let Some(last) = summary.statements[account.side].filter(|last| last.posted_through > posted_through) {
            return Err(ImportError::OlderExport(attestation.posted_through, to_civil_date(last.posted_through)));
        }
        let (mut items, mut account_rows) =
            (StatedItems::default(), AccountRows::new(self, draft, side, rows, moved_invoices));
        for row in rows.iter().filter(|row| !row.is_e_invoice() && !row.item.is_debit) {
            let progress = draft.get_progress();
            let result = account_rows.state_row(draft, row, &mut items)?;
            plan.set_result(draft, progress, row, result);
        }
        let e_invoices: Vec<_> = rows.iter().copied().filter(|row| row.is_e_invoice()).collect();
        account_rows.plan_rows(draft, &e_invoices, plan);
        let credit = subtract_debits(Amount::sum_capped(items.credits.iter().copied()), rows, plan)?;
        let header = StatementHeader {
            list: side.get_list(),
            posted_through,
            set_offs_through: self.context.get_booked_sequence(account),
            credit: (credit - self.reverse_assumed_payments(draft, side, &mut items)).max(Amount::ZERO),
            next_payment_run: self
                .options
                .next_payment_run
                .filter(|_| side == FileSide::Payables)
                .map(to_protocol_date),
        };
        plan.summary.concerns.extend(check_booked_set_offs(draft, &items, header));
        let stated_amount = Amount::sum_capped(items.invoices.values().map(|(open, _)| *open)) - header.credit;
        // Applying the statement takes the most memory of all steps.
        account_rows.numbers.release_numbers();
        let old_balance = draft.get_balance();
        let (reopened_rows, releases) = (std::mem::take(&mut items.reopened_rows), std::mem::take(&mut items.releases));
        // Payables only restrict set-offs, and receivables confirm what a rejected document should have restricted.
        if draft.rejections.is_empty() || side == FileSide::Payables {
            let result = self.add_statement(draft, header, items);
            draft.rejections.extend(result.err());
        }
        if draft.rejections.is_empty() {
            releases.into_iter().for_each(|release| draft.require_document(release));
        }
        // An increase waits for a later export, so nothing of these invoices is clearable before their exclusions.
        for (row, saved) in reopened_rows {
            let progress = draft.get_progress();
            if let Some(message) = account_rows.plan_exclusion(draft, &row, &saved) {
                let result = RowResult::from(RowEffect::Known(draft.get_state(&saved))).with_message(message);
                plan.set_result(draft, progress, &row, RowResult { saved_number: Some(saved.number.into()), ..result });
            }
        }
        let decrease = old_balance - draft.get_balance();
        plan.summary.concerns.extend(self.check_manual_netting(draft, header, decrease));
        Ok(has_items.then_some(stated_amount))
    }

    /// Adds the assumed payments of the account to the open amounts of `items`, because the log has them as provisional
    /// or as a set-off that is not booked, and deducts them itself. Returns what they have paid of no invoice.
    fn reverse_assumed_payments(&self, draft: &mut AccountDraft, side: FileSide, items: &mut StatedItems) -> Amount {
        let direction = if side == FileSide::Receivables { Direction::Receivable } else { Direction::Payable };
        let (account, creditor, mut rest) = ((draft.account.id, direction), draft.get_creditor(side), Amount::ZERO);
        let mut payments = self.options.assumed_payments.clone();
        payments.retain(|payment| (payment.trustline_id, payment.direction) == account);
        let open_invoices = if payments.is_empty() { Vec::new() } else { draft.list_open_invoices(creditor) };
        for AssumedPayment { document_number: number, amount, .. } in payments {
            let open_invoice = open_invoices.iter().find(|saved| saved.number == number);
            let open_invoice =
                open_invoice.or_else(|| open_invoices.iter().find(|saved| remove_year(&saved.number) == number));
            let find_closed = || draft.find_document(creditor, DocumentKind::Invoice, &number).map(SavedDocument::from);
            match open_invoice.cloned().or_else(find_closed).filter(|_| amount > Amount::ZERO) {
                Some(saved) => {
                    items.invoices.entry(saved.number.clone()).or_insert((Amount::ZERO, Some(saved))).0 += amount
                }
                None => rest += amount,
            }
        }
        rest
    }

    /// Plans the parts of a statement, unless it repeats the last one and changes nothing.
    fn add_statement(
        &self,
        draft: &mut AccountDraft,
        header: StatementHeader,
        items: StatedItems,
    ) -> Result<(), Rejection> {
        let invoices = items.invoices.into_iter().filter(|(number, _)| !items.unpayable_numbers.contains(number));
        let rows: Vec<_> = invoices.map(|(invoice, (open, _))| StatementRow { invoice, open }).collect();
        // An earlier statement of the same day may have had these rows too, so the time keeps the numbers distinct.
        let content_hash = hex::encode(&Digest::compute(&[&encode(&(header, &rows))]).0[..16]);
        let day_prefix = format!("{:?} {} ", header.list, to_civil_date(header.posted_through)).to_lowercase();
        let id = self.format_unique_number(&format!("{day_prefix}{content_hash}"));
        let parts = Statement::build_documents(&id, header, rows)?;
        let last_number = draft.list_prefixed_numbers(draft.account.side, DocumentKind::Statement, &day_prefix).pop();
        let is_equal = |(number, _): &(String, u64)| {
            number.contains(&content_hash) && number.ends_with(&format!(" {0}/{0}", parts.len()))
        };
        let repeated_sequence = last_number.filter(is_equal).map(|(_, sequence)| sequence);
        if repeated_sequence.is_some_and(|sequence| draft.is_last_queued(sequence)) {
            return Ok(());
        }
        let (document_count, old_summary) = (draft.documents.len(), draft.summarize(header.list));
        for part in parts {
            match draft.add_document(part.clone()) {
                // An old disk may lack the attested set-offs, which the log has by the time that the statement is sent.
                Err(_) if !draft.account.has_caught_up => draft.documents.push(part),
                result => drop(result?),
            }
        }
        if repeated_sequence.is_some()
            && document_count == 0
            && draft.account.has_caught_up
            && draft.summarize(header.list) == old_summary
        {
            draft.documents.clear();
        }
        Ok(())
    }

    /// Returns a concern if receivables fall on a two-way trustline without the payables. A bookkeeper who nets the two
    /// accounts by hand lowers both, and the peer's claims would stay clearable.
    fn check_manual_netting(&self, draft: &AccountDraft, header: StatementHeader, decrease: Amount) -> Option<String> {
        let (own_side, peer_side) = (draft.account.side, draft.account.side.get_opposite());
        let payables = draft.state.get_account(peer_side).statements[own_side];
        let has_payables = payables.is_some_and(|payables| payables.posted_through >= header.posted_through);
        let has_bills = draft.state.get_claims(peer_side) > draft.state.get_account(own_side).credit;
        (decrease > Amount::ZERO && has_bills && !has_payables).then(|| {
            format!(
                "{:?} is a supplier too, and what it owes falls by {decrease}; if you have netted that against its \
                 bills, import the complete payables of the same day first",
                draft.account.peer_name
            )
        })
    }
}

impl AccountRows<'_> {
    /// Adds `row` to `items`, and posts it if it is a new invoice of this firm.
    fn state_row<'r>(
        &mut self,
        draft: &mut AccountDraft,
        row: &Row<'r>,
        items: &mut StatedItems<'r>,
    ) -> Result<RowResult, ImportError> {
        let item = row.item;
        let closing_reason = if let ItemStatus::Closed(_, reason) = &item.status { Some(reason) } else { None };
        if row.result_index.is_none() || item.kind == ItemKind::CreditNote || item.is_overpaid {
            let is_new = row.result_index.is_none()
                || items.credit_notes.insert((item.number.clone(), item.issue_date, item.amount));
            items.credits.extend(is_new.then_some(item.amount));
            let reason = if is_new { SkipReason::StatedCredit } else { SkipReason::Repeated };
            return Ok(closing_reason.map_or(reason.into(), |reason| RowResult::from_closure(reason)));
        }
        let (number, saved, result) = match (self.numbers.identify_item(draft, item), closing_reason) {
            (Ok(DocumentMatch::Known(saved)), _) => {
                if self.side == FileSide::Receivables {
                    self.planner.plan_correction(draft, item, &saved, true);
                }
                let cause = self.find_unpayable_cause(draft, item);
                items.unpayable_numbers.extend(cause.as_ref().map(|_| saved.number.clone()));
                let message = cause.or_else(|| self.plan_exclusion(draft, row, &saved));
                items.releases.extend(self.plan_release(draft, row, &saved));
                let has_cause = self.side == FileSide::Receivables && !self.list_exclusions(draft, item).is_empty();
                if has_cause && draft.find_open_invoice(draft.account.side, &saved.number).is_none() {
                    items.reopened_rows.push((*row, saved.clone()));
                }
                let result = RowResult::from(RowEffect::Known(draft.get_state(&saved))).with_message(message);
                (
                    saved.number.clone(),
                    Some(saved),
                    closing_reason.map_or(result, |reason| RowResult::from_closure(reason)),
                )
            }
            (_, Some(reason)) => return Ok(RowResult::from_closure(reason)),
            (Err(error), None) => return Err(create_row_error(item, &error.message)),
            (Ok(DocumentMatch::New(_)), None) if self.side == FileSide::Payables => {
                return Ok(SkipReason::UnpostedBill.into());
            }
            (Ok(DocumentMatch::New(number)), None) => {
                (number.clone(), None, self.post_invoice(draft, item, number, true))
            }
        };
        self.track_exclusions(draft, row, &number);
        let (open, _) = items.invoices.entry(number.clone()).or_insert((item.amount, saved));
        if *open != item.amount {
            return Err(create_row_error(
                item,
                &format!("another row shows {open} of it as open, and this one {}", item.amount),
            ));
        }
        Ok(RowResult { saved_number: Some(number.into()), ..result })
    }
}

/// Returns what the debits among `rows` leave of the account's `credit`. A statement has no other field for them.
fn subtract_debits(credit: Amount, rows: &[Row], plan: &mut ImportPlan) -> Result<Amount, ImportError> {
    const REMEDY: &str = "apply it or replace it with an invoice";
    let mut identities = HashSet::new();
    rows.iter().map(|row| row.item).filter(|item| item.is_debit).try_fold(credit, |credit, item| {
        if !identities.insert((&item.number, item.issue_date, item.amount)) {
            let cause = "another row has its number, date and amount, and may be the same debit";
            return Err(create_row_error(item, &format!("{cause}; {REMEDY}, and export again")));
        }
        // A balance that is too low sets off nothing that is not owed.
        if item.amount > credit {
            let (ImportItem { number, counterparty, .. }, excess) = (item, item.amount - credit);
            plan.warnings.push(format!(
                "{number:?} of {counterparty:?} is no invoice, so the balance lacks the {excess} by which it exceeds the \
                 customer's credit; {REMEDY}"
            ));
        }
        Ok((credit - item.amount).max(Amount::ZERO))
    })
}

/// Returns a concern if the rows have more open than the set-offs that `header` attests as booked leave of their invoices.
fn check_booked_set_offs(draft: &AccountDraft, items: &StatedItems, header: StatementHeader) -> Option<String> {
    let creditor = header.list.get_creditor(draft.account.side);
    let invoices = || items.invoices.values().filter_map(|(open, saved)| Some((*open, saved.as_ref()?)));
    let set_offs = Some(draft.sum_set_offs(creditor, header.set_offs_through)).filter(|sums| !sums.is_empty())?;
    let compute_excess = |(open, saved): (Amount, &SavedDocument)| {
        let [booked, _] = *set_offs.get(&saved.sequence)?;
        let excess = (open - (saved.amount - booked)).min(booked);
        (excess > Amount::ZERO).then_some((excess, open, booked, saved.number.clone()))
    };
    let excesses: Vec<_> = invoices().filter_map(compute_excess).collect();
    // A set-off that is booked on account leaves its invoices open.
    let excess = Amount::sum_capped(excesses.iter().map(|(excess, ..)| *excess));
    let (_, open, set_off, number) = excesses.first().filter(|_| excess > header.credit)?;
    Some(format!(
        "the rows of {:?} have {excess} more open than the attested set-offs leave: {number:?} has {open} open, \
         although {set_off} of it is set off; book that export first, or attest an earlier one",
        draft.account.peer_name
    ))
}
