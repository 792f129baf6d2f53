//! The trustline records of the storage formats 2 to 5. The encoding is positional, so these layouts never change.
//!
//! Their states lack what ledger version 7 needs of earlier entries, such as the index of set-offs. So a conversion
//! keeps only the head, and [`TrustlineRecord::rebuild_state`] computes the state from the log.

use serde::Deserialize;

use crate::{
    Amount, BackdatedInvoices, ClockProof, Consent, Date, Head, ItemId, KeyReplacement, Position, Profile, PublicKey,
    Queue, RefusedProposal, Replay, Reserve, RowChanges, SetOffTerms, Share, Side, SignedHead, StoredEntry, Terms,
    Time, TrustlineId, TrustlineRecord, TrustlineState, UncoveredAnnouncement,
};

type OldParty = (Profile, Terms, SetOffTerms, Option<Consent>, bool, Date, Amount, u8);
type OldReservation = (u64, Time, Side, Reserve);
type OldQueue = (Queue, Position, Vec<(Position, Option<OldRow>)>);
type OldItems = ([i128; 2], [i128; 2], Option<Time>, Vec<OldQueue>);
/// The fields of a state between its head and its key replacements.
type OldState = (Time, u64, Amount, Amount, [OldParty; 2], Vec<OldReservation>, OldItems, Option<[Amount; 2]>);

#[derive(Debug, Deserialize)]
#[expect(dead_code, reason = "the rows are only skipped")]
enum OldRow {
    Item(ItemId, Side, Amount, bool, bool, Vec<Share>),
    Hold(Vec<ItemId>),
    Credited(Amount),
}

/// A [`TrustlineRecord`] as format 2 stored it.
#[derive(Debug, Deserialize)]
pub struct TrustlineRecordV2 {
    peer_key: PublicKey,
    dial_address: Option<String>,
    head: Head,
    _state: OldState,
    peer_head: Option<SignedHead>,
}

/// A [`TrustlineRecord`] as format 3 stored it.
#[derive(Debug, Deserialize)]
pub struct TrustlineRecordV3 {
    peer_key: PublicKey,
    dial_address: Option<String>,
    head: Head,
    _state: (OldState, Vec<KeyReplacement>),
    peer_head: Option<SignedHead>,
    ledger_version: u16,
    clock_proof: Option<ClockProof>,
    uncovered_announcements: Box<[UncoveredAnnouncement]>,
}

/// A [`TrustlineRecord`] as format 4 stored it.
#[derive(Debug, Deserialize)]
pub struct TrustlineRecordV4(TrustlineRecordV3, Vec<BackdatedInvoices>);

/// A [`TrustlineRecord`] as format 5 stored it.
#[derive(Debug, Deserialize)]
pub struct TrustlineRecordV5(TrustlineRecordV4, Vec<RefusedProposal>);

impl From<TrustlineRecordV2> for TrustlineRecord {
    fn from(TrustlineRecordV2 { peer_key, dial_address, head, peer_head, .. }: TrustlineRecordV2) -> Self {
        Self::from_head(peer_key, dial_address, head, peer_head)
    }
}

impl From<TrustlineRecordV3> for TrustlineRecord {
    fn from(record: TrustlineRecordV3) -> Self {
        Self {
            ledger_version: record.ledger_version,
            clock_proof: record.clock_proof,
            uncovered_announcements: record.uncovered_announcements,
            ..Self::from_head(record.peer_key, record.dial_address, record.head, record.peer_head)
        }
    }
}

impl From<TrustlineRecordV4> for TrustlineRecord {
    fn from(TrustlineRecordV4(record, backdated_invoices): TrustlineRecordV4) -> Self {
        Self { backdated_invoices, ..record.into() }
    }
}

impl From<TrustlineRecordV5> for TrustlineRecord {
    fn from(TrustlineRecordV5(record, refused_proposals): TrustlineRecordV5) -> Self {
        Self { refused_proposals, ..record.into() }
    }
}

impl TrustlineRecord {
    /// Returns a record whose state has only its `head`, until [`Self::rebuild_state`].
    pub fn from_head(
        peer_key: PublicKey,
        dial_address: Option<String>,
        head: Head,
        peer_head: Option<SignedHead>,
    ) -> Self {
        let mut state = TrustlineState::new(TrustlineId([0; 16]));
        state.head = head;
        Self { dial_address, peer_head, ..Self::new(peer_key, state) }
    }

    /// Computes the state from `entries`, which lead from the first one to its head. Returns all of its rows, for a store
    /// that has none. With `now`, it also lists the announcements of a version 1 log that its upgrade will lower.
    pub fn rebuild_state(
        &mut self,
        entries: impl IntoIterator<Item = StoredEntry>,
        now: Option<Time>,
    ) -> Result<RowChanges, String> {
        // A store has no trustline ids. Only the hash of the first entry depends on the id, and that hash is stored.
        let (mut replay, head) = (Replay::new(TrustlineId([0; 16])), self.state.head);
        for stored in entries {
            replay.apply(&stored.entry).map_err(|rejection| format!("entry {}: {rejection}", stored.sequence))?;
            if stored.sequence == 1 {
                replay.state.head = stored.get_head();
            }
        }
        if head.entry_count > 0 && replay.state.head != head {
            return Err(format!("its entries do not lead to the hash of entry {}", head.entry_count));
        }
        if let Some(now) = now {
            self.uncovered_announcements = replay.list_uncovered_announcements(now);
        }
        self.state = replay.into_state();
        self.state.head = head;
        Ok(self.state.take_item_changes())
    }
}
