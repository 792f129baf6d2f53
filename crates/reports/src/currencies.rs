//! Trustlines that an earlier release has opened in another currency than the node's. No total adds their amounts.

use super::notices::has_notices;
use super::{Period, ReportError, Snapshot, Trustline};

impl Snapshot {
    /// Returns the trustlines whose currency is not `currency`.
    pub(super) fn list_foreign_trustlines(&self, currency: &str) -> impl Iterator<Item = &Trustline> {
        self.trustlines.iter().filter(move |trustline| !["", currency].contains(&trustline.get_currency()))
    }

    /// Refuses a file of all trustlines if `period` has set-offs that are not in `currency`.
    pub fn check_set_off_currency(&self, currency: &str, period: Period) -> Result<(), ReportError> {
        for trustline in self.list_foreign_trustlines(currency) {
            if has_notices(self, Some(trustline.link), period.get_dates())? {
                return Err(ReportError::Invalid(format!(
                    "the period has set-offs in {:?} with {}, and a file has one currency: choose one trustline",
                    trustline.get_currency(),
                    trustline.get_peer_label()
                )));
            }
        }
        Ok(())
    }
}
