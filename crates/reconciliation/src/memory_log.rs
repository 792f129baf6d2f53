//! A log in memory that follows the ledger's real rules, for the tests of both planners.

use std::collections::BTreeMap;

use sinbrook_protocol::identity::Authenticator;
use sinbrook_protocol::ledger::*;

use crate::payments::AccountLog;

#[derive(Clone)]
pub struct MemoryLog {
    pub replay: Replay,
    pub numbers: BTreeMap<DocumentKey, u64>,
}

struct LogView<'a>(&'a mut dyn History, &'a BTreeMap<DocumentKey, u64>);

impl History for LogView<'_> {
    fn find_document(&mut self, key: &DocumentKey) -> Option<DocumentRecord> {
        self.0.find_document(key)
    }

    fn read_rows(&self, queue: Queue, from: Position, limit: usize) -> Vec<(Position, Row)> {
        self.0.read_rows(queue, from, limit)
    }
}

impl AccountLog for LogView<'_> {
    fn list_numbers(&self, issuer: Side, kind: DocumentKind, prefix: &str, limit: usize) -> Vec<(String, u64)> {
        let is_match = |key: &DocumentKey| (key.issuer, key.kind) == (issuer, kind) && key.number.starts_with(prefix);
        let matches = self.1.iter().filter(|(key, _)| is_match(key)).take(limit);
        matches.map(|(key, sequence)| (key.number.clone(), *sequence)).collect()
    }
}

impl MemoryLog {
    pub fn new(id: TrustlineId) -> Self {
        Self { replay: Replay::new(id), numbers: BTreeMap::new() }
    }

    pub fn read_account<T>(&mut self, query: impl FnOnce(&TrustlineState, &mut dyn AccountLog) -> T) -> T {
        let (state, history) = self.replay.split();
        query(state, &mut LogView(history, &self.numbers))
    }

    pub fn append_entry(
        &mut self,
        booked_at: Time,
        rules: EntryRules,
        author: Side,
        operation: Operation,
    ) -> Result<(), Rejection> {
        let sequence = self.replay.state.head.entry_count + 1;
        let follower = Origin::Follower { nonce: sequence, authenticator: Authenticator([0; 16]) };
        let origin = if author == Side::Follower { follower } else { Origin::Sequencer };
        let entry = Entry { booked_at, origin, rules, operation };
        self.replay.apply(&entry)?;
        self.numbers.extend(entry.get_index_items(sequence, false).map(|(key, _)| (key, sequence)));
        Ok(())
    }
}
