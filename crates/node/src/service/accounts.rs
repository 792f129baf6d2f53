//! What planners know about each trustline.

use sinbrook_protocol::ledger::{Document, Side, TrustlineState};
use sinbrook_protocol::{LinkId, Node, TrustlineId};

use super::Service;

/// One trustline, as a plan sees it. Its rows are in the ledger: see [`Service::read_ledger`].
#[derive(Clone, Debug)]
pub struct AccountView {
    /// Its link.
    pub link: LinkId,
    /// Its identifier.
    pub id: TrustlineId,
    /// This firm's side.
    pub side: Side,
    /// The peer's own name.
    pub peer_name: String,
    /// The peer's code in this firm's accounting system.
    pub account_code: Option<String>,
    /// The log has been compared with the peer's since the node started, so it is not that of an old disk.
    pub has_caught_up: bool,
    /// The version that both ends support.
    pub ledger_version: u16,
    /// The state after the last entry of the log.
    pub state: TrustlineState,
    /// This firm's documents that are not in the log yet, in the order in which they will enter it.
    pub queued_documents: Vec<Document>,
}

impl Service {
    /// Returns the view of each trustline, in the order of their links. The queued documents are durable by then.
    pub async fn read_accounts(&self) -> Vec<AccountView> {
        let contacts = self.contacts.get();
        let read_account = move |node: &mut Node, link| {
            // A report calls these documents queued, also those whose own request still waits.
            node.store_documents(link);
            let view = node.get_trustline(link);
            AccountView {
                link,
                id: view.id,
                side: view.side,
                peer_name: view.get_peer_name().into(),
                account_code: contacts.account_codes.get(&view.id).cloned(),
                has_caught_up: view.has_caught_up,
                ledger_version: view.record.ledger_version,
                state: view.record.state.clone(),
                queued_documents: node.get_pending_documents(link).cloned().collect(),
            }
        };
        self.engine.update(move |node| node.iter_links().map(|link| read_account(node, link)).collect()).await
    }
}
