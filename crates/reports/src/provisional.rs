//! What provisional amounts would pay if they became final now.

use std::collections::BTreeMap;

use sinbrook_protocol::ledger::{
    Document, DocumentBody, DocumentKey, DocumentRecord, Entry, EntryRules, History, ItemEvent, Operation, Origin,
    Position, Queue, Row, Side, Sides, TrustlineState,
};
use sinbrook_protocol::{Amount, LinkId, Time};
use sinbrook_sqlite::row_store;

use super::snapshot::read_state;
use super::{DeferredError, ReportError, Snapshot, Trustline};

/// Returns an entry that finalizes the provisional amount of `state` at `time` under `rules`. No log gets it.
pub(super) fn build_finalization(state: &TrustlineState, time: Time, rules: EntryRules) -> Entry {
    // No saved document has the hash of the log that includes it as its number.
    let document = Document { number: state.head.hash.to_string(), body: DocumentBody::Finalize };
    let (booked_at, operation) = (time.max(state.booked_at), Operation::Document(document));
    Entry { booked_at, origin: Origin::Sequencer, rules, operation }
}

impl Trustline {
    /// Returns whether either firm's debt has a provisional amount.
    pub(super) fn has_provisional_amount(&self) -> bool {
        Side::ALL.into_iter().any(|debtor| self.record.state.get_provisional_amount(debtor) > Amount::ZERO)
    }

    /// Returns what the provisional amount covers of each invoice, by sequence number, and the credit that it
    /// would leave on the account of each creditor.
    pub(super) fn read_covered_amounts(
        &self,
        snapshot: &Snapshot,
    ) -> Result<(BTreeMap<u64, Amount>, Sides<Amount>), ReportError> {
        let get_credits = |state: &TrustlineState| Sides(Side::ALL.map(|creditor| state.get_account(creditor).credit));
        let mut credits = get_credits(&self.record.state);
        let mut dry_run = DryRun { snapshot, link: self.link, amounts: BTreeMap::new(), error: Default::default() };
        if self.has_provisional_amount() && self.assumed_final_at.is_none() {
            let mut state = read_state(&snapshot.connection, self)?;
            // Each entry finalizes one direction. A rejection means that restores have reserved all of it.
            for _ in Side::ALL {
                state.apply(&build_finalization(&state, state.booked_at, EntryRules::LATEST), &mut dry_run).ok();
            }
            credits = get_credits(&state);
        }
        dry_run.error.take_result().map(|()| (dry_run.amounts, credits))
    }
}

/// Collects what an entry's own credit pays.
struct DryRun<'a> {
    snapshot: &'a Snapshot,
    link: LinkId,
    amounts: BTreeMap<u64, Amount>,
    error: DeferredError,
}

impl History for DryRun<'_> {
    fn find_document(&mut self, _: &DocumentKey) -> Option<DocumentRecord> {
        None
    }

    fn read_rows(&self, queue: Queue, from: Position, limit: usize) -> Vec<(Position, Row)> {
        self.error.keep_error(row_store::read_rows(&self.snapshot.connection, self.link, queue, from, limit))
    }

    fn record_event(&mut self, event: ItemEvent<'_>) {
        if let ItemEvent::Paid { source: Some(_), item, amount } = event {
            *self.amounts.entry(item.id.sequence).or_default() += amount;
        }
    }
}
