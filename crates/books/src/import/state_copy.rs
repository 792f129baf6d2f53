//! A copy of a trustline's state, to which the ledger's own rules apply documents that are not saved.

use std::collections::HashMap;

use sinbrook_protocol::LinkId;
use sinbrook_protocol::ledger::{
    Authenticator, Document, DocumentKey, DocumentRecord, Entry, EntryRules, History, HoldId, Item, ItemEvent,
    Operation, Origin, Position, Queue, Rejection, Row, RowTable, Side, TrustlineState,
};

use crate::calendar::read_wall_clock;
use crate::report::receivables::Receivables;
use crate::report::{DeferredError, ReportError};
use crate::row_store::read_rows;

/// The number of buffered rows of open items at which they move to a table, where an insertion takes logarithmic time.
const MAX_BUFFERED_ROWS: usize = 2048;

/// Each lowered hold with the sequence number of its invoice, and the changed items by their sequence numbers.
type PaymentEffects = (Vec<(HoldId, u64)>, HashMap<u64, Item>);

pub(super) struct StateCopy<'a> {
    pub state: TrustlineState,
    rules: EntryRules,
    store: OverlayStore<'a>,
}

/// The books, with what the applied entries have changed.
struct OverlayStore<'a> {
    receivables: Receivables<'a>,
    link: LinkId,
    documents: HashMap<DocumentKey, DocumentRecord>,
    /// All open items, once the state's buffer has been full.
    rows: Option<RowTable>,
    error: DeferredError,
}

/// An [`OverlayStore`] with the observer of one entry.
struct ObservedStore<'s, 'a>(&'s OverlayStore<'a>, &'s mut dyn FnMut(ItemEvent));

impl<'a> StateCopy<'a> {
    /// Open reservations count as aborted, because they only delay a document.
    pub fn load(receivables: Receivables<'a>, link: LinkId) -> Result<Self, ReportError> {
        let store =
            OverlayStore { receivables, link, documents: HashMap::new(), rows: None, error: DeferredError::default() };
        let rules =
            EntryRules::from_ledger_version(receivables.snapshot.get_link_trustline(link).record.ledger_version);
        let mut copy = Self { state: receivables.read_state(link)?, rules, store };
        copy.state.reservations.clear();
        // An unsaved invoice then stays open, so that a hold can be planned that defers its set-off.
        if copy.can_defer_set_offs() {
            copy.state.parties.0.iter_mut().for_each(|party| party.set_off.is_enabled = false);
        }
        if copy.state.has_version_1_rules() {
            copy.apply_operation(Side::Sequencer, Operation::Upgrade { version: 2 }, &mut |_| ())??;
        }
        Ok(copy)
    }

    pub fn can_defer_set_offs(&self) -> bool {
        self.rules != EntryRules::Version3
    }

    /// Returns whether the ledger accepts `operation` as the next entry of `author`.
    pub fn apply_operation(
        &mut self,
        author: Side,
        operation: Operation,
        observe_event: &mut dyn FnMut(ItemEvent),
    ) -> Result<Result<(), Rejection>, ReportError> {
        let entry = self.build_entry(author, operation);
        let result = self.state.apply(&entry, &mut ObservedStore(&self.store, observe_event));
        if self.state.get_item_changes().get_row_count() >= MAX_BUFFERED_ROWS {
            self.spill_rows()?;
        }
        self.store.error.take_result()?;
        Ok(result.map(|applied| {
            self.store.documents.extend(entry.get_index_items(self.state.head.entry_count, applied.is_held))
        }))
    }

    /// Returns what `payment` of `author` would do, and changes nothing.
    pub fn preview_payment(&self, author: Side, payment: &Document) -> Result<PaymentEffects, ReportError> {
        let (mut lowered_shares, mut items) = (Vec::new(), HashMap::new());
        let observe_event = &mut |event: ItemEvent| match event {
            ItemEvent::Held { hold, invoice, .. } => lowered_shares.push((hold, invoice.sequence)),
            ItemEvent::Paid { item, .. } | ItemEvent::Changed(item) => {
                drop(items.insert(item.id.sequence, item.clone()))
            }
            _ => {}
        };
        let entry = self.build_entry(author, Operation::Document(payment.clone()));
        self.state.clone().apply(&entry, &mut ObservedStore(&self.store, observe_event)).ok();
        self.store.error.take_result()?;
        Ok((lowered_shares, items))
    }

    /// Returns the holds that `payment` of `author` would lower beyond what no longer fits in their invoices, or at all
    /// if it refers to nothing. It changes nothing.
    pub fn list_erased_holds(&self, author: Side, payment: &Document) -> Result<Vec<HoldId>, ReportError> {
        let (lowered_shares, items) = self.preview_payment(author, payment)?;
        let is_unnamed = payment.get_named_invoices().is_empty() && payment.get_announcement().is_none();
        let is_erased = |(hold, sequence): &(HoldId, u64)| {
            is_unnamed
                || items.get(sequence).is_some_and(|item| item.sum_shares(|other| other == *hold) < item.remainder)
        };
        Ok(lowered_shares.into_iter().filter(is_erased).map(|(hold, _)| hold).collect())
    }

    fn build_entry(&self, author: Side, operation: Operation) -> Entry {
        let origin = match author {
            Side::Sequencer => Origin::Sequencer,
            Side::Follower => Origin::Follower {
                nonce: self.state.follower_nonce.saturating_add(1),
                authenticator: Authenticator([0; 16]),
            },
        };
        Entry { booked_at: self.state.booked_at.max(read_wall_clock()), origin, rules: self.rules, operation }
    }

    /// Returns a saved or an applied document.
    pub fn find_document(&self, key: &DocumentKey) -> Result<Option<Document>, ReportError> {
        Ok(self.store.find_record(key)?.map(|record| record.document))
    }

    fn spill_rows(&mut self) -> Result<(), ReportError> {
        let (changes, is_loaded) = (self.state.take_item_changes(), self.store.rows.is_some());
        let table = self.store.rows.get_or_insert_default();
        for queue in changes.queues.iter().map(|changes| changes.queue).filter(|_| !is_loaded) {
            let rows = read_rows(
                &self.store.receivables.snapshot.connection,
                self.store.link,
                queue,
                Position::MIN,
                usize::MAX,
            )?;
            table.apply_changes(rows.into_iter().map(|(position, row)| ((queue, position), row)).collect());
        }
        table.apply_changes(changes);
        Ok(())
    }
}

impl OverlayStore<'_> {
    fn find_record(&self, key: &DocumentKey) -> Result<Option<DocumentRecord>, ReportError> {
        let applied = self.documents.get(key).cloned();
        let trustline = self.receivables.snapshot.get_link_trustline(self.link);
        if applied.is_some() { Ok(applied) } else { trustline.find_document(self.receivables.ledger, key) }
    }
}

impl History for ObservedStore<'_, '_> {
    fn find_document(&mut self, key: &DocumentKey) -> Option<DocumentRecord> {
        self.0.error.keep_error(self.0.find_record(key))
    }

    fn read_rows(&self, queue: Queue, from: Position, limit: usize) -> Vec<(Position, Row)> {
        match &self.0.rows {
            Some(rows) => rows.read_rows(queue, from, limit),
            None => self.0.error.keep_error(read_rows(
                &self.0.receivables.snapshot.connection,
                self.0.link,
                queue,
                from,
                limit,
            )),
        }
    }

    fn record_event(&mut self, event: ItemEvent<'_>) {
        self.1(event);
    }
}

#[cfg(test)]
mod tests {
    use sinbrook_protocol::Amount;
    use sinbrook_protocol::ledger::DocumentBody;
    use sinbrook_protocol::ledger::HoldReason::{Dispute, Payment, Receivable};

    use super::*;
    use crate::import::Firm;
    use crate::import::fixture::{Mill, build_hold, build_invoice};

    fn build_payment(units: i64, invoices: &[&str], announcement: Option<&str>) -> DocumentBody {
        let (invoices, announcement) =
            (invoices.iter().map(|&number| number.into()).collect(), announcement.map(Into::into));
        DocumentBody::Transfer { amount: Amount(units * 100), invoices, announcement, value_date: None }
    }

    #[test]
    fn finds_the_hold_that_a_payment_would_erase_under_the_rules_of_version_3() {
        for (holds, payment, expected_reason) in [
            (&[(300, Dispute), (700, Payment)][..], build_payment(700, &["A"], None), Some(Dispute)),
            (&[(300, Dispute), (700, Payment)], build_payment(700, &["A"], Some("H700")), None),
            (&[(300, Dispute), (700, Payment)], build_payment(1000, &["A"], None), None),
            (&[(1000, Payment)], build_payment(800, &[], None), Some(Payment)),
            (&[(200, Receivable), (800, Payment)], build_payment(800, &["A"], Some("H800")), Some(Receivable)),
            (&[(100, Receivable)], build_payment(100, &["A"], None), None),
        ] {
            let mut mill = Mill::new();
            mill.network.ledger_version = 3;
            mill.issue_document("A", build_invoice(1000, 0));
            for &(units, reason) in holds {
                let (issuer, peer) = if reason == Receivable { (0, 1) } else { (1, 0) };
                mill.network.issue_document(issuer, peer, &format!("H{units}"), build_hold(units, reason, &["A"]));
            }
            let (ledger, snapshot) = mill.network.read_books(0);
            let firm = Firm::new(&mill.view, Receivables { snapshot: &snapshot, ledger: &ledger });
            let (account, payment) =
                (firm.load_account(LinkId(0)).unwrap(), Document { number: "P".into(), body: payment });
            assert_eq!(
                account.find_erased_hold(&payment, |number| number == "H100").unwrap(),
                expected_reason,
                "{payment:?}"
            );
        }
    }
}
