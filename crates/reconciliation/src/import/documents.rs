//! The documents of a plan, between its planning and their submission.

use std::collections::VecDeque;
use std::ops::Range;

use sinbrook_protocol::LinkId;
use sinbrook_protocol::ledger::encoding::{decode, encode};
use sinbrook_protocol::ledger::{Document, DocumentBody, ItemList};

#[derive(Debug)]
struct EncodedGroup {
    link: LinkId,
    /// The indexes of its documents in the plan.
    indexes: Range<usize>,
    /// It has or follows the document that confirms the invoices of its trustline.
    is_attesting: bool,
    bytes: Vec<u8>,
}

/// Yields the documents trustline by trustline. They stay encoded until then, which takes a fifth of the memory.
#[derive(Debug, Default)]
pub struct PlannedDocuments {
    encoded_groups: VecDeque<EncodedGroup>,
    /// The rest of the group that has been decoded last.
    decoded_documents: VecDeque<(LinkId, Document)>,
    document_count: usize,
}

impl PlannedDocuments {
    pub(super) fn add_documents(&mut self, link: LinkId, documents: &[Document]) {
        let is_attestation = |document: &Document| match &document.body {
            DocumentBody::Statement(part) => part.header.list == ItemList::Receivables,
            body => matches!(body, DocumentBody::PostedThrough { .. }),
        };
        let (first, rest) = documents.split_at(documents.iter().position(is_attestation).unwrap_or(documents.len()));
        for (documents, is_attesting) in [(first, false), (rest, true)] {
            for group in documents.chunks(64) {
                let indexes = self.document_count..self.document_count + group.len();
                self.add_group(EncodedGroup { link, indexes, is_attesting, bytes: encode(group) });
            }
        }
    }

    fn add_group(&mut self, group: EncodedGroup) {
        self.document_count += group.indexes.len();
        self.encoded_groups.push_back(group);
    }

    /// Removes and returns the documents that `is_selected` accepts by their trustline, and by whether they attest it.
    pub fn extract_documents(&mut self, is_selected: impl Fn(LinkId, bool) -> bool) -> Self {
        let mut selected = Self::default();
        for group in std::mem::take(self).encoded_groups {
            if is_selected(group.link, group.is_attesting) { &mut selected } else { &mut *self }.add_group(group);
        }
        selected
    }

    /// Returns the trustline of each document, and its index in the plan.
    pub fn list_indexes(&self) -> Vec<(LinkId, usize)> {
        self.encoded_groups.iter().flat_map(|group| group.indexes.clone().map(|index| (group.link, index))).collect()
    }
}

impl Iterator for PlannedDocuments {
    type Item = (LinkId, Document);

    fn next(&mut self) -> Option<Self::Item> {
        if self.decoded_documents.is_empty() {
            let EncodedGroup { link, bytes, .. } = self.encoded_groups.pop_front()?;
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
