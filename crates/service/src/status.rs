//! The state of the node as a whole.

use std::sync::Arc;

use sinbrook_client::api::{SetOffShare, Status, Totals};
use sinbrook_protocol::node::TrustlineView;
use sinbrook_protocol::{Amount, Node, Signer};
use sinbrook_store::local_settings::LocalSettings;

use crate::Service;
use crate::trustlines::compute_totals;

impl Service {
    /// Returns the node's totals and counters.
    pub async fn get_status(self: Arc<Self>) -> Status {
        self.engine.clone().read(move |node| describe_status(&self, node)).await
    }

    /// Returns after a turn of the engine, and after the write in progress.
    pub async fn wait_until_durable(&self) {
        self.engine.read(|_| ()).await;
    }
}

fn describe_status(service: &Service, node: &Node) -> Status {
    let local_settings = &service.local_settings.get();
    let reservations = node.list_reservations(service.engine.read_time());
    let mut status = Status {
        name: service.config.name.clone(),
        currency: service.config.currency.clone(),
        public_key: service.identity.get_public_key(),
        process_id: std::process::id(),
        clearing: node.is_clearing_enabled() && !node.is_restored(),
        idle: node.is_idle(),
        written_off_count: 0,
        trustline_count: 0,
        connected_count: 0,
        synced_count: 0,
        caught_up_count: 0,
        open_count: 0,
        pending_count: 0,
        reservation_count: 0,
        oldest_reservation_ms: reservations.first().map(|oldest| oldest.age.as_millis() as u64),
        totals: Totals::default(),
        lifted_amount: Amount::ZERO,
        receivable_set_offs: SetOffShare::default(),
        payable_set_offs: SetOffShare::default(),
        statistics: node.get_statistics().clone(),
    };
    for link in node.iter_links() {
        let trustline = node.get_trustline(link);
        count_trustline(&mut status, &trustline, local_settings);
        if node.find_other_currency(link).is_none() {
            status.totals.add_totals(compute_totals(node, link, local_settings));
            let ledger = &trustline.record.state;
            status.lifted_amount += ledger.lifted_amount;
            status.receivable_set_offs.add_account(ledger.get_account(trustline.side));
            status.payable_set_offs.add_account(ledger.get_account(trustline.side.get_opposite()));
        }
    }
    status
}

fn count_trustline(status: &mut Status, trustline: &TrustlineView<'_>, local_settings: &LocalSettings) {
    let state = &trustline.record.state;
    if local_settings.write_offs.contains_key(&trustline.id) {
        status.written_off_count += 1;
    } else {
        status.trustline_count += 1;
        status.open_count += u64::from(state.is_open());
        status.connected_count += u64::from(trustline.is_connected);
        status.synced_count += u64::from(trustline.is_synced);
        status.caught_up_count += u64::from(trustline.has_caught_up);
    }
    status.pending_count += trustline.pending_count as u64;
    status.reservation_count += state.reservations.len() as u64;
}
