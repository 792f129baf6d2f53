//! What an import knows about the firm that runs it.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use jiff::civil::Date;
use sinbrook_protocol::ledger::Document;
use sinbrook_protocol::{Amount, LinkId, TrustlineId};

use super::exported_times::ExportedTimes;
use super::matching::CounterpartyIndex;
use super::outcome::RowError;
use super::preview::Account;
use crate::report::receivables::{Receivable, Receivables};
use crate::report::{ReportError, Trustline};
use crate::table::denotes_currency;

/// What the running node has besides its books.
#[derive(Clone, Debug, Default)]
pub struct NodeView {
    /// The firm's name and its identifiers.
    pub names: Vec<String>,
    /// The ISO 4217 code of every amount.
    pub currency: String,
    /// The outbox. It must be read before the books.
    pub queued_documents: BTreeMap<LinkId, Vec<Document>>,
    /// The trustlines that may still show an old disk.
    pub stale_links: BTreeSet<LinkId>,
    /// The number of entries that each of the others had when it caught up. The later ones are of this run.
    pub caught_up_counts: BTreeMap<LinkId, u64>,
    /// The times whose set-offs were exported for the accounting program, by trustline.
    pub export_times: BTreeMap<TrustlineId, ExportedTimes>,
    /// The current date.
    pub today: Date,
}

/// The firm with whose accounts files are compared.
pub struct Firm<'a> {
    /// What the running node has besides its books.
    pub view: &'a NodeView,
    pub(super) counterparties: CounterpartyIndex,
    pub(super) receivables: Receivables<'a>,
    links: BTreeMap<TrustlineId, LinkId>,
    /// The noted totals by invoice number, of each trustline that [`Self::find_noted_total`] has loaded.
    noted_totals: RefCell<BTreeMap<LinkId, HashMap<String, Amount>>>,
}

impl<'a> Firm<'a> {
    /// Indexes the trustlines of `receivables`.
    pub fn new(view: &'a NodeView, receivables: Receivables<'a>) -> Self {
        let (trustlines, mut counterparties) = (&receivables.snapshot.trustlines, CounterpartyIndex::default());
        for trustline in trustlines {
            counterparties.add_trustline(trustline.link, trustline.get_peer_name(), trustline.account_code.as_deref());
        }
        let links = trustlines.iter().map(|trustline| (trustline.id, trustline.link)).collect();
        Self { view, counterparties, receivables, links, noted_totals: RefCell::default() }
    }

    /// Returns the link of the trustline with `id`.
    pub fn find_link(&self, id: TrustlineId) -> Option<LinkId> {
        self.links.get(&id).copied()
    }

    pub(super) fn get_trustline(&self, link: LinkId) -> &'a Trustline {
        self.receivables.snapshot.get_link_trustline(link)
    }

    /// Returns the id of the trustline of `link`.
    pub fn get_trustline_id(&self, link: LinkId) -> TrustlineId {
        self.get_trustline(link).id
    }

    /// Returns the links that the snapshot covers.
    pub fn iter_links(&self) -> impl Iterator<Item = LinkId> {
        self.links.values().copied()
    }

    /// Returns the account of `link`, with its queued documents applied.
    pub fn load_account(&self, link: LinkId) -> Result<Account<'a>, ReportError> {
        let queued_documents = self.view.queued_documents.get(&link).map_or(&[][..], Vec::as_slice);
        Account::load(self.receivables, self.get_trustline(link), queued_documents, self.view.today)
    }

    /// Returns the total that an import has noted for `invoice`, which it has posted with less.
    pub(super) fn find_noted_total(&self, invoice: &Receivable) -> Result<Option<Amount>, ReportError> {
        if !self.noted_totals.borrow().contains_key(&invoice.link) {
            let account = self.load_account(invoice.link)?;
            let totals =
                account.notes.invoices.iter().filter_map(|(number, notes)| Some((number.clone(), notes.total?)));
            self.noted_totals.borrow_mut().insert(invoice.link, totals.collect());
        }
        Ok(self.noted_totals.borrow()[&invoice.link].get(&invoice.number).copied())
    }

    /// Fails if the books of `link` may lack a payment, which would then be booked twice.
    pub fn check_caught_up(&self, link: LinkId) -> Result<(), RowError> {
        let message = "the trustline has not caught up with the peer since this node started";
        if self.view.stale_links.contains(&link) { Err(RowError::new("catching_up", message)) } else { Ok(()) }
    }

    /// Fails if a row has a `currency` that is not this firm's.
    pub fn check_currency(&self, currency: Option<&str>) -> Result<(), RowError> {
        let own_currency = &self.view.currency;
        currency.filter(|currency| !denotes_currency(currency, own_currency)).map_or(Ok(()), |currency| {
            let message = format!("the document is in {currency}, but this firm's trustlines are in {own_currency}");
            Err(RowError::new("wrong_currency", message))
        })
    }
}
