//! What planners read of one trustline.

use std::cell::RefCell;

use rusqlite::params;
use sinbrook_protocol::LinkId;
use sinbrook_protocol::ledger::{
    DocumentKey, DocumentKind, DocumentRecord, History, Position, Queue, Row, Side, TrustlineState,
};
use sinbrook_reconciliation::payments::{AccountLog, LogReader};
use sinbrook_reports::ReportError;
use sinbrook_sqlite::row_store;

use super::{Reader, StoreError, get_namespace};

/// The stored part of a log. After an error its answers are empty, and the query as a whole fails.
struct StoredLog<'a> {
    reader: &'a Reader,
    link: LinkId,
    first_error: RefCell<Option<StoreError>>,
}

impl StoredLog<'_> {
    fn check_result<T: Default>(&self, result: Result<T, StoreError>) -> T {
        result.unwrap_or_else(|error| {
            self.first_error.borrow_mut().get_or_insert(error);
            T::default()
        })
    }
}

impl History for StoredLog<'_> {
    fn find_document(&mut self, key: &DocumentKey) -> Option<DocumentRecord> {
        self.check_result(self.reader.find_entry(self.link, key))?.into_document_record()
    }

    fn read_rows(&self, queue: Queue, from: Position, limit: usize) -> Vec<(Position, Row)> {
        self.check_result(
            row_store::read_rows(&self.reader.connection, self.link, queue, from, limit).map_err(Into::into),
        )
    }
}

impl AccountLog for StoredLog<'_> {
    fn list_numbers(&self, issuer: Side, kind: DocumentKind, prefix: &str, limit: usize) -> Vec<(String, u64)> {
        // No UTF-8 text has the byte 0xff.
        let sql = "SELECT number, sequence FROM documents WHERE link = ?1 AND namespace = ?2
                   AND number >= ?3 AND number < ?3 || CAST(x'ff' AS TEXT) LIMIT ?4";
        let parameters = params![self.link.0, get_namespace(issuer, kind), prefix, i64::try_from(limit).unwrap_or(-1)];
        self.check_result(
            self.reader.query_rows(sql, parameters, |row| Ok((row.get(0)?, row.get::<_, i64>(1)? as u64))),
        )
    }
}

impl LogReader for Reader {
    fn read_account<T>(
        &self,
        link: LinkId,
        query: impl FnOnce(&TrustlineState, &mut dyn AccountLog) -> T,
    ) -> Result<T, ReportError> {
        let result = self.read_durable(|overlay| {
            let record = self.query_trustline(overlay, link)?;
            let record = record.ok_or_else(|| StoreError::Corrupt(format!("link {} has no trustline", link.0)))?;
            let mut log = StoredLog { reader: self, link, first_error: RefCell::default() };
            let result = query(&record.state, &mut log);
            log.first_error.into_inner().map_or(Ok(result), Err)
        });
        result.map_err(|error| ReportError::Ledger(error.into()))
    }
}
