//! `peers.txt`: the key and address of each trustline's peer, one to a line.
//!
//! An old or empty ledger lacks trustlines. With this list the node still knows them, so it queues their documents
//! instead of refusing them, and dials their peers. The list is only a hint: a peer that dials restores its trustline
//! without it. So appends are not synced, and a damaged line is skipped.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use sinbrook_protocol::{LinkId, Node, PublicKey, TrustlineId};

use crate::files::{build_private_options, write_private_file};

/// The name of the list in a data directory.
pub const PEER_LIST_FILE_NAME: &str = "peers.txt";

/// The file, and how many of the node's links it has.
pub struct PeerList {
    path: PathBuf,
    link_count: usize,
}

impl PeerList {
    /// Adds the listed trustlines that `node` lacks, and brings the list up to date.
    pub fn restore(data_directory: &Path, node: &mut Node, own_key: PublicKey) -> Self {
        let path = data_directory.join(PEER_LIST_FILE_NAME);
        let text = fs::read_to_string(&path).unwrap_or_default();
        for mut fields in text.lines().map(str::split_whitespace) {
            if let Some(Ok(peer_key)) = fields.next().map(str::parse)
                && peer_key != own_key
                && node.find_link(TrustlineId::from_keys(own_key, peer_key)).is_none()
            {
                node.add_trustline(peer_key, fields.next().map(Into::into));
            }
        }
        let current_text = format_lines(node, 0);
        if current_text != text
            && let Err(error) = write_private_file(data_directory, PEER_LIST_FILE_NAME, &current_text)
        {
            tracing::warn!("cannot update the list of peers: {error}");
        }
        Self { path, link_count: node.get_link_count() }
    }

    /// Appends the trustlines that `node` has gained since the last call.
    pub fn append_new_peers(&mut self, node: &Node) {
        if self.link_count == node.get_link_count() {
            return;
        }
        let text = format_lines(node, std::mem::replace(&mut self.link_count, node.get_link_count()));
        let file = build_private_options().append(true).open(&self.path);
        if let Err(error) = file.and_then(|mut file| file.write_all(text.as_bytes())) {
            tracing::warn!("cannot append to {}: {error}", self.path.display());
        }
    }
}

fn format_lines(node: &Node, first_index: usize) -> String {
    let format_line = |index| {
        let trustline = node.get_trustline(LinkId(index as u32));
        format!("{} {}\n", trustline.record.peer_key, trustline.get_dial_address().unwrap_or_default())
    };
    (first_index..node.get_link_count()).map(format_line).collect()
}
