//! The lists that derive from the ledger.

use std::cell::Cell;

use serde::Serialize;
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_protocol::node::PeerClearing;
use sinbrook_protocol::{LinkId, Node, Signer, TrustlineId};
use sinbrook_reports::attention::{self, AttentionFilter, AttentionItem, NodeStatus};
use sinbrook_reports::connection::DisconnectionCause;
use sinbrook_reports::{
    Cursor, LedgerReader, LinkStatus, Page, PeerOutage, QueryScope, ReportError, Snapshot, Trustline,
};
use sinbrook_store::database::Reader;
use utoipa::ToSchema;

use crate::links::may_lack_trustlines;
use crate::{PageQuery, Service, ServiceError};

/// A page that says whether it may be incomplete.
#[derive(Serialize, ToSchema)]
pub struct CheckedPage<T> {
    #[serde(flatten)]
    pub(crate) page: T,
    /// The number of covered trustlines that have not compared their log with the peer's since this node started.
    /// After a restore from an old backup they may lack entries. It includes those that have lost their connection while
    /// an entry awaited its acknowledgement.
    stale_trustline_count: usize,
}

impl Service {
    /// Runs `list` with the cursor and the limit of `page`. The page covers `trustline_id`, or else all
    /// trustlines, of which it needs those of `scope`.
    pub async fn read_report_page<T: Send + 'static>(
        &self,
        page: PageQuery,
        (trustline_id, scope): (Option<TrustlineId>, QueryScope),
        list: impl Fn(&Snapshot, &dyn LedgerReader, Option<Cursor>, usize) -> Result<T, ReportError> + Send + 'static,
    ) -> Result<CheckedPage<T>, ServiceError> {
        let (cursor, limit) = (page.parse_cursor()?, page.get_limit()?);
        let local_settings = self.local_settings.get();
        let count_stale_trustlines = move |node: &Node| {
            let is_stale = |&link: &LinkId| {
                let view = node.get_trustline(link);
                trustline_id.is_none_or(|id| id == view.id)
                    && !local_settings.write_offs.contains_key(&view.id)
                    && (!view.is_synced && node.has_unconfirmed_entries(link)
                        || !view.has_caught_up && LinkStatus::from_view(view, node.is_log_current(link)).is_stale)
            };
            node.iter_links()
                .filter(is_stale)
                .count()
                .max((trustline_id.is_none() && node.iter_links().next().is_none() && may_lack_trustlines(node)).into())
        };
        let (books, stale_trustline_count) =
            (self.books.clone(), self.engine.read_uncommitted(count_stale_trustlines).await);
        let scope = trustline_id.map_or(scope, QueryScope::Trustline);
        let guard = Cell::new(match scope {
            QueryScope::All => Some(books.catch_up_queue.clone().lock_owned().await),
            _ => None,
        });
        let query = move |ledger: &Reader| {
            let page = books.run_scoped_query(ledger, scope, |snapshot| {
                guard.take();
                list(snapshot, ledger, cursor, limit)
            })?;
            Ok(CheckedPage { page, stale_trustline_count })
        };
        self.read_ledger(query).await
    }

    /// Returns up to `limit` attention items that pass `filter` and follow `cursor`.
    pub async fn list_attention(
        &self,
        filter: AttentionFilter,
        cursor: Option<Cursor>,
        limit: usize,
    ) -> Result<Page<AttentionItem>, ServiceError> {
        let (own_key, statuses) = (self.identity.get_public_key(), self.read_link_statuses().await);
        let is_restored = self.engine.read_uncommitted(Node::is_restored).await;
        let now = self.engine.read_time();
        let is_record_unstored = self.engine.read_uncommitted(move |node| node.is_record_unstored(now)).await;
        let has_connector_error = self.get_connector().error.is_some();
        let changed_accounts = self.list_changed_accounts().await?;
        let payment_problems = self.list_payment_problems(&filter).await?;
        let (local_settings, duplicate_detected_at) =
            (self.local_settings.get(), *self.endpoint.duplicate_detected_at.borrow());
        let query = move |ledger: &Reader| {
            let node = NodeStatus {
                now: read_wall_clock(),
                is_restored,
                is_record_unstored,
                duplicate_detected_at,
                withdrawals: &local_settings.forced_withdrawals,
                changed_accounts: &changed_accounts,
                payment_problems: &payment_problems,
                has_connector_error,
            };
            let mut trustlines = Trustline::from_records(own_key, ledger.read_trustlines()?);
            Trustline::set_account_codes(&mut trustlines, &local_settings.account_codes);
            Ok(attention::list_attention(ledger, &trustlines, &statuses, node, &filter, cursor, limit)?)
        };
        self.read_ledger(query).await
    }

    /// Returns the status of every link, indexed by link.
    pub(crate) async fn read_link_statuses(&self) -> Vec<LinkStatus> {
        let (local_settings, peers) = (self.local_settings.get(), self.endpoint.peers.clone());
        let now = self.engine.read_time();
        let read_status = move |node: &Node, link| {
            let view = node.get_trustline(link);
            let connection = (!view.is_connected).then(|| peers.get_connection(view.record.peer_key));
            LinkStatus {
                is_key_refused: connection
                    .as_ref()
                    .is_some_and(|status| status.cause == Some(DisconnectionCause::KeyRefused)),
                absence: connection
                    .map(|status| PeerOutage { since: status.since, cause: status.message.unwrap_or_default() }),
                lost_entry_count: node.find_lost_entry_count(link),
                unconfirmed_count: if node.is_restored() { 0 } else { node.count_unconfirmed_documents(link) },
                has_unproven_invoices: node.has_unproven_invoices(link),
                only_relay: peers.find_only_relay(view.record.peer_key),
                block_note: local_settings.find_block(&view).and_then(|block| block.note.clone()),
                is_written_off: local_settings.write_offs.contains_key(&view.id),
                has_other_version: node.get_peer_clearing(link) == Some(PeerClearing::OtherVersion),
                clock_difference: node.get_clock_difference(now, link),
                peer_clock_lag: node.get_peer_clock_lag(now, link),
                is_set_off_paused: node.is_set_off_paused(link),
                ..LinkStatus::from_view(view, node.is_log_current(link))
            }
        };
        let read_statuses = move |node: &Node| {
            let mut statuses: Vec<_> = node.iter_links().map(|link| read_status(node, link)).collect();
            for reservation in node.list_reservations(now) {
                statuses[reservation.link.get_index()].reservations.push(reservation);
            }
            statuses
        };
        self.engine.read_uncommitted(read_statuses).await
    }
}
