//! Detects that the whole data directory is older than what this node has signed, as after the rollback of a snapshot.
//!
//! `log-lengths` has the length of each log, and is written ahead of each commit. Beside an old copy of the ledger alone
//! it is current. So a peer that has this node's signature on a longer log proves that the other files are old too.
//!
//! A restored node lacks entries that it has signed, and a peer may return them only later. So the file also has the time
//! of the restore, and a log whose last entry is older proves nothing.
//!
//! The file is never synced. If a power loss leaves it behind the ledger, the ledger's length counts.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use sinbrook_protocol::ledger::{Head, LedgerMessage, Side, SignedHead};
use sinbrook_protocol::storage::{Write, WriteBatch};
use sinbrook_protocol::wire::{Frame, Message};
use sinbrook_protocol::{LinkId, Node, Signer, Time, TrustlineId};

use super::Engine;
use crate::calendar::read_wall_clock;
use crate::files::build_private_options;
use crate::recovery::was_recovered;

const FILE_NAME: &str = "log-lengths";
/// A record is a trustline's id and a length.
const ID_BYTES: usize = size_of::<TrustlineId>();
const RECORD_BYTES: usize = ID_BYTES + size_of::<u64>();
/// The record with this id has the time of the last restore in place of a length.
const RESTORE_ID: TrustlineId = TrustlineId([0; ID_BYTES]);

/// The content of the file. A trustline is in it once it has caught up, or from its start if it is new.
pub(crate) struct LogLengths {
    /// `None` if it cannot be opened. The node runs without it.
    file: Option<File>,
    bytes: Vec<u8>,
    /// The offset of each record in `bytes`.
    offsets: BTreeMap<TrustlineId, usize>,
    /// The part of `bytes` that the file lacks.
    unwritten: Option<Range<usize>>,
    /// A trustline that the directory lacks has no entry from before the last restore, or its time tells it apart.
    detects_unknown_trustlines: bool,
    /// The links from this index on were neither in the ledger nor in the list of peers at the start.
    first_new_index: usize,
    /// The heads that a sequencer has proved to this follower, and whose entries have yet to show their time.
    undated_heads: BTreeMap<LinkId, Head>,
}

impl LogLengths {
    /// Reads the file in `data_directory`. That of a directory that `is_restored` is emptied, because its owner
    /// confirms the restore once for all trustlines.
    pub fn open(data_directory: &Path, is_restored: bool) -> Self {
        let path = data_directory.join(FILE_NAME);
        let file = build_private_options().truncate(is_restored).open(&path).inspect_err(report_error).ok();
        let mut bytes = file.as_ref().and_then(|_| fs::read(path).ok()).unwrap_or_default();
        bytes.truncate(bytes.len() - bytes.len() % RECORD_BYTES);
        let parse_id = |offset| TrustlineId(std::array::from_fn(|index| bytes[offset + index]));
        let offsets = (0..bytes.len()).step_by(RECORD_BYTES).map(|offset| (parse_id(offset), offset)).collect();
        let mut lengths = Self {
            file,
            bytes,
            offsets,
            unwritten: None,
            detects_unknown_trustlines: false,
            first_new_index: usize::MAX,
            undated_heads: BTreeMap::new(),
        };
        if is_restored {
            lengths.set_record(RESTORE_ID, read_wall_clock().0 as u64);
        } else {
            lengths.detects_unknown_trustlines =
                !was_recovered(data_directory) || lengths.find_restore_time().is_some();
        }
        lengths
    }

    /// Takes the number of trustlines that the node knows at its start. It has signed no entry of any other.
    pub(super) fn set_known_count(&mut self, link_count: usize) {
        self.first_new_index = if self.detects_unknown_trustlines { link_count } else { usize::MAX };
    }

    /// Returns how many entries of trustline `id` on `link` this node can have signed, if that is known.
    fn find_link_length(&self, link: LinkId, id: TrustlineId) -> Option<u64> {
        self.find_length(id).or((link.get_index() >= self.first_new_index).then_some(0))
    }

    /// Returns the time of the last restore, unless a clock that was ahead has recorded it. Zero is a damaged record.
    fn find_restore_time(&self) -> Option<Time> {
        self.find_length(RESTORE_ID)
            .map(|time| Time(time as i64))
            .filter(|time| (1..=read_wall_clock().0).contains(&time.0))
    }

    fn find_length(&self, id: TrustlineId) -> Option<u64> {
        Some(u64::from_le_bytes(*self.bytes[self.offsets.get(&id)? + ID_BYTES..].first_chunk()?))
    }

    /// Raises the length of `link` to that in `node`. It adds only a trustline that is new or has caught up.
    fn raise_length(&mut self, node: &Node, link: LinkId) {
        let (trustline, length) = (node.get_trustline(link), node.get_log_length(link));
        let is_complete = trustline.has_caught_up || link.get_index() >= self.first_new_index;
        if self.find_length(trustline.id).map_or(!is_complete, |known_length| known_length >= length) {
            return;
        }
        self.set_record(trustline.id, length);
    }

    fn set_record(&mut self, id: TrustlineId, length: u64) {
        let start = *self.offsets.entry(id).or_insert(self.bytes.len());
        let end = start + RECORD_BYTES;
        self.bytes.resize(self.bytes.len().max(end), 0);
        self.bytes[start..start + ID_BYTES].copy_from_slice(&id.0);
        self.bytes[start + ID_BYTES..end].copy_from_slice(&length.to_le_bytes());
        self.unwritten = Some(self.unwritten.take().map_or(start..end, |old| old.start.min(start)..old.end.max(end)));
    }

    /// Records the length of each of `links` in `node` with one write.
    pub(super) fn record_links(&mut self, node: &Node, links: impl IntoIterator<Item = LinkId>) {
        links.into_iter().for_each(|link| self.raise_length(node, link));
        if let Some((file, range)) = self.file.as_ref().zip(self.unwritten.take()) {
            file.write_all_at(&self.bytes[range.clone()], range.start as u64).inspect_err(report_error).ok();
        }
    }

    /// Records the logs that `batch` is about to extend.
    pub(super) fn record_batch(&mut self, node: &Node, batch: &WriteBatch) {
        let get_link = |write: &Write| if let Write::Entry(link, _) = write { Some(*link) } else { None };
        self.record_links(node, batch.writes.iter().filter_map(get_link));
    }
}

fn report_error(error: &io::Error) {
    tracing::warn!("cannot write {FILE_NAME}: {error}");
}

impl Engine {
    /// Takes a head of the log of `link` that its peer says this node has signed.
    pub(super) fn handle_credential(&mut self, link: LinkId, SignedHead { head, signature }: SignedHead) {
        let message = head.get_signed_message(self.node.get_trustline(link).id);
        if !self.signer.verify(&self.signer.get_signing_key(), &message, &signature) {
            return;
        }
        if self.log_lengths.find_restore_time().is_some() {
            self.log_lengths.undated_heads.insert(link, head);
        } else {
            self.check_signed_length(link, head.entry_count, Time::MAX);
        }
    }

    /// Checks a proved head of `link` once `frame`, which the core has yet to take, has the entry that dates it.
    pub(super) fn check_undated_head(&mut self, link: LinkId, frame: &Frame) {
        let Some(&signed_head) = self.log_lengths.undated_heads.get(&link) else { return };
        let mut head = self.node.get_trustline(link).record.state.head;
        let entries = frame.messages.iter().flat_map(|message| match message {
            Message::Ledger(LedgerMessage::Entries { entries, .. }) => entries.as_slice(),
            _ => &[],
        });
        for entry in entries {
            head = head.chain_entry(entry);
            if head == signed_head {
                self.check_signed_length(link, head.entry_count, entry.booked_at);
            }
        }
        if head.entry_count >= signed_head.entry_count {
            self.log_lengths.undated_heads.remove(&link);
        }
    }

    /// Checks the log of `link` after a frame. A sequencer confirms only entries that it has signed.
    pub(super) fn check_log_length(&mut self, link: LinkId) {
        let trustline = self.node.get_trustline(link);
        let is_recorded = self.log_lengths.find_length(trustline.id).is_some();
        if trustline.side == Side::Sequencer {
            self.check_signed_length(link, trustline.record.state.head.entry_count, trustline.record.state.booked_at);
        }
        if !is_recorded && !self.is_rolled_back {
            self.log_lengths.record_links(&self.node, [link]);
        }
    }

    /// Checks a log of `link` that this node has signed, and whose last entry has the time `booked_at`.
    fn check_signed_length(&mut self, link: LinkId, signed_length: u64, booked_at: Time) {
        let trustline = self.node.get_trustline(link);
        // After a catch-up in this run, the entries are those of a copy that ran while this process was paused, and an
        // original continues without a confirmation.
        if trustline.has_caught_up || self.log_lengths.find_restore_time().is_some_and(|time| booked_at < time) {
            return;
        }
        if let Some(length) =
            self.log_lengths.find_link_length(link, trustline.id).filter(|&length| length < signed_length)
        {
            tracing::warn!(trustline = %trustline.id, "this node has signed {signed_length} entries, but recorded {length}");
            self.is_rolled_back = true;
        }
    }

    /// Returns an outbox position that follows every pending document, and those that this turn has resolved.
    pub(super) fn find_outbox_end(&self) -> u64 {
        let positions = self.node.iter_links().flat_map(|link| self.node.list_outbox(link));
        positions.map(|pending| pending.position + 1).fold(read_wall_clock().0 as u64, u64::max)
    }
}
