//! The links that carry floods. They are few, so one flood costs about three messages per node. A heartbeat costs one, because it
//! takes only the spanning tree on which the last other batch has first reached each node.
//!
//! Random links can miss the few trustlines between two groups of firms. Such a link is added once a plan crosses it from a
//! group without a hold.

use std::collections::BTreeSet;

use rand::seq::IteratorRandom;
use sinbrook_ledger::{LinkId, Time};

use crate::config::*;
use crate::{BatchKind, Context, DiscoveryMessage};

/// One node's part of the random subgraph that carries floods.
#[derive(Debug, Default)]
pub struct Overlay {
    /// The links to which either end has subscribed, and those to which only this node has.
    links: BTreeSet<LinkId>,
    subscriptions: BTreeSet<LinkId>,
    /// Those of `links` whose ends have both had a batch from elsewhere, so that heartbeats skip them.
    pub redundant_links: BTreeSet<LinkId>,
    /// When the node subscribes to further links.
    pub subscribe_at: Option<Time>,
}

impl Overlay {
    /// Takes a link that has come up or gone down.
    pub fn handle_link_change(&mut self, now: Time, link: LinkId) {
        self.links.remove(&link);
        self.replace_subscription(now, link);
    }

    /// Takes the subscription of the peer on `link`. The node's own subscription to it then adds nothing, and a hub would
    /// spend both on its leaves.
    pub fn handle_subscription(&mut self, now: Time, link: LinkId) {
        if !self.redundant_links.remove(&link) {
            self.replace_subscription(now, link);
            self.links.insert(link);
        }
    }

    fn replace_subscription(&mut self, now: Time, link: LinkId) {
        self.subscriptions.remove(&link);
        self.redundant_links.remove(&link);
        if self.subscriptions.len() < SUBSCRIPTION_COUNT {
            self.subscribe_at.get_or_insert(now + LINK_UP_DELAY);
        }
    }

    /// Subscribes to random further links until the node has [`SUBSCRIPTION_COUNT`].
    pub fn add_subscriptions(&mut self, context: &mut Context) {
        self.subscribe_at = None;
        let candidates = context.planner.iter_links().filter(|link| !self.links.contains(link));
        for link in candidates.sample(&mut context.random, SUBSCRIPTION_COUNT - self.subscriptions.len()) {
            self.subscriptions.insert(link);
            self.add_link(context, link);
        }
    }

    /// Makes `link` carry floods for the rest of its epoch.
    pub fn add_link(&mut self, context: &mut Context, link: LinkId) {
        if self.links.insert(link) {
            context.send_message(link, DiscoveryMessage::Subscribe);
        }
    }

    /// Takes a batch that has arrived on `link` after the node has joined it.
    pub fn handle_duplicate(&mut self, link: LinkId) {
        self.redundant_links.extend(self.links.get(&link));
    }

    /// Subscribes to the redundant links again, because the tree may have lost a node.
    pub fn restore_redundant_links(&mut self, context: &mut Context) {
        for link in std::mem::take(&mut self.redundant_links) {
            context.send_message(link, DiscoveryMessage::Subscribe);
        }
    }

    /// Sends `message` on each link of the overlay except `source`, or a heartbeat on each link of the tree.
    pub fn flood_message(&self, context: &mut Context, source: Option<LinkId>, message: &DiscoveryMessage) {
        let is_heartbeat = matches!(message, DiscoveryMessage::Batch(batch) if batch.kind == BatchKind::Heartbeat);
        let is_skipped = |link| Some(link) == source || (is_heartbeat && self.redundant_links.contains(&link));
        for &link in self.links.iter().filter(|&&link| !is_skipped(link)) {
            context.send_message(link, message.clone());
        }
    }
}
