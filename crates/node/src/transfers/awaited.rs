//! The invoices for which open credits wait. Such an invoice enters the outbox together with its hold, because it could
//! be set off before the next review.

use std::collections::HashMap;

use sinbrook_books::import::UncoveredCredits;
use sinbrook_books::import::bank::{list_invoice_keys, list_number_keys};
use sinbrook_books::report::ReportError;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentKind};

use super::holds::{LOST_CREDIT_ID, build_first_hold};
use super::register::Register;

/// The ids and the open amounts of some credits.
type Credits = Vec<(String, Amount)>;

/// What the open credits of one trustline would hold of a new invoice.
#[derive(Default)]
pub struct AwaitedInvoices {
    /// The credits that their named invoices do not cover, by each number key of their texts.
    by_number_key: HashMap<String, Credits>,
    /// The credits that hold less than their amount, each with the difference.
    uncovered: Credits,
    /// Those that an import has noted.
    noted_credits: UncoveredCredits,
}

impl AwaitedInvoices {
    /// `uncovered_amounts` has the index of each open credit, and what it would hold of any new invoice.
    pub(super) fn collect(register: &Register, uncovered_amounts: Vec<(usize, Amount)>) -> Result<Self, ReportError> {
        let mut awaited = Self { noted_credits: register.account.list_uncovered_credits()?, ..Self::default() };
        let lost_credits = register.planner.store.find_lost_credits(register.account.id)?;
        let lost_amount = lost_credits.map(|credits| credits.uncovered_amount).filter(|rest| *rest > Amount::ZERO);
        awaited.uncovered.extend(lost_amount.map(|rest| (LOST_CREDIT_ID.into(), rest)));
        for (index, rest) in uncovered_amounts {
            let transfer = &register.get_transfers()[index];
            awaited.uncovered.extend((rest > Amount::ZERO).then(|| (transfer.id.clone(), rest)));
            let amount = if transfer.is_foreign { Amount::MAX } else { transfer.get_open_amount() };
            if register.sum_invoices(&transfer.invoices)?.open_amount >= amount {
                continue;
            }
            for key in transfer.rows.iter().flat_map(|row| list_number_keys(&row.transaction.reference)) {
                awaited.by_number_key.entry(key).or_default().push((transfer.id.clone(), amount));
            }
        }
        Ok(awaited)
    }

    /// Returns the holds that must follow `document` if that `is_new`. The next review corrects one that is too large.
    pub fn take_holds(&mut self, document: &Document, ledger_version: u16, is_new: impl Fn() -> bool) -> Vec<Document> {
        let mut holds = self.noted_credits.take_holds(document, ledger_version, &is_new);
        let noted_amount = Amount::sum_capped(holds.iter().filter_map(Document::get_amount));
        holds.extend(self.take_transfer_hold(document, noted_amount, ledger_version, is_new));
        holds
    }

    /// Returns the one of the transfers. `noted_amount` of the invoice is held for other money, and covers none of them.
    fn take_transfer_hold(
        &mut self,
        document: &Document,
        noted_amount: Amount,
        ledger_version: u16,
        is_new: impl Fn() -> bool,
    ) -> Option<Document> {
        let amount = document.get_amount().filter(|_| document.get_kind() == DocumentKind::Invoice)?;
        let named = list_invoice_keys(&document.number).map(|key| self.by_number_key.get(&key));
        let mut credits: Credits = named.into_iter().flatten().flatten().cloned().collect();
        if (credits.is_empty() && self.uncovered.is_empty()) || !is_new() {
            return None;
        }
        credits.sort();
        credits.dedup();
        let mut held_amount = Amount::sum_capped(credits.iter().map(|(_, amount)| *amount)).min(amount);
        let mut first_id = credits.first().map(|(id, _)| id.clone());
        while held_amount < amount - noted_amount
            && let Some((id, rest)) = self.uncovered.pop()
        {
            if credits.binary_search_by_key(&&id, |(other, _)| other).is_err() {
                let share = rest.min(amount - noted_amount - held_amount);
                held_amount += share;
                self.uncovered.extend((share < rest).then(|| (id.clone(), rest - share)));
                first_id.get_or_insert(id);
            }
        }
        Some(build_first_hold(&first_id?, held_amount, &document.number, ledger_version))
    }
}
