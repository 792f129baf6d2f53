//! A ledger in memory.

use std::ops::RangeInclusive;

use sinbrook_protocol::LinkId;
use sinbrook_protocol::identity::LiftId;
use sinbrook_protocol::ledger::{DocumentKey, DocumentKind, DocumentRecord, Operation};
use sinbrook_protocol::lift::{AwaitedEdge, Split};
use sinbrook_protocol::storage::{Refusal, StoredEntry, TrustlineRecord};

use crate::{LedgerReader, ReportError};

#[derive(Default)]
pub struct MemoryLedger {
    /// Indexed by link.
    pub logs: Vec<(TrustlineRecord, Vec<StoredEntry>)>,
    /// Oldest first. The index is the id.
    pub refusals: Vec<Refusal>,
    pub awaited_edges: Vec<(LiftId, AwaitedEdge)>,
    pub splits: Vec<Split>,
}

impl LedgerReader for MemoryLedger {
    fn read_trustlines(&self) -> Result<Vec<TrustlineRecord>, ReportError> {
        Ok(self.logs.iter().map(|(record, _)| record.clone()).collect())
    }

    fn read_trustline(&self, link: LinkId) -> Result<Option<TrustlineRecord>, ReportError> {
        Ok(self.logs.get(link.get_index()).map(|(record, _)| record.clone()))
    }

    fn read_entry_ranges(&self, ranges: Vec<(LinkId, RangeInclusive<u64>)>) -> Result<Vec<StoredEntry>, ReportError> {
        let read_range = |(link, sequences): (LinkId, RangeInclusive<u64>)| {
            self.logs[link.get_index()].1.iter().filter(move |stored| sequences.contains(&stored.sequence))
        };
        Ok(ranges.into_iter().flat_map(read_range).cloned().collect())
    }

    fn find_documents(
        &self,
        link: LinkId,
        kind: DocumentKind,
        entry_count: u64,
    ) -> Result<Vec<StoredEntry>, ReportError> {
        let has_kind = |stored: &&StoredEntry| matches!(&stored.entry.operation, Operation::Document(document) if document.get_kind() == kind);
        Ok(self.logs[link.get_index()].1[..entry_count as usize].iter().filter(has_kind).cloned().collect())
    }

    fn find_document(&self, link: LinkId, key: &DocumentKey) -> Result<Option<DocumentRecord>, ReportError> {
        let has_key = |stored: &&StoredEntry| stored.get_index_items().into_iter().any(|(other, _)| other == *key);
        Ok(self.logs[link.get_index()].1.iter().find(has_key).cloned().and_then(StoredEntry::into_document_record))
    }

    fn read_refusals(&self, before_id: Option<i64>, limit: usize) -> Result<Vec<(i64, Refusal)>, ReportError> {
        let ids = (0..before_id.unwrap_or(self.refusals.len() as i64)).rev().take(limit);
        Ok(ids.map(|id| (id, self.refusals[id as usize].clone())).collect())
    }

    fn read_awaited_edges(&self) -> Result<Vec<(LiftId, AwaitedEdge)>, ReportError> {
        Ok(self.awaited_edges.clone())
    }

    fn read_splits(&self) -> Result<Vec<Split>, ReportError> {
        Ok(self.splits.clone())
    }
}
