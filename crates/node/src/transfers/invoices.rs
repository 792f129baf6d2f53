//! Which invoices each open credit holds. The answer changes as invoices are posted and paid.

use std::collections::{HashMap, HashSet};

use sinbrook_books::import::Account;
use sinbrook_books::import::bank::attribute_transactions;
use sinbrook_books::report::ReportError;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::MAX_NAMED_INVOICES;

use super::holds::is_transfer_hold;
use super::record::Transfer;
use super::register::Register;

/// The open invoices that nothing of this firm holds or is about to hold, which a credit that names none may pay.
#[derive(Default)]
struct UnheldInvoices {
    /// Their numbers by remainder, newest first.
    numbers_by_remainder: HashMap<Amount, Vec<String>>,
    /// The numbers of the oldest ones, each with the sum of the remainders up to it.
    running_sums: Vec<(String, Amount)>,
}

impl UnheldInvoices {
    fn load(account: &Account, open_transfers: &[&Transfer]) -> Result<Self, ReportError> {
        let taken: HashSet<_> = open_transfers.iter().flat_map(|transfer| transfer.list_invoices()).collect();
        let (mut invoices, mut unheld, mut sum) = (account.list_open_invoices()?, Self::default(), Amount::ZERO);
        // A transfer's hold on an invoice that no open transfer lists is about to be released.
        invoices.retain(|invoice| {
            !taken.contains(&invoice.number)
                && account.list_own_holds(&invoice.number).all(|share| is_transfer_hold(&share.hold))
        });
        for invoice in invoices.iter().take(MAX_NAMED_INVOICES) {
            sum += invoice.remainder;
            unheld.running_sums.push((invoice.number.clone(), sum));
        }
        for invoice in invoices.into_iter().rev() {
            unheld.numbers_by_remainder.entry(invoice.remainder).or_default().push(invoice.number);
        }
        Ok(unheld)
    }

    /// Takes the oldest invoice with exactly `amount` open, or else returns the oldest ones that add up to it.
    fn take_invoices(&mut self, amount: Amount) -> Vec<String> {
        let count = self.running_sums.iter().position(|(_, sum)| *sum == amount).map_or(0, |index| index + 1);
        match self.numbers_by_remainder.get_mut(&amount).and_then(Vec::pop) {
            Some(number) => vec![number],
            None => self.running_sums[..count].iter().map(|(number, _)| number.clone()).collect(),
        }
    }
}

/// Updates the named invoices, the announcement and the presumed invoices of each open credit.
pub(super) fn assign_invoices(register: &mut Register) -> Result<(), ReportError> {
    let mut indexes = register.list_open_indexes();
    indexes.retain(|index| register.get_transfers()[*index].is_credit());
    add_named_invoices(register, &indexes)?;
    let named = indexes.iter().flat_map(|index| register.get_transfers()[*index].invoices.clone());
    let (named_invoices, mut unheld_invoices) = (HashSet::<String>::from_iter(named), None);
    for &index in &indexes {
        let mut invoices = register.get_transfers()[index].invoices.clone();
        register.account.add_restoring_invoices(&mut invoices)?;
        if invoices != register.get_transfers()[index].invoices {
            register.change_transfer(index).invoices = invoices;
        }
        let transfer = &register.get_transfers()[index];
        let announcement = register.announcements.find_named(transfer);
        let (amount, presumed) = (transfer.get_open_amount(), &transfer.presumed_invoices);
        let presumed_invoices = match announcement {
            _ if register.sum_invoices(&transfer.invoices)?.open_amount > Amount::ZERO => Vec::new(),
            Some(announcement) => announcement.invoices.clone(),
            None if register.sum_invoices(presumed)?.open_amount >= amount
                && !presumed.iter().any(|number| named_invoices.contains(number)) =>
            {
                presumed.clone()
            }
            None => {
                if unheld_invoices.is_none() {
                    let open: Vec<_> = indexes.iter().map(|index| &register.get_transfers()[*index]).collect();
                    unheld_invoices = Some(UnheldInvoices::load(&register.account, &open)?);
                }
                let invoices = unheld_invoices.get_or_insert_default().take_invoices(amount);
                if invoices.is_empty() { presumed.clone() } else { invoices }
            }
        };
        let announcement = announcement.map(|announcement| announcement.number.clone());
        if (&announcement, &presumed_invoices) != (&transfer.announcement, &transfer.presumed_invoices) {
            let transfer = register.change_transfer(index);
            (transfer.announcement, transfer.presumed_invoices) = (announcement, presumed_invoices);
        }
    }
    Ok(())
}

/// Searches the texts of the credits at `indexes` again, for invoices that were posted after their statement.
fn add_named_invoices(register: &mut Register, indexes: &[usize]) -> Result<(), ReportError> {
    let (mut row_indexes, mut transactions) = (Vec::new(), Vec::new());
    for &index in indexes {
        let transfer = &register.get_transfers()[index];
        if transfer.is_foreign || register.sum_invoices(&transfer.invoices)?.open_amount < transfer.get_open_amount() {
            row_indexes.extend(transfer.rows.iter().map(|_| index));
            transactions.extend(transfer.rows.iter().map(|row| row.transaction.clone()));
        }
    }
    if transactions.is_empty() {
        return Ok(());
    }
    for (index, parts) in row_indexes.into_iter().zip(attribute_transactions(register.planner.firm, &transactions)?) {
        let link = register.account.link;
        for number in parts.into_iter().filter(|(other, _)| *other == link).flat_map(|(_, part)| part.invoices) {
            if !register.get_transfers()[index].invoices.contains(&number) {
                let total = register.sum_invoices(std::slice::from_ref(&number))?.total;
                let transfer = register.change_transfer(index);
                transfer.invoices.push(number);
                if transfer.is_foreign {
                    transfer.amount = Amount::sum_capped([transfer.amount, total]);
                }
            }
        }
    }
    Ok(())
}
