//! The length that each log is known to have had, in `entry-counts.json`.
//!
//! The file is apart from the ledger and from backups, so it shows whether the ledger was replaced by an older one. That
//! lets a node export a past period while a peer is absent. Losing the file only makes such exports wait for the peer.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Mutex, PoisonError};

use serde::{Deserialize, Serialize};
use sinbrook_protocol::node::TrustlineView;
use sinbrook_protocol::{Node, TrustlineId};

use crate::files::{FileError, read_text_file, write_private_file};

const FILE_NAME: &str = "entry-counts.json";

type Counts = BTreeMap<TrustlineId, Count>;

/// The length of one log when it was last compared with the peer's.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(untagged)]
enum Count {
    Latest(u64),
    /// The file may be as old as the backup that was restored beside it, so the log may have been longer.
    Restored {
        at_least: u64,
    },
}

impl Count {
    fn get_minimum(self) -> u64 {
        let (Self::Latest(count) | Self::Restored { at_least: count }) = self;
        count
    }
}

/// The file of one run of a node.
pub(crate) struct EntryCounts {
    /// Held while the file is written.
    data_directory: Mutex<Box<Path>>,
    /// The content at the start of the run.
    initial_counts: Counts,
}

impl EntryCounts {
    pub fn load(data_directory: &Path) -> Self {
        let text = read_text_file(&data_directory.join(FILE_NAME)).unwrap_or_default();
        let initial_counts = serde_json::from_str(&text).unwrap_or_default();
        Self { data_directory: Mutex::new(data_directory.into()), initial_counts }
    }

    /// Returns whether an earlier run has recorded counts, which this run must keep up to date.
    pub fn has_initial_counts(&self) -> bool {
        !self.initial_counts.is_empty()
    }

    /// Returns whether `trustline` has every entry that it had when it was last compared with the peer's log.
    pub fn has_known_entries(&self, trustline: &TrustlineView<'_>) -> bool {
        let entry_count = trustline.record.state.head.entry_count;
        matches!(self.initial_counts.get(&trustline.id), Some(&Count::Latest(count)) if count <= entry_count)
    }

    /// Returns how many entries `trustline` is known to have had that neither end had at their first comparison.
    pub fn count_lost_entries(&self, trustline: &TrustlineView<'_>) -> u64 {
        let counts = self.initial_counts.get(&trustline.id).zip(trustline.caught_up_count);
        counts.map_or(0, |(known_count, caught_up_count)| known_count.get_minimum().saturating_sub(caught_up_count))
    }

    /// Returns the length of each log that has been compared with the peer's in this run.
    pub fn collect_counts(node: &Node) -> Vec<(TrustlineId, u64)> {
        let trustlines = node.iter_links().map(|link| node.get_trustline(link)).filter(|view| view.has_caught_up);
        trustlines.map(|view| (view.id, view.record.state.head.entry_count)).collect()
    }

    /// Keeps any counts in `data_directory` from confirming the logs of a backup. They still show lost entries.
    pub fn mark_restored(data_directory: &Path) -> Result<(), FileError> {
        let mut file = Self::load(data_directory);
        file.initial_counts.values_mut().for_each(|count| *count = Count::Restored { at_least: count.get_minimum() });
        if file.has_initial_counts() { file.save(Vec::new()) } else { Ok(()) }
    }

    /// Writes the file with `new_counts`. Other trustlines keep their count. It blocks.
    pub fn save(&self, new_counts: Vec<(TrustlineId, u64)>) -> Result<(), FileError> {
        let mut counts = self.initial_counts.clone();
        counts.extend(new_counts.into_iter().map(|(id, count)| (id, Count::Latest(count))));
        let text = serde_json::to_string(&counts).expect("every map key is a string");
        write_private_file(&self.data_directory.lock().unwrap_or_else(PoisonError::into_inner), FILE_NAME, &text)
    }
}
