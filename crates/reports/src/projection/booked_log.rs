//! Applies entries with the ledger's own rule, and records what each does to the balance.

use rusqlite::{Connection, Result, params};
use sinbrook_protocol::ledger::{Applied, Entry, EntryRules, Operation, Outcome, Reservation, Side, TrustlineState};
use sinbrook_protocol::{Amount, LinkId, Time, TrustlineId};
use sinbrook_sqlite::row_store;
use sinbrook_sqlite::sql::execute_statement;

use super::item_buffer::ItemBuffer;
use super::recorder::{DocumentFinder, Recorder};
use crate::database::{Direction, EntryId, MovementKind};
use crate::lift_edges::classify_edge;
use crate::provisional::build_finalization;
use crate::{DeferredError, ReportError};

/// The number of buffered rows of open items at which they move to their table.
const MAX_BUFFERED_ROWS: usize = 512;

/// The same for a finished state, which is stored with its buffer.
const MAX_STORED_ROWS: usize = 8;

/// One trustline's log, as far as the books cover it.
pub(crate) struct BookedLog<'a> {
    connection: &'a Connection,
    link: LinkId,
    trustline_id: TrustlineId,
    own_side: Side,
    items: ItemBuffer,
    pub state: TrustlineState,
    /// The table `cleared`, which all trustlines share, has this many entries of the log already.
    pub counted_entry_count: u64,
    /// All resets of the log, if an entry to be booked precedes one.
    pub date_resets: DateResets,
}

/// The sequence numbers and times of the entries that lower the booking time. The books date no earlier entry after them.
#[derive(Default)]
pub(crate) struct DateResets {
    resets: Vec<(u64, Time)>,
    last_time: Time,
}

impl DateResets {
    /// Takes the next entry of a log.
    pub fn add_entry(&mut self, sequence: u64, booked_at: Time) {
        self.resets
            .extend((booked_at < std::mem::replace(&mut self.last_time, booked_at)).then_some((sequence, booked_at)));
    }

    /// Returns the time of the entry with `sequence` and `booked_at` in books that end with entry `last_sequence`.
    fn get_time(&self, sequence: u64, booked_at: Time, last_sequence: u64) -> Time {
        let resets = self.resets.iter().filter(|(reset, _)| (sequence..=last_sequence).contains(reset));
        resets.map(|(_, time)| *time).fold(booked_at, Time::min)
    }
}

impl<'a> BookedLog<'a> {
    /// Continues after `state`. The tables are complete only after `finish`.
    pub fn new(
        connection: &'a Connection,
        (link, trustline_id, own_side): (LinkId, TrustlineId, Side),
        state: TrustlineState,
    ) -> Self {
        Self {
            connection,
            link,
            trustline_id,
            own_side,
            items: ItemBuffer::default(),
            state,
            counted_entry_count: 0,
            date_resets: DateResets::default(),
        }
    }

    /// Validates and books the next entry.
    pub fn book_entry(&mut self, entry: &Entry, find_document: DocumentFinder<'_>) -> Result<Applied, ReportError> {
        let &mut Self { connection, link, trustline_id, own_side, .. } = self;
        let (peer_side, sequence) = (own_side.get_opposite(), self.state.head.entry_count + 1);
        let read_amounts = |state: &TrustlineState| {
            (state.get_debt(peer_side), [peer_side, own_side].map(|debtor| state.get_provisional_amount(debtor)))
        };
        let (old_balance, old_provisional) = read_amounts(&self.state);
        if entry.booked_at < self.state.booked_at {
            let row = [EntryId::new(link, sequence).0, entry.booked_at.0];
            execute_statement(connection, "INSERT INTO date_resets VALUES (?, ?)", row)?;
        }
        let settled = match &entry.operation {
            Operation::Settle(settle) => {
                self.state.find_reservation(settle.lift_id).map(|open| (*open, settle.outcome))
            }
            _ => None,
        };
        let [counted_at, booked_at] =
            [self.counted_entry_count, u64::MAX].map(|end| self.date_resets.get_time(sequence, entry.booked_at, end));
        let redated_entry = (booked_at != entry.booked_at).then(|| Entry { booked_at, ..entry.clone() });
        let mut recorder = Recorder {
            connection,
            items: &mut self.items,
            trustline_id,
            own_side,
            id: EntryId::new(link, sequence),
            entry: redated_entry.as_ref().unwrap_or(entry),
            find_document,
            lift: settled.map(|(reservation, _)| reservation),
            finalized_amount: None,
            balance_change: Amount::ZERO,
            cleared: [Amount::ZERO; 3],
            error: DeferredError::default(),
        };
        let result = self.state.apply(entry, &mut recorder);
        recorder.error.take_result()?;
        let applied = result?;
        // A final lift has become an item, which took the reservation.
        if let Some((reservation, outcome)) = settled.filter(|_| recorder.lift.is_some()) {
            recorder.record_lift_edge(&reservation, outcome)?;
        }
        let (balance, provisional) = read_amounts(&self.state);
        recorder.record_limit_excess(balance - old_balance)?;
        (0..2).for_each(|index| recorder.cleared[index] += provisional[index] - old_provisional[index]);
        if sequence > self.counted_entry_count {
            recorder.write_cleared_amounts(booked_at, 1)?;
        } else if counted_at != booked_at {
            recorder.write_cleared_amounts(counted_at, -1)?;
            recorder.write_cleared_amounts(booked_at, 1)?;
        }
        self.spill_rows(MAX_BUFFERED_ROWS)?;
        Ok(applied)
    }

    /// Writes what is buffered, and returns the state after the log's entries. With `assumed_final_at`, the tables also
    /// get the set-off that would make the provisional amount final then, so no further entry can be booked.
    pub fn finish(
        mut self,
        assumed_final_at: Option<Time>,
        find_document: DocumentFinder<'_>,
    ) -> Result<TrustlineState, ReportError> {
        self.spill_rows(MAX_STORED_ROWS)?;
        let state = self.state.clone();
        // Stored books, exported notices and signed statements have this result, so it must depend on the log alone,
        // never on `EntryRules::LATEST`. Each entry finalizes one direction, and release 0.5.0 assumes one entry.
        let (rules, max_entry_count) = match state.accepts_rules(EntryRules::Version10) {
            true => (EntryRules::Version10, 1),
            false => (EntryRules::Version11, 2),
        };
        let debtors = Side::ALL.into_iter().filter(|debtor| state.get_provisional_amount(*debtor) > Amount::ZERO);
        for time in debtors.filter_map(|_| assumed_final_at).take(max_entry_count) {
            match self.book_entry(&build_finalization(&self.state, time, rules), find_document) {
                // Restores have reserved all of it.
                Ok(_) | Err(ReportError::Rejected(_)) => {}
                Err(error) => return Err(error),
            }
        }
        self.items.write_items(self.connection)?;
        Ok(state)
    }

    fn spill_rows(&mut self, max_row_count: usize) -> Result<()> {
        if self.state.get_item_changes().get_row_count() >= max_row_count {
            row_store::write_rows(self.connection, self.link, &self.state.take_item_changes())?;
        }
        Ok(())
    }
}

impl Recorder<'_> {
    /// Adds the edge that the entry settles to the row of its day.
    fn record_lift_edge(&mut self, reservation: &Reservation, outcome: Outcome) -> Result<()> {
        let (kind, direction) = classify_edge(reservation, self.own_side);
        let amount = if outcome == Outcome::Aborted { Amount::ZERO } else { reservation.reserve.amount };
        let balance_change = direction.to_balance(kind.get_debt_change(amount));
        self.balance_change += balance_change;
        let sql = "INSERT INTO lift_days VALUES (?1, ?2, ?3, ?4, ?5) ON CONFLICT DO UPDATE
                   SET first_sequence = min(first_sequence, ?3), last_sequence = ?4, balance_change = balance_change + ?5";
        let (link, date) = (self.id.get_link(), self.entry.booked_at.get_date());
        let row = params![link.0, date.0, reservation.sequence as i64, self.id.get_sequence() as i64, balance_change.0];
        execute_statement(self.connection, sql, row)
    }

    /// Records by how much the entry's `balance_change` differs from its movements, which only a limit can cause.
    fn record_limit_excess(&mut self, balance_change: Amount) -> Result<()> {
        let creditor = self.entry.get_author();
        match Direction::from_sides(creditor, self.own_side).to_balance(balance_change - self.balance_change) {
            Amount::ZERO => Ok(()),
            excess => self.record_movement(MovementKind::OverLimit, creditor, "", excess, None),
        }
    }
}
