//! How other firms reach this one, and how it reaches them.

use sinbrook_client::api::OwnAddresses;
use sinbrook_engine::peer::Relay;
use sinbrook_protocol::{Node, TrustlineId};
use sinbrook_store::address::validate_peer_address;

use crate::links::find_link;
use crate::{Service, ServiceError};

impl Service {
    /// Returns how other firms reach this one.
    pub fn get_addresses(&self) -> OwnAddresses {
        let relayed_count = self.endpoint.relay.as_ref().map_or(0, Relay::get_session_count);
        OwnAddresses { addresses: self.endpoint.peers.list_own_addresses(), relay: self.config.relay, relayed_count }
    }

    /// Dials the peer of trustline `id` at `address` too.
    pub async fn set_peer_address(&self, id: TrustlineId, address: String) -> Result<(), ServiceError> {
        let set_address = move |node: &mut Node| {
            let peer_key = node.get_trustline(find_link(node, id)?).record.peer_key;
            validate_peer_address(&address, Some(peer_key)).map_err(ServiceError::invalid)?;
            node.add_trustline(peer_key, Some(address));
            Ok(())
        };
        self.engine.update(set_address).await
    }
}
