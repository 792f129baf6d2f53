//! One customer's account as it will be once the outbox and the planned documents are saved.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use jiff::ToSpan;
use jiff::civil::Date;
use sinbrook_protocol::ledger::{
    Document, DocumentBody, DocumentKey, DocumentKind, DocumentRecord, HoldId, HoldReason, ItemEvent, Operation,
    Rejection,
};
use sinbrook_protocol::{Amount, LinkId, TrustlineId};

use super::deductions::Deduction;
use super::notes::{Note, NoteIndex};
use super::outcome::{ImportState, RowOutcome, Submission};
use super::state_copy::StateCopy;
use crate::calendar::to_civil_date;
use crate::numbers::get_number_key;
use crate::report::receivables::{AppliedCredit, HeldShare, Receivable, Receivables, Reduction};
use crate::report::{ReportError, Trustline};

/// The start of the numbers of the holds that an import issues, and of the payments that earlier releases booked.
pub const IMPORT_NUMBER_PREFIX: &str = "import ";
/// The most saved documents with look-alike numbers that a row is compared with.
const MAX_CANDIDATE_COUNT: u32 = 100;
/// The most days between the arrival of money and the date of a payment that records it.
pub(super) const MAX_RECORDING_DELAY_DAYS: i32 = 45;

/// Returns whether a payment with `recorded_date` may record money that arrived on `date`.
pub(super) fn is_near_date(recorded_date: Date, date: Date) -> bool {
    (recorded_date - date).get_days().abs() <= MAX_RECORDING_DELAY_DAYS
}

/// Returns the digits at the end of the number key `key`.
pub(super) fn get_last_digits(key: &str) -> &str {
    &key[key.trim_end_matches(|character: char| character.is_ascii_digit()).len()..]
}

/// This firm's receivables on one trustline.
pub struct Account<'a> {
    pub(super) receivables: Receivables<'a>,
    /// The trustline's link.
    pub link: LinkId,
    /// The trustline's id.
    pub id: TrustlineId,
    /// The saved and the unsaved notes.
    pub(super) notes: NoteIndex,
    pub(super) today: Date,
    trustline: &'a Trustline,
    copy: StateCopy<'a>,
    /// The unsaved documents, and the saved ones that they have changed, by sequence number.
    changed_documents: BTreeMap<u64, Receivable>,
    /// The sequence numbers of the unsaved ones, by number key.
    unsaved_sequences: HashMap<String, Vec<u64>>,
    unsaved_reductions: Vec<Reduction>,
    /// By the number of the invoice.
    applied_credits: HashMap<String, Vec<AppliedCredit>>,
    /// By the number of the invoice.
    held_shares: HashMap<String, Vec<HeldShare>>,
    /// Whether each unsaved document is planned or queued, by kind and number.
    is_planned: HashMap<(DocumentKind, String), bool>,
    /// The numbers of the holds that this firm has released. The saved ones are read only if a doubtful credit is noted.
    released_holds: BTreeSet<String>,
}

impl<'a> Account<'a> {
    pub(super) fn load(
        receivables: Receivables<'a>,
        trustline: &'a Trustline,
        queued_documents: &[Document],
        today: Date,
    ) -> Result<Self, ReportError> {
        let mut account = Self {
            receivables,
            link: trustline.link,
            id: trustline.id,
            notes: NoteIndex::default(),
            today,
            trustline,
            copy: StateCopy::load(receivables, trustline.link)?,
            changed_documents: BTreeMap::new(),
            unsaved_sequences: HashMap::new(),
            unsaved_reductions: Vec::new(),
            applied_credits: HashMap::new(),
            held_shares: HashMap::new(),
            is_planned: HashMap::new(),
            released_holds: BTreeSet::new(),
        };
        for share in receivables.list_held_shares(trustline.link)? {
            account.held_shares.entry(share.invoice.clone()).or_default().push(share);
        }
        let import_holds = account.list_held_shares().filter(|share| share.hold.starts_with(IMPORT_NUMBER_PREFIX));
        if let Some(sequence) = import_holds.map(|share| share.hold_sequence).min() {
            for (invoice, credit) in receivables.list_later_credits(trustline.link, sequence)? {
                account.applied_credits.entry(invoice).or_default().push(credit);
            }
        }
        for record in receivables.list_own_documents(trustline.link, DocumentKind::Limit)? {
            account.notes.add_document(&record.document, Some(record.sequence));
        }
        if !account.notes.doubtful_credits.is_empty() {
            let releases = receivables.list_own_documents(trustline.link, DocumentKind::Release)?;
            account.released_holds.extend(releases.into_iter().map(|release| release.document.number));
        }
        for document in queued_documents {
            // The rules refuse a document that the books have got since the outbox was read.
            account.apply_document(document, false)?.ok();
        }
        Ok(account)
    }

    /// Returns the version of the log protocol that both ends offer.
    pub fn get_ledger_version(&self) -> u16 {
        self.trustline.record.ledger_version
    }

    /// Returns whether no set-off passes a queued hold.
    pub(super) fn can_defer_set_offs(&self) -> bool {
        self.copy.can_defer_set_offs()
    }

    /// Returns whether no invoice is set off before its due date.
    pub(super) fn waits_for_due_dates(&self) -> bool {
        self.copy.state.get_set_off_terms().after_due_date
    }

    /// Returns the peer's current name.
    pub fn get_peer_name(&self) -> &str {
        self.trustline.get_peer_name()
    }

    /// Returns the outcome of a row that belongs to this account.
    pub fn build_outcome(&self) -> RowOutcome {
        RowOutcome {
            trustline_id: Some(self.id),
            peer_name: Some(self.get_peer_name().into()),
            ..RowOutcome::default()
        }
    }

    /// Returns the number of entries, which makes the number of a new hold unique.
    pub fn count_entries(&self) -> u64 {
        self.copy.state.head.entry_count
    }

    /// Returns what the peer owes.
    pub fn get_balance(&self) -> Amount {
        self.copy.state.get_debt(self.trustline.side.get_opposite())
    }

    /// Returns whether this firm may have debt that a bilateral set-off could take.
    pub(super) fn has_clearable_payables(&self) -> bool {
        let (state, debtor) = (&self.copy.state, self.trustline.side.get_opposite());
        state.get_held_amount(debtor) + state.get_immature_amount(debtor) > self.get_balance()
    }

    /// Returns the documents of `kind` whose numbers look like `number`.
    pub fn find_similar_documents(&self, kind: DocumentKind, number: &str) -> Result<Vec<Receivable>, ReportError> {
        let key = get_number_key(number);
        let saved = self.receivables.find_by_number(&key, Some(self.link), MAX_CANDIDATE_COUNT)?;
        let sequences = self.unsaved_sequences.get(&key).into_iter().flatten();
        let mut documents = self.merge_documents(saved, sequences.map(|sequence| &self.changed_documents[sequence]));
        documents.retain(|document| document.kind == kind);
        Ok(documents)
    }

    /// Returns the document of `kind` with exactly this `number`.
    pub fn find_exact(&self, kind: DocumentKind, number: &str) -> Result<Option<Receivable>, ReportError> {
        if let Some(deduction) = self.resolve_deduction(kind, number)? {
            return Ok(deduction.to_payment());
        }
        Ok(self.find_similar_documents(kind, number)?.into_iter().find(|document| document.number == number))
    }

    /// Returns the content of a saved or unsaved document of this firm, without the presumed invoices of a payment.
    pub fn find_document(&self, kind: DocumentKind, number: &str) -> Result<Option<Document>, ReportError> {
        Ok(self.find_issued_document(kind, number)?.map(|document| self.remove_presumed_invoices(document)))
    }

    /// Returns the same document as the ledger has it, which a repeat must equal.
    pub fn find_issued_document(&self, kind: DocumentKind, number: &str) -> Result<Option<Document>, ReportError> {
        if let Some(deduction) = self.resolve_deduction(kind, number)? {
            return Ok(deduction.to_document());
        }
        self.copy.find_document(&DocumentKey { issuer: self.trustline.side, kind, number: number.into() })
    }

    /// Returns the contents of `documents` by number. One read of the ledger covers all that are saved.
    pub fn read_documents<'d>(
        &self,
        documents: impl Iterator<Item = &'d Receivable>,
    ) -> Result<HashMap<String, Document>, ReportError> {
        let (mut sequences, mut contents) = (Vec::new(), Vec::new());
        for document in documents {
            match document.sequence {
                Some(sequence) => sequences.push(sequence),
                None => contents.extend(self.find_document(document.kind, &document.number)?),
            }
        }
        let runs = sequences.chunk_by(|first, second| first + 1 == *second);
        let ranges = runs.map(|run| (self.link, run[0]..=run[run.len() - 1])).collect();
        let entries = self.receivables.ledger.read_entry_ranges(ranges)?;
        let records = entries.into_iter().filter_map(|stored| stored.into_document_record());
        contents.extend(records.map(|record| self.remove_presumed_invoices(record.document)));
        Ok(contents.into_iter().map(|document| (document.number.clone(), document)).collect())
    }

    /// Returns a document of the peer, who may have seen it `saved` before its acknowledgement arrives here.
    pub fn find_peer_document(&self, kind: DocumentKind, number: &str) -> Result<Option<DocumentRecord>, ReportError> {
        let key = DocumentKey { issuer: self.trustline.side.get_opposite(), kind, number: number.into() };
        self.receivables.ledger.find_document(self.link, &key)
    }

    /// Returns whether the peer has a saved document, or one that an unsaved document of this firm implies.
    pub(super) fn has_peer_document(&self, kind: DocumentKind, number: &str) -> Result<bool, ReportError> {
        let key = DocumentKey { issuer: self.trustline.side.get_opposite(), kind, number: number.into() };
        Ok(self.copy.find_document(&key)?.is_some())
    }

    /// Returns the peer's saved documents of `kind`, oldest first.
    pub(super) fn list_peer_documents(&self, kind: DocumentKind) -> Result<Vec<DocumentRecord>, ReportError> {
        self.trustline.list_documents(self.receivables.ledger, self.trustline.side.get_opposite(), kind)
    }

    /// Returns how far the known document with `kind` and `number` has come.
    pub fn get_state(&self, kind: DocumentKind, number: &str) -> ImportState {
        match self.is_planned.get(&(kind, number.into())) {
            None => ImportState::AlreadySaved,
            Some(false) => ImportState::Queued,
            Some(true) => ImportState::New,
        }
    }

    /// Returns whether this firm has released a hold of a doubtful credit whose number starts with `stem`.
    pub(super) fn has_release(&self, stem: &str) -> bool {
        self.released_holds.range(stem.to_owned()..).next().is_some_and(|number| number.starts_with(stem))
    }

    /// Returns this firm's own holds on `invoice`.
    pub fn list_own_holds(&self, invoice: &str) -> impl Iterator<Item = &HeldShare> {
        self.held_shares.get(invoice).into_iter().flatten().filter(|share| !share.is_announced)
    }

    /// Returns the parts of invoices that this firm's own holds and the peer's announcements cover.
    pub fn list_held_shares(&self) -> impl Iterator<Item = &HeldShare> {
        self.held_shares.values().flatten()
    }

    /// Returns the parts of invoices that the peer's disputes cover in the saved entries.
    pub fn list_disputed_shares(&self) -> Result<Vec<HeldShare>, ReportError> {
        self.receivables.list_disputed_shares(self.link)
    }

    /// Returns the saved and unsaved documents that have a remainder, oldest first. Without `includes_unreduced` it may
    /// omit the invoices that nothing has paid.
    pub(super) fn list_open_documents(&self, includes_unreduced: bool) -> Result<Vec<Receivable>, ReportError> {
        let list_saved = if includes_unreduced {
            Receivables::list_open_documents
        } else {
            Receivables::list_credits_and_reduced_invoices
        };
        let mut documents = self.merge_documents(list_saved(self.receivables, self.link)?, self.list_unsaved());
        documents.retain(|document| document.remainder > Amount::ZERO);
        Ok(documents)
    }

    /// Returns the invoices among them.
    pub fn list_open_invoices(&self) -> Result<Vec<Receivable>, ReportError> {
        Ok(self
            .list_open_documents(true)?
            .into_iter()
            .filter(|document| document.kind == DocumentKind::Invoice)
            .collect())
    }

    /// Returns what has paid the unsaved invoices and those of `sequences`, oldest first, by the invoice's number.
    pub(super) fn list_reductions(&self, sequences: &[u64]) -> Result<HashMap<String, Vec<Reduction>>, ReportError> {
        let mut reductions = HashMap::<_, Vec<_>>::new();
        let saved = self.receivables.list_reductions(self.link, sequences)?;
        for reduction in saved.into_iter().chain(self.unsaved_reductions.iter().cloned()) {
            reductions.entry(reduction.invoice.clone()).or_default().push(reduction);
        }
        Ok(reductions)
    }

    /// Returns the payments that may record money of `first_date` or later, each with its value or booking date. What an
    /// import has deducted from an invoice counts as a payment of the day of that import.
    pub fn list_payments(&self, first_date: Date, today: Date) -> Result<Vec<(Receivable, Date)>, ReportError> {
        let mut deductions = self.list_deductions()?;
        deductions.retain(|deduction| deduction.date >= first_date || is_near_date(deduction.date, first_date));
        let deducted = deductions.iter().filter_map(|deduction| Some((deduction.to_payment()?, deduction.date)));
        Ok(deducted.chain(self.list_recorded_payments(first_date, today)?).collect())
    }

    /// Returns those of them that are documents.
    pub(super) fn list_recorded_payments(
        &self,
        first_date: Date,
        today: Date,
    ) -> Result<Vec<(Receivable, Date)>, ReportError> {
        let first_date = first_date.min(today).saturating_sub(MAX_RECORDING_DELAY_DAYS.days());
        let unsaved = self.list_unsaved().filter(|document| document.kind == DocumentKind::Payment).cloned();
        let add_date = |payment: Receivable| {
            let date = payment.issue_date.or(payment.booking_date).unwrap_or(today);
            (payment, date)
        };
        Ok(self.receivables.list_payments(self.link, first_date)?.into_iter().chain(unsaved).map(add_date).collect())
    }

    /// Returns why a hold was issued that `payment` would erase, as the rules before ledger version 4 do to holds that
    /// are about other money. Its own announcement and this firm's holds whose number `is_derived` do not count.
    pub fn find_erased_hold(
        &self,
        payment: &Document,
        is_derived: fn(&str) -> bool,
    ) -> Result<Option<HoldReason>, ReportError> {
        let debtor = self.trustline.side.get_opposite();
        if self.copy.can_defer_set_offs() || self.copy.state.get_held_amount(debtor) == Amount::ZERO {
            return Ok(None);
        }
        let is_expected = |share: &HeldShare| match share.is_announced {
            true => Some(share.hold.as_str()) == payment.get_announcement(),
            false => is_derived(&share.hold),
        };
        let is_other = |hold: &HoldId| {
            !self.list_held_shares().any(|share| share.hold_sequence == hold.sequence && is_expected(share))
        };
        Ok(self
            .copy
            .list_erased_holds(self.trustline.side, payment)?
            .into_iter()
            .find(is_other)
            .map(|hold| hold.reason))
    }

    /// Returns the invoices on which `payment` would lower a hold, apart from this firm's whose number `is_excluded`.
    pub fn list_invoices_losing_holds(
        &self,
        payment: &Document,
        is_excluded: fn(&str) -> bool,
    ) -> Result<Vec<String>, ReportError> {
        let mut numbers = Vec::new();
        for (hold, sequence) in self.copy.preview_payment(self.trustline.side, payment)?.0 {
            let Some(Receivable { number, .. }) = self.find_by_sequence(sequence)? else { continue };
            if !self.list_own_holds(&number).any(|own| own.hold_sequence == hold.sequence && is_excluded(&own.hold)) {
                numbers.push(number);
            }
        }
        Ok(numbers)
    }

    /// Adds `document` to `submissions`, and to this account unless the ledger would refuse it. Returns its index.
    pub fn plan_document(
        &mut self,
        document: Document,
        submissions: &mut Vec<Submission>,
    ) -> Result<usize, ReportError> {
        let result = self.apply_document(&document, true)?;
        submissions.push(Submission { link: self.link, document: result.map(|()| document) });
        Ok(submissions.len() - 1)
    }

    pub(super) fn has_note(&self, note: &Note) -> Result<bool, ReportError> {
        Ok(self.find_document(DocumentKind::Limit, &note.to_document().number)?.is_some())
    }

    /// Plans `note` unless the trustline has it. Returns whether it is valid, which one with very long numbers is not.
    pub(super) fn plan_note(&mut self, note: &Note, submissions: &mut Vec<Submission>) -> Result<bool, ReportError> {
        let document = note.to_document();
        let is_valid = document.validate().is_ok();
        if is_valid && !self.has_note(note)? {
            self.plan_document(document, submissions)?;
        }
        Ok(is_valid)
    }

    /// Returns the invoices that the saved or unsaved `payment` has paid, each with the amount, in that order.
    pub(super) fn list_paid_invoices(&self, payment: &str) -> Result<Vec<(String, Amount)>, ReportError> {
        let sequence = self.find_exact(DocumentKind::Payment, payment)?.and_then(|payment| payment.sequence);
        if let Some(Deduction { invoice, amount, .. }) = self.resolve_deduction(DocumentKind::Payment, payment)? {
            return Ok(Vec::from_iter(amount.map(|amount| (invoice.number, amount))));
        }
        let saved = sequence.map(|sequence| self.receivables.list_paid_invoices(self.link, sequence)).transpose()?;
        let source = Some((DocumentKind::Payment, payment.to_owned()));
        let unsaved = self.unsaved_reductions.iter().filter(|reduction| reduction.source == source);
        Ok(saved.into_iter().flatten().chain(unsaved.map(|paid| (paid.invoice.clone(), paid.amount))).collect())
    }

    /// Returns the credits whose own entries have paid `invoice` since the oldest hold of an import, oldest first.
    pub(super) fn list_applied_credits(&self, invoice: &str) -> &[AppliedCredit] {
        self.applied_credits.get(invoice).map_or(&[], Vec::as_slice)
    }

    /// Returns the saved and unsaved invoices and credit notes whose number keys end with one of `suffixes`.
    pub(super) fn list_by_last_digits(&self, suffixes: &HashSet<String>) -> Result<Vec<Receivable>, ReportError> {
        let unsaved = (self.list_unsaved())
            .filter(|document| suffixes.contains(get_last_digits(&get_number_key(&document.number))));
        Ok(self.merge_documents(self.receivables.list_by_last_digits(self.link, suffixes)?, unsaved))
    }

    fn list_unsaved(&self) -> impl Iterator<Item = &Receivable> {
        self.changed_documents.values().filter(|document| document.sequence.is_none())
    }

    /// Returns `saved` with their current remainders, followed by `unsaved`.
    fn merge_documents<'d>(
        &self,
        saved: Vec<Receivable>,
        unsaved: impl Iterator<Item = &'d Receivable>,
    ) -> Vec<Receivable> {
        let find_changed = |saved: &Receivable| self.changed_documents.get(&saved.sequence?).cloned();
        saved.into_iter().map(|saved| find_changed(&saved).unwrap_or(saved)).chain(unsaved.cloned()).collect()
    }

    /// Runs the ledger's rules on `document`, and records what they did to this firm's receivables.
    fn apply_document(&mut self, document: &Document, is_planned: bool) -> Result<Result<(), Rejection>, ReportError> {
        let (mut payments, mut hold_changes) = (Vec::new(), Vec::new());
        let observe_event = &mut |event: ItemEvent| match event {
            ItemEvent::Paid { source, item, amount } => payments.push((source, item.id.sequence, amount)),
            ItemEvent::Held { hold, invoice, change } if hold.reason != HoldReason::Dispute => {
                hold_changes.push((hold.sequence, invoice.sequence, change));
            }
            _ => {}
        };
        if let Err(rejection) =
            self.copy.apply_operation(self.trustline.side, Operation::Document(document.clone()), observe_event)?
        {
            return Ok(Err(rejection));
        }
        let (kind, number, sequence) = (document.get_kind(), &document.number, self.count_entries());
        self.notes.add_document(document, None);
        self.released_holds.extend((kind == DocumentKind::Release).then(|| number.clone()));
        self.is_planned.insert((kind, number.clone()), is_planned);
        if let Some(amount) = document.get_amount().filter(|_| kind != DocumentKind::Hold) {
            let date = document.get_date().map(to_civil_date);
            self.changed_documents.insert(sequence, Receivable::new(self.link, kind, number.clone(), amount, date));
            self.unsaved_sequences.entry(get_number_key(number)).or_default().push(sequence);
        }
        let mut credits = HashMap::<_, AppliedCredit>::new();
        let paid_sequences: Vec<_> = payments.iter().map(|(_, item, _)| *item).collect();
        for (source, item, amount) in payments {
            let is_own_entry = source == Some(sequence);
            let source = source.map(|source| self.reduce_remainder(source, amount)).transpose()?.flatten();
            let (source, booked_at) = (source.map(|credit| (credit.kind, credit.number)), self.copy.state.booked_at);
            let invoice = self.reduce_remainder(item, amount)?.filter(|item| item.kind == DocumentKind::Invoice);
            if let Some(&Receivable { number: ref invoice, remainder, .. }) = invoice.as_ref().filter(|_| is_own_entry)
            {
                let (number, [paid_amount, released_amount]) = (number.clone(), [Amount::ZERO; 2]);
                let empty = AppliedCredit { sequence, kind, number, paid_amount, released_amount, remainder };
                let credit = credits.entry(invoice.clone()).or_insert(empty);
                (credit.paid_amount, credit.remainder) = (credit.paid_amount + amount, remainder);
            }
            self.unsaved_reductions.extend(invoice.map(|invoice| Reduction {
                invoice: invoice.number,
                amount,
                booked_at,
                source,
            }));
        }
        if let DocumentBody::CreditNote { amount, invoice: Some(number), .. } = &document.body {
            let named = paid_sequences.into_iter().find(|sequence| {
                (self.changed_documents.get(sequence))
                    .is_some_and(|paid| paid.kind == DocumentKind::Invoice && paid.number == *number)
            });
            if let Some(invoice) = named.and_then(|sequence| self.changed_documents.get_mut(&sequence)) {
                invoice.credited_amount += *amount;
            }
        }
        for (hold_sequence, item, amount) in hold_changes {
            let Some(Receivable { number: invoice, .. }) = self.find_by_sequence(item)? else { continue };
            let shares = self.held_shares.entry(invoice.clone()).or_default();
            match shares.iter_mut().find(|share| share.hold_sequence == hold_sequence) {
                Some(share) => {
                    share.amount += amount;
                    let credit = credits.get_mut(&invoice).filter(|_| share.hold.starts_with(IMPORT_NUMBER_PREFIX));
                    credit.into_iter().for_each(|credit| credit.released_amount -= amount);
                }
                None => {
                    shares.push(HeldShare { hold: number.clone(), hold_sequence, invoice, amount, is_announced: false })
                }
            }
            shares.retain(|share| share.amount > Amount::ZERO);
        }
        credits.into_iter().for_each(|(invoice, credit)| self.applied_credits.entry(invoice).or_default().push(credit));
        Ok(Ok(()))
    }

    fn find_by_sequence(&self, sequence: u64) -> Result<Option<Receivable>, ReportError> {
        let changed = self.changed_documents.get(&sequence).cloned();
        if changed.is_some() { Ok(changed) } else { self.receivables.find_by_sequence(self.link, sequence) }
    }

    /// Returns the document of entry `sequence` afterwards, unless that is a lift or the peer's.
    fn reduce_remainder(&mut self, sequence: u64, amount: Amount) -> Result<Option<Receivable>, ReportError> {
        let document = self
            .find_by_sequence(sequence)?
            .map(|document| Receivable { remainder: document.remainder - amount, ..document });
        self.changed_documents.extend(document.clone().map(|document| (sequence, document)));
        Ok(document)
    }
}
