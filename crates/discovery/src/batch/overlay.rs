//! The links that carry floods. They are few, so one flood costs about three messages per node.

use std::collections::BTreeSet;

use rand::seq::IteratorRandom;
use sinbrook_ledger::{LinkId, Time};

use crate::config::*;
use crate::{Context, DiscoveryMessage};

/// One node's part of the random subgraph that carries floods.
#[derive(Debug, Default)]
pub struct Overlay {
    /// The links to which either end has subscribed, and those to which this node has.
    links: BTreeSet<LinkId>,
    subscriptions: BTreeSet<LinkId>,
    /// When the node subscribes to further links.
    pub subscribe_at: Option<Time>,
}

impl Overlay {
    /// Takes a link that has come up or gone down.
    pub fn handle_link_change(&mut self, now: Time, link: LinkId) {
        self.links.remove(&link);
        self.subscriptions.remove(&link);
        if self.subscriptions.len() < SUBSCRIPTION_COUNT {
            self.subscribe_at.get_or_insert(now + MIN_FLOOD_TIME);
        }
    }

    /// Adds `link`, and returns whether it is new.
    pub fn add_link(&mut self, link: LinkId) -> bool {
        self.links.insert(link)
    }

    /// Subscribes to random links until the node has [`SUBSCRIPTION_COUNT`], and returns the new ones.
    pub fn add_subscriptions(&mut self, context: &mut Context) -> Vec<LinkId> {
        self.subscribe_at = None;
        let candidates = context.planner.iter_links().filter(|link| !self.subscriptions.contains(link));
        let links = candidates.sample(&mut context.random, SUBSCRIPTION_COUNT - self.subscriptions.len());
        links.iter().for_each(|&link| context.send_message(link, DiscoveryMessage::Subscribe));
        self.subscriptions.extend(&links);
        links
    }

    /// Sends `message` on each link of the overlay except `source`.
    pub fn flood_message(&self, context: &mut Context, source: Option<LinkId>, message: &DiscoveryMessage) {
        for &link in self.links.iter().filter(|&&link| Some(link) != source) {
            context.send_message(link, message.clone());
        }
    }
}
