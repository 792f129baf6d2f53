//! Finds the open invoices whose numbers the files have under another customer or in another currency.

use std::collections::{BTreeMap, HashMap, HashSet};

use sinbrook_formats::import::{FileSide, ImportError, ItemKind, RowError};
use sinbrook_formats::numbers::get_number_key;
use sinbrook_protocol::LinkId;
use sinbrook_protocol::ledger::{DocumentKind, Source};

use super::counterparties::LinkResult;
use super::report::ImportPlan;
use super::saved::SavedDocument;
use super::{Planner, Row};

/// A number that this many trustlines have is counted for each customer, and identifies no invoice.
const SHARED_NUMBER_COUNT: usize = 8;

/// The invoices that may have moved to another customer.
#[derive(Default)]
pub(super) struct MovedInvoices {
    /// By trustline: each old copy, and the counterparty of the row that has its number.
    old_copies: BTreeMap<LinkId, Vec<(SavedDocument, String)>>,
    /// By the index of a row's result: why that row is not posted.
    errors: HashMap<u32, RowError>,
}

impl MovedInvoices {
    /// Compares the numbers of `rows` with those of all trustlines. A statement closes the old copies by itself, so it
    /// only gets a concern if it would close them for a name that matches no trustline.
    pub fn find(
        planner: &Planner,
        rows: &[Row],
        links: &[LinkResult],
        plan: &mut ImportPlan,
    ) -> Result<Self, ImportError> {
        let is_statement = planner.is_statement(FileSide::Receivables);
        let is_invoice = |row: &Row| {
            row.side == FileSide::Receivables && row.item.kind == ItemKind::Invoice && row.result_index.is_some()
        };
        let has_rows: HashSet<_> = links.iter().flatten().collect();
        let mut rows_by_key = HashMap::<_, Vec<_>>::new();
        for (row, link) in
            rows.iter().zip(links).filter(|(row, link)| is_invoice(row) && (link.is_err() || !is_statement))
        {
            rows_by_key.entry(get_number_key(&row.item.number)).or_default().push((row, link.as_ref().ok()));
        }
        let mut candidates = BTreeMap::<_, Vec<_>>::new();
        let accounts =
            planner.context.accounts.iter().filter(|account| !(is_statement && has_rows.contains(&account.link)));
        for account in accounts.filter(|_| !rows_by_key.is_empty()) {
            for (number, _) in
                planner.read_draft(account.link, |draft| draft.list_numbers(account.side, DocumentKind::Invoice))?
            {
                let key = get_number_key(&number);
                if rows_by_key.get(&key).is_some_and(|rows| rows.iter().all(|(_, link)| *link != Some(&account.link))) {
                    candidates.entry(key).or_default().push((account.link, number));
                }
            }
        }
        let mut numbers_by_link = BTreeMap::<_, Vec<_>>::new();
        for (key, copies) in
            candidates.into_iter().filter(|(key, copies)| copies.len() + rows_by_key[key].len() < SHARED_NUMBER_COUNT)
        {
            copies
                .into_iter()
                .for_each(|(link, number)| numbers_by_link.entry(link).or_default().push((number, &rows_by_key[&key])));
        }
        let mut moved = Self::default();
        for (link, numbers) in numbers_by_link {
            planner.read_draft(link, |draft| {
                let side = draft.account.side;
                for (number, rows) in numbers {
                    let record = draft.find_open_invoice(side, &number).and(draft.find_document(
                        side,
                        DocumentKind::Invoice,
                        &number,
                    ));
                    record.into_iter().for_each(|record| moved.compare_rows(planner, link, record.into(), rows));
                }
            })?;
        }
        if is_statement {
            plan.summary.concerns.extend(std::mem::take(&mut moved.old_copies).iter().map(|(link, copies)| {
                let (peer_name, (saved, counterparty)) = (&planner.get_account(*link).peer_name, &copies[0]);
                format!(
                    "no row is of {peer_name:?}, so its invoices are closed, but a row of {counterparty:?} has its invoice \
                     {:?}; if that is the same firm, check the row's seller and currency, or set {counterparty:?} as its account code",
                    saved.number
                )
            }));
        }
        Ok(moved)
    }

    /// Records `saved` of `link` as an old copy if one of `rows`, which have its number, has its amount or its date too.
    fn compare_rows(
        &mut self,
        planner: &Planner,
        link: LinkId,
        saved: SavedDocument,
        rows: &[(&Row, Option<&LinkId>)],
    ) {
        let has_date = |row: &Row| saved.issue_date.is_some() && saved.issue_date == row.item.issue_date;
        // A cap ends by itself, and an exclusion does not.
        let is_copy = |row: &Row| saved.has_amount_of(row.item) || (planner.source == Source::Books && has_date(row));
        let Some((row, _)) = rows.iter().find(|(row, _)| is_copy(row)) else { return };
        if planner.source != Source::Books && has_date(row) {
            let peer_name = &planner.get_account(link).peer_name;
            let message = format!("its number, amount and date are saved for {peer_name:?}; credit that invoice first");
            self.errors.extend(row.result_index.map(|index| (index, RowError::new("saved_elsewhere", message))));
        }
        self.old_copies.entry(link).or_default().push((saved, row.item.counterparty.clone()));
    }

    pub fn has_link(&self, link: LinkId) -> bool {
        self.old_copies.contains_key(&link)
    }

    /// Returns each old copy on `link`, with the counterparty that has its number now.
    pub fn list_old_copies(&self, link: LinkId) -> impl Iterator<Item = &(SavedDocument, String)> {
        self.old_copies.get(&link).into_iter().flatten()
    }

    /// Returns why `row` is not posted.
    pub fn find_error(&self, row: &Row) -> Option<RowError> {
        self.errors.get(&row.result_index?).cloned()
    }
}
