//! The form of an entry within a block. Those of lifts omit what follows from the others, and keep their exact bytes.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use sinbrook_protocol::identity::{Authenticator, LiftId, Secret};
use sinbrook_protocol::ledger::{Entry, EntryRules, Operation, Origin, Outcome, Reserve, Settle, Verdict};
use sinbrook_protocol::{Time, wire};

/// One entry. Its `delay` and the nonce of its `origin` are differences from the [`Base`].
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum PackedEntry {
    /// The bytes of any entry.
    Plain(#[serde(with = "serde_bytes")] Vec<u8>),
    /// A reservation, with the bytes of its [`Reserve`] that follow the hash lock.
    Reserve { delay: i64, rules: EntryRules, origin: Origin, lock: Lock, fields: Box<[u8]> },
    /// A settlement that both ends have committed without a delay.
    Commit { delay: i64, rules: EntryRules, secret: [u8; 32], consent: [u8; 16] },
}

/// The hash lock of a reservation.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Lock {
    Stored([u8; 32]),
    /// The hash of the secret of the commit at this index of the block.
    Derived(usize),
}

/// The booking time and the nonce of the block's previous reservations and commits.
#[derive(Clone, Copy, Default)]
pub(super) struct Base {
    time: i64,
    nonce: u64,
}

fn build_commit(secret: Secret, consent: Authenticator) -> Settle {
    let (outcome, follower_verdict) = (Outcome::Committed(secret), Verdict::Commit(secret));
    Settle { lift_id: secret.get_lift_id(), outcome, follower_verdict, consent }
}

/// Adds `entry`, whose encoding is `bytes`, to the `block` that has led to `base`, and advances `base`.
pub(super) fn pack_entry(block: &mut Vec<PackedEntry>, base: &mut Base, entry: &Entry, bytes: &[u8]) {
    let (delay, rules, mut origin) = (entry.booked_at.0.wrapping_sub(base.time), entry.rules, entry.origin);
    let packed = match entry.operation {
        Operation::Reserve(reserve) => {
            if let Origin::Follower { nonce, .. } = &mut origin {
                *nonce = nonce.wrapping_sub(std::mem::replace(&mut base.nonce, *nonce));
            }
            let fields = wire::encode(&reserve)[wire::encode(&reserve.lift_id).len()..].into();
            PackedEntry::Reserve { delay, rules, origin, lock: Lock::Stored(reserve.lift_id.0), fields }
        }
        Operation::Settle(settle @ Settle { outcome: Outcome::Committed(secret), consent, .. })
            if origin == Origin::Sequencer && settle == build_commit(secret, consent) =>
        {
            let index = block.len();
            for packed in block.iter_mut() {
                if let PackedEntry::Reserve { lock, .. } = packed
                    && *lock == Lock::Stored(settle.lift_id.0)
                {
                    *lock = Lock::Derived(index);
                }
            }
            PackedEntry::Commit { delay, rules, secret: secret.0, consent: consent.0 }
        }
        _ => return block.push(PackedEntry::Plain(bytes.into())),
    };
    base.time = entry.booked_at.0;
    block.push(packed);
}

/// Returns the encoding of the entry at `index` of `block`, and advances its `base`. It is `None` if `block` is malformed.
pub(super) fn unpack_entry<'a>(block: &'a [PackedEntry], base: &mut Base, index: usize) -> Option<Cow<'a, [u8]>> {
    let (delay, rules, origin, operation) = match *block.get(index)? {
        PackedEntry::Plain(ref bytes) => return Some(bytes.into()),
        PackedEntry::Reserve { delay, rules, mut origin, lock, ref fields } => {
            if let Origin::Follower { nonce, .. } = &mut origin {
                base.nonce = base.nonce.wrapping_add(*nonce);
                *nonce = base.nonce;
            }
            let lift_id = match lock {
                Lock::Stored(bytes) => LiftId(bytes),
                Lock::Derived(index) => match block.get(index)? {
                    PackedEntry::Commit { secret, .. } => Secret(*secret).get_lift_id(),
                    _ => return None,
                },
            };
            let reserve: Reserve = wire::decode(&[&wire::encode(&lift_id), &fields[..]].concat()).ok()?;
            (delay, rules, origin, Operation::Reserve(reserve))
        }
        PackedEntry::Commit { delay, rules, secret, consent } => {
            (delay, rules, Origin::Sequencer, Operation::Settle(build_commit(Secret(secret), Authenticator(consent))))
        }
    };
    base.time = base.time.wrapping_add(delay);
    Some(wire::encode(&Entry { booked_at: Time(base.time), origin, rules, operation }).into())
}
