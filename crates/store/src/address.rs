//! The two forms of a peer's address: `host:port`, and `KEY@host:port` for the firm `KEY` behind that relay.

use serde::{Deserialize, Serialize};
use sinbrook_protocol::PublicKey;

/// The most relays that a firm lists. Each one lengthens its invitations, and is dialed while the firm is offline.
pub const MAX_RELAYS: usize = 4;

/// How a node can be reached. It sends this on each new connection, and after each change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddressAnnouncement {
    /// The `host:port` at which it accepts connections.
    pub address: Option<String>,
    /// The `host:port` of each relay that forwards to it.
    pub relays: Vec<String>,
    /// It relays for the receiver at `address`.
    pub is_relay: bool,
}

impl AddressAnnouncement {
    /// Checks the number and the form of the addresses.
    pub fn validate(&self) -> Result<(), String> {
        self.address.as_deref().map_or(Ok(()), validate_dial_address)?;
        validate_relays(&self.relays)
    }

    /// Returns every address of the sender, whose key is `public_key`. The direct one is first.
    pub fn list_addresses(&self, public_key: PublicKey) -> Vec<String> {
        let relayed_addresses = self.relays.iter().map(|relay| format_relayed_address(public_key, relay));
        self.address.iter().cloned().chain(relayed_addresses).collect()
    }
}

/// Returns the address of `public_key` behind the relay at `relay_address`.
pub fn format_relayed_address(public_key: PublicKey, relay_address: &str) -> String {
    format!("{public_key}@{relay_address}")
}

/// Returns the key and the relay's `host:port`, or `None` if `address` is direct.
pub fn parse_relayed_address(address: &str) -> Option<(PublicKey, &str)> {
    let (public_key, relay_address) = address.split_once('@')?;
    Some((public_key.parse().ok()?, relay_address))
}

/// Checks that `address` has the form `host:port`.
pub fn validate_dial_address(address: &str) -> Result<(), String> {
    let is_host = |host: &str| (1..=190).contains(&host.len()) && host.bytes().all(|byte| byte.is_ascii_graphic());
    match address.rsplit_once(':') {
        Some((host, port))
            if is_host(host) && !host.contains(['/', '@']) && port.parse::<u16>().is_ok_and(|port| port > 0) =>
        {
            Ok(())
        }
        _ => Err(format!("address {address:?} is not of the form host:port")),
    }
}

/// Checks that `address` has one of the two forms, and names no key other than `peer_key` if that is known.
pub fn validate_peer_address(address: &str, peer_key: Option<PublicKey>) -> Result<(), String> {
    match parse_relayed_address(address) {
        Some((public_key, _)) if peer_key.is_some_and(|peer_key| peer_key != public_key) => {
            Err(format!("address {address:?} starts with the key of another firm"))
        }
        Some((_, relay_address)) => validate_dial_address(relay_address),
        None => validate_dial_address(address),
    }
}

/// Checks the number of `relays`, and that each has the form `host:port`.
pub fn validate_relays(relays: &[String]) -> Result<(), String> {
    if relays.len() > MAX_RELAYS {
        return Err(format!("{} relays are listed; the maximum is {MAX_RELAYS}", relays.len()));
    }
    relays.iter().try_for_each(|relay| validate_dial_address(relay))
}
