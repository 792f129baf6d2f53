//! Hints, with which a walk looks a few hops ahead for its own path. They halve the length of loops.

use std::collections::BTreeMap;

use rand::RngExt;
use sinbrook_ledger::LinkId;

use crate::config::*;
use crate::{Context, DiscoveryMessage, Hint, Magnitude, Tag};

/// A node's tag, and the tags that it can reach.
#[derive(Debug, Default)]
pub struct Hints {
    tag: Option<Tag>,
    /// The last hints of each debtor, nearest first.
    pub by_link: BTreeMap<LinkId, Vec<Hint>>,
    /// The index of the last link on which this node sent hints.
    last_index: u32,
}

impl Hints {
    pub fn get_tag(&mut self, context: &mut Context) -> Tag {
        *self.tag.get_or_insert_with(|| context.random.random())
    }

    /// Returns the one of `links` that leads to one of `tags` in the fewest hops.
    pub fn find_link(&self, links: impl Iterator<Item = LinkId>, tags: &[Tag]) -> Option<LinkId> {
        let find_distance = |link| {
            let hint = self.by_link.get(&link)?.iter().find(|hint| tags.contains(&hint.tag))?;
            Some((hint.distance, link))
        };
        links.take(MAX_HINTED_LINK_COUNT).filter_map(find_distance).min().map(|(_, link)| link)
    }

    /// Sends the nearest tags behind `links` to the next creditor whose edge has `min_capacity`, except on `upstream`.
    pub fn send_hints(
        &mut self,
        context: &mut Context,
        links: impl Iterator<Item = LinkId>,
        min_capacity: Magnitude,
        upstream: Option<LinkId>,
    ) {
        let link_count = context.planner.get_link_count() as u32;
        let mut candidates = (0..link_count.min(MAX_LIST_LENGTH as u32)).map(|_| {
            self.last_index = (self.last_index + 1) % link_count;
            LinkId(self.last_index)
        });
        let has_capacity = |link| Magnitude::from_amount(context.planner.get_outflow(link)) >= min_capacity;
        let Some(link) = candidates.find(|&link| Some(link) != upstream && has_capacity(link)) else { return };
        let mut hints = vec![Hint { distance: 0, tag: self.get_tag(context) }];
        let received = links.take(MAX_HINTED_LINK_COUNT).filter_map(|link| self.by_link.get(&link)).flatten();
        hints.extend(received.map(|hint| Hint { distance: hint.distance.saturating_add(1), ..*hint }));
        hints.sort_by_key(|hint| hint.distance);
        context.send_message(link, DiscoveryMessage::Hints(hints[..hints.len().min(MAX_LIST_LENGTH)].to_vec()));
    }
}
