//! The links that carry floods. They are few, so one flood costs about three messages per node.
//!
//! Random links can miss the few trustlines between two groups of firms. So each other link is *unverified* until it has
//! carried one heartbeat, and again after each invoice. If that is new to the peer, the link stays in the overlay.

use std::collections::BTreeSet;

use rand::seq::IteratorRandom;
use sinbrook_ledger::{Amount, LinkId, Time};

use crate::config::*;
use crate::{Context, DiscoveryMessage};

/// One node's part of the random subgraph that carries floods.
#[derive(Debug, Default)]
pub struct Overlay {
    /// The links to which either end has subscribed, and those to which only this node has.
    links: BTreeSet<LinkId>,
    subscriptions: BTreeSet<LinkId>,
    pub unverified_links: BTreeSet<LinkId>,
    /// Whether the node has flooded a heartbeat.
    pub has_flooded: bool,
    /// When the node subscribes to further links.
    pub subscribe_at: Option<Time>,
}

impl Overlay {
    /// Takes a link that has come up or gone down.
    pub fn handle_link_change(&mut self, now: Time, link: LinkId) {
        self.links.remove(&link);
        self.unverified_links.remove(&link);
        self.replace_subscription(now, link);
    }

    /// Takes the subscription of the peer on `link`, and returns whether the link is new. The node's own subscription to it
    /// then adds nothing, and a hub would spend both on its leaves.
    pub fn handle_subscription(&mut self, now: Time, link: LinkId) -> bool {
        self.replace_subscription(now, link);
        self.links.insert(link)
    }

    fn replace_subscription(&mut self, now: Time, link: LinkId) {
        self.subscriptions.remove(&link);
        if self.subscriptions.len() < SUBSCRIPTION_COUNT {
            self.subscribe_at.get_or_insert(now + MIN_FLOOD_TIME);
        }
    }

    /// Makes `link` carry the next heartbeat, unless it carries all.
    pub fn add_unverified_link(&mut self, link: LinkId) {
        if !self.links.contains(&link) {
            self.unverified_links.insert(link);
        }
    }

    /// Subscribes to `link`, unless it already carries floods.
    pub fn subscribe_link(&mut self, context: &mut Context, link: LinkId) {
        if self.links.insert(link) {
            context.send_message(link, DiscoveryMessage::Subscribe);
        }
    }

    /// Subscribes to random further links until the node has [`SUBSCRIPTION_COUNT`], and returns the new ones.
    pub fn add_subscriptions(&mut self, context: &mut Context) -> Vec<LinkId> {
        self.subscribe_at = None;
        let candidates = context.planner.iter_links().filter(|link| !self.links.contains(link));
        let links = candidates.sample(&mut context.random, SUBSCRIPTION_COUNT - self.subscriptions.len());
        links.iter().for_each(|&link| self.subscribe_link(context, link));
        self.subscriptions.extend(&links);
        links
    }

    /// Sends `message` on each link of the overlay except `source`.
    pub fn flood_message(&self, context: &mut Context, source: Option<LinkId>, message: &DiscoveryMessage) {
        for &link in self.links.iter().filter(|&&link| Some(link) != source) {
            context.send_message(link, message.clone());
        }
    }

    /// Sends `message` on some random links with debt outside the overlay, except `source`.
    pub fn gossip_message(&self, context: &mut Context, source: Option<LinkId>, message: &DiscoveryMessage) {
        let Context { planner, random, .. } = context;
        let is_candidate = |link: &LinkId| !self.links.contains(link) && planner.get_debt(*link) > Amount::ZERO;
        let candidates = planner.iter_links().filter(|&link| Some(link) != source).filter(is_candidate);
        for link in candidates.sample(random, SUBSCRIPTION_COUNT) {
            context.send_message(link, message.clone());
        }
    }

    /// Floods `heartbeat`, also on the unverified links. After the node's first one, those are all other links.
    pub fn flood_heartbeat(&mut self, context: &mut Context, source: Option<LinkId>, heartbeat: &DiscoveryMessage) {
        self.flood_message(context, source, heartbeat);
        // On a busy host they would delay invoices, and win the race against the overlay so often that it would double.
        if !context.congestion.is_busy() {
            let links = std::mem::take(&mut self.unverified_links);
            links.difference(&self.links).for_each(|&link| context.send_message(link, heartbeat.clone()));
        }
        if !std::mem::replace(&mut self.has_flooded, true) {
            context.planner.iter_links().for_each(|link| self.add_unverified_link(link));
        }
    }
}
