//! Sinbrook's protocols as a state machine without IO, clock, threads or global random numbers.
//!
//! [`Node`] is the entry point. It takes inputs through `handle_*` methods and hands out frames, replies and writes
//! through `poll_*` methods. The node process and the simulator drive the same code.
//!
//! - [`trustline`]: the hash-chained log that two firms share, and its replication.
//! - [`discovery`]: soft state that finds debt cycles.
//! - [`lift`]: the hash-locked commit that cancels one cycle.
//! - [`wire`] and [`storage`]: what a node sends and what it writes.

pub mod amount;
mod connection;
pub mod discovery;
mod effects;
pub mod identity;
pub mod lift;
pub mod node;
pub mod storage;
pub mod time;
pub mod trustline;
pub mod wire;

pub use amount::Amount;
pub use identity::{Digest, Identity, LinkId, PublicKey, Signature, Signer, TrustlineId};
pub use node::Node;
pub use time::{Date, Time};
