//! Sinbrook's protocols as a state machine without IO, clock, threads or global random numbers.
//!
//! [`Node`] is the entry point. It takes inputs through `handle_*` methods and hands out frames, replies and writes
//! through `poll_*` methods. The node process and the simulator drive the same code.
//!
//! - [`ledger`]: the hash-chained log that two firms share, and its replication.
//! - [`discovery`]: soft state that finds debt cycles.
//! - [`lift`]: the hash-locked commit that cancels one cycle.
//! - [`recovery`]: the encrypted record that a node stores with its partners.
//! - [`wire`] and [`storage`]: what a node sends and what it writes.

mod connection;
mod instance;
pub mod node;
pub mod recovery;
pub mod storage;
pub mod wire;

pub use node::Node;
pub use sinbrook_discovery as discovery;
pub use sinbrook_ledger as ledger;
pub use sinbrook_ledger::{
    Amount, Date, Digest, Identity, LinkId, PublicKey, Signature, Signer, Time, TrustlineId, amount, currency,
    identity, time,
};
pub use sinbrook_lift as lift;
