//! What neighbours send each other.

use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use sinbrook_discovery::DiscoveryMessage;
pub use sinbrook_ledger::LedgerMessage;
pub use sinbrook_ledger::encoding::{DecodeError, decode, encode};
use sinbrook_ledger::{LiftId, Operation, Time};
pub use sinbrook_lift::Signal;

/// The largest encoded [`Frame`] that a node sends or accepts.
pub const MAX_FRAME_BYTES: usize = 4 << 20;

/// The most messages in a [`Frame`]. A message of one byte takes hundreds in memory, so the size alone is no bound.
pub const MAX_FRAME_MESSAGES: usize = 2048;

/// Everything that a node has for one neighbour at one moment. A connection delivers frames in order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Frame {
    /// The sender's protocol clock.
    pub sent_at: Time,
    /// The sender's lowest recent value of (its clock at arrival − `sent_at`) in microseconds. The two directions
    /// together bound the clock offset.
    pub min_transit: Option<i64>,
    /// The number of frames that the sender has received on this connection.
    pub received_count: u64,
    /// The sender expects a frame that acknowledges this one.
    pub needs_acknowledgement: bool,
    /// The messages, in order.
    #[serde(deserialize_with = "deserialize_messages")]
    pub messages: Vec<Message>,
}

/// One message of a [`Frame`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// Replication of the trustline's log.
    Ledger(LedgerMessage),
    /// The sender's current signal for a lift that is reserved on this trustline.
    Lift(LiftId, Signal),
    /// The sender's clearing switch. The first one on a connection also marks the end of the repeated lift signals.
    Clearing {
        /// How often the sender has switched clearing in this run. It is on if the count is odd.
        switch_count: u32,
        /// The receiver's count, as far as the sender knows it.
        peer_switch_count: Option<u32>,
    },
    /// Soft state of loop detection.
    Discovery(DiscoveryMessage),
    /// Asks for a [`Message::Pong`].
    Ping,
    /// Answers a [`Message::Ping`], after all writes that preceded it are durable.
    Pong,
}

impl From<LedgerMessage> for Message {
    fn from(message: LedgerMessage) -> Self {
        Self::Ledger(message)
    }
}

impl Message {
    /// Returns the name under which statistics count this message.
    pub fn get_kind(&self) -> &'static str {
        match self {
            Self::Ledger(message) => message.get_kind(),
            Self::Lift(..) => "lift",
            Self::Clearing { .. } => "clearing",
            Self::Discovery(message) => message.get_kind(),
            Self::Ping | Self::Pong => "ping",
        }
    }

    /// Returns whether the sender waits for a reaction, so that a silent peer must be noticed.
    pub(crate) fn needs_acknowledgement(&self) -> bool {
        match self {
            Self::Discovery(message) => message.needs_acknowledgement(),
            Self::Ledger(message) => message.needs_acknowledgement(),
            Self::Clearing { .. } | Self::Pong => false,
            _ => true,
        }
    }

    /// Returns an upper bound of the encoded size.
    pub(crate) fn get_size_bound(&self) -> usize {
        const FIXED_BYTES: usize = MAX_FRAME_BYTES / MAX_FRAME_MESSAGES;
        let get_operation_bound = |operation: &Operation| match operation {
            Operation::Document(document) => {
                FIXED_BYTES + document.get_named_invoices().iter().map(|number| number.len() + 2).sum::<usize>()
            }
            _ => FIXED_BYTES,
        };
        match self {
            Self::Ledger(LedgerMessage::Entries { entries, .. }) => {
                entries.iter().map(|entry| get_operation_bound(&entry.operation)).sum()
            }
            Self::Ledger(LedgerMessage::Propose { operation, .. }) => get_operation_bound(operation),
            _ => FIXED_BYTES,
        }
    }
}

/// Reads a sequence of messages, and stops at the first one beyond [`MAX_FRAME_MESSAGES`].
fn deserialize_messages<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Message>, D::Error> {
    struct MessagesVisitor;
    impl<'de> Visitor<'de> for MessagesVisitor {
        type Value = Vec<Message>;

        fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            write!(formatter, "at most {MAX_FRAME_MESSAGES} messages")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Self::Value, A::Error> {
            let mut messages = Vec::with_capacity(sequence.size_hint().unwrap_or(0).min(MAX_FRAME_MESSAGES));
            while let Some(message) = sequence.next_element()? {
                if messages.len() == MAX_FRAME_MESSAGES {
                    return Err(serde::de::Error::invalid_length(messages.len() + 1, &self));
                }
                messages.push(message);
            }
            Ok(messages)
        }
    }
    deserializer.deserialize_seq(MessagesVisitor)
}
