//! What happens at a host, and in which order.

use std::cmp::Ordering;
use std::time::Duration;

use sinbrook_protocol::ledger::{KeyPolicy, SignedHead};
use sinbrook_protocol::node::{DuplicateProof, InstanceId};
use sinbrook_protocol::wire::{Frame, Message};
use sinbrook_protocol::{Time, TrustlineId};

use super::fault::{CrashKind, Lie};

/// The time of something that is not scheduled.
pub(super) const NEVER: Time = Time(i64::MAX);

/// Packets with the firms that they are for.
pub(super) type Packets = Vec<(u32, Event)>;

/// An input of one host. Events are ordered by values that do not depend on the number of threads.
pub(super) struct Event {
    pub time: Time,
    /// The firm that created the event.
    pub source: u32,
    /// The number of events that `source` had created before.
    pub sequence: u64,
    pub input: Input,
}

pub(super) enum Input {
    /// A packet arrives from the neighbour in `slot`.
    Packet {
        slot: u32,
        connection: ConnectionId,
        payload: Payload,
    },
    /// The node gets these messages as if the neighbour in this slot had sent them.
    Inject(u32, Vec<Message>),
    /// It is time to dial the neighbour in this slot again.
    Redial(u32),
    /// The connection with the neighbour in this slot breaks.
    Reset(u32),
    /// A client sends the submission with this index.
    Submit(usize),
    /// The write with this number is durable.
    WriteDone(u64),
    SetClearing(bool),
    /// The owner ends restored mode.
    ConfirmRestore,
    SetKeyPolicy(TrustlineId, Box<KeyPolicy>),
    SetLie(Option<Lie>),
    SetSyncTime(Duration),
    StepWallClock(i64),
    Pause(Duration),
    Freeze(Duration),
    Shutdown(Duration),
    Crash(CrashKind, Duration),
    Restart,
}

/// The time of a dial and the firm that dialled. Both ends keep the connection with the highest value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ConnectionId(pub Time, pub u32);

pub(super) enum Payload {
    Dial(InstanceId, Option<Box<SignedHead>>),
    Accept(InstanceId),
    Refuse(Box<DuplicateProof>),
    Frame(Frame),
    SignedHeadProof(Box<SignedHead>),
    Close,
}

impl Ord for Event {
    /// The earliest event is the greatest, so that a `BinaryHeap` yields it first.
    fn cmp(&self, other: &Self) -> Ordering {
        (other.time, other.source, other.sequence).cmp(&(self.time, self.source, self.sequence))
    }
}

impl PartialOrd for Event {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Event {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Event {}
