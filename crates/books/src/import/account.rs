//! One customer's account as it will be once the outbox and the planned documents are saved.

use std::collections::{HashMap, HashSet};

use jiff::ToSpan;
use jiff::civil::Date;
use sinbrook_protocol::trustline::{Document, DocumentBody, DocumentKind, HoldReason, Rejection, Side, TrustlineState};
use sinbrook_protocol::{Amount, LinkId, TrustlineId};

use super::compare::IMPORT_NUMBER_PREFIX;
use super::{ImportState, RowOutcome, Submission};
use crate::calendar::to_civil_date;
use crate::numbers::get_number_key;
use crate::report::ReportError;
use crate::report::receivables::{HeldShare, Receivable, Receivables};

/// The most saved documents with look-alike numbers that a row is compared with.
const MAX_CANDIDATE_COUNT: u32 = 100;
/// The most days between the arrival of money and the date of a payment that records it.
const MAX_RECORDING_DELAY_DAYS: i32 = 45;

/// Returns whether a payment with `recorded_date` may record money that arrived on `date`.
pub(super) fn is_near_date(recorded_date: Date, date: Date) -> bool {
    (recorded_date - date).get_days().abs() <= MAX_RECORDING_DELAY_DAYS
}

/// This firm's receivables on one trustline.
pub(super) struct Account<'a> {
    pub receivables: Receivables<'a>,
    pub link: LinkId,
    pub id: TrustlineId,
    side: Side,
    /// Its parties have the queued settings. Its balance lacks the queued documents.
    state: TrustlineState,
    /// What the peer owes.
    balance: Amount,
    /// The documents that unsaved ones may have changed, by number key.
    documents: HashMap<String, Vec<Receivable>>,
    /// By the number of the invoice.
    held_shares: HashMap<String, Vec<HeldShare>>,
    /// The queued documents, and then the planned ones.
    unsaved_documents: Vec<Document>,
    /// Whether each of them is planned, by kind and number.
    is_planned: HashMap<(DocumentKind, String), bool>,
}

impl<'a> Account<'a> {
    pub fn load(
        receivables: Receivables<'a>,
        link: LinkId,
        (id, side, state): (TrustlineId, Side, &TrustlineState),
        queued_documents: &[Document],
    ) -> Result<Self, ReportError> {
        let mut account = Self {
            receivables,
            link,
            id,
            side,
            state: state.clone(),
            balance: state.get_debt(side.get_opposite()),
            documents: HashMap::new(),
            held_shares: HashMap::new(),
            unsaved_documents: Vec::new(),
            is_planned: HashMap::new(),
        };
        for share in receivables.list_held_shares(link)? {
            account.held_shares.entry(share.invoice.clone()).or_default().push(share);
        }
        for document in queued_documents {
            // The outbox was read before the books, which may have the document by now.
            if receivables.find_document(link, document.get_kind(), &document.number)?.is_none() {
                account.apply_document(document, false)?;
            }
        }
        Ok(account)
    }

    pub fn get_peer_name(&self) -> &str {
        &self.state.parties[self.side.get_opposite()].profile.name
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
        self.state.head.entry_count + self.unsaved_documents.len() as u64
    }

    /// Returns the documents of `kind` whose numbers look like `number`.
    pub fn find_similar_documents(&self, kind: DocumentKind, number: &str) -> Result<Vec<Receivable>, ReportError> {
        let key = get_number_key(number);
        let mut documents = self.documents.get(&key).cloned().map_or_else(|| self.read_documents(&key), Ok)?;
        documents.retain(|document| document.kind == kind);
        Ok(documents)
    }

    /// Returns the document of `kind` with exactly this `number`.
    pub fn find_exact(&mut self, kind: DocumentKind, number: &str) -> Result<Option<&mut Receivable>, ReportError> {
        Ok(self.load_documents(number)?.iter_mut().find(|document| document.kind == kind && document.number == number))
    }

    /// Returns how far the known document with `kind` and `number` has come.
    pub fn get_state(&self, kind: DocumentKind, number: &str) -> ImportState {
        match self.is_planned.get(&(kind, number.into())) {
            None => ImportState::AlreadySaved,
            Some(false) => ImportState::Queued,
            Some(true) => ImportState::New,
        }
    }

    /// Returns this firm's own holds on `invoice`.
    pub fn list_own_holds(&self, invoice: &str) -> impl Iterator<Item = &HeldShare> {
        self.held_shares.get(invoice).into_iter().flatten().filter(|share| !share.is_announced)
    }

    /// Returns what this firm's own holds and the peer's announcements cover of `invoice`.
    pub fn sum_held_shares(&self, invoice: &str) -> Amount {
        self.held_shares.get(invoice).into_iter().flatten().map(|share| share.amount).sum()
    }

    /// Returns the parts of invoices that the peer has announced payments for.
    pub fn list_announced_shares(&self) -> impl Iterator<Item = &HeldShare> {
        self.held_shares.values().flatten().filter(|share| share.is_announced)
    }

    /// Returns the saved and unsaved invoices that have a remainder, oldest first.
    pub fn list_open_invoices(&mut self) -> Result<Vec<Receivable>, ReportError> {
        let saved_numbers = self.receivables.list_open_invoices(self.link)?.into_iter().map(|invoice| invoice.number);
        let unsaved_numbers = self.list_unsaved(DocumentKind::Invoice).map(|invoice| invoice.number.clone());
        let mut invoices = Vec::new();
        for number in saved_numbers.chain(unsaved_numbers).collect::<Vec<_>>() {
            invoices.extend(self.find_exact(DocumentKind::Invoice, &number)?.cloned());
        }
        Ok(invoices)
    }

    /// Returns the payments that may record one of `amounts` from `first_date` on, each with its value date or else its
    /// booking date. One that an import has booked may be the sum of several.
    pub fn list_payments(
        &self,
        amounts: &HashSet<Amount>,
        first_date: Date,
        today: Date,
    ) -> Result<Vec<(Document, Date)>, ReportError> {
        let first_date = first_date.min(today).saturating_sub(MAX_RECORDING_DELAY_DAYS.days());
        let mut payments: Vec<_> =
            self.list_unsaved(DocumentKind::Payment).map(|payment| (payment.clone(), today)).collect();
        let saved_payments = self.receivables.list_payments(self.link, first_date)?;
        let is_relevant =
            |saved: &&Receivable| amounts.contains(&saved.amount) || saved.number.starts_with(IMPORT_NUMBER_PREFIX);
        for saved in saved_payments.iter().filter(is_relevant) {
            payments
                .extend(self.receivables.find_document(self.link, saved.kind, &saved.number)?.zip(saved.booking_date));
        }
        payments.iter_mut().for_each(|(payment, date)| *date = payment.get_date().map_or(*date, to_civil_date));
        Ok(payments)
    }

    fn list_unsaved(&self, kind: DocumentKind) -> impl Iterator<Item = &Document> {
        self.unsaved_documents.iter().filter(move |document| document.get_kind() == kind)
    }

    /// Returns why the trustline would refuse `document`.
    pub fn check_document(&self, document: &Document) -> Result<(), Rejection> {
        document.validate()?;
        let amount = document.get_amount().unwrap_or_default();
        let (debtor, exposure) = match document.get_kind() {
            DocumentKind::Invoice if !self.state.is_open() => return Err(Rejection::NotOpen),
            DocumentKind::Invoice => (self.side.get_opposite(), self.balance + amount),
            DocumentKind::CreditNote | DocumentKind::Payment => (self.side, amount - self.balance),
            _ => return Ok(()),
        };
        let limit = self.state.get_limit(debtor);
        if exposure > limit { Err(Rejection::OverLimit { debtor, limit, exposure }) } else { Ok(()) }
    }

    /// Adds `document` to `submissions`, and to this account unless it would be refused. Returns its index.
    pub fn plan_document(
        &mut self,
        document: Document,
        submissions: &mut Vec<Submission>,
    ) -> Result<usize, ReportError> {
        let result = self.check_document(&document);
        if result.is_ok() {
            self.apply_document(&document, true)?;
        }
        submissions.push(Submission { link: self.link, document: result.map(|()| document) });
        Ok(submissions.len() - 1)
    }

    fn load_documents(&mut self, number: &str) -> Result<&mut Vec<Receivable>, ReportError> {
        let key = get_number_key(number);
        let saved = if self.documents.contains_key(&key) { Vec::new() } else { self.read_documents(&key)? };
        Ok(self.documents.entry(key).or_insert(saved))
    }

    fn read_documents(&self, number_key: &str) -> Result<Vec<Receivable>, ReportError> {
        self.receivables.find_by_number(number_key, Some(self.link), MAX_CANDIDATE_COUNT)
    }

    fn apply_document(&mut self, document: &Document, is_planned: bool) -> Result<(), ReportError> {
        let (kind, number, amount) =
            (document.get_kind(), document.number.clone(), document.get_amount().unwrap_or_default());
        self.is_planned.insert((kind, number.clone()), is_planned);
        self.unsaved_documents.push(document.clone());
        let party = &mut self.state.parties[self.side];
        document.get_settings().into_iter().for_each(|setting| party.apply_setting(setting, self.state.booked_at));
        party.is_open &= kind != DocumentKind::Close;
        match (kind, &document.body) {
            (DocumentKind::Invoice | DocumentKind::CreditNote | DocumentKind::Payment, _) => {
                let is_invoice = kind == DocumentKind::Invoice;
                self.balance =
                    (self.balance + if is_invoice { amount } else { -amount }).clamp(-Amount::MAX, Amount::MAX);
                let remainder = if is_invoice { amount } else { self.pay_invoices(document, amount)? };
                let issue_date = document.get_date().map(to_civil_date);
                let receivable =
                    Receivable { remainder, ..Receivable::new(self.link, kind, number, amount, issue_date) };
                self.load_documents(&document.number)?.push(receivable);
            }
            (_, DocumentBody::Hold { reason: HoldReason::Receivable, .. }) => self.hold_invoices(document, amount)?,
            (DocumentKind::Release, _) if !is_planned => self.remove_hold(&number, false),
            _ => {}
        }
        Ok(())
    }

    /// Applies up to `amount` of `credit` to the invoices that it names, and returns the rest.
    fn pay_invoices(&mut self, credit: &Document, mut amount: Amount) -> Result<Amount, ReportError> {
        credit.get_announcement().into_iter().for_each(|announcement| self.remove_hold(announcement, true));
        for number in credit.get_named_invoices() {
            let Some(invoice) = self.find_exact(DocumentKind::Invoice, number)? else { continue };
            let mut paid_amount = amount.min(invoice.remainder);
            invoice.remainder -= paid_amount;
            amount -= paid_amount;
            let shares = self.held_shares.entry(number.clone()).or_default();
            for share in shares.iter_mut().filter(|share| !share.is_announced) {
                let resolved_amount = paid_amount.min(share.amount);
                share.amount -= resolved_amount;
                paid_amount -= resolved_amount;
            }
            shares.retain(|share| share.amount > Amount::ZERO);
        }
        Ok(amount)
    }

    /// Spreads `amount` of `hold` over the invoices that it names, in their order.
    fn hold_invoices(&mut self, hold: &Document, mut amount: Amount) -> Result<(), ReportError> {
        for invoice in hold.get_named_invoices() {
            let remainder =
                self.find_exact(DocumentKind::Invoice, invoice)?.map_or(Amount::ZERO, |saved| saved.remainder);
            let share_amount = amount.min(remainder - self.list_own_holds(invoice).map(|share| share.amount).sum());
            if share_amount > Amount::ZERO {
                amount -= share_amount;
                let share = HeldShare {
                    hold: hold.number.clone(),
                    invoice: invoice.clone(),
                    amount: share_amount,
                    is_announced: false,
                };
                self.held_shares.entry(invoice.clone()).or_default().push(share);
            }
        }
        Ok(())
    }

    fn remove_hold(&mut self, number: &str, is_announced: bool) {
        let is_kept = |share: &HeldShare| share.hold != number || share.is_announced != is_announced;
        self.held_shares.values_mut().for_each(|shares| shares.retain(is_kept));
    }
}
