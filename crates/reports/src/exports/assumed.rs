//! The provisional amounts of blocked and written-off peers, which exports have as final although no entry says so.
//!
//! Such a peer may return, and the real set-off may then differ. So the records keep these payments, and each new period
//! has the difference between what is assumed now and what was exported.

use std::collections::BTreeMap;

use sinbrook_protocol::{Amount, Date, Time};

use super::SetOffExports;
use super::payments::{Payment, PaymentReader};
use crate::notices::NoticeRow;
use crate::{ReportError, Snapshot, Trustline};

impl SetOffExports {
    /// Returns the recorded payments of `trustline`, oldest first.
    pub(super) fn list_assumed_payments(&self, trustline: &Trustline) -> impl Iterator<Item = &Payment> {
        self.0.iter().filter_map(|export| export.assumed_payments.get(&trustline.id)).flatten()
    }

    /// Returns the payments that an export of the given days must add to those.
    pub(super) fn list_corrections(
        &self,
        snapshot: &Snapshot,
        reader: &mut PaymentReader,
        trustline: &Trustline,
        [first_date, last_date]: [Date; 2],
    ) -> Result<Vec<Payment>, ReportError> {
        let state = &trustline.record.state;
        let date = trustline.assumed_final_at.map_or(state.booked_at.get_date(), Time::get_date);
        let mut payments = Vec::new();
        if trustline.assumed_final_at.is_some() && date <= last_date {
            let (connection, sequence) = (&snapshot.connection, state.head.entry_count + 1);
            if let Some(notice) = NoticeRow::find(connection, trustline.link, date)? {
                payments = reader.list_payments(date, &notice.read_part(connection, sequence, sequence + 1)?)?;
            }
        }
        let reversals = self.list_assumed_payments(trustline).map(|old| Payment { amount: -old.amount, ..old.clone() });
        let mut differences = BTreeMap::new();
        for payment in payments.into_iter().chain(reversals) {
            let key = (payment.direction as u8, payment.document_number.clone());
            let (amount, date) = (payment.amount, date.clamp(first_date, last_date));
            differences.entry(key).or_insert(Payment { amount: Amount::ZERO, date, ..payment }).amount += amount;
        }
        Ok(differences.into_values().filter(|payment| payment.amount != Amount::ZERO).collect())
    }
}
