//! The state machine of one firm's node.
//!
//! A driver repeats one turn: pass every ready input to a `handle_*` or `submit_*` method, call [`Node::advance`]
//! once, drain [`Node::poll_output`], start [`Node::poll_write`] if it yields a batch, and sleep until the next input
//! or [`Node::poll_timeout`]. It reads `now` after it has received the input that it passes.
//!
//! The node withholds every frame and reply until the writes that it depends on are durable.

#![allow(unused_variables, dead_code)]

mod types;

pub use types::*;

use crate::discovery::Discovery;
use crate::storage::{Archive, Snapshot, WriteBatch};
use crate::trustline::{Document, SignedHead};
use crate::wire::Frame;
use crate::{LinkId, PublicKey, Signer, Time, TrustlineId};

/// One firm's node, without IO.
pub struct Node {}

impl Node {
    /// Restores a node from `snapshot`. Every trustline starts disconnected and stale.
    pub fn new(
        now: Time,
        options: NodeOptions,
        signer: Box<dyn Signer>,
        archive: Box<dyn Archive>,
        snapshot: Snapshot,
    ) -> Self {
        unimplemented!()
    }

    /// Sets the wall clock minus the protocol clock, in microseconds. Only booking times use it.
    pub fn set_wall_clock_offset(&mut self, microseconds: i64) {}

    /// Switches this node's part in clearing. Lifts that have started still finish.
    pub fn set_clearing(&mut self, now: Time, is_enabled: bool) {}

    /// Returns the trustline with `peer_key`, which it creates with an empty log if there is none. A `dial_address`
    /// replaces the stored one. The caller then submits an `Open` document.
    pub fn add_trustline(&mut self, peer_key: PublicKey, dial_address: Option<String>) -> LinkId {
        unimplemented!()
    }

    /// Returns the trustline with an authenticated `peer_key`. If there is none, but `credential` is this node's own
    /// signature on that trustline, the disk has lost it and it is created again. `None` means a stranger.
    ///
    /// A peer's credential is the `peer_head` of its own [`TrustlineRecord`](crate::storage::TrustlineRecord).
    pub fn admit_peer(&mut self, peer_key: PublicKey, credential: Option<&SignedHead>) -> Option<LinkId> {
        unimplemented!()
    }

    /// Starts a new connection on `link`, which fences the previous one: the driver passes no more of its frames.
    ///
    /// Outputs for `link` that were not polled yet are discarded. `is_remote` means that the peer is on another host.
    pub fn handle_connected(&mut self, now: Time, link: LinkId, is_remote: bool) {}

    /// Ends the current connection of `link`, if there is one.
    pub fn handle_disconnected(&mut self, now: Time, link: LinkId) {}

    /// Takes the next frame of the current connection of `link`.
    pub fn handle_frame(&mut self, now: Time, link: LinkId, frame: Frame) {}

    /// Issues `document` on `link`. Exactly one [`Output::Reply`] with `request` follows, within about 2 s.
    pub fn submit_document(&mut self, now: Time, request: RequestId, link: LinkId, document: Document) {}

    /// Asks for an [`Output::Barrier`] once everything that the getters show now is durable at this end.
    ///
    /// A driver shows a getter's result to a user only after it. With `is_flush`, the barrier also waits until the
    /// store's trustline records show it.
    pub fn submit_barrier(&mut self, request: RequestId, is_flush: bool) {}

    /// Takes the news that the batch from [`Node::poll_write`] is durable.
    pub fn handle_write_done(&mut self, now: Time) {}

    /// Does the work that inputs and timers have made due, and assembles one frame for each link.
    pub fn advance(&mut self, now: Time) {}

    /// Returns the next output.
    pub fn poll_output(&mut self) -> Option<Output> {
        None
    }

    /// Returns the next transaction. It is `None` while one is in flight, during which the next one fills.
    pub fn poll_write(&mut self) -> Option<WriteBatch> {
        None
    }

    /// Returns when [`Node::advance`] is due without further input. It is `None` for an idle node.
    pub fn poll_timeout(&self) -> Option<Time> {
        None
    }

    /// Returns the number of trustlines. Every [`LinkId`] below it is valid.
    pub fn get_link_count(&self) -> usize {
        0
    }

    /// Returns the link of a trustline.
    pub fn find_link(&self, trustline: TrustlineId) -> Option<LinkId> {
        None
    }

    /// Returns the current view of a trustline.
    pub fn get_trustline(&self, link: LinkId) -> TrustlineView<'_> {
        unimplemented!()
    }

    /// Returns the documents of `link` that are not saved yet, in order.
    pub fn get_pending_documents(&self, link: LinkId) -> impl Iterator<Item = &Document> {
        std::iter::empty()
    }

    /// Returns whether clearing is on at this node.
    pub fn is_clearing_enabled(&self) -> bool {
        false
    }

    /// Returns the counters of this run.
    pub fn get_statistics(&self) -> &Statistics {
        unimplemented!()
    }

    /// Returns the state of loop detection, for inspection.
    pub fn get_discovery(&self) -> &Discovery {
        unimplemented!()
    }
}
