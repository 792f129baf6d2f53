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

use super::draft::AccountDraft;
use super::identity::{DocumentMatch, NumberIndex};
use super::moved::MovedInvoices;
use super::report::{ImportPlan, RowEffect, RowResult};
use super::saved::SavedDocument;
use super::{COVERED_REASON, Planner, Row, convert_result};
use crate::payments::CAP_PREFIX;

pub(super) const UNPOSTED_BILL_REASON: &str = "the supplier has posted no invoice with this number";

/// Plans the rows of one account.
pub(super) struct AccountRows<'a> {
    planner: &'a Planner<'a>,
    pub side: FileSide,
    creditor: Side,
    /// The source of this firm's receivables on the trustline.
    source: Source,
    pub numbers: NumberIndex<'a>,
    moved_invoices: &'a MovedInvoices,
    /// The saved numbers of the invoices that have a row.
    listed_numbers: HashSet<String>,
    notes: Option<LegacyNotes>,
    /// By invoice: what the set-offs that the files have, and all, have paid of it.
    set_offs: Option<BTreeMap<u64, [Amount; 2]>>,
    /// The count of the equal receipts so far.
    receipt_counts: HashMap<String, usize>,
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
        Self {
            planner,
            side,
            creditor,
            source,
            numbers,
            moved_invoices,
            listed_numbers,
            notes,
            set_offs,
            receipt_counts,
        }
    }

    /// Plans `rows`: first the receipts, then the invoices of exports, which show later payments, then those of
    /// e-invoices, and last the credit notes, which may name them.
    pub fn plan_rows(&mut self, draft: &mut AccountDraft, rows: &[Row], plan: &mut ImportPlan) {
        for (saved, item) in
            self.moved_invoices.list_old_copies(draft.account.link).filter(|_| self.side == FileSide::Receivables)
        {
            self.replace_invoice(draft, saved);
            let message = format!("a row of {item:?} has its number, so it is kept out of set-offs");
            plan.add_unlisted_invoice(draft, saved, message);
        }
        let (mut rows, notice_prefix) = (rows.to_vec(), format_notice_number(draft.account.id, ""));
        rows.sort_by_key(|row| (row.result_index.is_some(), row.item.kind == ItemKind::CreditNote, row.is_e_invoice));
        let guard_number = self.plan_credit_guard(draft, &rows);
        for row in &rows {
            let result = match (row.item.kind, row.result_index) {
                (ItemKind::Invoice, Some(_)) => self.plan_invoice(draft, row),
                _ if self.side == FileSide::Payables => RowResult::from_reason("only complete payables state credits"),
                _ if row.item.number.starts_with(&notice_prefix) => {
                    RowResult::from_reason("it is the notice of a set-off")
                }
                (_, None) => self.plan_receipt(draft, row.item, plan),
                (ItemKind::CreditNote, _) => self.plan_credit_note(draft, row.item),
            };
            plan.set_result(draft, row, result);
        }
        if let Some(number) = guard_number {
            draft.add_document(Document { number, body: DocumentBody::Dismissal }).ok();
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
            let open_items = items.filter(|item| item.kind == kind && item.status == ItemStatus::Open);
            open_items
                .filter(|item| matches!(self.numbers.identify_item(draft, item), Ok(DocumentMatch::New(_))))
                .collect()
        };
        let credit_notes = Some(list_new_items(ItemKind::CreditNote)).filter(|items| !items.is_empty())?;
        let number =
            format!("credit notes {}", hash_text(&String::from_iter(credit_notes.iter().map(|item| &*item.number))));
        if !list_new_items(ItemKind::Invoice).is_empty() {
            let amount = Amount::sum_capped(credit_notes.iter().map(|item| item.amount));
            let credit = PendingCredit {
                amount,
                day: to_protocol_date(self.planner.today.tomorrow().ok()?),
                invoices: Vec::new(),
                origin: CreditOrigin::CreditNote,
                text: None,
            };
            draft.add_document(Document { number: number.clone(), body: DocumentBody::PendingCredit(credit) }).ok();
        }
        draft.find_document(self.creditor, DocumentKind::PendingCredit, &number).map(|_| number)
    }

    fn plan_invoice(&mut self, draft: &mut AccountDraft, row: &Row) -> RowResult {
        let item = row.item;
        let number = match self.numbers.identify_item(draft, item) {
            Ok(DocumentMatch::Known(saved)) => {
                let result = self.plan_known_invoice(draft, item, &saved);
                self.listed_numbers.insert(saved.number.clone());
                return RowResult { saved_number: Some(saved.number.into()), ..result };
            }
            Ok(DocumentMatch::New(number)) => number,
            Err(error) => return error.into(),
        };
        let statement_day = self.planner.attestation.as_ref().filter(|_| self.planner.is_statement(self.side));
        let is_covered = statement_day.zip(item.issue_date).is_some_and(|(day, date)| date <= day.posted_through);
        match &item.status {
            ItemStatus::Closed(_, reason) if !self.has_booked_money(item) => RowResult::from_reason(reason),
            _ if self.side == FileSide::Payables => RowResult::from_reason(UNPOSTED_BILL_REASON),
            ItemStatus::Unclear(cause) => RowError::new("unclear", cause).into(),
            _ if is_covered => RowResult::from_reason(COVERED_REASON),
            _ if let Some(error) = self.moved_invoices.find_error(row) => error.into(),
            _ => {
                let result = self.post_invoice(draft, item, number.clone(), false);
                self.listed_numbers.insert(number.clone());
                RowResult { saved_number: Some(number.into()), ..result }
            }
        }
    }

    /// Returns whether the bank statements have the money that has closed `item`, so that the trustline needs it too.
    fn has_booked_money(&self, item: &ImportItem) -> bool {
        let is_within_statements =
            self.planner.context.firm.bank_from.zip(item.issue_date).is_some_and(|(first, date)| date >= first);
        self.source == Source::Bank && item.is_paid() && item.total > Some(Amount::ZERO) && is_within_statements
    }

    /// Posts the new invoice `item` as `number`. With `is_listed` it is a row of the statement that follows.
    pub fn post_invoice(
        &mut self,
        draft: &mut AccountDraft,
        item: &ImportItem,
        number: String,
        is_listed: bool,
    ) -> RowResult {
        // Any other source books each payment and credit note, also one that the file has deducted.
        let amount = if self.source == Source::Books { item.amount } else { item.total.unwrap_or(item.amount) };
        let overlap = (item.may_overlap && self.source != Source::Books).then(|| {
            let cause = if item.total.is_some() { Exclusion::Prepaid } else { Exclusion::Cumulative };
            (cause, "an earlier invoice may have a part of its total".into())
        });
        let is_noted = self.load_notes(draft).is_excluded(&item.number);
        let earlier_verdict =
            is_noted.then(|| (Exclusion::Other, "an earlier import found it assigned or collected".into()));
        let (exclusion, reason) = self.find_exclusion(item).or(overlap).or(earlier_verdict).unzip();
        let statement_day = self.planner.attestation.as_ref().filter(|_| is_listed).map(|days| days.posted_through);
        let body = DocumentBody::ImportedInvoice {
            amount,
            issue_date: to_protocol_date(item.issue_date.or(statement_day).unwrap_or(self.planner.today)),
            due_date: item.due_date.map(to_protocol_date),
            is_listed,
            open: (item.amount < amount).then_some(item.amount),
            exclusion,
        };
        let result = draft.add_document(Document { number: number.clone(), body });
        if result.is_err() {
            return convert_result(result);
        }
        self.numbers.add_number(ItemKind::Invoice, &number);
        let is_late = self.source == Source::Bank
            && draft
                .find_open_invoice(self.creditor, &number)
                .is_some_and(|item| item.get_limits().exclusion == Some(Exclusion::Late));
        let reason =
            reason.or(is_late.then(|| "the bank statements that may have its payment are booked already".into()));
        let messages = [
            (item.amount < amount).then(|| {
                let route = match (self.source, self.planner.context.firm.bank_from) {
                    (Source::Bank, first_day) if item.issue_date < first_day => {
                        "earlier bank rows do not count, so record as confirmed payments what they have of"
                    }
                    (Source::Bank, _) => "the bank statement or a credit note books",
                    _ => "record",
                };
                format!(
                    "it is posted at its total of {amount}; {route} the {} that is paid or credited",
                    amount - item.amount
                )
            }),
            reason.map(describe_exclusion),
        ];
        convert_result(result)
            .with_message(messages.into_iter().flatten().reduce(|first, second| first + "; " + &second))
    }

    fn load_notes(&mut self, draft: &AccountDraft) -> &LegacyNotes {
        self.notes.get_or_insert_with(|| {
            LegacyNotes::from_numbers(
                draft.list_numbers(self.creditor, DocumentKind::Limit).iter().map(|(number, _)| &**number),
            )
        })
    }

    fn find_exclusion(&self, item: &ImportItem) -> Option<(Exclusion, String)> {
        let payee = self
            .planner
            .find_other_firm(&item.payee)
            .map(|name| (Exclusion::Assigned, format!("its payee is {name:?}")));
        payee.or_else(|| item.exclusion.clone().map(|exclusion| (exclusion.cause, exclusion.reason)))
    }

    /// Excludes the known invoice `saved` if `item` has a cause, and returns a message. It does so at most once, so that
    /// the owner's release stands.
    pub fn plan_exclusion(
        &mut self,
        draft: &mut AccountDraft,
        item: &ImportItem,
        saved: &SavedDocument,
    ) -> Option<String> {
        let (cause, reason) =
            self.find_exclusion(item).filter(|_| self.side == FileSide::Receivables && !saved.has_exclusion)?;
        self.exclude_invoice(draft, saved, cause).then(|| describe_exclusion(reason))
    }

    fn exclude_invoice(&self, draft: &mut AccountDraft, saved: &SavedDocument, cause: Exclusion) -> bool {
        let number = format!("exclude {} {cause:?}", hash_text(&saved.number));
        let body = DocumentBody::Exclude { invoice: saved.number.clone(), exclusion: Some(cause) };
        draft.add_document(Document { number, body }).is_ok()
    }

    /// Keeps `saved` out of set-offs: with books until the next export says what is open of it, and else until a release.
    fn replace_invoice(&self, draft: &mut AccountDraft, saved: &SavedDocument) {
        if self.source == Source::Books {
            self.cap_invoice(draft, saved, Amount::ZERO);
        } else {
            self.exclude_invoice(draft, saved, Exclusion::Replaced);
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
        draft
            .add_document(Document {
                number: format!("{CAP_PREFIX}{} {open} {period}", hash_text(&saved.number)),
                body,
            })
            .ok();
    }

    fn plan_known_invoice(&mut self, draft: &mut AccountDraft, item: &ImportItem, saved: &SavedDocument) -> RowResult {
        let invoice = draft.find_open_invoice(self.creditor, &saved.number);
        let exclusion_message = invoice.as_ref().and_then(|_| self.plan_exclusion(draft, item, saved));
        let open = if item.status == ItemStatus::Open { item.amount } else { Amount::ZERO };
        // An old disk may show less open than the log.
        let stated_amount = match (&invoice, draft.account.has_caught_up) {
            (_, false) => saved.amount,
            (Some(invoice), _) if open < saved.amount => invoice.remainder + self.sum_unbooked_set_offs(draft, saved),
            _ => Amount::ZERO,
        };
        let is_held = open < stated_amount;
        if invoice.is_some() && !is_held && self.side == FileSide::Receivables && self.source == Source::Typed {
            draft.hold_for_old_peer(saved);
        }
        match &item.status {
            ItemStatus::Closed(Closure::Corrected, _) if is_held => self.replace_invoice(draft, saved),
            _ if is_held => self.cap_invoice(draft, saved, open),
            _ => {}
        }
        let has_exact_total = self.source != Source::Books && self.side == FileSide::Receivables && !saved.is_listed;
        match &item.status {
            ItemStatus::Unclear(cause) => RowError::new("unclear", cause).into(),
            ItemStatus::Closed(_, reason) if !is_held => RowResult::from_reason(reason),
            ItemStatus::Closed(_, reason) => RowResult::from(RowEffect::Held).with_message(self.describe_cap(reason)),
            _ if is_held => {
                RowResult::from(RowEffect::Held).with_message(self.describe_cap(&format!("only {open} is open")))
            }
            _ if has_exact_total && open > saved.amount => {
                let message = format!("the node already has {:?} with the lower amount {}", saved.number, saved.amount);
                RowError::new("conflict", message).into()
            }
            _ => RowResult::from(RowEffect::Known(draft.get_state(saved))).with_message(exclusion_message),
        }
    }

    fn sum_unbooked_set_offs(&mut self, draft: &AccountDraft, saved: &SavedDocument) -> Amount {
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
        sums.get(&saved.sequence).map_or(Amount::ZERO, |&[booked, all]| all - booked)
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

    fn add_pending_credit(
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
            result => convert_result(result),
        }
    }

    fn plan_credit_note(&mut self, draft: &mut AccountDraft, item: &ImportItem) -> RowResult {
        let is_news = self.source == Source::Books && item.is_paid() && item.total > Some(Amount::ZERO);
        if let ItemStatus::Closed(_, reason) = &item.status
            && !(is_news || self.has_booked_money(item))
        {
            return RowResult::from_reason(reason);
        }
        let (mut invoices, mut missing_invoice) = (Vec::new(), None);
        for reference in item.list_references().take(MAX_NAMED_INVOICES) {
            let saved_number = self.numbers.find_invoice_number(draft, reference);
            missing_invoice = missing_invoice.or(saved_number.is_none().then_some(reference));
            invoices.push(saved_number.unwrap_or_else(|| reference.clone()));
        }
        let total = item.total.unwrap_or(item.amount).max(item.amount);
        let mut result = match &item.status {
            ItemStatus::Unclear(cause) => RowError::new("unclear", cause).into(),
            _ if self.source == Source::Books => RowEffect::Held.into(),
            _ => self.book_credit_note(draft, item, &invoices, missing_invoice),
        };
        if matches!(result.effect, RowEffect::Held | RowEffect::Refused(_)) && total > Amount::ZERO {
            // Only a complete export has a credit note that is not booked.
            let day = item.issue_date.filter(|_| self.source == Source::Books).unwrap_or(self.planner.today);
            let number = format!("credit note {}", get_number_key(&item.number));
            let pending = self.add_pending_credit(draft, number, (CreditOrigin::CreditNote, total, day), invoices);
            if matches!(result.effect, RowEffect::Held) {
                result =
                    pending.with_message(format!("{total} is kept out of set-offs until a complete export has it"));
            }
        }
        result
    }

    /// Books `item` on an account whose source is not `books`. It names `invoices`, of which one may be `missing_invoice`.
    fn book_credit_note(
        &mut self,
        draft: &mut AccountDraft,
        item: &ImportItem,
        invoices: &[String],
        missing_invoice: Option<&String>,
    ) -> RowResult {
        // The bank's invoices are all posted at their totals, and typed ones only while they are open.
        let amount = if self.source == Source::Bank { item.total.unwrap_or(item.amount) } else { item.amount };
        let number = match self.numbers.identify_item(draft, item) {
            Ok(DocumentMatch::Known(saved)) if amount <= saved.amount => {
                return RowEffect::Known(draft.get_state(&saved)).into();
            }
            Ok(DocumentMatch::Known(SavedDocument { number, amount, .. })) => {
                return RowError::new(
                    "conflict",
                    format!("the node already has {number:?} with the lower amount {amount}"),
                )
                .into();
            }
            Ok(DocumentMatch::New(number)) => number,
            Err(error) => return error.into(),
        };
        if self.load_notes(draft).has_deducted(&item.number) {
            return RowResult::from_reason("an earlier release has posted its invoice without this amount");
        }
        let refund_cause =
            item.exclusion.as_ref().map(|exclusion| format!("{}, so it may be refunded", exclusion.reason));
        let missing_cause =
            missing_invoice.map(|number| format!("it may reverse {number:?}, which the trustline lacks"));
        if let Some(cause) = refund_cause.or(missing_cause) {
            return RowError::new("unclear", format!("{cause}; issue it by hand if it lowers the debt")).into();
        }
        let issue_date = item.issue_date.map(to_protocol_date);
        let build_document = |invoice| Document {
            number: number.clone(),
            body: DocumentBody::CreditNote { amount, invoice, issue_date },
        };
        let result = match draft.add_document(build_document(invoices.first().filter(|_| invoices.len() == 1).cloned()))
        {
            // It exceeds what credit notes have left of the invoice, so it credits the account.
            Err(Rejection::Invalid(_)) => draft.add_document(build_document(None)),
            result => result,
        };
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

fn describe_exclusion(reason: String) -> String {
    format!("{reason}, so it is kept out of set-offs until you release its exclusion")
}
