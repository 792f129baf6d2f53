//! Keeps a lost or old disk from sending a queued document that was withdrawn or refused, and from forgetting a refusal.
//!
//! Each such ending is a setting under the document's outbox position. A saved document needs none, because the log has it.
//! A client may have repeated a document that this disk lacks, so an ending also concerns each lower position with its number.

use std::collections::{BTreeMap, BTreeSet};

use super::Recovery;
use crate::ledger::{Document, LedgerEffect, Rejection, Submission, WithdrawError};
use crate::node::effects::Effect;
use crate::node::{Node, RequestId};
use crate::recovery::{ENDED_SECTION, WITHDRAWN};
use crate::storage::{Record, Refusal, Write, format_setting_key, get_prefix_end};
use crate::{Digest, LinkId, Time, TrustlineId, wire};

const REFUSED: &[u8] = b"refused";
const DISMISSED: &[u8] = b"dismissed";
const RESUBMITTED: &[u8] = b"resubmitted";
/// Stands for the position in the key of a setting whose stamp is a position. The endings below that may be pruned.
const PRUNED_NAME: &str = "pruned";
/// The latest endings other than withdrawals are kept up to this size, and pruned whenever they have grown by as much.
const KEPT_ENDING_BYTES: usize = 4 << 20;

/// A hash of the kind and the number of a document.
type NumberHash = [u8; 8];

/// The last decision about an outbox position.
pub(super) enum Ending {
    /// It has no hash if another document with its number is still queued.
    Withdrawn(Option<NumberHash>),
    /// Release 0.5.0 has stored no document, and earlier ones no cause.
    Refused(Option<(Rejection, Time)>, Option<Document>),
    /// The owner has dismissed the refusal, or a request has got it at once.
    Dismissed(Option<NumberHash>),
    /// A client has submitted the document again, which overrides an ending that this disk may not have heard of.
    Resubmitted,
}

impl Ending {
    pub fn decode(value: &[u8]) -> Self {
        let refusal = value.strip_prefix(REFUSED).unwrap_or_default();
        match (value.strip_prefix(DISMISSED), value.strip_prefix(WITHDRAWN), wire::decode(refusal)) {
            _ if value == RESUBMITTED => Self::Resubmitted,
            (Some(hash), ..) => Self::Dismissed(hash.try_into().ok()),
            (_, Some(hash), _) => Self::Withdrawn(hash.try_into().ok()),
            (.., Ok((cause, document))) => Self::Refused(Some(cause), Some(document)),
            _ => Self::Refused(wire::decode(refusal).ok(), None),
        }
    }

    /// Returns the number whose lower positions have ended too.
    fn find_ended_number(&self) -> Option<NumberHash> {
        match self {
            Self::Withdrawn(hash) | Self::Dismissed(hash) => *hash,
            Self::Refused(Some((rejection, _)), Some(document)) => hash_refused_number(document, rejection),
            Self::Refused(..) | Self::Resubmitted => None,
        }
    }
}

/// The endings of one trustline.
#[derive(Default)]
pub(super) struct Endings {
    pub by_position: BTreeMap<u64, Ending>,
    /// The highest ended position of each number.
    ended_numbers: BTreeMap<NumberHash, u64>,
    /// Below this position, a document may have had an ending that is pruned.
    pruned_end: u64,
}

/// A refused document that the owner still sees as queued.
pub(super) struct UnlistedRefusal {
    link: LinkId,
    position: u64,
    /// The size of its ending, which can be pruned once it is listed.
    byte_count: usize,
    /// The holders that have stored the refusal.
    pub holders: BTreeSet<LinkId>,
}

pub(super) fn hash_number(document: &Document) -> NumberHash {
    let identity = wire::encode(&(document.get_kind(), document.get_kind().get_identity(&document.number)));
    let digest = Digest::compute(&[&identity]);
    std::array::from_fn(|index| digest.0[index])
}

/// Returns the hash of `document` if its `rejection` tells the client that no document with its number will be saved.
fn hash_refused_number(document: &Document, rejection: &Rejection) -> Option<NumberHash> {
    (!matches!(rejection, Rejection::Conflict | Rejection::Duplicate | Rejection::NoEffect))
        .then(|| hash_number(document))
}

/// Returns the value of [`Ending::Dismissed`] for `refusal`.
fn encode_dismissal(refusal: &Refusal) -> Vec<u8> {
    let hash = hash_refused_number(&refusal.document, &refusal.rejection);
    [DISMISSED, hash.as_ref().map_or(&[], |hash| hash)].concat()
}

/// Returns the trustline and the position in the `key` of an ending. The position is `None` for [`PRUNED_NAME`].
pub(super) fn parse_ending_key(key: &str) -> Option<(TrustlineId, Option<u64>)> {
    let (id, position) = key.strip_prefix(&format_setting_key(ENDED_SECTION, ""))?.split_once('/')?;
    Some((id.parse().ok()?, position.parse().ok()))
}

fn count_bytes(record: &Record) -> usize {
    record.key.len() + record.value.as_ref().map_or(0, Vec::len)
}

impl Node {
    /// See [`Replica::withdraw_document`](sinbrook_ledger::Replica::withdraw_document).
    pub fn withdraw_document(&mut self, link: LinkId, position: u64, is_forced: bool) -> Result<(), WithdrawError> {
        self.activate_link(link);
        let replica = &mut self.links[link.get_index()].replica;
        let document = replica.find_stored_document(position).map(|record| record.submission.document.clone());
        replica.withdraw_document(position, is_forced, &mut self.effects)?;
        let is_last =
            |document: &Document| replica.find_pending_document(document.get_kind(), &document.number).is_none();
        let hash = document.filter(is_last).as_ref().map(hash_number);
        // It prevails over each resubmission before this run, which this disk may not have heard of.
        let stamp = self.recovery.changes.started_at.shift(self.wall_clock_offset).max(Time(position as i64));
        let value = [WITHDRAWN, hash.as_ref().map_or(&[], |hash| hash)].concat();
        self.write_record(Record { key: self.format_ending_key(link, position), stamp, value: Some(value) });
        Ok(())
    }

    /// Takes a [`LedgerEffect::Refused`](crate::ledger::LedgerEffect::Refused).
    pub(in crate::node) fn record_refusal(&mut self, position: u64, refusal: Refusal) {
        let Refusal { link, document, rejection, refused_at } = refusal;
        if self.recovery.key.is_none() {
            return;
        }
        let value = [REFUSED, &wire::encode(&((rejection, refused_at), document))].concat();
        let byte_count = self.write_ending(link, position, refused_at, value);
        let unlisted = UnlistedRefusal { link, position, byte_count, holders: BTreeSet::new() };
        self.recovery.unlisted_refusals.insert(self.format_ending_key(link, position), unlisted);
        self.recovery.needs_review = true;
    }

    /// Takes a [`LedgerEffect::RefusedAtOnce`](crate::ledger::LedgerEffect::RefusedAtOnce).
    pub(in crate::node) fn record_immediate_refusal(
        &mut self,
        position: u64,
        refusal: &Refusal,
        requests: Vec<RequestId>,
    ) {
        if self.may_lack_record() && hash_refused_number(&refusal.document, &refusal.rejection).is_some() {
            self.recovery.unpruned_bytes +=
                self.write_ending(refusal.link, position, refusal.refused_at, encode_dismissal(refusal));
        }
        for request in requests {
            let reply = LedgerEffect::Reply(request, Err(refusal.rejection.clone().into()));
            self.effects.emit_when_durable(Effect::Ledger(reply));
        }
    }

    /// Returns whether a partner that has not answered in this run may have a record of a lost run. After a restore, this
    /// disk does not know all former holders.
    fn may_lack_record(&self) -> bool {
        let Recovery { key, answers, progress, .. } = &*self.recovery;
        let storing_links = progress.iter().filter_map(|(link, progress)| progress.stored_at.and(Some(*link)));
        key.is_some()
            && (storing_links.chain(self.list_holders()).any(|link| !answers.contains_key(&link))
                || (self.get_restored_at().is_some() && answers.len() < self.links.len()))
    }

    /// Keeps a recovery from listing `refusal` again.
    pub(in crate::node) fn record_dismissal(&mut self, refusal: &Refusal) {
        for record in self.read_endings(&self.format_ending_key(refusal.link, "")) {
            if let Ending::Refused(Some((_, time)), Some(document)) =
                Ending::decode(record.value.as_deref().unwrap_or_default())
                && (time, &document) == (refusal.refused_at, &refusal.document)
            {
                self.write_record(Record { value: Some(encode_dismissal(refusal)), ..record });
            }
        }
    }

    /// Must precede the `submission` on `link`. If that resumes a document of an earlier run, a holder that has yet to
    /// answer may know of an older ending.
    pub(in crate::node) fn record_resubmission(&mut self, now: Time, link: LinkId, submission: &Submission) {
        if let Some(position) = self.links[link.get_index()].replica.find_resumed_position(submission)
            && self.recovery.key.is_some()
            && (self.is_restored() || self.list_holders().iter().any(|link| !self.recovery.answers.contains_key(link)))
        {
            self.recovery.unpruned_bytes +=
                self.write_ending(link, position, now.shift(self.wall_clock_offset), RESUBMITTED.into());
        }
    }

    /// Returns the size of the setting.
    fn write_ending(&mut self, link: LinkId, position: u64, time: Time, value: Vec<u8>) -> usize {
        let stamp = time.max(Time(position as i64).shift(1));
        let record = Record { key: self.format_ending_key(link, position), stamp, value: Some(value) };
        let byte_count = count_bytes(&record);
        self.write_record(record);
        byte_count
    }

    fn format_ending_key(&self, link: LinkId, name: impl std::fmt::Display) -> String {
        format_setting_key(ENDED_SECTION, &format!("{}/{name}", self.links[link.get_index()].replica.id))
    }

    /// Lists the refusals that enough holders have. A restored node uploads nothing, so it lists all.
    pub(super) fn list_stored_refusals(&mut self) {
        let mut holders = if self.is_restored() { Vec::new() } else { self.list_holders() };
        holders.retain(|link| !self.recovery.refusing_links.contains(link));
        self.effects.has_holders = !holders.is_empty();
        let sessions = &self.recovery.sessions;
        let is_stored = |_: &String, refusal: &mut UnlistedRefusal| {
            let mut missing = holders.iter().filter(|holder| !refusal.holders.contains(holder));
            // No document is sent to a holder before that has answered, so it suffices while the others are away.
            let has_peer = holders.contains(&refusal.link) && refusal.holders.contains(&refusal.link);
            2 * missing.clone().count() < holders.len().max(1)
                || (has_peer && !missing.any(|holder| sessions.contains_key(holder)))
        };
        for (_, refusal) in Vec::from_iter(self.recovery.unlisted_refusals.extract_if(.., is_stored)) {
            self.links[refusal.link.get_index()].replica.list_refusal(refusal.position, &mut self.effects);
            self.recovery.unpruned_bytes += refusal.byte_count;
            self.activate_link(refusal.link);
        }
    }

    fn read_endings(&self, prefix: &str) -> Vec<Record> {
        self.effects.archive.read_records(prefix, &get_prefix_end(prefix), usize::MAX)
    }

    /// Returns the durable endings of each link, with `later_records` in place of those with their keys.
    pub(super) fn load_endings(&self, later_records: &[Record]) -> BTreeMap<LinkId, Endings> {
        let mut endings = BTreeMap::<_, Endings>::new();
        for record in self.read_endings(&format_setting_key(ENDED_SECTION, "")).iter().chain(later_records) {
            let Some(((id, position), value)) = parse_ending_key(&record.key).zip(record.value.as_ref()) else {
                continue;
            };
            let Some(link_endings) = self.find_link(id).map(|link| endings.entry(link).or_default()) else { continue };
            let Some(position) = position else {
                link_endings.pruned_end = record.stamp.0 as u64;
                continue;
            };
            let ending = Ending::decode(value);
            if let Some(hash) = ending.find_ended_number() {
                let highest = link_endings.ended_numbers.entry(hash).or_default();
                *highest = position.max(*highest);
            }
            link_endings.by_position.insert(position, ending);
        }
        endings
    }

    /// Returns the trustlines on which the owner has ever withdrawn a document.
    pub fn list_withdrawing_trustlines(&self) -> BTreeSet<TrustlineId> {
        let records = self.read_endings(&format_setting_key(ENDED_SECTION, "")).into_iter();
        let withdrawals =
            records.filter(|record| record.value.as_ref().is_some_and(|value| value.starts_with(WITHDRAWN)));
        withdrawals.filter_map(|record| Some(parse_ending_key(&record.key)?.0)).collect()
    }

    /// Applies `endings` to the documents of earlier runs. One that may have ended is listed as refused.
    pub(super) fn apply_endings(&mut self, endings: &BTreeMap<LinkId, Endings>) {
        for (&link, Endings { by_position, ended_numbers, pruned_end }) in endings {
            let last_position = by_position.keys().next_back().map_or(0, |position| *position).max(*pruned_end);
            let replica = &mut self.links[link.get_index()].replica;
            replica.skip_position(last_position);
            for position in Vec::from_iter(replica.list_stored_positions(0).take_while(|other| *other <= last_position))
            {
                let (replica, ending) = (&mut self.links[link.get_index()].replica, by_position.get(&position));
                let Some(document) = replica.find_earlier_document(position) else {
                    // A wrong clock has given the older decision the later stamp.
                    if replica.is_submitted(position) && !matches!(ending, None | Some(Ending::Resubmitted)) {
                        self.write_ending(link, position, Time::default(), RESUBMITTED.into());
                    }
                    continue;
                };
                match ending {
                    Some(Ending::Withdrawn(_) | Ending::Dismissed(_)) => {
                        replica.delete_ended_document(position, &mut self.effects)
                    }
                    Some(Ending::Refused(cause, _)) => {
                        replica.outdate_document(position, cause.clone(), &mut self.effects)
                    }
                    None if position < *pruned_end || ended_numbers.get(&hash_number(document)) > Some(&position) => {
                        replica.outdate_document(position, None, &mut self.effects)
                    }
                    None | Some(Ending::Resubmitted) => {}
                }
            }
            self.activate_link(link);
        }
    }

    /// Deletes the oldest endings other than withdrawals, once they have grown by [`KEPT_ENDING_BYTES`]. A copy of such a
    /// document is then listed as refused without its cause.
    pub(super) fn prune_endings(&mut self) {
        if self.recovery.unpruned_bytes < KEPT_ENDING_BYTES {
            return;
        }
        self.recovery.unpruned_bytes = 0;
        let records = self.read_endings(&format_setting_key(ENDED_SECTION, ""));
        let find_prunable = |record: &Record| {
            let (id, position) = parse_ending_key(&record.key)
                .filter(|_| !record.value.as_ref().is_some_and(|value| value.starts_with(WITHDRAWN)))?;
            let (link, position) = (self.find_link(id)?, position?);
            // A document that is still queued must stay above the pruned ones.
            self.list_outbox(link).next().is_none_or(|first| position < first.position).then_some((link, position))
        };
        let mut prunable =
            Vec::from_iter((0..records.len()).filter_map(|index| Some((index, find_prunable(&records[index])?))));
        prunable.sort_by_key(|(index, _)| records[*index].stamp);
        let mut kept_bytes = 0;
        while kept_bytes < KEPT_ENDING_BYTES
            && let Some((index, _)) = prunable.pop()
        {
            kept_bytes += count_bytes(&records[index]);
        }
        prunable.sort_unstable();
        for run in prunable.chunk_by(|(first, (link, _)), (second, (other, _))| first + 1 == *second && link == other) {
            let [(first_index, (link, _)), (last_index, _)] = [run[0], run[run.len() - 1]];
            let stamp = Time(run.iter().map(|(_, (_, position))| *position as i64 + 1).max().unwrap_or(0));
            let record = Record { key: self.format_ending_key(link, PRUNED_NAME), stamp, value: Some(Vec::new()) };
            self.effects.write(Write::MergeRecord(record.into()));
            self.effects.write(Write::DeleteRecords(
                records[first_index].key.clone()..format!("{}\0", records[last_index].key),
            ));
        }
    }
}
