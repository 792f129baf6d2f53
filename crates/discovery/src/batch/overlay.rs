//! The links that carry floods. They are few, so one flood costs about three messages per node.
//!
//! Random links can miss the few trustlines between two groups of firms. Such a link is added once a plan crosses it from a
//! group without a hold.

use std::collections::BTreeSet;

use rand::seq::IteratorRandom;
use sinbrook_ledger::{LinkId, Time};

use crate::config::*;
use crate::{Context, DiscoveryMessage};

/// One node's part of the random subgraph that carries floods.
#[derive(Debug, Default)]
pub struct Overlay {
    /// The links to which either end has subscribed, and those to which only this node has.
    links: BTreeSet<LinkId>,
    subscriptions: BTreeSet<LinkId>,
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
        self.replace_subscription(now, link);
        self.links.insert(link);
    }

    fn replace_subscription(&mut self, now: Time, link: LinkId) {
        self.subscriptions.remove(&link);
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

    /// Sends `message` on each link of the overlay except `source`.
    pub fn flood_message(&self, context: &mut Context, source: Option<LinkId>, message: &DiscoveryMessage) {
        for &link in self.links.iter().filter(|&&link| Some(link) != source) {
            context.send_message(link, message.clone());
        }
    }
}
