//! The order in which links get their next message.

use std::collections::BTreeSet;

use sinbrook_ledger::LinkId;

/// The links that are owed a message. A message is built when its turn comes, so all changes until then merge.
#[derive(Debug, Default)]
pub struct Outbox {
    pushes: BTreeSet<LinkId>,
    announcements: BTreeSet<LinkId>,
    /// The link after the last one that got an announcement.
    cursor: u32,
}

impl Outbox {
    pub fn add_push(&mut self, link: LinkId) {
        self.pushes.insert(link);
    }

    pub fn add_announcement(&mut self, link: LinkId) {
        self.announcements.insert(link);
    }

    pub fn is_empty(&self) -> bool {
        self.pushes.is_empty() && self.announcements.is_empty()
    }

    /// Returns the next link: pushes first, then announcements in round-robin order.
    pub fn pop_link(&mut self) -> Option<LinkId> {
        let link = self.pushes.pop_first().or_else(|| {
            let link = *self.announcements.range(LinkId(self.cursor)..).next().or(self.announcements.first())?;
            self.cursor = link.0 + 1;
            Some(link)
        })?;
        self.announcements.remove(&link);
        Some(link)
    }
}
