//! Counts the pending documents that the check before each entry visits.

use std::cell::Cell;

use crate::*;

thread_local! {
    pub(super) static VISIT_COUNT: Cell<usize> = const { Cell::new(0) };
}

/// A node with an empty store, which discards every effect.
struct EmptyNode(Identity);

impl Effects for EmptyNode {
    fn get_signer(&self) -> &dyn Signer {
        &self.0
    }
    fn get_currency(&self) -> Option<&str> {
        None
    }
    fn emit(&mut self, _: LedgerEffect) {}
    fn emit_when_durable(&mut self, _: LedgerEffect) {}
    fn require_sync(&mut self) {}
    fn require_paced_sync(&mut self, _: &Operation) {}
    fn write_entry(&mut self, _: LinkId, _: StoredEntry) {}
    fn truncate_log(&mut self, _: LinkId, _: u64, _: Vec<DocumentKey>) {}
    fn write_queued_document(&mut self, _: LinkId, _: u64, _: OutboxRecord) {}
    fn delete_queued_document(&mut self, _: LinkId, _: u64) {}
    fn write_refusal(&mut self, _: Refusal) {}
    fn find_document(&self, _: LinkId, _: &DocumentKey) -> Option<DocumentRecord> {
        None
    }
    fn list_spellings(&self, _: LinkId, _: &DocumentKey) -> Vec<String> {
        Vec::new()
    }
    fn read_entries(&self, _: LinkId, _: u64, _: usize) -> Vec<StoredEntry> {
        Vec::new()
    }
    fn write_rows(&mut self, _: LinkId, _: RowChanges) {}
    fn read_rows(&self, _: LinkId, _: Queue, _: Position, _: usize) -> Vec<(Position, Row)> {
        Vec::new()
    }
}

/// Returns the number of visits in a search for a waiting hold on each debt, with `credit_count` queued credit notes.
fn count_visits(credit_count: u64) -> usize {
    let (node, peer_key) = (EmptyNode(Identity::from_seed([1; 32])), Identity::from_seed([2; 32]).get_public_key());
    let state = TrustlineState::new(TrustlineId::from_keys(node.0.get_public_key(), peer_key));
    let mut replica = Replica::new(LinkId(0), TrustlineRecord::new(peer_key, state), &node);
    for position in 0..credit_count {
        let body = DocumentBody::CreditNote { amount: Amount(1), invoice: None, issue_date: None };
        replica.restore_document(position, Document { number: position.to_string(), body }.into());
    }
    VISIT_COUNT.set(0);
    let debtors = [replica.side, replica.side.get_opposite()];
    assert_eq!(debtors.map(|debtor| replica.has_waiting_hold(debtor)), [false, true]);
    VISIT_COUNT.get()
}

#[test]
fn search_for_waiting_holds_does_not_grow_with_the_queued_credit_notes() {
    assert_eq!(count_visits(1_000), count_visits(1));
}
