//! The recent entries of an organisation's bank accounts.

use std::collections::{BTreeMap, HashMap, HashSet};

use jiff::civil::Date;
use serde::Deserialize;

use super::ledger::Ledger;
use super::records::{AccountLink, BankTransaction, Payment};
use crate::posted_day::LastEntry;

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct BankAccount {
    #[serde(rename = "AccountID")]
    pub id: String,
    pub code: Option<String>,
    name: Option<String>,
    pub status: String,
    pub currency_code: Option<String>,
}

#[derive(Default)]
pub(super) struct BankEntries {
    pub payments: Vec<Payment>,
    pub transactions: Vec<BankTransaction>,
}

impl BankEntries {
    /// Returns the customers' payments that are no set-offs.
    fn list_receipts(&self) -> impl Iterator<Item = &Payment> {
        self.payments.iter().filter(|item| item.payment_type == "ACCRECPAYMENT" && item.convert_to_line().is_none())
    }

    /// Returns the last reconciled entry up to `today` of each account with a receipt, by its name. An account
    /// without any counts with its last receipt, which proves nothing by itself.
    pub fn find_last_entries(
        &self,
        accounts: &[BankAccount],
        clearing_id: &str,
        today: Date,
    ) -> BTreeMap<String, LastEntry> {
        let receipt_accounts = HashSet::<_>::from_iter(self.list_receipts().map(|receipt| &receipt.account.id));
        let payments = self.payments.iter().map(|item| (&item.account.id, item.is_reconciled, item.date));
        let transactions = self.transactions.iter().map(|item| (&item.bank_account.id, item.is_reconciled, item.date));
        let mut last_entries = HashMap::<_, LastEntry>::new();
        for (id, is_reconciled, day) in payments.chain(transactions).filter(|(id, ..)| receipt_accounts.contains(id)) {
            let (Some(id), Some(day)) = (id.as_ref(), day.filter(|day| *day <= today)) else { continue };
            let account = accounts.iter().find(|account| account.id == *id);
            // A payment can also be made to a ledger account, which has no statements.
            if id != clearing_id && account.map_or(is_reconciled, |account| account.status == "ACTIVE") {
                let name = account.and_then(|account| account.name.as_ref()).unwrap_or(id);
                let entry = LastEntry { has_statement: is_reconciled, day };
                last_entries.entry(name).and_modify(|last| *last = entry.max(*last)).or_insert(entry);
            }
        }
        let has_statement = last_entries.values().any(|entry| entry.has_statement);
        last_entries.into_iter().filter(|_| has_statement).map(|(name, entry)| (name.clone(), entry)).collect()
    }

    /// Makes the transfers in `ledger` that only quote a set-off count as none. Another account than `clearing_id` may be
    /// an earlier clearing account, so its record is a transfer only if the clearing account has the same line, or if it
    /// is reconciled on an account with other receipts.
    pub fn remove_quoted_references(&self, ledger: &mut Ledger, clearing_id: &str) {
        let is_clearing = |account: &AccountLink| account.id.as_deref() == Some(clearing_id);
        let receipt_accounts = HashSet::<_>::from_iter(self.list_receipts().map(|receipt| &receipt.account.id));
        let get_key = |payment: &Payment| payment.convert_to_line().map(|line| (line.reference, line.document_number));
        let booked_keys =
            HashSet::<_>::from_iter(ledger.payments.iter().filter(|item| is_clearing(&item.account)).map(get_key));
        let is_transfer = |account: &AccountLink, is_reconciled: bool| {
            !is_clearing(account) && is_reconciled && receipt_accounts.contains(&account.id)
        };
        ledger.payments.retain(|item| {
            let is_repeat = !is_clearing(&item.account) && booked_keys.contains(&get_key(item));
            !(is_repeat || is_transfer(&item.account, item.is_reconciled))
        });
        let transfers = self.transactions.iter().filter(|item| is_transfer(&item.bank_account, item.is_reconciled));
        let ids = HashSet::<_>::from_iter(transfers.filter_map(|item| item.overpayment_id.as_ref()));
        ledger.overpayments.iter_mut().filter(|item| ids.contains(&item.id)).for_each(|item| item.remove_texts());
    }
}
