//! The documents of a plan, between its planning and their submission.

use std::collections::VecDeque;

use sinbrook_protocol::LinkId;
use sinbrook_protocol::ledger::Document;
use sinbrook_protocol::ledger::encoding::{decode, encode};

/// Yields the documents trustline by trustline. They stay encoded until then, which takes a fifth of the memory.
#[derive(Debug, Default)]
pub struct PlannedDocuments {
    encoded_groups: VecDeque<(LinkId, Vec<u8>)>,
    /// The rest of the group that has been decoded last.
    decoded_documents: VecDeque<(LinkId, Document)>,
    document_count: usize,
}

impl PlannedDocuments {
    pub(super) fn add_documents(&mut self, link: LinkId, documents: &[Document]) {
        self.encoded_groups.extend(documents.chunks(64).map(|group| (link, encode(group))));
        self.document_count += documents.len();
    }
}

impl Iterator for PlannedDocuments {
    type Item = (LinkId, Document);

    fn next(&mut self) -> Option<Self::Item> {
        if self.decoded_documents.is_empty() {
            let (link, bytes) = self.encoded_groups.pop_front()?;
            let documents: Vec<Document> = decode(&bytes).expect("the ledger's rules have accepted each document");
            self.decoded_documents.extend(documents.into_iter().map(|document| (link, document)));
        }
        self.document_count -= 1;
        self.decoded_documents.pop_front()
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.document_count, Some(self.document_count))
    }
}

impl ExactSizeIterator for PlannedDocuments {}
