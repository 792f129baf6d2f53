//! Returning logs to the true date after the clocks of both ends were ahead.

use jiff::civil::Date;
use sinbrook_client::api::{Receipt, SaveState};
use sinbrook_formats::calendar::{read_wall_clock, to_civil_date};
use sinbrook_protocol::Node;

use super::{Service, ServiceError};

impl Service {
    /// Confirms on each trustline with a future booking time that `today` is the date in UTC.
    pub async fn confirm_date(&self, today: Date) -> Result<Receipt, ServiceError> {
        let wall_time = read_wall_clock();
        let own_date = to_civil_date(wall_time.get_date());
        if today != own_date {
            let message =
                format!("the node's clock shows {own_date} in UTC, not {today}; correct the clock or the date");
            return Err(ServiceError::invalid(message));
        }
        let build_documents = move |node: &Node| {
            let build_document = |link| Some(Ok((link, node.build_date_confirmation(link, wall_time)?)));
            node.iter_links().filter_map(build_document).collect()
        };
        let receipts = self.submit_documents(build_documents).await.into_iter().collect::<Result<Vec<_>, _>>()?;
        let count = receipts.len();
        Ok(match receipts.into_iter().max_by_key(|receipt| receipt.state == SaveState::Queued) {
            None => Receipt::without_effect("no trustline has a future date that this firm has yet to correct"),
            Some(receipt) => {
                let message = format!(
                    "Confirmed on {count} trustlines. Each returns to {today} once its other firm has confirmed too."
                );
                Receipt { message: Some(message), ..receipt }
            }
        })
    }
}
