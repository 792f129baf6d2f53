//! What a planner knows about the firm and about each trustline.

use std::collections::BTreeMap;

use jiff::civil::Date;
use sinbrook_formats::calendar::{to_civil_date, to_protocol_date};
use sinbrook_formats::import::matching::is_same_firm;
use sinbrook_protocol::ledger::{
    Document, DocumentBody, DocumentKey, DocumentKind, DocumentRecord, History, ItemList, Setting, Side, Source,
    TrustlineState,
};
use sinbrook_protocol::{LinkId, TrustlineId};
use sinbrook_reports::{PeerReference, ReportError};

use super::PaymentError;

const POSTED_DAY_PREFIX: &str = "posted through ";

/// The firm's own settings.
#[derive(Clone, Debug)]
pub struct FirmView {
    /// The source that the owner has chosen.
    pub source: Source,
    /// With [`Source::Bank`], the first day whose rows count. The opening balances have the earlier ones.
    pub bank_from: Option<Date>,
    /// With [`Source::Bank`], the latest day up to which the owner has imported all statements.
    pub bank_posted_through: Option<Date>,
    /// The ISO 4217 code of its amounts.
    pub currency: String,
    /// The current day in UTC.
    pub today: Date,
}

/// One trustline, as a plan sees it. A [`LogReader`] has its documents and rows.
#[derive(Clone, Debug)]
pub struct AccountView {
    /// Its link.
    pub link: LinkId,
    /// Its identifier.
    pub id: TrustlineId,
    /// This firm's side.
    pub side: Side,
    /// The peer's own name.
    pub peer_name: String,
    /// The peer's code in this firm's accounting system.
    pub account_code: Option<String>,
    /// The log has been compared with the peer's since the node started, so it is not that of an old disk.
    pub has_caught_up: bool,
    /// The version that both ends support.
    pub ledger_version: u16,
    /// The state after the last entry of the log.
    pub state: TrustlineState,
    /// This firm's documents that are not in the log yet, in the order in which they will enter it.
    pub queued_documents: Vec<Document>,
}

/// The stored part of one log.
pub trait AccountLog: History {
    /// Returns up to `limit` numbers of the documents of `issuer` and `kind` that start with `prefix`, each with the
    /// sequence number of its entry.
    fn list_numbers(&self, issuer: Side, kind: DocumentKind, prefix: &str, limit: usize) -> Vec<(String, u64)>;
}

/// Reads the logs of one firm.
pub trait LogReader {
    /// Runs `query` on one moment of the log of `link`, which is no earlier than that of its [`AccountView`].
    fn read_account<T>(
        &self,
        link: LinkId,
        query: impl FnOnce(&TrustlineState, &mut dyn AccountLog) -> T,
    ) -> Result<T, ReportError>;
}

/// A log together with this firm's documents that will follow it.
pub struct Account<'a> {
    /// The owner accepts that credits raise this firm's own debt.
    pub is_debt_confirmed: bool,
    /// The log comes from an old or empty disk, so it may lack this firm's later documents.
    pub has_lost_disk: bool,
    pub(super) view: &'a AccountView,
    pub(super) state: &'a TrustlineState,
    pub(super) log: &'a mut dyn AccountLog,
    /// The numbers of this firm's saved payments and pending credits by their digits other than 0, once a typed payment has needed them.
    pub(super) payment_numbers: Option<BTreeMap<Vec<u8>, Vec<String>>>,
    /// The queued and the planned documents.
    unsaved: BTreeMap<(DocumentKind, String), Document>,
}

impl FirmView {
    /// Fails if the owner cannot know all payments of `day` yet.
    pub fn check_posted_day(&self, day: Date) -> Result<(), PaymentError> {
        let message = format!("the posted day {day} is after today, which is {} in UTC", self.today);
        if day > self.today { Err(PaymentError::Invalid(message)) } else { Ok(()) }
    }

    /// Returns the document that gives the firm's source to a trustline. One that is opened later starts at the last
    /// imported day, because the earlier imports have skipped its rows.
    pub fn build_source(&self) -> Document {
        let opening_day = self.bank_from.and_then(|day| day.yesterday().ok());
        let day = opening_day.max(self.bank_posted_through).filter(|_| self.source == Source::Bank);
        let number = format!("source {:?} {}", self.source, day.unwrap_or(self.today)).to_lowercase();
        Document {
            number,
            body: DocumentBody::Source { source: self.source, posted_through: day.map(to_protocol_date) },
        }
    }
}

/// Returns the attestation that the log has all credits up to `day`. With the source `bank` it needs the first day of
/// the files, and a hash of their formats.
pub fn build_posted_through(day: Date, bank_files: Option<(Date, &str)>) -> Document {
    let suffix = bank_files.map(|(first_day, format_hash)| format!(" from {first_day} {format_hash}"));
    let number = format!("{POSTED_DAY_PREFIX}{day}{}", suffix.unwrap_or_default());
    let (day, first_day) = (to_protocol_date(day), bank_files.map(|(first_day, _)| to_protocol_date(first_day)));
    Document { number, body: DocumentBody::PostedThrough { day, first_day } }
}

impl AccountView {
    /// Runs `query` on the account that this view and `logs` describe.
    pub fn read<T>(&self, logs: &impl LogReader, query: impl FnOnce(&mut Account) -> T) -> Result<T, ReportError> {
        logs.read_account(self.link, |state, log| {
            let mut account = Account::new(self, state, log);
            self.queued_documents.iter().for_each(|document| account.add_document(document.clone()));
            query(&mut account)
        })
    }

    /// Returns how lists name the peer.
    pub fn get_peer_reference(&self) -> PeerReference {
        PeerReference {
            trustline_id: self.id,
            peer_name: self.peer_name.clone(),
            account_code: self.account_code.clone(),
        }
    }

    /// Returns the source and the posted day of this firm's receivables, once the queued documents are saved.
    pub fn get_source(&self) -> (Source, Option<Date>) {
        let summary = self.state.get_account(self.side);
        let apply = |(source, day): (Source, Option<_>), document: &Document| match document.body {
            DocumentBody::Source { source, posted_through } => (source, day.max(posted_through)),
            DocumentBody::PostedThrough { day: new_day, .. } => (source, day.max(Some(new_day))),
            DocumentBody::Statement(ref part) if part.header.list == ItemList::Receivables => {
                (Source::Books, day.max(Some(part.header.posted_through)))
            }
            _ => (source, day),
        };
        let (source, day) = self.queued_documents.iter().fold((summary.source, summary.posted_through), apply);
        (source, day.map(to_civil_date))
    }

    /// Queues and returns the document that gives this trustline the source of `firm`, if it still has the default.
    pub fn adopt_source(&mut self, firm: &FirmView) -> Option<Document> {
        let document =
            (firm.source != Source::Typed && self.get_source().0 == Source::Typed).then(|| firm.build_source());
        self.queued_documents.extend(document.clone());
        document
    }
}

impl<'a> Account<'a> {
    /// Returns the account of `view` at one moment of its log, without unsaved documents.
    pub(crate) fn new(view: &'a AccountView, state: &'a TrustlineState, log: &'a mut dyn AccountLog) -> Self {
        let (is_debt_confirmed, has_lost_disk, payment_numbers, unsaved) = Default::default();
        Self { is_debt_confirmed, has_lost_disk, view, state, log, payment_numbers, unsaved }
    }

    /// Makes later queries see `document`, which this firm is about to issue.
    pub fn add_document(&mut self, document: Document) {
        self.unsaved.insert((document.get_kind(), document.number.clone()), document);
    }

    /// Returns this firm's saved or unsaved document of `kind` with exactly `number`.
    pub fn find_own_document(&mut self, kind: DocumentKind, number: &str) -> Option<Document> {
        self.find_own_record(kind, number).map(|record| record.document)
    }

    /// Returns the same with its entry. An unsaved document has the highest sequence number, and the log's latest time.
    pub(super) fn find_own_record(&mut self, kind: DocumentKind, number: &str) -> Option<DocumentRecord> {
        let key = DocumentKey { issuer: self.view.side, kind, number: number.into() };
        self.log.find_document(&key).or_else(|| {
            let document = self.unsaved.get(&(kind, key.number))?.clone();
            Some(DocumentRecord { sequence: u64::MAX, booked_at: self.state.booked_at, is_held: false, document })
        })
    }

    /// Returns up to `limit` saved and as many unsaved numbers of this firm's documents of `kind` that start with `prefix`.
    pub(super) fn list_own_numbers(&self, kind: DocumentKind, prefix: &str, limit: usize) -> Vec<String> {
        let saved = self.log.list_numbers(self.view.side, kind, prefix, limit).into_iter().map(|(number, _)| number);
        let unsaved = self.unsaved.range((kind, prefix.into())..).map(|(key, _)| key);
        let unsaved = unsaved.take_while(|(other, number)| *other == kind && number.starts_with(prefix)).take(limit);
        saved.chain(unsaved.map(|(_, number)| number.clone())).collect()
    }

    pub(super) fn has_unsaved(&self, kind: DocumentKind, number: &str) -> bool {
        !self.unsaved.is_empty() && self.unsaved.contains_key(&(kind, number.into()))
    }

    pub(super) fn is_saved(&mut self, document: &Document) -> bool {
        self.log.find_document(&document.get_key(self.view.side)).is_some()
    }

    pub(super) fn iter_unsaved(&self) -> impl Iterator<Item = &Document> {
        self.unsaved.values()
    }

    /// Returns the first day since which all bank statements of this account have had the formats of `format_hash`.
    pub(super) fn find_format_start(&self, format_hash: &str) -> Option<Date> {
        let mut numbers = self.list_own_numbers(DocumentKind::Account, POSTED_DAY_PREFIX, usize::MAX);
        numbers.sort_unstable();
        let parse_first_day =
            |number: &String| number.strip_suffix(format_hash)?.trim_end().rsplit(' ').next()?.parse().ok();
        numbers.iter().rev().map_while(parse_first_day).last()
    }

    /// Returns the day of this firm's last complete export of receivables, saved or not.
    pub(super) fn get_exported_day(&self) -> Option<Date> {
        let unsaved = self.iter_unsaved().filter_map(|document| match &document.body {
            DocumentBody::Statement(part) if part.header.list == ItemList::Receivables => Some(part.header),
            _ => None,
        });
        let headers = unsaved.chain(self.state.get_account(self.view.side).statements[self.view.side]);
        headers.map(|header| to_civil_date(header.posted_through)).max()
    }

    /// Returns the name under which the peer has opened the trustline, if it has taken another since.
    pub(crate) fn find_former_name(&mut self) -> Option<String> {
        let (issuer, kind) = (self.view.side.get_opposite(), DocumentKind::Open);
        let mut numbers = self.log.list_numbers(issuer, kind, "", usize::MAX);
        numbers.sort_unstable_by_key(|(_, sequence)| *sequence);
        let records =
            numbers.into_iter().filter_map(|(number, _)| self.log.find_document(&DocumentKey { issuer, kind, number }));
        let mut settings = records.flat_map(|record| record.document.get_settings());
        let first_name = settings.find_map(|setting| if let Setting::Name(name) = setting { Some(name) } else { None });
        first_name.filter(|name| !is_same_firm(name, &self.view.peer_name))
    }

    /// Returns whether this firm has ever invoiced the peer.
    pub(super) fn is_customer(&self) -> bool {
        !self.list_own_numbers(DocumentKind::Invoice, "", 1).is_empty()
    }

    /// Returns whether the peer has ever invoiced this firm.
    pub(super) fn is_supplier(&self) -> bool {
        !self.log.list_numbers(self.view.side.get_opposite(), DocumentKind::Invoice, "", 1).is_empty()
    }
}
