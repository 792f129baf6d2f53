//! What a node stores for its partners. It can decrypt none of it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::{Node, format_link_key};
use crate::ledger::Violation;
use crate::recovery::{
    ACCOUNT_PREFIX, MAX_FETCHED_SEGMENTS, MAX_LOCATOR_BYTES, MAX_SEGMENT_BYTES, RecoveryMessage, SEGMENT_PREFIX,
    SegmentHeader,
};
use crate::storage::{Record, Write, get_prefix_end};
use crate::{LinkId, PublicKey, Time};

const LOCATOR_PREFIX: &str = "held/locator/";

/// A node takes a partner's entries while it holds less than this for that partner, and for all of them.
const LOG_QUOTAS: [u64; 2] = [32 << 20, 1 << 30];
/// It takes nothing beyond these. The first has room for two snapshots of a full outbox.
const RECORD_QUOTAS: [u64; 2] = [192 << 20, 2 << 30];
/// What a segment or a request costs beside its content.
const OVERHEAD_BYTES: usize = 128;
/// An answer to a fetch ends once it has this size.
const FETCH_BYTES: usize = 256 << 10;

/// The segments of one partner.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Account {
    last_stamp: Option<Time>,
    next_index: u64,
    /// The index of the first segment of the latest snapshot.
    snapshot_index: u64,
    /// The sizes of the segments without entries before that index and from it on, and of those with entries.
    old_bytes: u64,
    snapshot_bytes: u64,
    log_bytes: u64,
}

impl Account {
    fn count_bytes(&self) -> u64 {
        self.old_bytes + self.snapshot_bytes + self.log_bytes
    }
}

/// The accounts of all partners, and their requests on the current connections.
#[derive(Default)]
pub(super) struct HeldRecords {
    accounts: BTreeMap<LinkId, Account>,
    total_bytes: u64,
    /// The key from which each partner's next fetch continues.
    fetch_keys: BTreeMap<LinkId, String>,
    /// The bytes that each partner has added to the filling transaction.
    unwritten_bytes: BTreeMap<LinkId, usize>,
}

impl HeldRecords {
    pub fn new(accounts: BTreeMap<LinkId, Account>) -> Self {
        Self { total_bytes: accounts.values().map(Account::count_bytes).sum(), accounts, ..Self::default() }
    }

    pub fn end_session(&mut self, link: LinkId) {
        self.fetch_keys.remove(&link);
    }

    pub fn start_transaction(&mut self) {
        self.unwritten_bytes.clear();
    }

    /// Bounds the memory that `link` can fill while the disk is busy. An honest owner waits for each answer.
    fn count_request(&mut self, link: LinkId, byte_count: usize, max_bytes: usize) -> Result<(), Violation> {
        let unwritten_bytes = self.unwritten_bytes.entry(link).or_default();
        *unwritten_bytes += byte_count + 32 * OVERHEAD_BYTES;
        if byte_count > max_bytes || *unwritten_bytes > 2 * MAX_SEGMENT_BYTES {
            return Err("the requests for the recovery record exceed their size or rate limit".into());
        }
        Ok(())
    }

    fn has_room(&self, link: LinkId, byte_count: u64, [owner_quota, total_quota]: [u64; 2]) -> bool {
        self.accounts.get(&link).map_or(0, Account::count_bytes) + byte_count <= owner_quota
            && self.total_bytes + byte_count <= total_quota
    }
}

/// Returns the key of segment `index` of `link`. Those with entries follow all others.
fn format_segment_key(link: LinkId, is_log: bool, index: u64) -> String {
    format!("{}/{}/{index:016x}", format_link_key(SEGMENT_PREFIX, link), u8::from(is_log))
}

impl Node {
    /// Returns the sealed locator of the partner that signs with `signing_key`, unless that key is blocked.
    pub fn find_held_locator(&self, signing_key: PublicKey) -> Option<ByteBuf> {
        let replicas = self.iter_links().map(|link| (link, &self.links[link.get_index()].replica));
        let (link, _) =
            { replicas }.find(|(_, replica)| replica.get_peer_signing_key() == signing_key && !replica.is_blocked())?;
        self.find_value(&format_link_key(LOCATOR_PREFIX, link))
    }

    /// Returns the number of partners for which this node holds segments, and their size in bytes.
    pub fn count_held_records(&self) -> (usize, u64) {
        (self.recovery.held.accounts.len(), self.recovery.held.total_bytes)
    }

    /// A blocked key may be a thief's, which must neither read nor change the record.
    fn is_owner_blocked(&self, link: LinkId) -> bool {
        self.links[link.get_index()].replica.is_blocked()
    }

    pub(super) fn send_inventory(&mut self, link: LinkId) {
        let held = &self.recovery.held;
        // A fetch reads only written segments, and the last connection may have left a deferred one.
        if held.unwritten_bytes.contains_key(&link) {
            self.effects.require_sync();
        }
        let inventory = RecoveryMessage::Inventory {
            locator: self.find_value(&format_link_key(LOCATOR_PREFIX, link)),
            last_stamp: held.accounts.get(&link).and_then(|account| account.last_stamp),
            accepts_logs: held.has_room(link, 0, LOG_QUOTAS),
        };
        if !self.is_owner_blocked(link) {
            self.send_recovery_message(link, inventory);
        }
    }

    pub(super) fn hold_locator(&mut self, link: LinkId, bytes: ByteBuf) -> Result<(), Violation> {
        self.recovery.held.count_request(link, bytes.len(), MAX_LOCATOR_BYTES)?;
        if !self.is_owner_blocked(link) {
            self.write_value(format_link_key(LOCATOR_PREFIX, link), &bytes);
        }
        Ok(())
    }

    /// Adds a segment to the deferred writes, and returns the answer that may follow them.
    pub(super) fn hold_segment(
        &mut self,
        link: LinkId,
        header: SegmentHeader,
        bytes: ByteBuf,
    ) -> Result<RecoveryMessage, Violation> {
        self.recovery.held.count_request(link, bytes.len(), MAX_SEGMENT_BYTES)?;
        let byte_count = (bytes.len() + OVERHEAD_BYTES) as u64;
        if self.is_owner_blocked(link) || !self.recovery.held.has_room(link, byte_count, RECORD_QUOTAS) {
            return Ok(RecoveryMessage::Refused);
        }
        let mut account = self.recovery.held.accounts.get(&link).copied().unwrap_or_default();
        if header.starts_snapshot {
            account.old_bytes += std::mem::take(&mut account.snapshot_bytes);
            account.snapshot_index = account.next_index;
        }
        if header.discards_logs {
            let [start, end] = [0, account.next_index].map(|index| format_segment_key(link, true, index));
            self.effects.write_deferred(Write::DeleteRecords(start..end));
            account.log_bytes = 0;
        }
        if header.ends_snapshot {
            let [start, end] = [0, account.snapshot_index].map(|index| format_segment_key(link, false, index));
            self.effects.write_deferred(Write::DeleteRecords(start..end));
            account.old_bytes = 0;
        }
        *(if header.is_log { &mut account.log_bytes } else { &mut account.snapshot_bytes }) += byte_count;
        let key = format_segment_key(link, header.is_log, account.next_index);
        self.write_deferred_record(Record { key, stamp: Time::default(), value: Some(bytes.into_vec()) });
        self.set_account(
            link,
            Some(Account { last_stamp: Some(header.stamp), next_index: account.next_index + 1, ..account }),
        );
        Ok(RecoveryMessage::Stored { accepts_logs: self.recovery.held.has_room(link, 0, LOG_QUOTAS) })
    }

    pub(super) fn discard_segments(&mut self, link: LinkId) -> Result<(), Violation> {
        self.recovery.held.count_request(link, 0, 0)?;
        if !self.is_owner_blocked(link) {
            self.delete_link_value(SEGMENT_PREFIX, link);
            self.set_account(link, None);
            self.effects.require_sync();
        }
        Ok(())
    }

    fn set_account(&mut self, link: LinkId, account: Option<Account>) {
        let held = &mut self.recovery.held;
        held.total_bytes -= held.accounts.remove(&link).as_ref().map_or(0, Account::count_bytes);
        held.total_bytes += account.as_ref().map_or(0, Account::count_bytes);
        held.accounts.extend(account.map(|account| (link, account)));
        match account {
            Some(account) => self.write_value(format_link_key(ACCOUNT_PREFIX, link), &account),
            None => self.delete_link_value(ACCOUNT_PREFIX, link),
        }
    }

    /// Sends the next segments. None is sent twice on one connection.
    pub(super) fn send_held_segments(&mut self, link: LinkId) -> Result<(), Violation> {
        let prefix = format_link_key(SEGMENT_PREFIX, link);
        let (end, mut segments, mut byte_count) = (get_prefix_end(&prefix), Vec::new(), 0);
        let is_blocked = self.is_owner_blocked(link);
        let key = self.recovery.held.fetch_keys.entry(link).or_insert(prefix);
        if *key == end {
            return Err("a fetch beyond the end of the recovery record".into());
        }
        while !is_blocked
            && byte_count < FETCH_BYTES
            && segments.len() < MAX_FETCHED_SEGMENTS
            && let Some(record) = self.effects.archive.read_records(key, &end, 1).pop()
        {
            *key = record.key + "\0";
            byte_count += segments.push_mut(ByteBuf::from(record.value.unwrap_or_default())).len();
        }
        if segments.is_empty() {
            *key = end;
        }
        self.send_recovery_message(link, RecoveryMessage::Segments(segments));
        Ok(())
    }
}
