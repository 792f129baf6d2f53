//! What every query reads: the books at one moment, and their trustlines.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use sinbrook_protocol::ledger::{DocumentKey, DocumentKind, DocumentRecord, Profile, Side, TrustlineState};
use sinbrook_protocol::storage::{StoredEntry, TrustlineRecord};
use sinbrook_protocol::{LinkId, PublicKey, Time, TrustlineId};
use sinbrook_sqlite::row_store::decode_column;
use sinbrook_sqlite::sql::find_row;
use utoipa::ToSchema;

use super::backlog::Backlog;
use super::database::{Direction, EntryId};
use super::{LedgerReader, ReportError, Search};

/// The number of entries that are read from the ledger at a time.
const READ_BATCH_SIZE: u64 = 1_000;

/// A trustline from this firm's side.
pub struct Trustline {
    pub(crate) link: LinkId,
    pub(crate) id: TrustlineId,
    pub(crate) side: Side,
    pub(crate) record: TrustlineRecord,
    pub(crate) account_code: Option<String>,
    /// The books have a set-off of the provisional amount at this time, as the entry after the log's last one.
    pub(super) assumed_final_at: Option<Time>,
}

/// The other firm of a listed item.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PeerReference {
    /// The trustline with that firm.
    pub trustline_id: TrustlineId,
    /// Its current name.
    pub peer_name: String,
    /// Its code in this firm's accounting system.
    pub account_code: Option<String>,
}

/// The books at one moment. They cover exactly the records of the trustlines in the [scope](crate::QueryScope) of the query.
pub struct Snapshot {
    pub(crate) connection: Connection,
    pub(super) own_key: PublicKey,
    /// The number of times that the books had been deleted, which identifies the file that `connection` reads.
    pub(super) generation: u64,
    /// Indexed by link.
    pub trustlines: Vec<Trustline>,
    /// The links whose records are ahead of the books, in a query with [`QueryScope::OnDemand`](crate::QueryScope).
    pub(super) backlogs: BTreeMap<LinkId, Arc<Backlog>>,
}

impl Trustline {
    /// Returns the trustlines of the firm with `own_key`. `records` is indexed by link.
    pub fn from_records(own_key: PublicKey, records: Vec<TrustlineRecord>) -> Vec<Self> {
        records.into_iter().zip(0..).map(|(record, index)| Self::from_record(own_key, LinkId(index), record)).collect()
    }

    fn from_record(own_key: PublicKey, link: LinkId, record: TrustlineRecord) -> Self {
        Self {
            link,
            id: TrustlineId::from_keys(own_key, record.peer_key),
            side: Side::from_keys(own_key, record.peer_key),
            record,
            account_code: None,
            assumed_final_at: None,
        }
    }

    /// Gives each of `trustlines` its code in this firm's accounting system.
    pub fn set_account_codes(trustlines: &mut [Self], account_codes: &BTreeMap<TrustlineId, String>) {
        trustlines.iter_mut().for_each(|trustline| trustline.account_code = account_codes.get(&trustline.id).cloned());
    }

    fn get_profile(&self, side: Side) -> &Profile {
        &self.record.state.parties[side].profile
    }

    pub(crate) fn get_peer_name(&self) -> &str {
        &self.get_profile(self.side.get_opposite()).name
    }

    /// Returns the peer's name for a message, or its key while it has not opened its side.
    pub fn get_peer_label(&self) -> String {
        match self.get_peer_name() {
            "" => format!("the firm with key {}", self.record.peer_key),
            name => name.into(),
        }
    }

    /// Returns the other firm.
    pub fn get_peer_reference(&self) -> PeerReference {
        let (peer_name, account_code) = (self.get_peer_name().into(), self.account_code.clone());
        PeerReference { trustline_id: self.id, peer_name, account_code }
    }

    /// Returns whether `search` matches the peer's name or account code.
    pub(super) fn matches_peer(&self, search: &Search) -> bool {
        search.is_match([self.get_peer_name(), self.account_code.as_deref().unwrap_or_default()])
    }

    pub(super) fn get_currency(&self) -> &str {
        // The two are equal, or one side has not opened yet and has an empty one.
        Side::ALL.map(|side| self.get_profile(side).currency.as_str()).into_iter().max().unwrap_or_default()
    }

    /// Returns the direction of the debt to `creditor`.
    pub(super) fn get_direction(&self, creditor: Side) -> Direction {
        Direction::from_sides(creditor, self.side)
    }

    pub(super) fn get_creditor_side(&self, direction: Direction) -> Side {
        if direction == Direction::Receivable { self.side } else { self.side.get_opposite() }
    }

    /// Returns a document of either firm, if the record covers it.
    pub(crate) fn find_document(
        &self,
        ledger: &dyn LedgerReader,
        key: &DocumentKey,
    ) -> Result<Option<DocumentRecord>, ReportError> {
        Ok(ledger.find_document(self.link, key)?.filter(|record| record.sequence <= self.record.state.head.entry_count))
    }

    /// Returns the documents of `kind` that `author` has written, oldest first.
    pub(crate) fn list_documents(
        &self,
        ledger: &dyn LedgerReader,
        author: Side,
        kind: DocumentKind,
    ) -> Result<Vec<DocumentRecord>, ReportError> {
        let mut entries = ledger.find_documents(self.link, kind, self.record.state.head.entry_count)?;
        entries.retain(|stored| stored.entry.get_author() == author);
        entries.sort_by_key(|stored| stored.sequence);
        Ok(entries.into_iter().filter_map(|stored| stored.into_document_record()).collect())
    }

    /// Returns whether the record covers a document with the identity of `key`, in any spelling.
    pub(crate) fn has_document(&self, ledger: &dyn LedgerReader, key: &DocumentKey) -> Result<bool, ReportError> {
        let spellings = key.get_spelling_key().map(|key| ledger.list_spellings(self.link, &key)).transpose()?;
        for number in spellings.into_iter().flatten().chain([key.number.clone()]) {
            if key.kind.get_identity(&number) == key.kind.get_identity(&key.number)
                && self.find_document(ledger, &DocumentKey { number, ..*key })?.is_some()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Passes the entries with `sequences`, which the record must cover, to `visit`, in bounded memory.
    pub(super) fn visit_entries(
        &self,
        ledger: &dyn LedgerReader,
        sequences: RangeInclusive<u64>,
        mut visit: impl FnMut(&StoredEntry) -> Result<(), ReportError>,
    ) -> Result<(), ReportError> {
        let (mut first_sequence, entry_count) = sequences.into_inner();
        while first_sequence <= entry_count {
            let last_sequence = entry_count.min(first_sequence + READ_BATCH_SIZE - 1);
            let entries = ledger.read_entry_ranges(vec![(self.link, first_sequence..=last_sequence)])?;
            if entries.is_empty() {
                return Err(ReportError::Diverged);
            }
            entries.iter().try_for_each(&mut visit)?;
            first_sequence += entries.len() as u64;
        }
        Ok(())
    }
}

impl Snapshot {
    /// Reads every page, so that damage is found before a user's query meets it.
    pub fn check_pages(&self) -> Result<(), ReportError> {
        Ok(self.connection.query_row("SELECT count(*) FROM dbstat", [], |_| Ok(()))?)
    }

    pub(super) fn get_trustline(&self, entry: EntryId) -> &Trustline {
        &self.trustlines[entry.get_link().get_index()]
    }

    /// Returns the link of `id`, or `None` if no trustline is asked for.
    pub fn find_link(&self, id: Option<TrustlineId>) -> Result<Option<LinkId>, ReportError> {
        id.map(|id| Ok(self.find_trustline(id)?.link)).transpose()
    }

    /// Returns the trustline with `id`.
    pub fn find_trustline(&self, id: TrustlineId) -> Result<&Trustline, ReportError> {
        self.trustlines.iter().find(|trustline| trustline.id == id).ok_or(ReportError::UnknownTrustline(id))
    }
}

/// Returns the state after the entries of `trustline` that the books cover.
pub(super) fn read_state(connection: &Connection, trustline: &Trustline) -> Result<TrustlineState, ReportError> {
    let sql = "SELECT state FROM states WHERE link = ?";
    let state = find_row(connection, sql, [trustline.link.0], |row| Ok(decode_column(row.get_ref(0)?).ok()))?;
    state.unwrap_or_else(|| Some(TrustlineState::new(trustline.id))).ok_or(ReportError::Diverged)
}
