//! Plans the rows that are no statement: they post new documents, and otherwise only lower what is clearable.

use std::collections::{BTreeMap, HashMap, HashSet};

use jiff::civil::Date;
use sinbrook_formats::calendar::to_protocol_date;
use sinbrook_formats::import::item::{Closure, ItemStatus};
use sinbrook_formats::import::{FileSide, ImportItem, ImportState, ItemKind, LegacyNotes, RowError};
use sinbrook_formats::numbers::{get_number_key, hash_text};
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{
    CreditOrigin, Document, DocumentBody, DocumentKind, Exclusion, MAX_NAMED_INVOICES, PendingCredit, Rejection, Side,
    Source,
};
use sinbrook_reports::notices::format_notice_number;

use super::applied::{Reductions, format_pending_number};
use super::closed::{BookedCredits, ClosedRows, is_decided};
use super::credit_parts::{add_credit_note, sum_credit_parts};
use super::draft::AccountDraft;
use super::exclusions::{ExclusionCounts, START_PREFIX, describe_exclusion};
use super::identity::{DocumentMatch, NumberIndex, get_last_part};
use super::moved::MovedInvoices;
use super::opening::Opening;
use super::report::{ImportPlan, RowEffect, RowResult, SkipReason};
use super::saved::SavedDocument;
use super::surplus::Surplus;
use super::{Planner, Row, convert_result};
use crate::payments::CAP_PREFIX;

const MANUAL_REMEDY: &str = "issue it by hand if it lowers the debt";
/// Two credit notes of one number and total are one if their dates differ by at most this many days.
const MAX_DATE_DIFFERENCE_DAYS: i32 = 3;

/// Plans the rows of one account.
pub(super) struct AccountRows<'a> {
    pub planner: &'a Planner<'a>,
    pub side: FileSide,
    creditor: Side,
    /// The source of this firm's receivables on the trustline.
    pub source: Source,
    /// All that the files have for the account.
    pub rows: &'a [Row<'a>],
    pub numbers: NumberIndex<'a>,
    moved_invoices: &'a MovedInvoices,
    /// The saved numbers of the invoices that have a row.
    pub listed_numbers: HashSet<String>,
    /// The number keys of the invoices that the rows of credit notes name.
    pub referenced_keys: HashSet<String>,
    notes: Option<LegacyNotes>,
    /// By invoice: what the set-offs that the files have, and all, have paid of it.
    set_offs: Option<BTreeMap<u64, [Amount; 2]>>,
    /// The count of the equal receipts so far.
    receipt_counts: HashMap<String, usize>,
    pub exclusion_counts: Option<ExclusionCounts>,
    pub booked_credits: Option<BookedCredits>,
    pub surplus: Option<Surplus>,
    /// The count of the paid invoices so far that were overdue on the first bank day.
    pub skipped_count: usize,
    /// Present for the receivables of a typed account.
    pub opening: Option<Opening>,
    pub reductions: Reductions,
    /// By total: the number keys of the void invoices that the trustline lacks, and no credit note has reversed yet.
    void_invoices: HashMap<Amount, Vec<String>>,
    pub closed_rows: ClosedRows,
}

impl Planner<'_> {
    /// Plans `rows`, which are all that the files have for the account of `side`.
    pub(super) fn plan_list(
        &self,
        draft: &mut AccountDraft,
        side: FileSide,
        rows: &[Row],
        moved_invoices: &MovedInvoices,
        plan: &mut ImportPlan,
    ) {
        let mut account_rows = AccountRows::new(self, draft, side, rows, moved_invoices);
        account_rows.plan_rows(draft, rows, plan);
        if side == FileSide::Payables {
            return;
        }
        if self.complete_sides.contains(&side) {
            account_rows.cap_omitted_invoices(draft, plan);
        }
        let has_receivables = self.complete_sides.contains(&side) || !self.has_statement();
        let has_debt = draft.state.get_claims(draft.account.side) > Amount::ZERO || !rows.is_empty();
        if let Some(day) =
            self.options.posted_through.filter(|_| has_receivables && has_debt && account_rows.source == Source::Typed)
        {
            draft.post_day(day);
        }
    }
}

impl<'a> AccountRows<'a> {
    pub fn new(
        planner: &'a Planner<'a>,
        draft: &AccountDraft,
        side: FileSide,
        rows: &'a [Row<'a>],
        moved_invoices: &'a MovedInvoices,
    ) -> Self {
        let (creditor, source) = (draft.get_creditor(side), draft.state.get_account(draft.account.side).source);
        let numbers = NumberIndex::new(planner, creditor, rows);
        let (listed_numbers, notes, set_offs, receipt_counts) = Default::default();
        let (exclusion_counts, booked_credits, opening, reductions, void_invoices) = Default::default();
        Self {
            planner,
            side,
            creditor,
            source,
            rows,
            numbers,
            moved_invoices,
            listed_numbers,
            notes,
            set_offs,
            receipt_counts,
            exclusion_counts,
            booked_credits,
            surplus: None,
            skipped_count: 0,
            opening,
            reductions,
            referenced_keys: HashSet::new(),
            void_invoices,
            closed_rows: ClosedRows::default(),
        }
    }

    /// Plans `rows`: first the receipts, then the invoices, and last the credit notes, which may name them.
    ///
    /// A typed account may confirm a new invoice at once, so the most restrictive of its rows posts it. Otherwise an
    /// export precedes an e-invoice, because it shows later payments. A paid invoice takes only the limit that the open
    /// ones leave.
    pub fn plan_rows(&mut self, draft: &mut AccountDraft, rows: &[Row], plan: &mut ImportPlan) {
        for (saved, item) in
            self.moved_invoices.list_old_copies(draft.account.link).filter(|_| self.side == FileSide::Receivables)
        {
            self.replace_invoice(draft, saved);
            let message = format!("a row of {item:?} has its number, so it is kept out of set-offs");
            plan.add_unlisted_invoice(draft, saved, message);
        }
        let (mut rows, notice_prefix) = (rows.to_vec(), format_notice_number(draft.account.id, ""));
        let get_ending = |item: &ImportItem| get_last_part(&get_number_key(&item.number)).to_owned();
        let open_items =
            rows.iter().map(|row| row.item).filter(|item| item.kind == ItemKind::Invoice && !item.is_paid());
        let open_endings: HashSet<_> = open_items.map(get_ending).collect();
        self.referenced_keys =
            rows.iter().flat_map(|row| row.item.list_references()).map(|text| get_number_key(text)).collect();
        rows.sort_by_cached_key(|row @ Row { item, .. }| {
            let is_invoice = item.kind == ItemKind::Invoice && row.result_index.is_some();
            let rank = match item.status {
                _ if !is_invoice => 0,
                ItemStatus::Closed(Closure::Corrected, _) => 0,
                ItemStatus::Closed(Closure::Paid, _) if !open_endings.contains(&get_ending(item)) => 5,
                ItemStatus::Closed(..) if !row.is_e_invoice() => 1,
                _ if !self.list_exclusions(draft, item).is_empty() => 2,
                _ if item.get_total() > item.amount && !row.is_e_invoice() => 3,
                _ => 4,
            };
            (row.result_index.is_some(), item.kind == ItemKind::CreditNote, rank, row.is_e_invoice())
        });
        let guard_number = self.plan_credit_guard(draft, &rows);
        if (self.source, self.side) == (Source::Typed, FileSide::Receivables) && !rows.is_empty() {
            self.opening = self.planner.find_opening(draft, &rows);
            self.reductions.unnamed_amount = self.sum_unnamed_credit_notes(draft, &rows);
        }
        for row in &rows {
            let progress = draft.get_progress();
            let result = match (row.item.kind, row.result_index) {
                (ItemKind::Invoice, Some(_)) => self.plan_invoice(draft, row),
                _ if self.side == FileSide::Payables => SkipReason::PayablesCredit.into(),
                _ if row.item.number.starts_with(&notice_prefix) => SkipReason::SetOffNotice.into(),
                (_, None) => self.plan_receipt(draft, row.item, plan),
                (ItemKind::CreditNote, _) => self.plan_credit_note(draft, row),
            };
            plan.set_result(draft, progress, row, result);
        }
        // It stays if a credit note is neither booked nor pending.
        if let Some(number) = guard_number.filter(|_| draft.rejections.is_empty()) {
            draft.require_document(Document { number, body: DocumentBody::Dismissal });
        }
    }

    /// A typed account confirms an invoice of an attested day at once, before the credit notes that follow it. This
    /// keeps their sum out of set-offs meanwhile, and returns the number of that pending credit.
    fn plan_credit_guard(&mut self, draft: &mut AccountDraft, rows: &[Row]) -> Option<String> {
        draft
            .state
            .get_account(self.creditor)
            .posted_through
            .filter(|_| self.source == Source::Typed && self.side == FileSide::Receivables)?;
        let mut list_new_items = |kind| -> Vec<_> {
            let items = rows.iter().filter(|row| row.result_index.is_some()).map(|row| row.item);
            let open_items =
                items.filter(|item| item.kind == kind && (item.status == ItemStatus::Open || item.is_paid()));
            open_items
                .filter(|item| matches!(self.numbers.identify_item(draft, item), Ok(DocumentMatch::New(_))))
                .collect()
        };
        let credit_notes = Some(list_new_items(ItemKind::CreditNote))
            .filter(|items| items.iter().any(|item| item.get_total() > Amount::ZERO))?;
        let number =
            format!("credit notes {}", hash_text(&String::from_iter(credit_notes.iter().map(|item| &*item.number))));
        if list_new_items(ItemKind::Invoice).iter().any(|item| item.amount > Amount::ZERO) {
            let amount = Amount::sum_capped(credit_notes.iter().map(|item| item.get_total()));
            let credit = PendingCredit {
                amount,
                day: to_protocol_date(self.planner.today.tomorrow().ok()?),
                invoices: Vec::new(),
                origin: CreditOrigin::CreditNote,
                text: None,
            };
            draft.require_document(Document { number: number.clone(), body: DocumentBody::PendingCredit(credit) });
        }
        draft.find_document(self.creditor, DocumentKind::PendingCredit, &number).map(|_| number)
    }

    fn plan_invoice(&mut self, draft: &mut AccountDraft, row: &Row) -> RowResult {
        let item = row.item;
        let number = match self.numbers.identify_item(draft, item) {
            Ok(DocumentMatch::Known(saved)) => {
                let result = self.plan_known_invoice(draft, row, &saved);
                self.listed_numbers.insert(saved.number.clone());
                return RowResult { saved_number: Some(saved.number.into()), ..result };
            }
            Ok(DocumentMatch::New(number)) => number,
            Err(error) => return error.into(),
        };
        let statement_day = self.planner.attestation.as_ref().filter(|_| self.planner.is_statement(self.side));
        let is_covered = statement_day.zip(item.issue_date).is_some_and(|(day, date)| date <= day.posted_through);
        let has_booked_money = self.has_booked_money(draft, item);
        match &item.status {
            ItemStatus::Closed(closure, reason) if has_booked_money.is_none() => {
                self.add_closed_row(draft, row, *closure, reason);
                RowError::new("unclear", self.describe_unknown_payment(item)).into()
            }
            ItemStatus::Closed(closure, reason) if has_booked_money == Some(false) => {
                if *closure == Closure::Void && item.get_total() > Amount::ZERO {
                    self.void_invoices.entry(item.get_total()).or_default().push(get_number_key(&item.number));
                }
                self.add_closed_row(draft, row, *closure, reason)
            }
            _ if self.side == FileSide::Payables => SkipReason::UnpostedBill.into(),
            _ if let Some(reason) = self.closed_rows.find_reason(item).filter(|_| row.is_e_invoice()) => {
                RowResult::from_closure(&format!("a list has it too, and there {reason}"))
            }
            ItemStatus::Unclear(cause) => RowError::new("unclear", cause).into(),
            _ if is_covered => SkipReason::Covered.into(),
            _ if let Some(error) = self.moved_invoices.find_error(row) => error.into(),
            _ if self.source == Source::Bank
                && item.has_open_amount
                && item.total.is_none()
                && item.issue_date < Some(self.planner.today)
                && self.is_after_opening(draft, item) =>
            {
                let message = "it has no total, and the bank statements book again what its open amount lacks; export \
                               the totals, or map its column to total if no part is paid";
                RowError::new("unclear", message).into()
            }
            _ => {
                let result = self.post_invoice(draft, item, number.clone(), false);
                self.listed_numbers.insert(number.clone());
                RowResult { saved_number: Some(number.into()), ..result }
            }
        }
    }

    /// Posts the new invoice `item` as `number`. With `is_listed` it is a row of the statement that follows.
    pub fn post_invoice(
        &mut self,
        draft: &mut AccountDraft,
        item: &ImportItem,
        number: String,
        is_listed: bool,
    ) -> RowResult {
        // Only a statement is known to cover the money that the file has deducted, so otherwise a source may book it.
        let total = if self.source == Source::Books && item.may_overlap { item.amount } else { item.get_total() };
        let amount = if is_listed { item.amount } else { total };
        self.save_opening(draft);
        let overlap = (item.may_overlap && self.source != Source::Books).then(|| {
            let cause = if item.total.is_some() { Exclusion::Prepaid } else { Exclusion::Cumulative };
            (cause, "an earlier invoice may have a part of its total".into())
        });
        let is_noted = self.load_notes(draft).is_excluded(&item.number);
        let earlier_verdict =
            is_noted.then(|| (Exclusion::Other, "an earlier import found it assigned or collected".into()));
        let is_corrected = !is_listed && self.is_corrected(draft, item);
        let correction = (is_corrected && self.source != Source::Books)
            .then(|| (Exclusion::Replaced, "a corrected invoice may replace it".into()));
        let (exclusion, reason) =
            self.list_exclusions(draft, item).into_iter().next().or(correction).or(overlap).or(earlier_verdict).unzip();
        let statement_day = self.planner.attestation.as_ref().filter(|_| is_listed).map(|days| days.posted_through);
        let open_amount = if item.is_overpaid { Amount::ZERO } else { item.amount };
        let open = (open_amount < amount && !is_listed).then_some(open_amount);
        let issue_date = to_protocol_date(item.issue_date.or(statement_day).unwrap_or(self.planner.today));
        let due_date = item.due_date.map(to_protocol_date);
        let body = DocumentBody::ImportedInvoice {
            amount,
            issue_date,
            due_date,
            is_listed,
            open: if is_corrected && self.source == Source::Books { Some(Amount::ZERO) } else { open },
            exclusion,
        };
        let result = draft.add_document(Document { number: number.clone(), body });
        if result.is_err() {
            return convert_result(result);
        }
        self.numbers.add_number(ItemKind::Invoice, &number);
        self.reductions.add_amount(&number, amount - open_amount);
        // The debtor may report the deducted money. A correction records the total without raising the debt.
        if total > amount {
            let body = DocumentBody::Correction { invoice: number.clone(), total, issue_date, due_date };
            self.planner.add_correction(draft, body);
        }
        let is_late = self.source == Source::Bank
            && draft
                .find_open_invoice(self.creditor, &number)
                .is_some_and(|item| item.get_limits().exclusion == Some(Exclusion::Late));
        let reason =
            reason.or(is_late.then(|| "the bank statements that may have its payment are booked already".into()));
        let messages = [
            open.map(|_| {
                let route = match (self.source, self.planner.context.firm.bank_from) {
                    // A paid invoice without a paid date is posted only because the statements have its payment.
                    (Source::Bank, first_day)
                        if item.issue_date < first_day && (!item.is_paid() || item.paid_date.is_some()) =>
                    {
                        "earlier bank rows do not count, so record as confirmed payments what they have of"
                    }
                    (Source::Bank, _) => "the bank statement or a credit note books",
                    (Source::Books, _) => "the next complete export deducts",
                    (Source::Typed, _) => "record",
                };
                format!(
                    "it is posted at its total of {amount}; {route} the {} that is paid or credited",
                    amount - open_amount
                )
            }),
            reason.map(describe_exclusion),
        ];
        convert_result(result)
            .with_message(messages.into_iter().flatten().reduce(|first, second| first + "; " + &second))
    }

    pub fn load_notes(&mut self, draft: &AccountDraft) -> &LegacyNotes {
        self.notes.get_or_insert_with(|| {
            LegacyNotes::from_numbers(
                draft.list_numbers(self.creditor, DocumentKind::Limit).iter().map(|(number, _)| &**number),
            )
        })
    }

    /// Keeps `saved` out of set-offs: with books until the next export says what is open of it, and else until a release.
    fn replace_invoice(&self, draft: &mut AccountDraft, saved: &SavedDocument) {
        if self.source == Source::Books {
            self.cap_invoice(draft, saved, Amount::ZERO);
        } else {
            let number = format!("{START_PREFIX}{} {:?}", hash_text(&saved.number), Exclusion::Replaced);
            let body = DocumentBody::Exclude { invoice: saved.number.clone(), exclusion: Some(Exclusion::Replaced) };
            if draft.find_open_invoice(self.creditor, &saved.number).is_some() {
                draft.require_document(Document { number, body });
            }
        }
    }

    fn cap_invoice(&self, draft: &mut AccountDraft, saved: &SavedDocument, open: Amount) {
        let (list, today) = (self.side.get_list(), self.planner.today);
        let body = DocumentBody::Cap { list, invoice: saved.number.clone(), open, day: to_protocol_date(today) };
        // A debtor's cap ends with its next statement, which may follow on the same day.
        let period = if self.side == FileSide::Payables {
            self.planner.format_unique_number("payable")
        } else {
            today.to_string()
        };
        let (number, rejection_count) =
            (format!("{CAP_PREFIX}{} {open} {period}", hash_text(&saved.number)), draft.rejections.len());
        draft.require_document(Document { number: number.clone(), body });
        // The quota of scanned rows refuses a cap, but no pending credit.
        if draft.rejections.len() > rejection_count
            && let Some(invoice) =
                draft.find_open_invoice(self.creditor, &saved.number).filter(|item| item.remainder > open)
            && self.side == FileSide::Receivables
        {
            let credit = (CreditOrigin::Receipt, invoice.remainder - open, self.get_first_open_day(draft));
            self.add_pending_credit(draft, number, credit, vec![saved.number.clone()]);
        }
    }

    fn plan_known_invoice(&mut self, draft: &mut AccountDraft, row: &Row, saved: &SavedDocument) -> RowResult {
        let (item, invoice) = (row.item, draft.find_open_invoice(self.creditor, &saved.number));
        if let ItemStatus::Closed(closure @ (Closure::Void | Closure::Corrected), reason) = &item.status
            && let Some(result) = self.hold_void_invoice(draft, item, saved, reason)
        {
            if *closure == Closure::Corrected {
                self.replace_invoice(draft, saved);
            }
            return result;
        }
        let (exclusion_message, unpayable_cause) =
            (self.plan_exclusion(draft, row, saved), self.find_unpayable_cause(draft, item));
        let open =
            if item.status == ItemStatus::Open && unpayable_cause.is_none() { item.amount } else { Amount::ZERO };
        self.reductions.add_amount(&saved.number, invoice.as_ref().map_or(Amount::ZERO, |item| item.remainder - open));
        if self.opening.is_some() && Amount::ZERO < open && open < saved.amount {
            self.reductions.has_hidden_reduction |= self.find_unnamed_reduction(draft, saved).is_some();
        }
        // An old disk may show less open than the log.
        let stated_amount = match (&invoice, draft.account.has_caught_up) {
            (_, false) => saved.amount,
            (Some(invoice), _) if open < saved.amount => {
                let [booked_amount, set_off_amount] = self.get_set_offs(draft, saved);
                invoice.remainder + set_off_amount - booked_amount
            }
            _ => Amount::ZERO,
        };
        let is_void = matches!(item.status, ItemStatus::Closed(Closure::Void | Closure::Corrected, _));
        let is_repeat = open < stated_amount && !is_void && self.repeats_cap(draft, saved, open);
        let is_held = open < stated_amount
            && (!is_repeat || invoice.as_ref().is_some_and(|item| item.get_limits().cap.is_some()));
        if invoice.is_some() && self.side == FileSide::Receivables {
            self.planner.plan_correction(draft, item, saved, false);
        }
        match &item.status {
            ItemStatus::Closed(Closure::Corrected, _) if is_held => self.replace_invoice(draft, saved),
            _ if is_held && !is_repeat => self.cap_invoice(draft, saved, open),
            _ => {}
        }
        let has_exact_total = self.source != Source::Books && self.side == FileSide::Receivables && !saved.is_listed;
        match &item.status {
            ItemStatus::Unclear(cause) => RowError::new("unclear", cause).into(),
            ItemStatus::Closed(_, reason) if !is_held => RowResult::from_closure(reason),
            ItemStatus::Closed(_, reason) => RowResult::from(RowEffect::Held).with_message(self.describe_cap(reason)),
            _ if is_held => {
                let message = unpayable_cause.unwrap_or_else(|| self.describe_cap(&format!("only {open} is open")));
                RowResult::from(RowEffect::Held).with_message(exclusion_message.unwrap_or(message))
            }
            _ if has_exact_total && open > saved.amount => {
                let message = format!("the node already has {:?} with the lower amount {}", saved.number, saved.amount);
                RowError::new("conflict", message).into()
            }
            _ => RowResult::from(RowEffect::Known(draft.get_state(saved))).with_message(exclusion_message),
        }
    }

    /// Returns what the set-offs that the files have, and all, have paid of `saved`.
    pub fn get_set_offs(&mut self, draft: &AccountDraft, saved: &SavedDocument) -> [Amount; 2] {
        let sums = self.set_offs.get_or_insert_with(|| {
            let statement = draft.state.get_account(self.creditor).statements[draft.account.side];
            let attested_sequence = self
                .planner
                .options
                .set_offs_through
                .as_ref()
                .map(|_| self.planner.context.get_booked_sequence(draft.account));
            draft.sum_set_offs(
                self.creditor,
                attested_sequence.or(statement.map(|last| last.set_offs_through)).unwrap_or(0),
            )
        });
        sums.get(&saved.sequence).copied().unwrap_or_default()
    }

    fn describe_cap(&self, cause: &str) -> String {
        let remedy = match (self.side, self.source) {
            (FileSide::Payables, _) => "until your next complete payables",
            (_, Source::Books) => "and the next complete export changes the balance",
            (_, Source::Bank) => "and the bank statement or a credit note changes the balance",
            (_, Source::Typed) => "but stays in the balance until you record the payment or the credit note",
        };
        format!("{cause}, so the rest is kept out of set-offs {remedy}")
    }

    /// Caps each open invoice that a complete list lacks at zero.
    fn cap_omitted_invoices(&mut self, draft: &mut AccountDraft, plan: &mut ImportPlan) {
        for saved in draft.list_open_invoices(self.creditor) {
            if !self.listed_numbers.contains(&saved.number) {
                self.cap_invoice(draft, &saved, Amount::ZERO);
                plan.add_unlisted_invoice(draft, &saved, self.describe_cap("no file lists it"));
            }
        }
    }

    fn plan_receipt(&mut self, draft: &mut AccountDraft, item: &ImportItem, plan: &mut ImportPlan) -> RowResult {
        let amount = item.total.map_or(item.amount, Amount::abs).max(item.amount);
        let identity = format!("{} {:?} {amount}", get_number_key(&item.number), item.issue_date);
        let ordinal = *self.receipt_counts.entry(identity.clone()).and_modify(|count| *count += 1).or_insert(1);
        let number = format!("receipt {} #{ordinal}", hash_text(&identity));
        let day = item.issue_date.unwrap_or(self.planner.today);
        let result = self.add_pending_credit(draft, number, (CreditOrigin::Receipt, amount, day), Vec::new());
        if matches!(result.effect, RowEffect::Held) && item.amount > Amount::ZERO {
            let cause = format!("{:?} has an unapplied payment of {}", item.counterparty, item.amount);
            plan.warnings.push(self.describe_cap(&cause).replace("the rest", "that much"));
        }
        result
    }

    pub fn add_pending_credit(
        &self,
        draft: &mut AccountDraft,
        mut number: String,
        (origin, amount, day): (CreditOrigin, Amount, Date),
        invoices: Vec<String>,
    ) -> RowResult {
        let earlier = draft.find_document(self.creditor, DocumentKind::PendingCredit, &number);
        let is_other_credit = |body: &DocumentBody| matches!(body, DocumentBody::PendingCredit(other) if other.amount != amount || to_protocol_date(day).0 - other.day.0 > 90);
        if earlier.is_some_and(|record| is_other_credit(&record.document.body)) {
            number = format!("{number} {amount} {}", day.year());
        }
        let credit = PendingCredit { amount, day: to_protocol_date(day), invoices, origin, text: None };
        match draft.add_document(Document { number, body: DocumentBody::PendingCredit(credit) }) {
            Ok(_) => RowEffect::Held.into(),
            Err(Rejection::Conflict) => RowEffect::Known(ImportState::AlreadySaved).into(),
            result @ Err(Rejection::Duplicate | Rejection::Covered) => convert_result(result),
            Err(rejection) => {
                draft.rejections.push(rejection.clone());
                convert_result(Err(rejection))
            }
        }
    }

    fn plan_credit_note(&mut self, draft: &mut AccountDraft, row: &Row) -> RowResult {
        let (item, total) = (row.item, row.item.get_total());
        let (mut invoices, mut missing_invoice) = (Vec::new(), None);
        for reference in item.list_references() {
            let saved_number = self.numbers.find_invoice_number(draft, reference);
            missing_invoice = missing_invoice.or(saved_number.is_none().then_some(reference));
            invoices.push(saved_number.unwrap_or_else(|| reference.clone()));
        }
        // An export shows what a credit note has closed. An e-invoice does not show whether it was refunded or set off.
        let may_lower_debt = row.is_e_invoice()
            && (invoices.iter().any(|number| draft.find_open_invoice(self.creditor, number).is_some())
                || (invoices.is_empty() && item.is_paid()));
        let mut result = match &item.status {
            ItemStatus::Closed(_, reason)
                if self.source == Source::Books && (total == Amount::ZERO || !(item.is_paid() || may_lower_debt)) =>
            {
                return RowResult::from_closure(reason);
            }
            ItemStatus::Unclear(cause) => RowError::new("unclear", cause).into(),
            _ if self.source == Source::Books => RowEffect::Held.into(),
            _ => match (self.numbers.identify_item(draft, item), &item.status) {
                (Ok(DocumentMatch::Known(saved)), _) => match self.plan_known_credit_note(draft, row, &saved) {
                    result @ RowResult { effect: RowEffect::Refused(_), .. } => result,
                    result => return result,
                },
                (_, ItemStatus::Closed(_, reason)) if may_lower_debt && total > Amount::ZERO => {
                    RowError::new("unclear", format!("{reason}, but its invoice may be open; {MANUAL_REMEDY}")).into()
                }
                (_, ItemStatus::Closed(_, reason)) if !item.is_paid() || total == Amount::ZERO => {
                    return RowResult::from_closure(reason);
                }
                (Ok(DocumentMatch::New(number)), _) => {
                    self.book_credit_note(draft, item, number, &invoices, missing_invoice)
                }
                (Err(error), _) => error.into(),
            },
        };
        // A pending credit counts in full against its account, whatever it names.
        invoices.truncate(MAX_NAMED_INVOICES);
        if matches!(result.effect, RowEffect::Held | RowEffect::Refused(_)) && total > Amount::ZERO {
            // Only a complete export has a credit note that is not booked.
            let day = item.issue_date.filter(|_| self.source == Source::Books).unwrap_or(self.planner.today);
            let day = if self.source == Source::Books { day } else { self.get_first_open_day(draft) };
            let number = format_pending_number(item);
            let earlier = draft.find_document(self.creditor, DocumentKind::PendingCredit, &number);
            if self.source != Source::Books
                && earlier.is_some_and(|record| record.document.get_amount() == Some(total))
                && is_decided(draft, &number)
            {
                return SkipReason::Decided.into();
            }
            let pending = self.add_pending_credit(draft, number, (CreditOrigin::CreditNote, total, day), invoices);
            if matches!(result.effect, RowEffect::Held) {
                result =
                    pending.with_message(format!("{total} is kept out of set-offs until a complete export has it"));
            }
        }
        result
    }

    fn plan_known_credit_note(&mut self, draft: &mut AccountDraft, row: &Row, saved: &SavedDocument) -> RowResult {
        let saved = &SavedDocument { amount: saved.amount + sum_credit_parts(draft, &saved.number), ..saved.clone() };
        let (item, SavedDocument { number, amount, .. }) = (row.item, saved);
        let has_other_date = item.issue_date.zip(saved.issue_date).is_some_and(|(date, saved_date)| {
            // A typed credit note often has the day of its entry.
            let is_near = (date - saved_date).get_days().abs() <= MAX_DATE_DIFFERENCE_DAYS
                || (date < saved_date && saved_date == saved.booking_date);
            date != saved_date && !(is_near && item.get_total() == *amount)
        });
        let has_total = item.total.is_some() || !item.has_open_amount;
        let is_booked_in_full = self.source == Source::Bank && self.is_after_opening(draft, item);
        match &item.status {
            ItemStatus::Closed(Closure::Void, reason)
                if !row.is_e_invoice() && self.ask_about_void_credit_note(draft, saved) =>
            {
                let message =
                    format!("{reason}, but the balance has its {amount}; decide its question among the transfers");
                RowResult::from(RowEffect::Held).with_message(message)
            }
            ItemStatus::Closed(Closure::Void, reason) => RowResult::from_closure(reason),
            // A credit note may have the number of its invoice, as the next one has.
            _ if has_other_date || (has_total && Amount::ZERO < item.get_total() && item.get_total() < *amount) => {
                let message =
                    format!("the node already has {number:?} with another date or the higher amount {amount}");
                RowError::new("conflict", format!("{message}; {MANUAL_REMEDY}")).into()
            }
            ItemStatus::Closed(_, reason) => RowResult::from_closure(reason),
            _ if item.amount > *amount || (is_booked_in_full && item.get_total() > *amount) => {
                RowError::new("conflict", format!("the node already has {number:?} with the lower amount {amount}"))
                    .into()
            }
            _ => RowEffect::Known(draft.get_state(saved)).into(),
        }
    }

    /// Books the new `item` as `number`, on an account whose source is not `books`. It names `invoices`, of which one may
    /// be `missing_invoice`.
    fn book_credit_note(
        &mut self,
        draft: &mut AccountDraft,
        item: &ImportItem,
        number: String,
        invoices: &[String],
        missing_invoice: Option<&String>,
    ) -> RowResult {
        let (total, applied_amount) = (item.get_total(), item.get_total() - item.amount);
        let reference_key = item.invoice.as_deref().map(get_number_key);
        let reversed_key = self.void_invoices.get_mut(&total).and_then(|keys| {
            let index = keys.iter().rposition(|key| invoices.is_empty() || Some(key) == reference_key.as_ref())?;
            Some(keys.swap_remove(index))
        });
        let is_history = applied_amount > Amount::ZERO && !self.is_after_opening(draft, item);
        match &item.status {
            ItemStatus::Closed(_, reason) if is_history => return RowResult::from_closure(reason),
            ItemStatus::Closed(..) if reversed_key.is_some() => return SkipReason::Reversal.into(),
            _ if self.load_notes(draft).has_deducted(&item.number) => return SkipReason::Deducted.into(),
            _ => {}
        }
        // Invoices are posted at their totals, so the applied part counts unless it has closed one that the trustline lacks.
        let shown_amount = match self.source {
            _ if applied_amount == Amount::ZERO => Some(Amount::ZERO),
            Source::Typed => self.find_applied_amount(draft, item, &number, invoices),
            _ => Some(self.reductions.take_amount(applied_amount)),
        };
        let mut parts = std::mem::take(&mut self.reductions.taken_parts);
        parts.extend(invoices.iter().map(|number| (number.clone(), Amount::MAX)));
        let Some(shown_amount) = shown_amount else {
            let cause =
                format!("no row shows whether its used {applied_amount} have lowered an invoice or are refunded");
            return RowError::new("unclear", format!("{cause}; {MANUAL_REMEDY}")).into();
        };
        // A bank statement has the debit of a refund.
        let amount = if is_history || self.source == Source::Typed { item.amount + shown_amount } else { total };
        if amount == Amount::ZERO {
            return SkipReason::Applied.into();
        }
        let may_close_void_invoice =
            amount > item.amount + shown_amount && self.void_invoices.values().any(|keys| !keys.is_empty());
        let refund_cause =
            item.exclusion.as_ref().map(|exclusion| format!("{}, so it may be refunded", exclusion.reason));
        let missing_cause =
            missing_invoice.map(|number| format!("it may reverse {number:?}, which the trustline lacks"));
        let void_cause = (invoices.is_empty() && (reversed_key.is_some() || may_close_void_invoice))
            .then(|| "it may reverse a void invoice that the trustline lacks".into());
        if let Some(cause) = refund_cause.or(missing_cause).or(void_cause) {
            return RowError::new("unclear", format!("{cause}; {MANUAL_REMEDY}")).into();
        }
        let result = add_credit_note(draft, &number, amount, item.issue_date.map(to_protocol_date), &parts);
        self.numbers.add_number(ItemKind::CreditNote, &number);
        RowResult { saved_number: Some(number.into()), ..convert_result(result) }
    }
}

impl ImportPlan {
    /// Reports the invoice `saved` as held, although no row of its customer has it.
    fn add_unlisted_invoice(&mut self, draft: &AccountDraft, saved: &SavedDocument, message: String) {
        let (number, counterparty) = (saved.number.clone(), draft.account.peer_name.clone());
        self.unlisted_items.push(ImportItem {
            number,
            counterparty,
            issue_date: saved.issue_date,
            ..ImportItem::default()
        });
        self.results.push(RowResult {
            link: Some(draft.account.link),
            ..RowResult::from(RowEffect::Held).with_message(message)
        });
    }
}
