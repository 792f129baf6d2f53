//! What lowers the total that a payment run may pay on one account, whatever invoices it names.
//!
//! See `journal/payment-run-cap.md`.

use std::collections::{BTreeMap, BTreeSet};

use sinbrook_protocol::ledger::{
    CreditOrigin, Document, DocumentBody, DocumentKey, DocumentKind, DocumentRecord, Item, ItemList, PendingCredit,
    PendingRecord, Position, Queue, Row, Side, Source, TrustlineState,
};
use sinbrook_protocol::{Amount, Date};

use super::announcements::{ReportedPayment, find_quoted_reference};
use super::statement::{EXCESS_CAUSE, MAX_TRANSFER_DAYS};
use super::{Account, OmissionCause};

/// A report this many days older than the open ones may still be the money of a later payment.
const MATCHED_DAYS: i32 = 30;

/// How the creditor's booked payments relate to one report.
#[derive(Clone, Copy, Default)]
struct Booking {
    /// What payments of the report's day or later have paid of the invoices that it names.
    named_amount: Amount,
    /// One payment has its amount, and a value date within the duration of a transfer.
    is_exact: bool,
}

/// Returns the day on which the bank has made the transfer of `credit`.
fn get_transfer_day(credit: &PendingCredit) -> Date {
    if credit.origin == CreditOrigin::OwnDebit { credit.day.add_days(-MAX_TRANSFER_DAYS) } else { credit.day }
}

/// Returns whether `credit` is the part of an own debit that exceeds its announcement.
fn is_excess(credit: &PendingCredit) -> bool {
    credit.text.as_ref().is_some_and(|text| text.starts_with(EXCESS_CAUSE))
}

/// Returns the date of `record`, else its booking date.
fn get_record_date(record: &DocumentRecord) -> Date {
    record.document.get_date().unwrap_or(record.booked_at.get_date())
}

impl Account<'_> {
    /// Returns the pending credits of `state`, without the money that an open announcement or a payment counts already.
    pub(super) fn list_pending_payments(&mut self, state: &TrustlineState) -> Vec<ReportedPayment> {
        let (records, creditor) = (self.list_pending_records(state), self.view.side.get_opposite());
        let (mut payments, mut quoted) = (Vec::new(), BTreeSet::new());
        // Both firms may report one transfer, whereas two reports of one firm are two transfers.
        for issuer in Side::ALL {
            let records = Vec::from_iter(records.iter().filter(|record| record.get_issuer() == issuer));
            let (bookings, mut capacities) = (self.match_payments(issuer, &records), BTreeMap::new());
            for PendingRecord { number, credit, .. } in records {
                let booking = bookings.get(number).copied().unwrap_or_default();
                // The import records no debit that is the money of its announcement, unless a charge is added.
                let is_its_money = |hold: &Document| {
                    let named = hold.get_named_invoices();
                    (issuer == creditor || (Some(credit.amount) > hold.get_amount() && !is_excess(credit)))
                        && (named.is_empty()
                            || Some(credit.amount) == hold.get_amount()
                            || credit.invoices.iter().all(|number| named.contains(number)))
                };
                let announced_amount = find_quoted_reference(number, credit)
                    .filter(|reference| state.get_hold_amount(self.view.side, reference, self.log) > Amount::ZERO)
                    .and_then(|reference| self.find_own_document(DocumentKind::Hold, &reference))
                    .filter(|hold| is_its_money(hold) && quoted.insert((issuer, hold.number.clone())))
                    .and_then(|hold| hold.get_amount());
                let amount = credit.amount - announced_amount.unwrap_or_default();
                if booking.is_exact || amount <= Amount::ZERO {
                    continue;
                }
                // A statement does not say what has closed an invoice, so it may have this firm's debit already.
                let may_be_stated = issuer != creditor && state.get_account(creditor).source == Source::Books;
                let (mut rest, mut doubtful_amount) = ((amount - booking.named_amount).max(Amount::ZERO), Amount::ZERO);
                for index in 0..2 {
                    for number in &credit.invoices {
                        let identity = DocumentKind::Invoice.get_identity(number).to_string();
                        let parts = (capacities.entry(identity))
                            .or_insert_with(|| self.split_named_invoice(state, number, may_be_stated));
                        let part = parts[index].min(rest);
                        (parts[index], rest) = (parts[index] - part, rest - part);
                        doubtful_amount += if index == 1 { part } else { Amount::ZERO };
                    }
                }
                let (cause, invoices) = (OmissionCause::PendingCredit, credit.invoices.clone());
                payments.push(ReportedPayment { cause, amount, invoices, unnamed_amount: rest, doubtful_amount });
            }
        }
        payments
    }

    /// Returns what a report can pay of the invoice `number`, and the part that the same money may have announced or paid.
    fn split_named_invoice(&mut self, state: &TrustlineState, number: &str, may_be_stated: bool) -> [Amount; 2] {
        let item = state.find_invoice(self.view.side.get_opposite(), number, self.log);
        let (remainder, announced_amount) =
            item.as_ref().map_or_else(Default::default, |item| (item.remainder, super::bills::sum_announced(item)));
        let free_amount = (remainder - announced_amount).max(Amount::ZERO);
        let total = match item {
            _ if !may_be_stated => remainder,
            Some(item) => item.ceiling.max(remainder),
            None => self.find_peer_amount(DocumentKind::Invoice, number),
        };
        [free_amount, total - free_amount]
    }

    /// Assigns each payment of the peer to the oldest report of `issuer` whose money it can be, ended or one of `records`.
    /// Returns the result by the number of the report.
    fn match_payments(&mut self, issuer: Side, records: &[&PendingRecord]) -> BTreeMap<String, Booking> {
        let mut bookings = BTreeMap::new();
        let Some(first_day) = records.iter().map(|record| get_transfer_day(&record.credit)).min() else {
            return bookings;
        };
        let first_day = first_day.add_days(-MATCHED_DAYS);
        let mut reports = BTreeMap::from_iter(records.iter().map(|item| (item.number.clone(), item.credit.clone())));
        for DocumentRecord { document, .. } in self.list_recent_records(issuer, DocumentKind::PendingCredit, first_day)
        {
            if let DocumentBody::PendingCredit(credit) = document.body {
                reports.insert(document.number, credit);
            }
        }
        let mut reports = Vec::from_iter(reports);
        reports.retain(|(_, credit)| {
            ![CreditOrigin::CreditNote, CreditOrigin::UnclearDebit].contains(&credit.origin)
                && (credit.origin == CreditOrigin::OwnDebit) == (issuer == self.view.side)
        });
        reports.sort_by_key(|(_, credit)| credit.day);
        // The indexes of the reports, by each invoice and reference that they name, and by amount.
        let (mut by_name, mut by_amount) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        for (index, (number, credit)) in reports.iter().enumerate() {
            for name in credit.invoices.iter().chain(&find_quoted_reference(number, credit)) {
                by_name.entry(DocumentKind::Invoice.get_identity(name).to_string()).or_default().push(index);
            }
            by_amount.entry(credit.amount).or_default().extend((issuer == self.view.side).then_some(index));
        }
        let payments = self.list_recent_records(self.view.side.get_opposite(), DocumentKind::Payment, first_day);
        let mut confirmed = BTreeSet::new();
        for record in payments.iter().rev() {
            let (payment, date) = (&record.document, get_record_date(record));
            let (announcement, total) = (payment.get_announcement(), payment.get_amount().unwrap_or_default());
            let hold = announcement.and_then(|number| self.find_own_document(DocumentKind::Hold, number));
            let named =
                payment.get_named_invoices().iter().chain(hold.iter().flat_map(|hold| hold.get_named_invoices()));
            let names = named.map(String::as_str).chain(announcement);
            let related = names.filter_map(|name| by_name.get(&DocumentKind::Invoice.get_identity(name).to_string()));
            let related = BTreeSet::from_iter(related.flatten());
            let candidates = BTreeSet::from_iter(by_amount.get(&total).into_iter().flatten().chain(related.clone()));
            let confirmed_hold =
                hold.as_ref().filter(|hold| issuer == self.view.side && confirmed.insert(hold.number.clone()));
            let has_debit_note = confirmed_hold.is_some_and(|hold| self.find_debit_note(&hold.number).is_some());
            let mut rest = total;
            for index in candidates {
                let ((number, credit), is_related) = (&reports[*index], related.contains(index));
                if rest == Amount::ZERO || get_transfer_day(credit) > date {
                    continue;
                }
                let booking: &mut Booking = bookings.entry(number.clone()).or_default();
                // The import reports no debit for the money of an announcement, so its first payment does not book this one.
                // A smaller debit is that money itself, unless a note has another one.
                let announced_amount = confirmed_hold
                    .filter(|hold| find_quoted_reference(number, credit).as_ref() == Some(&hold.number))
                    .and_then(Document::get_amount)
                    .filter(|amount| {
                        credit.amount == *amount || (credit.amount < *amount && has_debit_note) || is_excess(credit)
                    });
                let is_equal = credit.amount + announced_amount.unwrap_or_default() == total
                    && rest == total
                    && booking.named_amount == Amount::ZERO;
                // The creditor decides which of its own reports it has booked.
                let is_exact = is_equal
                    && issuer == self.view.side
                    && (is_related || announcement.is_none())
                    && payment.get_date().is_some_and(|date| date <= credit.day);
                if is_exact || is_related && (is_equal || announcement.is_none()) {
                    let part = rest.min(credit.amount - booking.named_amount);
                    (booking.named_amount, rest) = (booking.named_amount + part, rest - part);
                    booking.is_exact |= is_exact;
                }
            }
        }
        bookings
    }

    /// Returns the sequence numbers of those `announcements` whose fifth day is posted, and of all whose money the peer's
    /// source has, which adds those that it has reported for a posted day.
    pub(super) fn list_covered_announcements(&mut self, announcements: &[DocumentRecord]) -> [BTreeSet<u64>; 2] {
        let Some(posted_day) = self.state.get_account(self.view.side.get_opposite()).posted_through else {
            return Default::default();
        };
        let first_day = posted_day.add_days(-MAX_TRANSFER_DAYS);
        let (posted, later): (Vec<_>, Vec<_>) =
            announcements.iter().partition(|record| record.booked_at.get_date() <= first_day);
        let posted = BTreeSet::from_iter(posted.iter().map(|record| record.sequence));
        let references = if later.is_empty() { BTreeMap::new() } else { self.list_reported_references(first_day) };
        let reported =
            later.iter().filter(|record| references.get(&record.document.number).is_some_and(|day| *day <= posted_day));
        let covered = reported.map(|record| record.sequence).chain(posted.iter().copied()).collect();
        [posted, covered]
    }

    /// Returns each reference that the peer has reported money for since `first_day`, with the day of that report.
    pub(super) fn list_reported_references(&mut self, first_day: Date) -> BTreeMap<String, Date> {
        let (issuer, mut references) = (self.view.side.get_opposite(), BTreeMap::new());
        for DocumentRecord { document, .. } in self.list_recent_records(issuer, DocumentKind::PendingCredit, first_day)
        {
            if let DocumentBody::PendingCredit(credit) = &document.body
                && credit.origin != CreditOrigin::UnclearDebit
                && let Some(reference) = find_quoted_reference(&document.number, credit)
                && let key = (DocumentKey { issuer, kind: DocumentKind::Dismissal, number: document.number.clone() })
                && self.log.find_document(&key).is_none()
            {
                references.insert(reference, credit.day);
            }
        }
        references
    }

    /// Returns by how much this firm's payables exceed what is open of the same invoices, of which `items` are open. That
    /// much of their credit is booked already, or is owed as a returned payment.
    pub(super) fn sum_listed_excess(&mut self, state: &TrustlineState, items: &BTreeMap<u64, Item>) -> Amount {
        let (debtor, creditor) = (self.view.side, self.view.side.get_opposite());
        let get_excess = |item: &Item| Some((item.get_limits().payable? - item.remainder).max(Amount::ZERO));
        let open_excess = Amount::sum_capped(items.values().filter_map(get_excess));
        let statements = state.get_account(creditor).statements;
        // A later statement may have closed an invoice by later money.
        let last_day = statements[creditor].map(|header| header.posted_through);
        let Some(header) = statements[debtor].filter(|header| last_day < Some(header.posted_through)) else {
            return open_excess;
        };
        let mut closed_amount = Amount::ZERO;
        for row in state.list_rows(Queue::Stated(creditor, ItemList::Payables), Position::MIN, self.log) {
            if let Row::Stated(stated) = row
                && state.find_saved_invoice(creditor, &stated.row.invoice, self.log).is_some()
                && (state.find_invoice(creditor, &stated.row.invoice, self.log))
                    .is_none_or(|item| item.remainder == Amount::ZERO)
            {
                closed_amount = Amount::sum_capped([closed_amount, stated.row.open]);
            }
        }
        if closed_amount == Amount::ZERO {
            return open_excess;
        }
        let from = Position::from_set_off(header.set_offs_through + 1);
        let set_offs = state.list_rows(Queue::SetOffs(creditor), from, self.log).into_iter();
        let set_offs = set_offs.flat_map(|row| if let Row::SetOffs(parts) = row { parts } else { Vec::new() });
        let credits = [DocumentKind::Payment, DocumentKind::CreditNote]
            .map(|kind| self.list_recent_records(creditor, kind, header.posted_through));
        let credits = credits.iter().flatten().filter(|record| get_record_date(record) >= header.posted_through);
        let later_amounts = credits.filter_map(|record| record.document.get_amount());
        let later_amount = Amount::sum_capped(later_amounts.chain(set_offs.map(|part| part.amount.max(Amount::ZERO))));
        open_excess + (closed_amount - later_amount).max(Amount::ZERO)
    }

    /// Returns the documents of `issuer` and `kind` that were saved on `first_day` or later, newest first.
    fn list_recent_records(&mut self, issuer: Side, kind: DocumentKind, first_day: Date) -> Vec<DocumentRecord> {
        let mut numbers = self.log.list_numbers(issuer, kind, "", usize::MAX);
        numbers.sort_unstable_by_key(|(_, sequence)| std::cmp::Reverse(*sequence));
        let keys = numbers.into_iter().map(|(number, _)| DocumentKey { issuer, kind, number });
        let records = keys.filter_map(|key| self.log.find_document(&key));
        records.take_while(|record| record.booked_at.get_date() >= first_day).collect()
    }
}
