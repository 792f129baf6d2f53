//! Gives an import of invoices read access to the stored credits.

use std::cell::OnceCell;
use std::path::PathBuf;

use sinbrook_books::import::bank::StoredCredits;
use sinbrook_books::report::ReportError;
use sinbrook_protocol::{Amount, TrustlineId};

use super::record::{Transfer, TransferState};
use super::store::{TransferStore, TransferStoreError};

/// It opens the store at the first query, which most imports never make.
pub struct CreditReader {
    data_directory: PathBuf,
    store: OnceCell<TransferStore>,
}

impl CreditReader {
    pub fn new(data_directory: PathBuf) -> Self {
        Self { data_directory, store: OnceCell::new() }
    }

    /// Returns the store, unless the node has none.
    fn open_store(&self) -> Result<Option<&TransferStore>, TransferStoreError> {
        if self.store.get().is_none() && TransferStore::has_file(&self.data_directory) {
            let store = TransferStore::open(&self.data_directory)?;
            self.store.get_or_init(|| store);
        }
        Ok(self.store.get())
    }

    /// Returns the credits among the results of `query`.
    fn query_credits(
        &self,
        query: impl FnOnce(&TransferStore) -> Result<Vec<Transfer>, TransferStoreError>,
    ) -> Result<impl Iterator<Item = Transfer>, TransferStoreError> {
        Ok(self.open_store()?.map(query).transpose()?.into_iter().flatten().filter(Transfer::is_credit))
    }
}

impl StoredCredits for CreditReader {
    fn list_open_amounts(&self, trustline: TrustlineId) -> Result<Vec<Amount>, ReportError> {
        let credits = self.query_credits(|store| store.list_unfinished(trustline))?;
        Ok(credits
            .filter(|credit| credit.state == TransferState::Open)
            .map(|credit| credit.get_open_amount())
            .collect())
    }

    fn list_texts(&self, trustline: TrustlineId, number: &str) -> Result<Vec<String>, ReportError> {
        let credits = self.query_credits(|store| store.list_by_document(trustline, number))?;
        Ok(credits.flat_map(|credit| credit.rows).map(|row| row.transaction.reference).collect())
    }

    fn is_restored(&self, trustline: TrustlineId) -> Result<bool, ReportError> {
        Ok(self.open_store()?.map(|store| store.is_restored(trustline)).transpose()?.unwrap_or(false))
    }
}
