//! Detects that the whole data directory is older than what this node has signed, as after the rollback of a snapshot.
//!
//! `log-lengths` has the length of each log, and is written ahead of each commit. Beside an old copy of the ledger alone
//! it is current. So a peer that has this node's signature on a longer log proves that the other files are old too.
//!
//! The file is never synced. If a power loss leaves it behind the ledger, the ledger's length counts.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use sinbrook_protocol::ledger::{CREDENTIAL_VERSION, LedgerMessage, Side, SignedHead};
use sinbrook_protocol::storage::{Write, WriteBatch};
use sinbrook_protocol::wire::{Frame, Message};
use sinbrook_protocol::{LinkId, Node, Signer, TrustlineId};

use super::Engine;
use crate::calendar::read_wall_clock;
use crate::files::build_private_options;
use crate::transport::{Control, Packet};

const FILE_NAME: &str = "log-lengths";
/// A record is a trustline's id and a length.
const ID_BYTES: usize = size_of::<TrustlineId>();
const RECORD_BYTES: usize = ID_BYTES + size_of::<u64>();

/// The content of the file. A trustline is in it once it has caught up.
pub(crate) struct LogLengths {
    /// `None` if it cannot be opened. The node runs without it.
    file: Option<File>,
    bytes: Vec<u8>,
    /// The offset of each record in `bytes`.
    offsets: BTreeMap<TrustlineId, usize>,
    /// The part of `bytes` that the file lacks.
    unwritten: Option<Range<usize>>,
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
        Self { file, bytes, offsets, unwritten: None }
    }

    fn find_length(&self, id: TrustlineId) -> Option<u64> {
        Some(u64::from_le_bytes(*self.bytes[self.offsets.get(&id)? + ID_BYTES..].first_chunk()?))
    }

    /// Raises the length of `link` to that in `node`. It adds only a trustline that has caught up.
    fn raise_length(&mut self, node: &Node, link: LinkId) {
        let (trustline, length) = (node.get_trustline(link), node.get_log_length(link));
        if self.find_length(trustline.id).map_or(!trustline.has_caught_up, |known_length| known_length >= length) {
            return;
        }
        let start = *self.offsets.entry(trustline.id).or_insert(self.bytes.len());
        let end = start + RECORD_BYTES;
        self.bytes.resize(self.bytes.len().max(end), 0);
        self.bytes[start..start + ID_BYTES].copy_from_slice(&trustline.id.0);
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
    /// As the sequencer, proves to the follower of `link` what it has signed, if `frame` tells it of lost entries.
    pub(super) fn send_credential(&mut self, link: LinkId, frame: &Frame) {
        let record = self.node.get_trustline(link).record;
        if frame.messages.iter().any(|message| matches!(message, Message::Ledger(LedgerMessage::RolledBack(_))))
            && let Some(credential) = record.peer_head.filter(|_| record.ledger_version >= CREDENTIAL_VERSION)
        {
            self.send_packet(link, &Packet::Control(Control::Credential(credential)));
        }
    }

    /// Takes a head of the log of `link` that its peer says this node has signed.
    pub(super) fn handle_credential(&mut self, link: LinkId, SignedHead { head, signature }: SignedHead) {
        let message = head.get_signed_message(self.node.get_trustline(link).id);
        if self.signer.verify(&self.signer.get_signing_key(), &message, &signature) {
            self.check_signed_length(link, head.entry_count);
        }
    }

    /// Checks the log of `link` after a frame. A sequencer confirms only entries that it has signed.
    pub(super) fn check_log_length(&mut self, link: LinkId) {
        let trustline = self.node.get_trustline(link);
        if self.log_lengths.find_length(trustline.id).is_none() {
            self.log_lengths.record_links(&self.node, [link]);
        } else if trustline.side == Side::Sequencer {
            self.check_signed_length(link, trustline.record.state.head.entry_count);
        }
    }

    fn check_signed_length(&mut self, link: LinkId, signed_length: u64) {
        let trustline = self.node.get_trustline(link);
        // After a catch-up in this run, the entries are those of a copy that ran while this process was paused, and an
        // original continues without a confirmation.
        if trustline.has_caught_up {
            return;
        }
        if let Some(length) = self.log_lengths.find_length(trustline.id).filter(|&length| length < signed_length) {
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
