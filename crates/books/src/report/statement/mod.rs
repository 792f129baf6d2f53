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

use jiff::{Timestamp, civil};
use rusqlite::params;
use serde::{Deserialize, Serialize};
use sinbrook_protocol::ledger::{Profile, Side};
use sinbrook_protocol::{Amount, Date, Digest, LinkId, TrustlineId};
use utoipa::ToSchema;

pub use evidence::Evidence;
pub use output::{Format, StatementFile};
pub use verify::{Verification, VerifyError, verify_statement};

use super::cleared::ClearedAmounts;
use super::database::{Direction, EntryId, Item, ItemKind, MovementKind};
use super::firms::{Firm, FirmHistory};
use super::movement::{Movement, MovementReader};
use super::notices::{Notice, has_notices, read_notice_links, visit_notice_rows};
use super::period::Period;
use super::snapshot::{Snapshot, Trustline};
use super::{ReportError, add_amounts};
use crate::calendar::{to_civil_date, to_timestamp};
use crate::sql::find_row;

/// The version of the JSON form. Version 1 gave every entry the firms' latest names, and no keys.
const STATEMENT_VERSION: u32 = 2;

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
    #[schema(value_type = Option<String>, format = Date)]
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
    #[schema(value_type = String)]
    trustline_id: TrustlineId,
    /// The sequencer and the follower.
    #[schema(value_type = Vec<Firm>)]
    firms: [Firm; 2],
    entry_count: u64,
    #[schema(value_type = String)]
    head_hash: Digest,
    /// The booking time of the last entry.
    #[schema(value_type = String, format = DateTime)]
    booked_at: Timestamp,
}

/// The sums of a period, from the side of the header's `party`. A document of the other firm counts negatively.
#[derive(Default)]
struct Totals {
    opening: Amount,
    invoices: Amount,
    credit_notes: Amount,
    payments: Amount,
    lifted_receivable: Amount,
    lifted_payable: Amount,
    bilateral: Amount,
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
        )
    }
}

impl<'a> Statement<'a> {
    /// Prepares the statement of `scope`. `own_profile` names the firm if no trustline does.
    pub fn prepare(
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
        let version = STATEMENT_VERSION;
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
        let opening = if has_balance { self.read_opening_balance()? } else { Amount::ZERO };
        let mut totals = Totals { opening, closing: opening, ..Totals::default() };
        if kind == StatementKind::Notices {
            visit_notice_rows(self.snapshot, self.link, period.get_dates(), |row| {
                totals.add_notice(row.amounts, self.party_direction)?;
                visit(Record::Notice(&Notice::read(self.snapshot, &row, &self.histories[&row.link])?))
            })?;
        } else {
            let reader = MovementReader { snapshot: self.snapshot, histories: &self.histories };
            reader.visit_period(kind == StatementKind::SetOffs, self.link, period, |mut movement| {
                totals.add_movement(&movement, movement.direction == self.party_direction)?;
                movement.balance = has_balance.then_some(totals.closing);
                visit(Record::Movement(&movement))
            })?;
        }
        let Totals { opening, invoices, credit_notes, payments, lifted_receivable, lifted_payable, bilateral, closing } =
            totals;
        Ok(match kind {
            StatementKind::Notices | StatementKind::SetOffs => {
                vec![("receivables", lifted_receivable), ("payables", lifted_payable), ("bilateral", bilateral)]
            }
            StatementKind::Counterparty => vec![
                ("opening", opening),
                ("invoices", invoices),
                ("credit_notes", credit_notes),
                ("payments", payments),
                ("set_offs", lifted_receivable - lifted_payable),
                ("closing", closing),
            ],
        })
    }

    fn read_opening_balance(&self) -> Result<Amount, ReportError> {
        let (first_id, last_id) = EntryId::get_range(self.link);
        let sql = "SELECT * FROM items WHERE id BETWEEN ? AND ? AND booked_at < ? ORDER BY id";
        let mut query = self.snapshot.connection.prepare(sql)?;
        let items = query.query_map([first_id, last_id, self.header.period.get_bounds().0.0], Item::from_row)?;
        let balance: Amount = items.map(|item| Ok(item?.get_balance_change())).sum::<rusqlite::Result<_>>()?;
        Ok(if self.party_direction == Direction::Receivable { balance } else { -balance })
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
        let signed_amount = if is_owed_to_party { movement.amount } else { -movement.amount };
        let (total, amount, balance_change) = match movement.kind {
            MovementKind::Invoice => (&mut self.invoices, signed_amount, signed_amount),
            MovementKind::CreditNote => (&mut self.credit_notes, signed_amount, -signed_amount),
            MovementKind::Payment => (&mut self.payments, signed_amount, -signed_amount),
            MovementKind::SetOff if is_owed_to_party => (&mut self.lifted_receivable, movement.amount, -signed_amount),
            MovementKind::SetOff => (&mut self.lifted_payable, movement.amount, -signed_amount),
            MovementKind::BilateralSetOff => (&mut self.bilateral, movement.amount, Amount::ZERO),
            MovementKind::CarriedCredit => return Ok(()),
        };
        *total = add_amounts(*total, amount)?;
        self.closing = add_amounts(self.closing, balance_change)?;
        Ok(())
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
