//! `peers.txt`: on each line a peer's key and a JSON record. A later line replaces an earlier one.
//!
//! An old or empty ledger lacks trustlines. With this list the node still knows them, so it queues their documents
//! instead of refusing them, and dials their peers. The list is only a hint: a peer that dials restores its trustline
//! without it. So appends are not synced, and a damaged line is skipped.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use sinbrook_protocol::{PublicKey, Time};

use crate::address::{AddressAnnouncement, validate_dial_address};
use crate::config::PEER_LIST_FILE_NAME;
use crate::files::{FileError, attach_path, build_private_options, write_private_file};

/// The file is rewritten when it has more lines than this for each peer.
const MAX_LINES_PER_PEER: usize = 16;

/// What a node keeps about one peer across restarts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerRecord {
    /// The address from the user or from an invitation.
    pub given_address: Option<String>,
    /// The peer's last announcement.
    pub announcement: AddressAnnouncement,
    /// The last addresses at which it has relayed before its current one, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_addresses: Vec<String>,
    /// The start of the current outage.
    pub disconnected_at: Option<Time>,
}

/// The file and its content.
pub struct PeerList {
    data_directory: PathBuf,
    records: BTreeMap<PublicKey, PeerRecord>,
    /// `None` if the last line may be incomplete, so that the next change must rewrite the file.
    line_count: Option<usize>,
}

impl PeerList {
    /// Reads the list in `data_directory`. A missing file is an empty list.
    pub fn load(data_directory: &Path) -> Self {
        let bytes = fs::read(data_directory.join(PEER_LIST_FILE_NAME)).unwrap_or_default();
        let text = String::from_utf8_lossy(&bytes);
        let mut records = BTreeMap::new();
        records.extend(text.lines().filter_map(parse_line));
        let line_count = (text.is_empty() || text.ends_with('\n')).then(|| text.lines().count());
        Self { data_directory: data_directory.into(), records, line_count }
    }

    /// Returns the record of each peer.
    pub fn get_records(&self) -> &BTreeMap<PublicKey, PeerRecord> {
        &self.records
    }

    /// Returns the content of a file with one line for each peer.
    pub fn to_text(&self) -> String {
        self.records.iter().map(format_line).collect()
    }

    /// Applies `change` to the record of `peer_key`, which it creates if there is none. Returns the old record.
    pub fn update_record(&mut self, peer_key: PublicKey, change: impl FnOnce(&mut PeerRecord)) -> Option<PeerRecord> {
        let old_record = self.records.get(&peer_key).cloned();
        change(self.records.entry(peer_key).or_default());
        if old_record.as_ref() != self.records.get(&peer_key)
            && let Err(error) = self.write_record(peer_key)
        {
            tracing::warn!("cannot update the list of peers: {error}");
        }
        old_record
    }

    fn write_record(&mut self, peer_key: PublicKey) -> Result<(), FileError> {
        if let Some(line_count) =
            self.line_count.take().filter(|&count| count < MAX_LINES_PER_PEER * self.records.len())
        {
            let path = self.data_directory.join(PEER_LIST_FILE_NAME);
            let line = format_line((&peer_key, &self.records[&peer_key]));
            let file = build_private_options().append(true).open(&path);
            file.and_then(|mut file| file.write_all(line.as_bytes())).map_err(attach_path(&path))?;
            self.line_count = Some(line_count + 1);
        } else {
            write_private_file(&self.data_directory, PEER_LIST_FILE_NAME, &self.to_text())?;
            self.line_count = Some(self.records.len());
        }
        Ok(())
    }
}

fn format_line((peer_key, record): (&PublicKey, &PeerRecord)) -> String {
    format!("{peer_key} {}\n", serde_json::to_string(record).expect("a record has no map"))
}

/// In format 1, only an optional address follows the key.
fn parse_line(line: &str) -> Option<(PublicKey, PeerRecord)> {
    let (peer_key, text) = line.split_once(' ')?;
    let record = match text {
        "" => PeerRecord::default(),
        _ if text.starts_with('{') => serde_json::from_str(text).ok()?,
        _ => PeerRecord { given_address: validate_dial_address(text).ok().map(|()| text.into()), ..Default::default() },
    };
    Some((peer_key.parse().ok()?, record))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_format_1_skips_a_torn_line_and_stays_bounded() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(PEER_LIST_FILE_NAME);
        let [first, second] = [[1; 32], [2; 32]].map(PublicKey);
        fs::write(&path, format!("{first} 127.0.0.1:2000\n{second} \n{first} {{\"given_address\":\"127.0")).unwrap();
        let mut list = PeerList::load(directory.path());
        assert_eq!(list.get_records()[&first].given_address.as_deref(), Some("127.0.0.1:2000"));
        assert_eq!(list.get_records()[&second], PeerRecord::default());

        for time in 0..100 {
            list.update_record(second, |record| record.disconnected_at = Some(Time(time)));
            assert_eq!(PeerList::load(directory.path()).get_records(), list.get_records());
            assert!(fs::read_to_string(&path).unwrap().lines().count() <= 2 * MAX_LINES_PER_PEER);
        }
    }
}
