//! The numbered exports of set-offs, one of which an import attests as booked.

use sinbrook_reports::exports::SetOffExports;

use super::{Service, ServiceError};

impl Service {
    /// Returns the firm's exports of set-offs.
    pub async fn read_set_off_exports(&self) -> Result<SetOffExports, ServiceError> {
        if let Some(exports) = self.books.find_exports() {
            return Ok(exports);
        }
        let books = self.books.clone();
        self.read_ledger(move |ledger| {
            books.run_query(ledger, |snapshot| books.read_exports(snapshot)).map_err(ServiceError::internal)
        })
        .await
    }
}
