//! The open invoices of each firm, by the number of days for which they are overdue.

use std::collections::BTreeMap;

use serde::Serialize;
use sinbrook_protocol::{Amount, Date, LinkId};
use utoipa::ToSchema;

use crate::cursor::build_page;
use crate::database::{EntryId, InvoiceStatus, Item, ItemKind};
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
    let (mut covered_amounts, mut totals) = (BTreeMap::new(), [AgedAmounts::default(); 2]);
    let mut accounts = BTreeMap::<(LinkId, usize), AgedAmounts>::new();
    for trustline in snapshot.trustlines.iter().filter(|trustline| {
        selected_link.is_none_or(|link| link == trustline.link)
            && trustline.get_currency() == currency
            && trustline.matches_peer(&filter.search)
    }) {
        let (amounts, credits) = trustline.read_covered_amounts(snapshot)?;
        covered_amounts.insert(trustline.link, amounts);
        for direction in directions.into_iter().filter(|direction| filter.direction.is_none_or(|one| one == *direction))
        {
            let credit = credits[trustline.get_creditor_side(direction)];
            accounts.insert((trustline.link, direction as usize), AgedAmounts { credit, ..AgedAmounts::default() });
            totals[direction as usize].credit = add_amounts(totals[direction as usize].credit, credit)?;
        }
    }
    let (first_id, last_id) = EntryId::get_range(selected_link);
    let mut query =
        snapshot.connection.prepare("SELECT * FROM items WHERE kind < 3 AND status < ? AND +id BETWEEN ? AND ?")?;
    for item in query.query_map((InvoiceStatus::Paid, first_id, last_id), Item::from_row)? {
        let item = item?;
        let (link, index) = (item.id.get_link(), item.direction as usize);
        let Some(account) = accounts.get_mut(&(link, index)).filter(|_| item.kind == ItemKind::Invoice) else {
            continue;
        };
        let amount = item.remainder - covered_amounts[&link].get(&item.id.get_sequence()).copied().unwrap_or_default();
        let overdue_days = today.0 - item.due_date.or(item.issue_date).unwrap_or(item.booked_at.get_date()).0;
        account.add_invoice(amount, overdue_days)?;
        totals[index].add_invoice(amount, overdue_days)?;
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
