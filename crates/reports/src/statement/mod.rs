//! Statements: daily notices, single set-offs, and everything with one counterparty.
//!
//! A statement of one trustline names the firms instead of saying "we" and "they", so both ends produce the same
//! bytes. Its JSON form carries the signed logs, from which [`verify_statement`] computes it again.

mod csv_writer;
mod evidence;
mod html_writer;
mod json_array;
mod json_writer;
mod output;
mod verify;

use std::collections::BTreeMap;

pub use evidence::Evidence;
use jiff::{Timestamp, civil};
pub use output::{Format, StatementFile};
use rusqlite::params;
use serde::{Deserialize, Serialize};
use sinbrook_formats::calendar::{to_civil_date, to_timestamp};
use sinbrook_protocol::ledger::{Profile, Side};
use sinbrook_protocol::{Amount, Date, Digest, LinkId, TrustlineId};
use sinbrook_sqlite::sql::{find_row, query_row};
use utoipa::ToSchema;
pub use verify::{Verification, VerifyError, verify_statement};

use super::cleared::ClearedAmounts;
use super::database::{Direction, EntryId, ItemKind, MovementKind};
use super::firms::{Firm, FirmHistory};
use super::lift_edges::load_edges;
use super::movement::{Movement, MovementReader};
use super::notices::{Notice, has_notices, read_notice_links, visit_notice_rows};
use super::period::{MICROSECONDS_PER_DAY, Period};
use super::snapshot::{Snapshot, Trustline};
use super::{LedgerReader, ReportError, add_amounts};

/// The version of the JSON form. Version 1 gave every entry the firms' latest names, and no keys. Version 2 lacks the
/// `notice` of a movement and two totals. It is still written for logs that a peer of release 0.4.0 can verify.
const STATEMENT_VERSION: u32 = 3;

/// The changes of the debts by items, events and lifts, with the kinds of [`MovementKind::get_debt_change`]. `?5` is the
/// link, and `?6` the length of a day.
const BALANCE_CHANGES: &str = "
    SELECT id, booked_at, direction, iif(kind = 0, amount, -amount) AS change FROM items WHERE +kind < 4 AND NOT was_provisional
    UNION ALL SELECT entry_id, booked_at, direction, amount FROM events WHERE +kind IN (4, 9)
    UNION ALL SELECT link << 40, date * ?6, 0, balance_change FROM lift_days WHERE link = ?5";

/// The changes of their provisional amounts.
const PROVISIONAL_CHANGES: &str = "
    SELECT id, booked_at, direction, -amount AS change FROM items WHERE was_provisional
    UNION ALL SELECT link << 40, date * ?6, 0, -balance_change FROM lift_days WHERE link = ?5";

/// What a statement lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StatementKind {
    /// One notice for each trustline and day with set-offs.
    Notices,
    /// Lifts and bilateral set-offs.
    SetOffs,
    /// Everything on one trustline, with a running balance.
    Counterparty,
}

/// What a statement covers.
#[derive(Clone, Copy)]
pub struct StatementScope {
    /// What it lists.
    pub kind: StatementKind,
    /// The trustline, unless it covers all.
    pub link: Option<LinkId>,
    /// The booking dates.
    pub period: Period,
    /// The first date whose notices can still change.
    pub provisional_from: Option<Date>,
}

/// One item of a statement.
#[derive(Serialize)]
#[serde(untagged)]
enum Record<'a> {
    Movement(&'a Movement),
    Notice(&'a Notice),
}

/// A statement that is ready to be written.
pub struct Statement<'a> {
    snapshot: &'a Snapshot,
    header: Header,
    /// The trustline, unless the statement covers all.
    link: Option<LinkId>,
    /// The trustlines that have a part in it.
    trustlines: Vec<&'a Trustline>,
    histories: BTreeMap<LinkId, FirmHistory>,
    /// The debt to the header's `party`.
    party_direction: Direction,
}

/// What precedes the movements.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub(super) struct Header {
    version: u32,
    statement: StatementKind,
    #[serde(flatten)]
    period: Period,
    /// Present if the statement has notices of this day or later, which can still change.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    provisional_from: Option<civil::Date>,
    currency: String,
    /// The firm for which totals and balances are positive: the first to invoice on the trustline, or this firm in a
    /// statement of all trustlines.
    party: Firm,
    /// The other end, in a statement of one trustline.
    counterparty: Option<Firm>,
    agreements: Vec<Agreement>,
}

/// How far the two ends of a trustline are known to have the same log.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
struct Agreement {
    trustline_id: TrustlineId,
    /// The sequencer and the follower.
    #[schema(value_type = Vec<Firm>)]
    firms: [Firm; 2],
    entry_count: u64,
    head_hash: Digest,
    /// The booking time of the last entry.
    booked_at: Timestamp,
    /// The writer has blocked or written off the peer, and shows the provisional amount as final from this time on. The
    /// peer has not signed that set-off.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    assumed_final_at: Option<Timestamp>,
}

/// The sums of a period, from the side of the header's `party`. A document of the other firm counts negatively.
#[derive(Default)]
struct Totals {
    invoices: Amount,
    credit_notes: Amount,
    payments: Amount,
    lifted_receivable: Amount,
    lifted_payable: Amount,
    bilateral: Amount,
    /// What lifts, final or not, have taken off the balance.
    set_offs: Amount,
    adjustments: Amount,
    closing: Amount,
}

impl StatementKind {
    /// Returns the heading of the printed form.
    pub fn get_title(self) -> &'static str {
        match self {
            Self::Notices => "Set-off notices",
            Self::SetOffs => "Set-off statement",
            Self::Counterparty => "Counterparty statement",
        }
    }

    /// Returns the field of the JSON form that has the records.
    fn get_list_name(self) -> &'static str {
        if self == Self::Notices { "notices" } else { "movements" }
    }
}

impl Header {
    fn is_provisional(&self, date: civil::Date) -> bool {
        self.provisional_from.is_some_and(|first_date| first_date <= date)
    }
}

impl Agreement {
    fn new(trustline: &Trustline, history: &FirmHistory) -> Self {
        let state = &trustline.record.state;
        Self {
            trustline_id: trustline.id,
            firms: history.get_at_entry(state.head.entry_count).0.clone(),
            entry_count: state.head.entry_count,
            head_hash: state.head.hash,
            booked_at: to_timestamp(state.booked_at),
            assumed_final_at: trustline.assumed_final_at.map(to_timestamp),
        }
    }
}

impl std::fmt::Display for Agreement {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { firms: [first, second], entry_count, head_hash, booked_at, .. } = self;
        write!(
            formatter,
            "{} (key {}) agrees with {} (key {}) through entry {entry_count} of {booked_at:.0}, hash {head_hash}.",
            first.name, first.public_key, second.name, second.public_key
        )?;
        self.assumed_final_at.map_or(Ok(()), |time| {
            write!(
                formatter,
                " Only the writer of this statement counts the provisional amount as final from {time:.0}."
            )
        })
    }
}

impl<'a> Statement<'a> {
    /// Prepares the statement of `scope`. `own_profile` names the firm if no trustline does.
    pub fn read(
        snapshot: &'a Snapshot,
        ledger: &dyn LedgerReader,
        own_profile: &Profile,
        scope: StatementScope,
    ) -> Result<Self, ReportError> {
        let statement = Self::prepare(snapshot, own_profile, scope, |link| snapshot.read_firm_history(ledger, link))?;
        if scope.kind == StatementKind::Counterparty {
            load_edges(snapshot, ledger, scope.link, scope.period.get_dates())?;
        }
        Ok(statement)
    }

    /// Does the same without a ledger. The caller loads the edges of lifts.
    fn prepare(
        snapshot: &'a Snapshot,
        own_profile: &Profile,
        StatementScope { kind, link, period, provisional_from }: StatementScope,
        mut read_history: impl FnMut(LinkId) -> Result<FirmHistory, ReportError>,
    ) -> Result<Self, ReportError> {
        let (links, party_direction) = match link {
            Some(link) => (vec![link], find_first_invoice_direction(snapshot, link)?),
            None if kind != StatementKind::Counterparty => {
                (read_notice_links(snapshot, period)?, Direction::Receivable)
            }
            None => return Err(ReportError::Invalid("a counterparty statement needs trustline_id".into())),
        };
        let trustlines: Vec<_> = links.iter().map(|link| &snapshot.trustlines[link.get_index()]).collect();
        let histories = links.iter().map(|&link| Ok((link, read_history(link)?)));
        let mut histories = histories.collect::<Result<BTreeMap<_, _>, ReportError>>()?;
        for (link, history) in &mut histories {
            history.set_signing_keys(&snapshot.trustlines[link.get_index()].record.state);
        }
        let (party, counterparty, currency) = match trustlines.first() {
            Some(trustline) => {
                let firms = histories[&trustline.link].get_at_time(period.get_bounds().1);
                let side = trustline.get_creditor_side(party_direction);
                (firms[side].clone(), link.map(|_| firms[side.get_opposite()].clone()), trustline.get_currency().into())
            }
            None => (Firm::new(snapshot.own_key, own_profile), None, own_profile.currency.clone()),
        };
        let provisional_from = match provisional_from.filter(|_| kind == StatementKind::Notices) {
            Some(date) if has_notices(snapshot, link, [date, period.get_dates()[1]])? => Some(to_civil_date(date)),
            _ => None,
        };
        let agreements =
            trustlines.iter().map(|trustline| Agreement::new(trustline, &histories[&trustline.link])).collect();
        let has_new_rules = trustlines.iter().any(|trustline| trustline.record.state.has_version_7_rules());
        let version = if has_new_rules { STATEMENT_VERSION } else { 2 };
        let header =
            Header { version, statement: kind, period, provisional_from, currency, party, counterparty, agreements };
        Ok(Self { snapshot, header, link, trustlines, histories, party_direction })
    }

    /// Passes each movement or notice to `visit`, and returns the named totals in order.
    fn visit_records(
        &self,
        mut visit: impl FnMut(Record) -> Result<(), ReportError>,
    ) -> Result<Vec<(&'static str, Amount)>, ReportError> {
        let (kind, period) = (self.header.statement, self.header.period);
        let has_balance = kind == StatementKind::Counterparty;
        let (first_time, last_time) = period.get_bounds();
        let opening =
            if has_balance { self.sum_changes(BALANCE_CHANGES, first_time.0.saturating_sub(1))? } else { Amount::ZERO };
        let mut totals = Totals { closing: opening, ..Totals::default() };
        if kind == StatementKind::Notices {
            visit_notice_rows(self.snapshot, self.link, period.get_dates(), |row| {
                totals.add_notice(row.amounts, self.party_direction)?;
                visit(Record::Notice(&Notice::read(self.snapshot, &row, &self.histories[&row.link])?))
            })?;
        } else {
            let reader = MovementReader { snapshot: self.snapshot, histories: &self.histories };
            reader.visit_period(kind == StatementKind::SetOffs, self.link, period, |mut movement| {
                totals.add_movement(&movement, movement.direction == self.party_direction)?;
                movement.notice.take_if(|_| self.header.version < 3);
                movement.balance = has_balance.then_some(totals.closing);
                visit(Record::Movement(&movement))
            })?;
        }
        let Totals { lifted_receivable, lifted_payable, bilateral, .. } = totals;
        if !has_balance {
            return Ok(vec![
                ("receivables", lifted_receivable),
                ("payables", lifted_payable),
                ("bilateral", bilateral),
            ]);
        }
        let mut named_totals = vec![
            ("opening", opening),
            ("invoices", totals.invoices),
            ("credit_notes", totals.credit_notes),
            ("payments", totals.payments),
            ("set_offs", totals.set_offs),
            ("adjustments", totals.adjustments),
            ("closing", totals.closing),
            ("provisional", self.sum_changes(PROVISIONAL_CHANGES, last_time.0)?),
        ];
        named_totals.retain(|(name, _)| self.header.version >= 3 || !["adjustments", "provisional"].contains(name));
        Ok(named_totals)
    }

    /// Returns the sum of the trustline's `changes` up to `last_time`, which ends a day, from the side of the header's `party`.
    fn sum_changes(&self, changes: &str, last_time: i64) -> rusqlite::Result<Amount> {
        let sql = format!(
            "SELECT ifnull(sum(iif(direction = ?4, change, -change)), 0) FROM ({changes})
             WHERE id BETWEEN ?1 AND ?2 AND +booked_at <= ?3"
        );
        let (first_id, last_id) = EntryId::get_range(self.link);
        let parameters = params![
            first_id,
            last_id,
            last_time,
            self.party_direction,
            self.link.map(|link| link.0),
            MICROSECONDS_PER_DAY
        ];
        query_row(&self.snapshot.connection, &sql, parameters, |row| row.get(0).map(Amount))
    }
}

impl Totals {
    fn add_notice(&mut self, amounts: ClearedAmounts, party_direction: Direction) -> Result<(), ReportError> {
        let get_amount = |direction| amounts.get_lifted_amount(direction);
        self.lifted_receivable = add_amounts(self.lifted_receivable, get_amount(party_direction))?;
        self.lifted_payable = add_amounts(self.lifted_payable, get_amount(party_direction.get_opposite()))?;
        self.bilateral = add_amounts(self.bilateral, amounts.bilateral)?;
        Ok(())
    }

    fn add_movement(&mut self, movement: &Movement, is_owed_to_party: bool) -> Result<(), ReportError> {
        use MovementKind::*;
        let (kind, amount) = (movement.kind, movement.amount);
        let change = if movement.was_provisional { Amount::ZERO } else { kind.get_debt_change(amount) };
        let change = if is_owed_to_party { change } else { -change };
        let add_to = |total: &mut Amount, amount| add_amounts(*total, amount).map(|sum| *total = sum);
        match kind {
            SetOff if is_owed_to_party => add_to(&mut self.lifted_receivable, amount)?,
            SetOff => add_to(&mut self.lifted_payable, amount)?,
            _ => {}
        }
        match kind {
            Invoice => add_to(&mut self.invoices, change)?,
            CreditNote => add_to(&mut self.credit_notes, -change)?,
            Payment => add_to(&mut self.payments, -change)?,
            SetOff | ProvisionalSetOff | Restore => add_to(&mut self.set_offs, -change)?,
            Adjustment | OverLimit => add_to(&mut self.adjustments, change)?,
            BilateralSetOff => add_to(&mut self.bilateral, amount)?,
            CarriedCredit | PendingCredit | PendingCreditEnded => {}
        }
        add_to(&mut self.closing, change)
    }
}

/// Returns the direction of the first invoice of `link`, or else that of the debt to its sequencer.
fn find_first_invoice_direction(snapshot: &Snapshot, link: LinkId) -> rusqlite::Result<Direction> {
    let (first_id, last_id) = EntryId::get_range(Some(link));
    let sql = "SELECT direction FROM items WHERE id BETWEEN ? AND ? AND kind = ? ORDER BY id LIMIT 1";
    let direction =
        find_row(&snapshot.connection, sql, params![first_id, last_id, ItemKind::Invoice], |row| row.get(0))?;
    Ok(direction.unwrap_or_else(|| snapshot.trustlines[link.get_index()].get_direction(Side::Sequencer)))
}
