//! What the reports read of the ledger.

use std::ops::RangeInclusive;

use sinbrook_protocol::LinkId;
use sinbrook_protocol::identity::LiftId;
use sinbrook_protocol::ledger::{DocumentKey, DocumentKind, DocumentRecord};
use sinbrook_protocol::lift::{AwaitedEdge, Split};
use sinbrook_protocol::storage::{Refusal, StoredEntry, TrustlineRecord};
use sinbrook_reports::{LedgerReader, ReportError};

use super::{Reader, StoreError};

impl From<StoreError> for ReportError {
    fn from(error: StoreError) -> Self {
        Self::Ledger(error.into())
    }
}

impl LedgerReader for Reader {
    fn read_trustlines(&self) -> Result<Vec<TrustlineRecord>, ReportError> {
        Ok(Reader::read_trustlines(self)?)
    }

    fn read_trustline(&self, link: LinkId) -> Result<Option<TrustlineRecord>, ReportError> {
        Ok(Reader::read_trustline(self, link)?)
    }

    fn read_entry_ranges(&self, ranges: Vec<(LinkId, RangeInclusive<u64>)>) -> Result<Vec<StoredEntry>, ReportError> {
        Ok(Reader::read_entry_ranges(self, ranges)?)
    }

    fn find_documents(
        &self,
        link: LinkId,
        kind: DocumentKind,
        entry_count: u64,
    ) -> Result<Vec<StoredEntry>, ReportError> {
        Ok(Reader::find_documents(self, link, kind, entry_count)?)
    }

    fn find_document(&self, link: LinkId, key: &DocumentKey) -> Result<Option<DocumentRecord>, ReportError> {
        Ok(self.find_entry(link, key)?.and_then(StoredEntry::into_document_record))
    }

    fn list_spellings(&self, link: LinkId, key: &DocumentKey) -> Result<Vec<String>, ReportError> {
        Ok(self.read_spellings(link, key)?)
    }

    fn read_refusals(&self, before_id: Option<i64>, limit: usize) -> Result<Vec<(i64, Refusal)>, ReportError> {
        Ok(Reader::read_refusals(self, before_id, limit)?)
    }

    fn read_awaited_edges(&self) -> Result<Vec<(LiftId, AwaitedEdge)>, ReportError> {
        let lifts = self.read_lifts()?.into_iter();
        Ok(lifts.filter_map(|(lift_id, record)| Some((lift_id, record.find_awaited_edge()?))).collect())
    }

    fn read_splits(&self) -> Result<Vec<Split>, ReportError> {
        Ok(Reader::read_splits(self)?)
    }
}
