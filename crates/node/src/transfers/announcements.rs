//! The open announcements of a trustline's peer.

use std::collections::{BTreeMap, HashMap};

use jiff::civil::Date;
use sinbrook_books::import::Account;
use sinbrook_books::import::bank::list_clear_number_keys;
use sinbrook_books::numbers::get_number_key;
use sinbrook_books::report::ReportError;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{DocumentKind, DocumentRecord};

use super::comparison::{MAX_BANK_DELAY_DAYS, count_days};
use super::record::Transfer;
use crate::calendar::to_civil_date;

#[derive(Default)]
pub(super) struct Announcement {
    pub number: String,
    /// The amount of the transfer, which a later credit note does not change.
    pub amount: Amount,
    /// What it still holds of `invoices`.
    pub held_amount: Amount,
    pub invoices: Vec<String>,
    /// The payer has chosen `invoices`. Otherwise they are the oldest due.
    pub names_invoices: bool,
    /// The day on which it was saved.
    pub date: Date,
    /// The sequence number of its entry.
    pub sequence: u64,
}

#[derive(Default)]
pub(super) struct Announcements {
    pub by_number: BTreeMap<String, Announcement>,
    /// The numbers of the announcements, by their own number key.
    numbers_by_key: HashMap<String, Vec<String>>,
    numbers_by_invoice: HashMap<String, Vec<String>>,
}

impl Announcement {
    /// Returns the amount of `transfer`, with or without its charge, that is the announced or the held one.
    pub fn find_equal_amount(&self, transfer: &Transfer) -> Option<Amount> {
        [self.amount, self.held_amount].into_iter().filter(|amount| transfer.has_open_amount(*amount)).max()
    }

    /// Returns whether more than an invoice and an amount, which an earlier payment may have too, connects `transfer`
    /// with it.
    pub fn is_confirmed_by(&self, transfer: &Transfer) -> bool {
        (self.is_named_by(transfer) && self.find_equal_amount(transfer).is_some())
            || (transfer.has_open_amount(self.amount) && transfer.get_transaction().value_date > self.date)
    }

    /// Returns whether the text of `transfer` has its number.
    pub fn is_named_by(&self, transfer: &Transfer) -> bool {
        list_clear_number_keys(&transfer.get_transaction().reference).contains(&get_number_key(&self.number))
    }
}

impl Announcements {
    pub fn load(account: &Account) -> Result<Self, ReportError> {
        let mut announcements = Self::default();
        for share in account.list_held_shares().filter(|share| share.is_announced) {
            let announcement = announcements.by_number.entry(share.hold.clone()).or_default();
            announcement.held_amount += share.amount;
            announcement.invoices.push(share.invoice.clone());
            announcements.numbers_by_invoice.entry(share.invoice.clone()).or_default().push(share.hold.clone());
        }
        for (number, announcement) in &mut announcements.by_number {
            let record = account.find_peer_document(DocumentKind::Hold, number)?;
            if let Some(DocumentRecord { document, booked_at, sequence, .. }) = record {
                (announcement.amount, announcement.names_invoices) =
                    (document.get_amount().unwrap_or_default(), !document.get_named_invoices().is_empty());
                (announcement.date, announcement.sequence) = (to_civil_date(booked_at.get_date()), sequence);
            }
            announcement.number.clone_from(number);
            announcement.invoices.sort();
            announcements.numbers_by_key.entry(get_number_key(number)).or_default().push(number.clone());
        }
        Ok(announcements)
    }

    /// Returns the announcement that `transfer` names, or whose invoices it names unless it is much later. It prefers
    /// one with its amount.
    pub fn find_named(&self, transfer: &Transfer) -> Option<&Announcement> {
        self.by_number.first_key_value()?;
        let keys = list_clear_number_keys(&transfer.get_transaction().reference);
        let by_key = keys.iter().filter_map(|key| self.numbers_by_key.get(key));
        let by_invoice = transfer.invoices.iter().filter_map(|number| self.numbers_by_invoice.get(number));
        let find_announcement = |number| self.by_number.get(number);
        let is_timely = |announcement: &&Announcement| {
            count_days(transfer.get_transaction().booking_date, announcement.date) <= MAX_BANK_DELAY_DAYS
        };
        let by_invoice = by_invoice.flatten().filter_map(find_announcement).filter(is_timely);
        by_key.flatten().filter_map(find_announcement).chain(by_invoice).min_by_key(|announcement| {
            let Announcement { number, .. } = announcement;
            (announcement.find_equal_amount(transfer).is_none(), !keys.contains(&get_number_key(number)), number)
        })
    }
}
