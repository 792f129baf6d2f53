//! What provisional amounts would pay if they became final now.

use std::collections::BTreeMap;

use sinbrook_protocol::ledger::{
    Document, DocumentBody, DocumentKey, DocumentRecord, Entry, EntryRules, History, Item, ItemEvent, Operation,
    Origin, Position, Queue, Row, Side, Sides, TrustlineState,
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

    /// Returns what the [finalizations](crate::backlog::Backlog::finalizations) that the books lack do to the invoices, and what
    /// the provisional amount would then pay.
    pub(super) fn read_coverage(&self, snapshot: &Snapshot) -> Result<Coverage, ReportError> {
        let get_credits = |state: &TrustlineState| Sides(Side::ALL.map(|creditor| state.get_account(creditor).credit));
        let coverage = Coverage { credits: get_credits(&self.record.state), ..Coverage::default() };
        let mut dry_run = DryRun { snapshot, link: self.link, coverage, is_trial: false, error: Default::default() };
        let entries = snapshot.backlogs.get(&self.link).and_then(|backlog| backlog.finalizations.as_deref());
        let is_provisional = self.has_provisional_amount() && self.assumed_final_at.is_none();
        if is_provisional || entries.is_some() {
            let mut state = read_state(&snapshot.connection, self)?;
            let result = entries.into_iter().flatten().try_for_each(|entry| state.apply(entry, &mut dry_run).map(drop));
            dry_run.error.take_result().and(result.map_err(Into::into))?;
            dry_run.is_trial = true;
            // Each entry finalizes one direction. A rejection means that restores have reserved all of it.
            for _ in Side::ALL.into_iter().filter(|_| is_provisional) {
                state.apply(&build_finalization(&state, state.booked_at, EntryRules::LATEST), &mut dry_run).ok();
            }
            dry_run.coverage.credits = get_credits(&state);
        }
        dry_run.error.take_result().map(|()| dry_run.coverage)
    }
}

/// What the tables lack of one trustline. The keys are sequence numbers.
#[derive(Default)]
pub(super) struct Coverage {
    /// The items that unbooked finalizations have changed.
    pub changed_items: BTreeMap<u64, Item>,
    /// What the provisional amount covers of each invoice.
    pub amounts: BTreeMap<u64, Amount>,
    /// The credit that it would leave on the account of each creditor.
    pub credits: Sides<Amount>,
}

/// Applies entries without writing to the books.
struct DryRun<'a> {
    snapshot: &'a Snapshot,
    link: LinkId,
    coverage: Coverage,
    /// The entry is in no log.
    is_trial: bool,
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
        match event {
            ItemEvent::Paid { source: Some(_), item, amount } if self.is_trial => {
                *self.coverage.amounts.entry(item.id.sequence).or_default() += amount;
            }
            ItemEvent::Changed(item) if !self.is_trial => {
                self.coverage.changed_items.insert(item.id.sequence, item.clone());
            }
            _ => {}
        }
    }
}
