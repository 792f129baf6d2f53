//! What the books read from a node's ledger.

use std::ops::RangeInclusive;

use sinbrook_protocol::LinkId;
use sinbrook_protocol::identity::LiftId;
use sinbrook_protocol::ledger::{DocumentKey, DocumentKind, DocumentRecord};
use sinbrook_protocol::lift::{AwaitedEdge, Split};
use sinbrook_protocol::storage::{Refusal, StoredEntry, TrustlineRecord};

use super::ReportError;

/// Read-only access to a ledger. It shows only what is durable, and only entries that both ends have.
pub trait LedgerReader {
    /// Returns every trustline, indexed by [`LinkId`].
    fn read_trustlines(&self) -> Result<Vec<TrustlineRecord>, ReportError>;

    /// Returns the trustline of `link`, if the ledger has it.
    fn read_trustline(&self, link: LinkId) -> Result<Option<TrustlineRecord>, ReportError>;

    /// Returns the entries in `ranges`, in that order. They are confirmed if a record that was read before covers them.
    fn read_entry_ranges(&self, ranges: Vec<(LinkId, RangeInclusive<u64>)>) -> Result<Vec<StoredEntry>, ReportError>;

    /// Returns the entries that follow the first `entry_count` of `link`. Unlike all others, they may be unconfirmed.
    fn read_later_entries(&self, link: LinkId, entry_count: u64) -> Result<Vec<StoredEntry>, ReportError> {
        self.read_entry_ranges(vec![(link, entry_count + 1..=entry_count + u64::from(u32::MAX))])
    }

    /// Returns the documents of `kind` among the first `entry_count` entries of `link`, in any order. `entry_count` is
    /// that of a record that was read before.
    fn find_documents(
        &self,
        link: LinkId,
        kind: DocumentKind,
        entry_count: u64,
    ) -> Result<Vec<StoredEntry>, ReportError>;

    /// Returns the document that is indexed under `key` on `link`. It is confirmed only if a record covers it.
    fn find_document(&self, link: LinkId, key: &DocumentKey) -> Result<Option<DocumentRecord>, ReportError>;

    /// Returns the numbers on `link` whose [`DocumentKey::get_spelling_key`] is `key`, and possibly others.
    fn list_spellings(&self, _link: LinkId, _key: &DocumentKey) -> Result<Vec<String>, ReportError> {
        Ok(Vec::new())
    }

    /// Returns up to `limit` refusals with their ids, newest first, that are older than the one with `before_id`.
    fn read_refusals(&self, before_id: Option<i64>, limit: usize) -> Result<Vec<(i64, Refusal)>, ReportError>;

    /// Returns the lifts with one committed and one open edge.
    fn read_awaited_edges(&self) -> Result<Vec<(LiftId, AwaitedEdge)>, ReportError>;

    /// Returns every split, oldest first.
    fn read_splits(&self) -> Result<Vec<Split>, ReportError>;
}
