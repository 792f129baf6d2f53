//! The open invoices of each firm, by the number of days for which they are overdue.

use std::collections::BTreeMap;

use serde::Serialize;
use sinbrook_protocol::{Amount, Date, LinkId, Time};
use utoipa::ToSchema;

use crate::cursor::build_page;
use crate::database::{EntryId, InvoiceStatus};
use crate::lists::Filter;
use crate::{Cursor, Direction, Page, PeerReference, ReportError, Snapshot, add_amounts};

/// What set-offs, provisional ones included, and booked payments leave of invoices. One without a due date is due on its
/// issue date.
#[derive(Clone, Copy, Default, Serialize, ToSchema)]
struct AgedAmounts {
    /// Due today or later.
    not_due: Amount,
    days_1_to_30: Amount,
    days_31_to_60: Amount,
    days_61_to_90: Amount,
    over_90_days: Amount,
    /// The sum of those five.
    total: Amount,
    /// The payments, credit notes and set-offs that no invoice has taken. `total` does not deduct them.
    credit: Amount,
}

#[derive(Serialize, ToSchema)]
struct AgedAccount {
    #[serde(flatten)]
    peer: PeerReference,
    direction: Direction,
    #[serde(flatten)]
    amounts: AgedAmounts,
}

/// The accounts with open invoices or credit, largest first.
#[derive(Serialize, ToSchema)]
pub struct AgeingPage {
    #[serde(flatten)]
    page: Page<AgedAccount>,
    /// The sums of the selected receivables on all pages.
    receivable: AgedAmounts,
    /// The same for the payables.
    payable: AgedAmounts,
}

impl AgedAmounts {
    fn add_invoice(&mut self, amount: Amount, overdue_days: i32) -> Result<(), ReportError> {
        self.total = add_amounts(self.total, amount)?;
        *match overdue_days {
            ..=0 => &mut self.not_due,
            1..=30 => &mut self.days_1_to_30,
            31..=60 => &mut self.days_31_to_60,
            61..=90 => &mut self.days_61_to_90,
            91.. => &mut self.over_90_days,
        } += amount;
        Ok(())
    }
}

/// Returns up to `limit` accounts in `currency` as of `today` that follow `cursor`.
pub fn list_ageing(
    snapshot: &Snapshot,
    filter: &Filter,
    (currency, today): (&str, Date),
    cursor: Option<Cursor>,
    limit: usize,
) -> Result<AgeingPage, ReportError> {
    let selected_link = snapshot.find_link(filter.trustline_id)?;
    let directions = [Direction::Receivable, Direction::Payable];
    let (mut accounts, mut totals) = (BTreeMap::<(LinkId, usize), AgedAmounts>::new(), [AgedAmounts::default(); 2]);
    // Rows in the order of the index of statuses would each take a read of another page.
    let mut first_ids = vec![if selected_link.is_some() { 0 } else { i64::MAX }; snapshot.trustlines.len()];
    if selected_link.is_none() {
        let mut query = snapshot.connection.prepare("SELECT id FROM items WHERE kind < 3 AND status < ?")?;
        for id in query.query_map([InvoiceStatus::Paid], |row| row.get(0))? {
            let id = id?;
            let first_id = &mut first_ids[EntryId(id).get_link().get_index()];
            *first_id = id.min(*first_id);
        }
    }
    let sql = "SELECT id, direction, remainder, coalesce(due_date, issue_date), booked_at FROM items NOT INDEXED
               WHERE id BETWEEN ? AND ? AND status < ?";
    let mut query = snapshot.connection.prepare(sql)?;
    for trustline in snapshot.trustlines.iter().filter(|trustline| {
        selected_link.is_none_or(|link| link == trustline.link)
            && trustline.get_currency() == currency
            && trustline.matches_peer(&filter.search)
    }) {
        let (coverage, mut amounts) = (trustline.read_coverage(snapshot)?, [None; 2]);
        for direction in directions.into_iter().filter(|direction| filter.direction.is_none_or(|one| one == *direction))
        {
            let credit = coverage.credits[trustline.get_creditor_side(direction)];
            amounts[direction as usize] = Some(AgedAmounts { credit, ..AgedAmounts::default() });
            totals[direction as usize].credit = add_amounts(totals[direction as usize].credit, credit)?;
        }
        let (first_id, last_id) = EntryId::get_range(Some(trustline.link));
        let mut rows =
            query.query((first_id.max(first_ids[trustline.link.get_index()]), last_id, InvoiceStatus::Paid))?;
        while let Some(row) = rows.next()? {
            let (sequence, index) = (EntryId(row.get(0)?).get_sequence(), row.get::<_, Direction>(1)? as usize);
            let Some(account) = &mut amounts[index] else { continue };
            let amount = Amount(row.get(2)?) - coverage.amounts.get(&sequence).copied().unwrap_or_default();
            let overdue_days = today.0 - row.get::<_, Option<i32>>(3)?.unwrap_or(Time(row.get(4)?).get_date().0);
            account.add_invoice(amount, overdue_days)?;
            totals[index].add_invoice(amount, overdue_days)?;
        }
        accounts.extend((0..2).filter_map(|index| Some(((trustline.link, index), amounts[index]?))));
    }
    let build_row = |((link, index), amounts): ((LinkId, usize), AgedAmounts)| {
        // The receivables have negative ranks, and the payables the others.
        let key = Cursor([-1, i64::MAX][index].saturating_sub(amounts.total.0), link.0.into());
        let peer = snapshot.trustlines[link.get_index()].get_peer_reference();
        (key, AgedAccount { peer, direction: directions[index], amounts })
    };
    let open_accounts = accounts.into_iter().filter(|(_, row)| row.total.max(row.credit) > Amount::ZERO);
    let mut rows = Vec::from_iter(open_accounts.map(build_row).filter(|(key, _)| Some(*key) > cursor));
    rows.sort_by_key(|(key, _)| *key);
    Ok(AgeingPage { page: build_page(rows, limit), receivable: totals[0], payable: totals[1] })
}
