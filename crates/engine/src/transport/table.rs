//! What a node knows about reaching each peer, and the choice of its own relays.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use sinbrook_formats::calendar::{read_wall_clock, to_timestamp};
use sinbrook_platform::descriptors;
use sinbrook_protocol::node::TrustlineView;
use sinbrook_protocol::recovery::RELAYS_KEY;
use sinbrook_protocol::storage::Record;
use sinbrook_protocol::{PublicKey, Time, TrustlineId, wire};
use sinbrook_store::address::{AddressAnnouncement, MAX_RELAYS, format_relayed_address, parse_relayed_address};
use sinbrook_store::config::Config;
use sinbrook_store::peer_list::{PeerList, PeerRecord};
use tokio::sync::watch;

use super::{ConnectionState, ConnectionStatus, DisconnectionCause};

/// A peer that is offline during more moves of its relay than this must dial by itself.
const MAX_FORMER_ADDRESSES: usize = 8;
/// Each end has closed a connection that has been silent for this long, unless it was paused.
pub(crate) const MAX_SILENCE: Duration = Duration::from_mins(3);

/// The state of a peer in this run.
enum PeerState {
    /// Input has arrived after `active_at`.
    Connected {
        since: Time,
        active_at: Time,
        relay_address: Option<String>,
    },
    Disconnected(DisconnectionCause),
}

struct Peers {
    list: PeerList,
    /// A peer without an entry has not been dialed yet.
    states: BTreeMap<PublicKey, PeerState>,
    /// A former and the current address of each peer that relays and has moved.
    moved_relays: Vec<(String, String)>,
    /// The first keys of this node's relays, if they have changed since the last [`PeerTable::take_changes`].
    changed_relay_keys: Option<Vec<PublicKey>>,
}

/// The addresses and the connection state of every peer. The engine, the dialer and the API share it.
pub struct PeerTable {
    own_key: PublicKey,
    /// The `host:port` of this node's host, which it lists as its first relay.
    host_address: Option<String>,
    peers: Mutex<Peers>,
    own_announcement: watch::Sender<AddressAnnouncement>,
    /// Changes when the user gives a known peer a new address, or changes which of its keys is accepted.
    address_signal: watch::Sender<()>,
}

impl PeerTable {
    /// Takes the stored `list` of peers.
    pub fn new(list: PeerList, own_key: PublicKey, config: &Config) -> Self {
        let announcement = AddressAnnouncement {
            address: config.advertised_address.clone(),
            relays: Vec::new(),
            is_relay: config.relay,
        };
        let table = Self {
            own_key,
            host_address: None,
            peers: Mutex::new(Peers {
                list,
                states: BTreeMap::new(),
                moved_relays: Vec::new(),
                changed_relay_keys: None,
            }),
            own_announcement: watch::Sender::new(announcement),
            address_signal: watch::Sender::new(()),
        };
        table.select_relays();
        table
    }

    /// Returns the table of a node that peers reach through the shared port `host_address`, if that is given.
    pub fn with_host(self, host_address: Option<String>) -> Self {
        let table = Self { host_address, ..self };
        table.select_relays();
        table
    }

    /// Returns the records of the ledger that have changed since the last call.
    pub(crate) fn take_changes(&self) -> Vec<Record> {
        let mut peers = self.lock_peers();
        let mut records = peers.list.take_changes(read_wall_clock);
        let build_record =
            |keys| Record { key: RELAYS_KEY.into(), stamp: read_wall_clock(), value: Some(wire::encode(&keys)) };
        records.extend(peers.changed_relay_keys.take().map(build_record));
        records
    }

    /// See [`PeerList::merge_addresses`].
    pub fn merge_addresses(&self, stored: PeerList) {
        self.lock_peers().list.merge_addresses(stored);
        self.select_relays();
        self.wake_dialers();
    }

    /// Returns how the trustline with `peer_key` is connected.
    pub fn get_connection(&self, peer_key: PublicKey) -> ConnectionStatus {
        let peers = self.lock_peers();
        let cause = match peers.states.get(&peer_key) {
            Some(PeerState::Connected { since, relay_address, .. }) => {
                let state = if relay_address.is_some() { ConnectionState::Relayed } else { ConnectionState::Direct };
                let (since, relay_address) = (to_timestamp(*since), relay_address.clone());
                return ConnectionStatus { state, since, relay_address, cause: None, message: None };
            }
            Some(PeerState::Disconnected(DisconnectionCause::NoAddress)) if descriptors::is_limit_reached() => {
                DisconnectionCause::FileLimit
            }
            Some(PeerState::Disconnected(cause)) => *cause,
            None => DisconnectionCause::Connecting,
        };
        let since = peers.list.get_records().get(&peer_key).and_then(|record| record.disconnected_at);
        ConnectionStatus {
            state: ConnectionState::Disconnected,
            since: to_timestamp(since.unwrap_or_else(read_wall_clock)),
            relay_address: None,
            cause: Some(cause),
            message: Some(cause.to_string()),
        }
    }

    /// Returns the relay that carries the trustline with `peer_key`, if neither end has another one.
    pub fn find_only_relay(&self, peer_key: PublicKey) -> Option<String> {
        let peers = self.lock_peers();
        let PeerState::Connected { relay_address: Some(relay), .. } = peers.states.get(&peer_key)? else { return None };
        let (own, peer) = (self.own_announcement.borrow(), &peers.list.get_records().get(&peer_key)?.announcement);
        (BTreeSet::from_iter(own.relays.iter().chain(&peer.relays)).len() == 1).then(|| relay.clone())
    }

    /// Returns the addresses at which other firms reach this one.
    pub fn list_own_addresses(&self) -> Vec<String> {
        self.own_announcement.borrow().list_addresses(self.own_key)
    }

    /// Returns the `host:port` of each of this node's relays to which it is connected.
    pub fn list_connected_relays(&self) -> Vec<String> {
        let peers = self.lock_peers();
        let is_connected = |key| matches!(peers.states.get(key), Some(PeerState::Connected { .. }));
        let records = peers.list.get_records().iter().filter(|(key, _)| is_connected(*key));
        let addresses = records.filter_map(|(_, record)| record.announcement.address.as_ref());
        let own = self.own_announcement.borrow();
        addresses.filter(|address| own.relays.contains(address)).cloned().collect()
    }

    /// Returns a receiver of this node's announcement.
    pub fn watch_own_announcement(&self) -> watch::Receiver<AddressAnnouncement> {
        self.own_announcement.subscribe()
    }

    /// Returns a receiver that changes when the user gives a known peer a new address.
    pub(crate) fn watch_given_addresses(&self) -> watch::Receiver<()> {
        self.address_signal.subscribe()
    }

    /// Ends the wait of every task that dials.
    pub(crate) fn wake_dialers(&self) {
        self.address_signal.send_replace(());
    }

    /// Returns the key of every peer, with the address that the user gave.
    pub(crate) fn list_peers(&self) -> Vec<(PublicKey, Option<String>)> {
        self.lock_peers().list.get_records().iter().map(|(key, record)| (*key, record.given_address.clone())).collect()
    }

    /// Returns every address of the peer of `trustline`, the direct ones first. No source hides another, because any
    /// of them may be out of date.
    pub(crate) fn list_addresses(&self, trustline: &TrustlineView<'_>) -> Vec<String> {
        let (peers, peer_key) = (self.lock_peers(), trustline.record.peer_key);
        let announced = peers.list.get_records().get(&peer_key).map(|record| &record.announcement);
        let candidates = (trustline.record.dial_address.iter().cloned())
            .chain(announced.into_iter().flat_map(|announcement| announcement.list_addresses(peer_key)))
            .chain(trustline.get_dial_address().map(Into::into));
        let mut addresses = Vec::new();
        for address in candidates {
            if !addresses.contains(&address) {
                addresses.push(address);
            }
        }
        // Partners that reach each other only through a relay cannot tell each other of its new address.
        let is_listed = |relay: &str| addresses.contains(&format_relayed_address(peer_key, relay));
        let moves = peers.moved_relays.iter().filter(|(former, current)| is_listed(former) && !is_listed(current));
        let moves = BTreeSet::from_iter(moves.map(|(_, current)| format_relayed_address(peer_key, current)));
        addresses.extend(moves.into_iter().take(MAX_RELAYS));
        addresses.sort_by_key(|address| parse_relayed_address(address).is_some());
        addresses
    }

    /// Lists the peer of a trustline, with the address that the user gave. Returns false if this run has both already.
    pub(crate) fn add_peer(&self, peer_key: PublicKey, given_address: Option<&str>) -> bool {
        let mut peers = self.lock_peers();
        let is_known = peers.states.contains_key(&peer_key);
        if peers
            .list
            .get_records()
            .get(&peer_key)
            .is_some_and(|record| record.given_address.as_deref() == given_address)
        {
            return !is_known;
        }
        peers.list.update_record(peer_key, |record| record.given_address = given_address.map(Into::into));
        if is_known {
            self.wake_dialers();
        }
        true
    }

    /// Records how `peer_key` can be reached.
    pub(crate) fn set_announcement(&self, peer_key: PublicKey, announcement: AddressAnnouncement) {
        self.update_peer(peer_key, None, |record| {
            let AddressAnnouncement { address, is_relay, .. } =
                std::mem::replace(&mut record.announcement, announcement);
            let former_address =
                address.filter(|address| is_relay && record.announcement.address.as_ref() != Some(address));
            record.former_addresses.extend(former_address);
            record.former_addresses.drain(..record.former_addresses.len().saturating_sub(MAX_FORMER_ADDRESSES));
        });
    }

    /// Records the `relays` in an invitation of `peer_key`, unless a connection has brought newer ones.
    pub(crate) fn set_invitation_relays(&self, peer_key: PublicKey, relays: &[String]) {
        if self.get_connection(peer_key).state == ConnectionState::Disconnected {
            self.update_peer(peer_key, None, |record| record.announcement.relays = relays.into());
        }
    }

    /// Records a new connection to `peer_key`.
    pub(crate) fn set_connected(&self, peer_key: PublicKey, relay_address: Option<String>) {
        let now = read_wall_clock();
        let state = PeerState::Connected { since: now, active_at: now, relay_address };
        self.update_peer(peer_key, Some(state), |record| record.disconnected_at = None);
    }

    /// Records that the connection to `peer_key` has had input after `time`.
    pub(crate) fn record_activity(&self, peer_key: PublicKey, time: Time) {
        if let Some(PeerState::Connected { active_at, .. }) = self.lock_peers().states.get_mut(&peer_key) {
            *active_at = time;
        }
    }

    /// Records that `peer_key` has no connection. An outage that has already started continues. One that this process
    /// notices after a pause has started with that pause.
    pub(crate) fn set_disconnected(&self, peer_key: PublicKey, cause: DisconnectionCause) {
        let now = read_wall_clock();
        let started_at = match self.lock_peers().states.get(&peer_key) {
            Some(&PeerState::Connected { active_at, .. }) if now - active_at > MAX_SILENCE => active_at,
            _ => now,
        };
        let start_outage = |record: &mut PeerRecord| _ = record.disconnected_at.get_or_insert(started_at);
        self.update_peer(peer_key, Some(PeerState::Disconnected(cause)), start_outage);
    }

    /// Records why a dial failed, unless `peer_key` is connected.
    pub(crate) fn set_dial_failure(&self, peer_key: PublicKey, cause: DisconnectionCause) {
        if let Some(PeerState::Disconnected(current_cause)) = self.lock_peers().states.get_mut(&peer_key) {
            *current_cause = cause;
        }
    }

    fn update_peer(&self, peer_key: PublicKey, state: Option<PeerState>, change: impl FnOnce(&mut PeerRecord)) {
        let mut peers = self.lock_peers();
        peers.states.extend(state.map(|state| (peer_key, state)));
        let was_relay = peers.list.update_record(peer_key, change).announcement.is_relay;
        let is_relay = peers.list.get_records()[&peer_key].announcement.is_relay;
        drop(peers);
        if was_relay || is_relay {
            self.select_relays();
        }
    }

    /// Chooses among the peers that relay: connected ones first, then those that peers already know. The trustline's
    /// identifier is a hash, so it spreads the remaining choice evenly over the relays.
    fn select_relays(&self) {
        let mut peers = self.lock_peers();
        let relays = peers.list.get_records().values().filter(|record| record.announcement.is_relay);
        let list_moves = |record: &PeerRecord| {
            let pair_address = |former: &String| Some((former.clone(), record.announcement.address.clone()?));
            Vec::from_iter(record.former_addresses.iter().filter_map(pair_address))
        };
        peers.moved_relays = relays.flat_map(list_moves).collect();
        self.own_announcement.send_if_modified(|own| {
            let rank_relay = |(peer_key, record): (&PublicKey, &PeerRecord)| {
                let address = record.announcement.address.as_ref().filter(|_| record.announcement.is_relay)?;
                let is_connected = matches!(peers.states.get(peer_key), Some(PeerState::Connected { .. }));
                let id = TrustlineId::from_keys(self.own_key, *peer_key);
                Some(((!is_connected, !own.relays.contains(address), id), (*peer_key, address.clone())))
            };
            let ranking: BTreeMap<_, _> = peers.list.get_records().iter().filter_map(rank_relay).collect();
            let best = ranking.into_iter().take(MAX_RELAYS - usize::from(self.host_address.is_some()));
            let chosen = BTreeMap::from_iter(best.map(|((.., id), relay)| (id, relay)));
            let (relay_keys, addresses): (Vec<_>, Vec<_>) = chosen.into_values().unzip();
            let relays = self.host_address.iter().cloned().chain(addresses).collect();
            let is_changed = std::mem::replace(&mut own.relays, relays) != own.relays;
            if is_changed && !relay_keys.is_empty() {
                peers.changed_relay_keys = Some(relay_keys);
            }
            is_changed
        });
    }

    fn lock_peers(&self) -> MutexGuard<'_, Peers> {
        self.peers.lock().expect("no holder of the lock panics")
    }
}

#[cfg(test)]
mod tests {
    use sinbrook_protocol::storage::{Write, WriteBatch};

    use super::*;

    #[test]
    fn keeps_its_relays_until_one_disconnects_and_remembers_them() {
        let directory = tempfile::tempdir().unwrap();
        let mut store = sinbrook_store::database::Store::open(directory.path()).unwrap();
        let config = Config::new("Mill", "EUR", "127.0.0.1:2001".parse().unwrap());
        let open_table = || {
            PeerTable::new(
                PeerList::read(&sinbrook_store::database::Reader::open(directory.path()).unwrap()).unwrap(),
                PublicKey([0; 32]),
                &config,
            )
        };
        let list_ports = |table: &PeerTable| {
            let mut ports: Vec<_> = table.list_own_addresses().iter_mut().filter_map(String::pop).collect();
            ports.sort();
            String::from_iter(ports)
        };
        let table = open_table();
        let announce = |port: u8, is_relay| {
            let announcement =
                AddressAnnouncement { address: Some(format!("127.0.0.1:{port}")), relays: Vec::new(), is_relay };
            table.set_connected(PublicKey([port; 32]), None);
            table.set_announcement(PublicKey([port; 32]), announcement);
        };
        (1..=6).for_each(|port| announce(port, port != 1));
        assert_eq!(list_ports(&table), "2345");
        table.set_disconnected(PublicKey([3; 32]), DisconnectionCause::Connecting);
        assert_eq!(list_ports(&table), "2456");
        announce(2, false);
        let writes = table.take_changes().into_iter().map(|record| Write::Record(record.into())).collect();
        store.commit(WriteBatch { writes }).unwrap();
        assert_eq!([list_ports(&table), list_ports(&open_table())], ["3456", "3456"]);
    }
}
