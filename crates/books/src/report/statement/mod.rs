//! Set-off and counterparty statements.
//!
//! A statement of one trustline names the firms instead of saying "we" and "they", so both ends produce the same
//! bytes. Its JSON form carries the signed logs, from which [`verify_statement`] computes it again.

mod evidence;
mod json_array;
mod movement;
mod render;
mod verify;

use jiff::Timestamp;
use rusqlite::params;
use serde::{Deserialize, Serialize};
use sinbrook_protocol::trustline::{Profile, Side};
use sinbrook_protocol::{Amount, Digest, LinkId, PublicKey, TrustlineId};
use utoipa::ToSchema;

pub use evidence::Evidence;
pub(super) use movement::{Movement, read_entry_movements};
pub use render::{Format, protect_cell};
pub use verify::{Verification, VerifyError, verify_statement};

use super::database::{Direction, EntryId, Item, ItemKind, find_row, query_rows};
use super::period::Period;
use super::projection::{Snapshot, Trustline};
use super::{ReportError, add_amounts};
use crate::calendar::to_timestamp;
use movement::MovementKind;

/// The version of the JSON form.
const STATEMENT_VERSION: u32 = 1;

/// What a statement lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StatementKind {
    /// Lifts and bilateral set-offs.
    SetOffs,
    /// Everything on one trustline, with a running balance.
    Counterparty,
}

/// A statement that is ready to be written.
pub struct Statement<'a> {
    snapshot: &'a Snapshot,
    header: Header,
    /// The trustline, unless the statement covers all.
    link: Option<LinkId>,
    /// The trustlines that have a part in it.
    trustlines: Vec<&'a Trustline>,
    /// The debt to the header's `party`.
    party_direction: Direction,
}

/// The JSON form of a statement, which is written piece by piece. This type only describes it in OpenAPI.
#[derive(ToSchema)]
#[expect(dead_code, reason = "only its schema is used")]
pub struct StatementFile {
    header: Header,
    movements: Vec<Movement>,
    /// `receivables`, `payables` and `bilateral`; or `opening`, `invoices`, `credit_notes`, `payments`, `set_offs`
    /// and `closing`.
    totals: std::collections::BTreeMap<String, String>,
    /// The two signatures and all entries of each trustline in `agreements`.
    evidence: Option<Vec<evidence::SignedLog>>,
}

/// What precedes the movements.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub(super) struct Header {
    version: u32,
    statement: StatementKind,
    #[serde(flatten)]
    period: Period,
    currency: String,
    /// The firm for which totals and balances are positive: the first to invoice on the trustline, or this firm in a
    /// statement of all trustlines.
    party: Firm,
    /// The other end, in a statement of one trustline.
    counterparty: Option<Firm>,
    agreements: Vec<Agreement>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
struct Firm {
    name: String,
    #[schema(value_type = String)]
    public_key: PublicKey,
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

impl<'a> Statement<'a> {
    /// Prepares the statement of `link`, or of all trustlines. `own_profile` names the firm if no trustline does.
    pub fn prepare(
        snapshot: &'a Snapshot,
        own_profile: &Profile,
        kind: StatementKind,
        link: Option<LinkId>,
        period: Period,
    ) -> Result<Self, ReportError> {
        let (links, party_direction) = match link {
            Some(link) => (vec![link], find_first_invoice_direction(snapshot, link)?),
            None if kind == StatementKind::SetOffs => (read_set_off_links(snapshot, period)?, Direction::Receivable),
            None => return Err(ReportError::Invalid("a counterparty statement needs trustline_id".into())),
        };
        let trustlines: Vec<_> = links.iter().map(|link| &snapshot.trustlines[link.get_index()]).collect();
        let own_firm = Firm { name: own_profile.name.clone(), public_key: snapshot.own_key };
        let (party, counterparty, currency) = match trustlines.first() {
            Some(trustline) => {
                let side = trustline.get_creditor_side(party_direction);
                let [party, counterparty] = [side, side.get_opposite()].map(|side| get_firm(snapshot, trustline, side));
                (party, link.map(|_| counterparty), trustline.get_currency().into())
            }
            None => (own_firm, None, own_profile.currency.clone()),
        };
        let build_agreement = |trustline: &&Trustline| Agreement {
            trustline_id: trustline.id,
            firms: Side::ALL.map(|side| get_firm(snapshot, trustline, side)),
            entry_count: trustline.record.state.head.entry_count,
            head_hash: trustline.record.state.head.hash,
            booked_at: to_timestamp(trustline.record.state.booked_at),
        };
        let agreements = trustlines.iter().map(build_agreement).collect();
        let header =
            Header { version: STATEMENT_VERSION, statement: kind, period, currency, party, counterparty, agreements };
        Ok(Self { snapshot, header, link, trustlines, party_direction })
    }

    /// Passes each movement to `visit`, and returns the named totals in order.
    fn visit_movements(
        &self,
        mut visit: impl FnMut(&Movement) -> Result<(), ReportError>,
    ) -> Result<Vec<(&'static str, Amount)>, ReportError> {
        let (kind, period) = (self.header.statement, self.header.period);
        let has_balance = kind == StatementKind::Counterparty;
        let opening = if has_balance { self.read_opening_balance()? } else { Amount::ZERO };
        let mut totals = Totals { opening, closing: opening, ..Totals::default() };
        movement::visit_period_movements(self.snapshot, kind, self.link, period, |mut movement| {
            totals.add_movement(&movement, movement.direction == self.party_direction)?;
            movement.balance = has_balance.then_some(totals.closing);
            visit(&movement)
        })?;
        let Totals { opening, invoices, credit_notes, payments, lifted_receivable, lifted_payable, bilateral, closing } =
            totals;
        Ok(match kind {
            StatementKind::SetOffs => {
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

fn get_firm(snapshot: &Snapshot, trustline: &Trustline, side: Side) -> Firm {
    let public_key = if side == trustline.side { snapshot.own_key } else { trustline.record.peer_key };
    Firm { name: trustline.get_profile(side).name.clone(), public_key }
}

/// Returns the direction of the first invoice of `link`, or else that of the debt to its sequencer.
fn find_first_invoice_direction(snapshot: &Snapshot, link: LinkId) -> rusqlite::Result<Direction> {
    let (first_id, last_id) = EntryId::get_range(Some(link));
    let sql = "SELECT direction FROM items WHERE id BETWEEN ? AND ? AND kind = ? ORDER BY id LIMIT 1";
    let direction =
        find_row(&snapshot.connection, sql, params![first_id, last_id, ItemKind::Invoice], |row| row.get(0))?;
    Ok(direction.unwrap_or_else(|| snapshot.trustlines[link.get_index()].get_direction(Side::Sequencer)))
}

fn read_set_off_links(snapshot: &Snapshot, period: Period) -> rusqlite::Result<Vec<LinkId>> {
    let ((first_id, last_id), (first_time, last_time)) = (EntryId::get_range(None), period.get_bounds());
    let sql = format!("SELECT DISTINCT entry_id >> 40 {} ORDER BY 1", movement::SET_OFF_ALLOCATIONS);
    query_rows(&snapshot.connection, &sql, [first_id, last_id, first_time.0, last_time.0], |row| row.get(0).map(LinkId))
}
