//! What a notice says: the two firms, and what was set off of each one's claims.

use jiff::civil;
use serde::Serialize;
use sinbrook_formats::calendar::to_civil_date;
use sinbrook_protocol::ledger::Side;
use sinbrook_protocol::{Amount, TrustlineId};
use utoipa::ToSchema;

use super::NoticeRow;
use crate::database::{Direction, EntryId, Item, MovementKind, SET_OFF_ALLOCATIONS};
use crate::firms::{Firm, FirmHistory};
use crate::movement::AppliedAmounts;
use crate::period::get_day_end;
use crate::{ReportError, Snapshot, add_amounts};

/// The set-offs between two firms on one day.
#[derive(Serialize, ToSchema)]
pub(crate) struct Notice {
    /// It is equal at both ends. Its last part counts the notices of the trustline.
    pub number: String,
    /// The booking date, in UTC.
    pub date: civil::Date,
    pub trustline_id: TrustlineId,
    /// The last entry that it covers.
    pub sequence: u64,
    /// The part of each party's `amount` that was set off against the other party's invoices.
    pub bilateral: Amount,
    /// The sequencer and the follower, as they were at the end of the day.
    #[schema(value_type = Vec<NoticeParty>)]
    pub parties: [NoticeParty; 2],
}

/// One firm of a notice, as a creditor of the other.
#[derive(Serialize, ToSchema)]
pub(crate) struct NoticeParty {
    #[serde(flatten)]
    pub firm: Firm,
    #[serde(flatten)]
    pub claims: SettledClaims,
}

/// What a day's set-offs paid to one firm.
#[derive(Serialize, ToSchema)]
pub(crate) struct SettledClaims {
    /// The sum of `unapplied` and each document's `applied`.
    pub amount: Amount,
    pub documents: Vec<NoticeLine>,
    /// What paid no document and carries forward. It is negative if such an amount of an earlier day paid documents.
    pub unapplied: Amount,
}

/// An invoice that was paid, or an unapplied credit that was refunded, summed over the day's set-offs.
#[derive(Serialize, ToSchema)]
pub(crate) struct NoticeLine {
    pub kind: MovementKind,
    pub number: String,
    pub issue_date: Option<civil::Date>,
    #[serde(flatten)]
    pub amounts: AppliedAmounts,
}

impl Notice {
    pub fn read(snapshot: &Snapshot, row: &NoticeRow, history: &FirmHistory) -> Result<Self, ReportError> {
        let (trustline, firms) = (snapshot.get_trustline(row.entries[0]), history.get_at_time(get_day_end(row.date)));
        let [receivable, payable] = read_settled_claims(snapshot, row)?;
        let mut parties = [(trustline.side, receivable), (trustline.side.get_opposite(), payable)]
            .map(|(side, claims)| NoticeParty { firm: firms[side].clone(), claims });
        if trustline.side == Side::Follower {
            parties.reverse();
        }
        Ok(Self {
            number: row.format_number(snapshot),
            date: to_civil_date(row.date),
            trustline_id: trustline.id,
            sequence: row.entries[1].get_sequence(),
            bilateral: row.amounts.bilateral,
            parties,
        })
    }

    /// Returns the creditor and the debtor of each debt that the notice changes.
    pub fn list_debts(&self) -> impl Iterator<Item = (&NoticeParty, &Firm)> {
        let [first, second] = &self.parties;
        let is_changed = |claims: &SettledClaims| claims.amount > Amount::ZERO || !claims.documents.is_empty();
        [(first, &second.firm), (second, &first.firm)].into_iter().filter(move |(party, _)| is_changed(&party.claims))
    }
}

/// Returns what the set-offs of `notice` paid, indexed by [`Direction`].
pub(crate) fn read_settled_claims(snapshot: &Snapshot, notice: &NoticeRow) -> Result<[SettledClaims; 2], ReportError> {
    let amounts = [notice.amounts.get_total(Direction::Receivable)?, notice.amounts.get_total(Direction::Payable)?];
    let mut claims = amounts.map(|amount| SettledClaims { amount, documents: Vec::new(), unapplied: amount });
    // With `max`, SQLite takes the remainder from the row of the last entry.
    let sql = format!(
        "SELECT item_id, sum(applied), remainder, max(entry_id) FROM (
             SELECT item_id, entry_id, sum(allocations.amount) AS applied, min(allocations.remainder) AS remainder
             {SET_OFF_ALLOCATIONS} AND item_id != source_id GROUP BY item_id, entry_id)
         GROUP BY item_id ORDER BY item_id"
    );
    let mut query = snapshot.connection.prepare_cached(&sql)?;
    let mut rows = query.query([notice.entries[0].0, notice.entries[1].0, i64::MIN, i64::MAX])?;
    while let Some(row) = rows.next()? {
        let (item, applied) = (Item::read(&snapshot.connection, EntryId(row.get(0)?))?, Amount(row.get(1)?));
        let claims = &mut claims[item.get_claim_direction() as usize];
        claims.unapplied = add_amounts(claims.unapplied, -applied)?;
        claims.documents.push(NoticeLine {
            kind: item.kind.into(),
            number: item.number,
            issue_date: item.issue_date.map(to_civil_date),
            amounts: AppliedAmounts { amount: item.amount, applied, remainder: Amount(row.get(2)?) },
        });
    }
    Ok(claims)
}
