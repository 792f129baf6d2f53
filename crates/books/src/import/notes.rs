//! Facts about this firm's invoices that no other entry records.
//!
//! A note is an `Amend` without settings, whose number is the note's text. So it is in the log: it outlives every loss
//! of this node's files that its invoice outlives, and peers of earlier releases accept it.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt;

use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody, DocumentKind, DocumentRecord};

use crate::numbers::{get_number_key, hash_text};

const NOTE_PREFIX: &str = "note ";

/// Released logs contain the JSON form, so a variant never changes.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Note {
    /// An invoice, its total, and the date of the import that has deducted payments or credits from that.
    Total(String, Amount, Date),
    /// The same for an e-invoice, which deducts only what was prepaid.
    PrepaidTotal(String, Amount, Date),
    /// Invoices that were posted with their open amounts from a file without totals, and the date of that import.
    NoTotal(Vec<String>, Date),
    /// An invoice, and the amount and value date of a payment that its deduction includes.
    Paid(String, Amount, Date),
    /// An invoice, and the number and amount of a credit note that its deduction includes.
    Includes(String, String, Amount),
    /// The invoice that restores the debt of a returned payment, an invoice that this had paid, and how much of it.
    Restores(String, String, Amount),
    /// The same two invoices, and the part of that amount that an import had deducted, so that no entry has paid it.
    RestoresDeduction(String, String, Amount),
    /// The hash of the number of a payment, and what a refund has taken of its credit before that was recorded.
    Refunded(String, Amount),
    /// The date, the amount and the hash of the number of a receipt in a list of transactions, and its ordinal among
    /// equal ones. An import has held debt for it.
    Receipt(Option<Date>, Amount, String, usize),
    /// It replaces the earlier notes of the same credit.
    DoubtfulCredit(DoubtfulCredit),
    /// The hash of the date, the amount and the number of a receipt, and that of its transaction's number. The order of
    /// these notes gives equal receipts their ordinals. The date and the amount identify the transaction after a correction.
    Transaction(String, String, #[serde(default)] Option<(Date, Amount)>),
    /// The id of a receipt, and the hash of the number of a payment that records it.
    Recorded(String, String),
    /// The id, the date and the amount of a receipt that has no such note when a file lists it.
    ListedReceipt(String, Date, Amount),
    /// The id of a held receipt, and the hash of the number of a payment that an import has asked about.
    Candidate(String, String),
    /// The ordinal and the amount of a set-off notice that a file has listed in full.
    BookedNotice(u32, Amount),
    /// The date of an import, and the text of each [`SkippedInvoice`] of it.
    Skipped(Date, String),
    /// The hash of the number of an invoice, and its hold. It replaces the earlier notes of that invoice.
    DeferredHold(String, DeferredHold),
    Construction(ConstructionInvoice),
    /// An invoice, and the number, amount and date of a credit note that equals its deduction but is not proven to be it.
    MayInclude(String, String, Amount, Date),
    /// The date of an import that has deducted something, and the latest issue date in its export.
    ExportDate(Date, Date),
    /// The date and the whole amount of a payment that a file with open amounts shows as unapplied, and that is held.
    Unapplied(Option<Date>, Amount),
    /// The hash of the number and the invoices of a payment, and how many of those are named. The others are presumed.
    Presumed(String, usize),
    /// The id of a transfer, and a payment that records it although it lacks its amount or its date.
    Transfer(String, TransferPayment),
    /// The id of a transfer of this trustline that a payment on another one records.
    Moved(String),
    /// The hash of the numbers of the holds of one difference, and how much of them is not for receipts.
    HoldFloor(String, Amount),
    OpenAmount(OpenAmount),
    /// An import before the catch-up: its id, and the number of entries that it has seen. If it is complete, these notes
    /// have the hashes of the numbers of its new invoices.
    Stale(String, u64, Option<String>),
    /// The id of such an import, once the invoices that it could not see are compared with its notes.
    Compared(String),
    /// An invoice that a file shows as paid, and whose credit the node has on another one.
    Explained(String),
    /// Such an invoice, whether it still counts as paid, and a revision that keeps its notes distinct.
    ExplainedRevision(String, bool, u32),
    Correction(Correction),
    /// The latest issue date in a complete export. An earlier invoice that this has not posted may be paid.
    Complete(Date),
    /// The hash of the number of an invoice that the trustline lacks, as in [`SkippedInvoice`], and a credit note for it.
    EarlyCredit(String, EarlyCreditNote),
}

/// What a file shows as open of an invoice that is new to its import. The keys are short, because a note has 200 bytes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct OpenAmount {
    /// As in [`SkippedInvoice`].
    #[serde(rename = "no")]
    pub number_hash: String,
    pub year: Option<u8>,
    pub amount: Amount,
    /// The part of `amount` that unapplied payments or a refused credit note cover.
    #[serde(rename = "cov")]
    pub covered_amount: Amount,
    /// The credit of the file that the node lacks, if that covers a part.
    #[serde(rename = "of")]
    pub missing_credit: Amount,
    /// The date of the import, and the number of entries then.
    pub since: (Date, u64),
}

/// A credit note that an import has refused before its invoice was posted. The keys are short, because a note has 200 bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct EarlyCreditNote {
    #[serde(rename = "no")]
    pub number: String,
    pub amount: Amount,
    #[serde(rename = "on")]
    pub import_date: Date,
    #[serde(rename = "of", default)]
    pub issue_date: Option<Date>,
    /// The number of entries before its first note.
    #[serde(rename = "at", default)]
    pub entry_count: u64,
}

impl EarlyCreditNote {
    /// Adds its date to its number if the other credit notes with that number have `other_dates` that all differ from it.
    pub fn distinguish_number(&mut self, other_dates: &[Option<Date>]) {
        let is_distinct = |date: &Date| other_dates.iter().all(|other| other.is_some_and(|other| other != *date));
        if !other_dates.is_empty() && self.issue_date.as_ref().is_some_and(is_distinct) {
            self.number = self.list_numbers().last().unwrap_or_default();
        }
    }

    /// Returns its number without and with its date.
    pub fn list_numbers(&self) -> impl Iterator<Item = String> {
        std::iter::once(self.number.clone()).chain(self.issue_date.map(|date| format!("{} {date}", self.number)))
    }

    /// Returns what the spellings of its number share.
    pub fn get_identity(&self) -> String {
        DocumentKind::CreditNote.get_identity(&self.number)
    }
}

/// A corrected e-invoice, and one invoice that it replaces or adds to. The keys are short, because a note has 200 bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Correction {
    #[serde(rename = "no")]
    pub number: String,
    /// It may equal `number`.
    #[serde(rename = "of")]
    pub original: String,
    pub amount: Amount,
    #[serde(rename = "on")]
    pub date: Option<Date>,
}

/// The hash of the number of a payment, its amount and its value date. A withdrawn payment's number may be used again.
pub(super) type TransferPayment = (String, Amount, Date);

/// What the notes say about an import before the catch-up.
#[derive(Clone, Debug)]
pub(super) struct StaleImport {
    /// The number of entries that it has seen.
    pub entry_count: u64,
    /// The sequence number of its first note, once that is saved.
    pub sequence: Option<u64>,
    /// The hashes of the numbers of its new invoices, if it is complete.
    pub listed_hashes: Option<HashSet<String>>,
}

/// A partial or final invoice of construction work, whose total may be that of all work so far.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ConstructionInvoice {
    /// The hash of its number key.
    #[serde(rename = "no")]
    pub number_hash: String,
    pub date: Option<Date>,
    pub total: Amount,
    /// What it deducts as prepaid.
    pub prepaid: Amount,
    /// By its type, it may include others. An advance invoice can only be included.
    pub is_cumulative: bool,
}

/// What imports must hold of an invoice once there is room.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct DeferredHold {
    /// Zero once they hold it.
    pub amount: Amount,
    /// What the credits that name the invoice had paid of it. Later ones lower `amount`.
    pub paid_amount: Amount,
    /// It keeps the notes of one invoice distinct.
    pub revision: u32,
}

/// A credit note that an import could not post, a part of a receipt that the node lacks, or an announcement that other
/// credit has cut. The keys are short, because a note has 200 bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct DoubtfulCredit {
    #[serde(rename = "no")]
    pub number: String,
    /// Zero once an import has released it.
    pub amount: Amount,
    /// The hash of the number of the invoice that it may lower.
    #[serde(rename = "for", default, skip_serializing_if = "Option::is_none")]
    pub invoice_hash: Option<String>,
    /// It rises whenever the holds must be replaced.
    #[serde(rename = "gen")]
    pub generation: u32,
    /// The date and the whole amount of the receipt. Its id is the start of `number`.
    #[serde(rename = "of", default, skip_serializing_if = "Option::is_none")]
    pub receipt: Option<(Date, Amount)>,
    /// The sequence number of the announcement.
    #[serde(rename = "ann", default, skip_serializing_if = "Option::is_none")]
    pub announcement: Option<u64>,
}

/// Why an import has not posted an invoice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub(super) enum SkipCause {
    Closed = b'c',
    Unclear = b'u',
    /// An unapplied payment covers it.
    Receipt = b'r',
    /// Its e-invoice says that it is assigned, collected or paid.
    Collected = b'd',
    /// Its row has a means of payment that is no transfer.
    PaymentMethod = b'm',
    /// Its row has another payee.
    Payee = b'p',
    /// It is a cancelled credit note.
    VoidCreditNote = b'v',
}

/// An invoice that a file lists and that is not posted. Hashes keep it short, and hide it from the peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct SkippedInvoice {
    pub cause: SkipCause,
    pub number_hash: String,
    /// The last two digits of the year of its date.
    pub year: Option<u8>,
    /// That of its total.
    pub amount_hash: String,
}

impl SkippedInvoice {
    pub const NUMBER_HASH_BYTES: usize = 10;
    pub const AMOUNT_HASH_BYTES: usize = 6;

    pub fn hash_number(number: &str) -> String {
        hash_text(&get_number_key(number))[..Self::NUMBER_HASH_BYTES].into()
    }

    pub fn hash_amount(amount: Amount) -> String {
        hash_text(&amount.to_string())[..Self::AMOUNT_HASH_BYTES].into()
    }

    /// Returns the `year` of an invoice with `issue_date`.
    pub fn get_year(issue_date: Option<Date>) -> Option<u8> {
        issue_date.map(|date| date.year().rem_euclid(100) as u8)
    }

    /// Returns the invoices in the `text` of a [`Note::Skipped`].
    pub fn parse_list(text: &str) -> impl Iterator<Item = Self> {
        text.split(' ').filter_map(Self::parse_text)
    }

    fn parse_text(text: &str) -> Option<Self> {
        use SkipCause::*;
        let causes = [Closed, Unclear, Receipt, Collected, PaymentMethod, Payee, VoidCreditNote];
        let cause = causes.into_iter().find(|cause| text.starts_with(char::from(*cause as u8)))?;
        let (number_hash, rest) = text[1..].split_at_checked(Self::NUMBER_HASH_BYTES)?;
        let (amount_hash, year) = rest.split_at_checked(Self::AMOUNT_HASH_BYTES)?;
        Some(Self { cause, number_hash: number_hash.into(), year: year.parse().ok(), amount_hash: amount_hash.into() })
    }
}

impl fmt::Display for SkippedInvoice {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let year = self.year.map(|year| year.to_string()).unwrap_or_default();
        write!(formatter, "{}{}{}{year} ", char::from(self.cause as u8), self.number_hash, self.amount_hash)
    }
}

impl DoubtfulCredit {
    /// Returns the first generation. A `number` that is too long for a note is replaced by its hash.
    pub fn new(number: &str, amount: Amount, invoice: Option<&str>) -> Self {
        let invoice_hash = invoice.map(hash_text);
        let credit =
            Self { number: number.into(), amount, invoice_hash, generation: 1, receipt: None, announcement: None };
        let longest =
            Self { amount: Amount::MAX, invoice_hash: Some(hash_text("")), generation: u32::MAX, ..credit.clone() };
        match Note::DoubtfulCredit(longest).to_document().validate() {
            Ok(()) => credit,
            Err(_) => Self { number: credit.get_id(), ..credit },
        }
    }

    /// Returns the part of `amount` of the receipt with `id` that an import has held on `invoice`, or on none.
    pub fn from_receipt(id: &str, receipt: (Date, Amount), amount: Amount, invoice: Option<&str>) -> Self {
        let invoice_hash = invoice.map(hash_text);
        let number = format!("{id} {}", invoice_hash.as_ref().map_or("", |hash| &hash[..8]));
        Self { number, amount, invoice_hash, generation: 1, receipt: Some(receipt), announcement: None }
    }

    /// Returns the credit of the announcement in `record`.
    pub fn from_announcement(record: &DocumentRecord) -> Self {
        let (number, amount) = (format!("announcement {}", record.sequence), record.document.get_amount());
        Self { announcement: Some(record.sequence), ..Self::new(&number, amount.unwrap_or_default(), None) }
    }

    /// Returns the id of the receipt of which it is a part.
    pub fn find_receipt_id(&self) -> Option<&str> {
        self.receipt.and(self.number.split(' ').next())
    }

    /// Returns the hash that the spellings of its number share.
    pub fn get_id(&self) -> String {
        Self::hash_number(&self.number)
    }

    /// Returns the id of the credit with `number`.
    pub fn hash_number(number: &str) -> String {
        hash_text(&DocumentKind::CreditNote.get_identity(number))
    }
}

/// What the notes say about the amount with which an invoice was posted.
#[derive(Clone, Debug, Default)]
pub(super) struct InvoiceNotes {
    /// `None` if its file had none.
    pub total: Option<Amount>,
    pub is_prepaid: bool,
    /// The date of its import. The invoice may be saved much later, when the peer is back.
    pub import_date: Date,
    /// The sum of the payments that its deduction includes.
    pub paid_amount: Amount,
    /// The sum of the credit notes that its deduction includes.
    pub credited_amount: Amount,
}

/// The notes of one trustline.
#[derive(Default)]
pub(super) struct NoteIndex {
    /// By the number of the invoice.
    pub invoices: HashMap<String, InvoiceNotes>,
    /// The invoice whose deduction includes a credit note, by the number key of that.
    pub including_invoices: HashMap<String, String>,
    /// The original invoices and their amounts, by the number of the restoring invoice.
    pub restored_parts: HashMap<String, Vec<(String, Amount)>>,
    /// The numbers of the restoring invoices, by that of the original one.
    pub restoring_invoices: HashMap<String, Vec<String>>,
    /// What is restored of a deduction, by the number of the original invoice and then that of the restoring one.
    pub restored_deductions: HashMap<String, HashMap<String, Amount>>,
    /// The content of each [`Note::Refunded`].
    pub refunded_amounts: HashMap<String, Amount>,
    /// The sum of the receipts.
    pub receipt_amount: Amount,
    /// By id.
    pub doubtful_credits: BTreeMap<String, DoubtfulCredit>,
    /// The sequence number of the first saved note of each doubtful credit, by its id.
    pub credit_sequences: HashMap<String, u64>,
    /// By the hash of the number of the invoice.
    pub deferred_holds: HashMap<String, DeferredHold>,
    /// The hashes of the transactions' numbers of equal receipts, by the hash of what they share.
    pub transactions: HashMap<String, Vec<String>>,
    /// The ids and the dates of the receipts, by the hash of the transaction's number and the amount.
    pub transaction_receipts: HashMap<(String, Amount), Vec<(String, Date)>>,
    /// The ids of the receipts that payments record.
    pub recorded_receipts: HashSet<String>,
    /// The hashes of the numbers of those payments.
    pub claimed_payments: HashSet<String>,
    /// The same, by the id of the receipt.
    pub recording_payments: HashMap<String, Vec<String>>,
    /// The content of each [`Note::ListedReceipt`], oldest first.
    pub listed_receipts: Vec<(String, Date, Amount)>,
    pub listed_receipt_ids: HashSet<String>,
    /// By the hash of the number.
    pub skipped_invoices: HashMap<String, Vec<SkippedInvoice>>,
    /// The dates of the imports that have skipped a closed invoice, by the hash of its total.
    pub closing_dates: HashMap<String, Vec<Date>>,
    pub construction_invoices: Vec<ConstructionInvoice>,
    /// The content of each [`Note::MayInclude`].
    pub unproven_credit_notes: Vec<(String, String, Amount, Date)>,
    /// The earliest day on which the exports of an import can have been made, by the date of that import.
    pub export_dates: HashMap<Date, Date>,
    /// The content of each [`Note::Unapplied`].
    pub unapplied_payments: Vec<(Option<Date>, Amount)>,
    /// The content of each [`Note::Presumed`].
    pub named_invoice_counts: HashMap<String, usize>,
    /// The payments of each [`Note::Transfer`], by the id of the transfer.
    pub transfer_payments: HashMap<String, Vec<TransferPayment>>,
    /// The content of each [`Note::Moved`].
    pub moved_transfers: HashSet<String>,
    /// The highest amount of each [`Note::HoldFloor`].
    pub hold_floors: HashMap<String, Amount>,
    /// By the hash of the number.
    pub open_amounts: HashMap<String, Vec<OpenAmount>>,
    /// Those that are not compared yet, by id.
    pub stale_imports: BTreeMap<String, StaleImport>,
    /// Whether the invoice of each [`Note::Explained`] still counts as paid, and the last revision of that.
    pub explained_invoices: HashMap<String, (bool, u32)>,
    /// By the number key of the correction, and by that of its original.
    pub corrections: HashMap<String, Vec<Correction>>,
    /// The latest date of any [`Note::Complete`].
    pub complete_export_date: Option<Date>,
    /// The last note of each, by the hash of the number of the invoice and then by its own identity.
    pub early_credit_notes: HashMap<String, BTreeMap<String, EarlyCreditNote>>,
}

impl Note {
    pub fn to_document(&self) -> Document {
        let text = serde_json::to_string(self).expect("a note has no map");
        Document { number: format!("{NOTE_PREFIX}{text}"), body: DocumentBody::Amend(Vec::new()) }
    }

    /// Returns as few [`Note::NoTotal`] as can list `invoices`.
    pub fn list_without_total(invoices: impl IntoIterator<Item = String>, import_date: Date) -> Vec<Self> {
        let mut lists: Vec<Vec<String>> = Vec::new();
        for invoice in invoices {
            let fits = |list: &&mut Vec<String>| {
                Self::NoTotal([list, std::slice::from_ref(&invoice)].concat(), import_date)
                    .to_document()
                    .validate()
                    .is_ok()
            };
            match lists.last_mut().filter(fits) {
                Some(list) => list.push(invoice),
                None => lists.push(vec![invoice]),
            }
        }
        lists.into_iter().map(|list| Self::NoTotal(list, import_date)).collect()
    }
}

/// Returns the id of the receipt with `ordinal` among the equal ones of `key`.
pub(super) fn build_receipt_id(key: &str, ordinal: usize) -> String {
    hash_text(&format!("{key} {ordinal}"))
}

/// Returns the text of `document` if it is a note.
pub fn find_note_text(document: &Document) -> Option<&str> {
    document.number.strip_prefix(NOTE_PREFIX).filter(|_| document.body == DocumentBody::Amend(Vec::new()))
}

impl NoteIndex {
    /// Adds this firm's next `document`, if it is a note. It has a `sequence` number once it is saved.
    pub fn add_document(&mut self, document: &Document, sequence: Option<u64>) {
        let Some(note) = find_note_text(document).and_then(|text| serde_json::from_str(text).ok()) else { return };
        let is_prepaid = matches!(note, Note::PrepaidTotal(..));
        match note {
            Note::Total(invoice, total, date) | Note::PrepaidTotal(invoice, total, date) => {
                let notes = self.invoices.entry(invoice).or_default();
                (notes.total, notes.is_prepaid, notes.import_date) = (Some(total), is_prepaid, date);
            }
            Note::NoTotal(invoices, date) => {
                invoices.into_iter().for_each(|invoice| self.invoices.entry(invoice).or_default().import_date = date)
            }
            Note::Paid(invoice, amount, _) => {
                self.invoices.entry(invoice).and_modify(|notes| notes.paid_amount += amount);
            }
            Note::RestoresDeduction(restoring, original, amount) => {
                self.restored_deductions.entry(original).or_default().insert(restoring, amount);
            }
            Note::Refunded(payment_hash, amount) => drop(self.refunded_amounts.insert(payment_hash, amount)),
            Note::Includes(invoice, credit_note, amount) => {
                self.invoices.entry(invoice.clone()).or_default().credited_amount += amount;
                self.including_invoices.insert(get_number_key(&credit_note), invoice);
            }
            Note::Receipt(_, amount, ..) => self.receipt_amount = Amount::sum_capped([self.receipt_amount, amount]),
            Note::DeferredHold(invoice_hash, hold) => {
                self.deferred_holds.insert(invoice_hash, hold);
            }
            Note::Transaction(key, transaction, dated_amount) => {
                let hashes = self.transactions.entry(key.clone()).or_default();
                let index = hashes.iter().position(|other| *other == transaction).unwrap_or(hashes.len());
                if index == hashes.len() {
                    hashes.push(transaction.clone());
                }
                if let Some((date, amount)) = dated_amount {
                    let receipts = self.transaction_receipts.entry((transaction, amount)).or_default();
                    receipts.push((build_receipt_id(&key, index + 1), date));
                }
            }
            Note::Recorded(receipt, payment) => {
                self.recording_payments.entry(receipt.clone()).or_default().push(payment.clone());
                self.recorded_receipts.insert(receipt);
                self.claimed_payments.insert(payment);
            }
            Note::ListedReceipt(id, date, amount) => {
                if self.listed_receipt_ids.insert(id.clone()) {
                    self.listed_receipts.push((id, date, amount));
                }
            }
            Note::Candidate(..) | Note::BookedNotice(..) => {}
            Note::Skipped(date, text) => {
                for invoice in SkippedInvoice::parse_list(&text) {
                    if invoice.cause == SkipCause::Closed {
                        self.closing_dates.entry(invoice.amount_hash.clone()).or_default().push(date);
                    }
                    self.skipped_invoices.entry(invoice.number_hash.clone()).or_default().push(invoice);
                }
            }
            Note::DoubtfulCredit(credit) => {
                if let Some(sequence) = sequence {
                    self.credit_sequences.entry(credit.get_id()).or_insert(sequence);
                }
                self.doubtful_credits.insert(credit.get_id(), credit);
            }
            Note::Presumed(payment_hash, named_count) => {
                self.named_invoice_counts.insert(payment_hash, named_count);
            }
            Note::Transfer(id, payment) => self.transfer_payments.entry(id).or_default().push(payment),
            Note::Moved(id) => drop(self.moved_transfers.insert(id)),
            Note::OpenAmount(note) => self.open_amounts.entry(note.number_hash.clone()).or_default().push(note),
            Note::Stale(id, entry_count, hashes) => {
                let import =
                    self.stale_imports.entry(id).or_insert(StaleImport { entry_count, sequence, listed_hashes: None });
                if let Some(hashes) = hashes {
                    import.listed_hashes.get_or_insert_default().extend(hashes.split(' ').map(String::from));
                }
            }
            Note::EarlyCredit(invoice_hash, note) => {
                self.early_credit_notes.entry(invoice_hash).or_default().insert(note.get_identity(), note);
            }
            Note::Correction(note) => {
                for key in HashSet::from([&note.number, &note.original].map(|number| get_number_key(number))) {
                    self.corrections.entry(key).or_default().push(note.clone());
                }
            }
            Note::Complete(date) => self.complete_export_date = self.complete_export_date.max(Some(date)),
            Note::Explained(invoice) => drop(self.explained_invoices.insert(invoice, (true, 0))),
            Note::ExplainedRevision(invoice, is_paid, revision) => {
                self.explained_invoices.insert(invoice, (is_paid, revision));
            }
            Note::Compared(id) => drop(self.stale_imports.remove(&id)),
            Note::HoldFloor(holds_hash, amount) => {
                let floor = self.hold_floors.entry(holds_hash).or_default();
                *floor = amount.max(*floor);
            }
            Note::MayInclude(invoice, credit_note, amount, date) => {
                self.unproven_credit_notes.push((invoice, credit_note, amount, date))
            }
            Note::ExportDate(import_date, date) => {
                let earliest_date = self.export_dates.entry(import_date).or_insert(date);
                *earliest_date = date.min(*earliest_date);
            }
            Note::Unapplied(date, amount) => self.unapplied_payments.push((date, amount)),
            Note::Construction(invoice) => self.construction_invoices.push(invoice),
            Note::Restores(restoring, original, amount) => {
                self.restoring_invoices.entry(original.clone()).or_default().push(restoring.clone());
                self.restored_parts.entry(restoring).or_default().push((original, amount));
            }
        }
    }
}
