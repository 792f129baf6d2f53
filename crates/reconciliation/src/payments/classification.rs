//! Decides which trustlines a bank transaction concerns, and what it may mean to each. It ignores their sources.

use std::collections::{BTreeMap, BTreeSet};

use sinbrook_formats::import::bank::{BankTransaction, KnownNumber, NumberIndex, NumberKind, Payer, PayerIndex};
use sinbrook_formats::run_references::is_run_reference;
use sinbrook_formats::table::denotes_currency;
use sinbrook_protocol::ledger::{
    CreditOrigin, DocumentBody, DocumentKey, DocumentKind, HoldReason, MAX_NAMED_INVOICES,
};
use sinbrook_protocol::{Amount, LinkId};
use sinbrook_reports::ReportError;

use super::{Account, AccountView, LogReader};

/// Starts the cause of a doubt about a row whose amount is not in the firm's currency.
pub(super) const FOREIGN_CAUSE: &str = "it is in another currency";
/// The cause of a doubt about a row that is listed on several trustlines.
pub(super) const SHARED_CAUSE: &str = "it may pay the invoices of several firms";

/// A look-up of one open item takes as long as a scan of this many.
const SCAN_SPEEDUP: usize = 10;

/// What a transaction is to one trustline.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Role {
    /// The peer has paid this firm.
    Credit,
    /// The peer may have paid this firm. It has the cause of the doubt.
    UnclearCredit(String),
    /// Money may have gone back to the peer. It has the cause of the doubt.
    UnclearDebit(String),
    /// This firm has paid the peer.
    OwnDebit,
}

/// The share of one trustline in a transaction.
#[derive(Clone, Debug)]
pub(super) struct Part {
    pub link: LinkId,
    pub role: Role,
    /// It is positive. For a credit it includes the charges of banks.
    pub amount: Amount,
    pub invoices: Vec<String>,
    /// The open announcement of the peer that the text quotes.
    pub announcement: Option<String>,
    /// The other party is the peer, which may therefore read the text.
    pub is_from_peer: bool,
}

/// How this firm trades with a peer.
#[derive(Clone, Copy, Default)]
struct Relation {
    is_customer: bool,
    is_supplier: bool,
    /// The sum of the open invoices of this firm.
    receivable: Amount,
}

/// The names and numbers that the transactions of one import may have.
pub(super) struct Classifier<'a> {
    currency: &'a str,
    payers: PayerIndex,
    numbers: NumberIndex,
    relations: BTreeMap<LinkId, Relation>,
}

impl<'a> Classifier<'a> {
    pub fn load<'t>(
        currency: &'a str,
        views: &[AccountView],
        logs: &impl LogReader,
        transactions: impl Iterator<Item = &'t BankTransaction>,
    ) -> Result<Self, ReportError> {
        let (mut payers, mut numbers) = (PayerIndex::default(), NumberIndex::new(transactions));
        let mut relations = BTreeMap::new();
        for view in views {
            payers.add_trustline(view.link, &view.peer_name, view.account_code.as_deref());
            let relation = view.read(logs, |account| {
                add_documents(account, &mut numbers);
                let receivable = account.state.get_claims(view.side);
                Relation { is_customer: account.is_customer(), is_supplier: account.is_supplier(), receivable }
            })?;
            relations.insert(view.link, relation);
        }
        Ok(Self { currency, payers, numbers, relations })
    }

    /// Returns whether `name` is certainly that of a peer.
    pub fn is_peer(&self, name: &str) -> bool {
        let transaction = BankTransaction { counterparty: name.into(), ..BankTransaction::default() };
        self.payers.find_payer(&transaction).get_link().is_some()
    }

    /// Returns the parts of `transaction`, or why it has none.
    pub fn classify(&self, transaction: &BankTransaction) -> Result<Vec<Part>, &'static str> {
        let party = self.payers.find_payer(transaction);
        let (parts, cause) = match transaction.amount > Amount::ZERO {
            true => (self.classify_credit(transaction, &party), "neither its payer nor its text fits a trustline"),
            false => (self.classify_debit(transaction, &party)?, "it is no payment to a firm with a trustline"),
        };
        if parts.is_empty() { Err(cause) } else { Ok(parts) }
    }

    fn classify_credit(&self, transaction: &BankTransaction, payer: &Payer) -> Vec<Part> {
        let mut named = self.numbers.find_invoices(transaction, NumberKind::Receivable, payer.get_link());
        named.extend(self.numbers.find_announcements(transaction, NumberKind::PeerAnnouncement, payer.get_link()));
        let mut parts = self.split_transaction(transaction, payer, &named, Role::Credit);
        let is_shared = parts.len() > 1;
        for part in &mut parts {
            let names_nothing = named.iter().all(|document| document.link != part.link);
            let doubt = self.describe_currency(transaction).or(transaction.ambiguity.clone()).or_else(|| {
                let is_supplier = self.relations[&part.link].is_supplier;
                Some(String::from(match () {
                    () if is_shared => SHARED_CAUSE,
                    () if !part.is_from_peer => "its payer may be another firm",
                    () if is_supplier && names_nothing => "it names no invoice, and may be a supplier's refund",
                    () => return None,
                }))
            });
            part.role = doubt.map_or(Role::Credit, Role::UnclearCredit);
        }
        parts
    }

    fn classify_debit(&self, transaction: &BankTransaction, payee: &Payer) -> Result<Vec<Part>, &'static str> {
        let find_invoices = |kind| {
            let mut invoices = self.numbers.find_invoices(transaction, kind, payee.get_link());
            // Wages and taxes have numbers too.
            let has_letters = |invoice: &KnownNumber| invoice.number.contains(char::is_alphabetic);
            invoices.retain(|invoice| {
                payee.links.contains(&invoice.link)
                    || transaction.is_reversal
                    || (payee.links.is_empty() && has_letters(invoice))
            });
            invoices
        };
        let (receivables, mut payables) = (find_invoices(NumberKind::Receivable), find_invoices(NumberKind::Payable));
        payables.retain(|invoice| invoice.is_open || payee.links.contains(&invoice.link));
        let is_announced =
            !self.numbers.find_announcements(transaction, NumberKind::OwnAnnouncement, payee.get_link()).is_empty();
        let is_marked = transaction.is_reversal || transaction.is_refund();
        let is_own_payment = is_announced || !payables.is_empty();
        let mut parts = Vec::new();
        if !is_own_payment || transaction.is_reversal || (is_marked && !receivables.is_empty()) {
            let cause = self.describe_currency(transaction).unwrap_or("it may be a return or a refund".into());
            parts = self.split_transaction(transaction, payee, &receivables, Role::UnclearDebit(cause));
            parts.retain(|part| self.relations[&part.link].is_customer || is_marked);
        }
        if !is_announced && !transaction.is_reversal && (is_own_payment || !is_marked) {
            let own_parts = self.split_transaction(transaction, payee, &payables, Role::OwnDebit).into_iter();
            let may_pay = |relation: Relation| relation.is_supplier || !relation.is_customer;
            parts.extend(own_parts.filter(|part| may_pay(self.relations[&part.link])));
        }
        if parts.is_empty() && is_announced { Err("this firm has announced it") } else { Ok(parts) }
    }

    /// Returns one part with `role` for each trustline of `party` and of the documents `named`.
    fn split_transaction(
        &self,
        transaction: &BankTransaction,
        party: &Payer,
        named: &[&KnownNumber],
        role: Role,
    ) -> Vec<Part> {
        let mut links = BTreeSet::from_iter(named.iter().map(|document| document.link));
        // A named document tells which of several similar names is meant.
        if !party.links.iter().any(|link| links.contains(link)) {
            links.extend(&party.links);
        }
        let (is_shared, is_foreign) = (links.len() > 1, self.describe_currency(transaction).is_some());
        let amount = (transaction.amount.abs() + transaction.charge).min(Amount::MAX);
        let build_part = |link: LinkId| {
            let (announcements, invoices): (Vec<&KnownNumber>, Vec<_>) = (named.iter())
                .filter(|document| document.link == link)
                .partition(|document| document.kind == NumberKind::PeerAnnouncement);
            let documents = if invoices.is_empty() { &announcements } else { &invoices };
            let total = (!documents.is_empty()).then(|| Amount::sum_capped(documents.iter().map(|named| named.amount)));
            // A bank shows the name of the account's holder, and no third firm knows the reference of a run.
            let is_from_peer = party.get_link() == Some(link)
                || party.get_link().is_none() && announcements.iter().any(|item| is_run_reference(&item.number));
            let amount = match total {
                // No rate is known, so it may pay all that it names, or else all that is open.
                Some(total) if is_foreign => total,
                None if is_foreign && role == Role::Credit => self.relations[&link].receivable.max(Amount(1)),
                // The peer has no share in what it does not owe, and must not learn that amount.
                Some(total) if !is_from_peer && (is_shared || role == Role::OwnDebit) => total.min(amount),
                _ => amount,
            };
            let announcement = announcements.iter().find(|announcement| announcement.is_open);
            Part {
                link,
                role: role.clone(),
                amount: amount.min(Amount::MAX),
                invoices: invoices.iter().take(MAX_NAMED_INVOICES).map(|invoice| invoice.number.clone()).collect(),
                announcement: announcement.map(|announcement| announcement.number.clone()),
                is_from_peer,
            }
        };
        links.into_iter().map(build_part).collect()
    }

    /// Returns the cause of a doubt about `transaction` if it is in another currency.
    pub fn describe_currency(&self, transaction: &BankTransaction) -> Option<String> {
        let currency = transaction.currency.as_ref().filter(|currency| !denotes_currency(currency, self.currency))?;
        Some(describe_foreign_amount(transaction.amount, currency))
    }
}

/// Returns the cause of a question about `amount` in another `currency`, from which its listing reads both.
pub(super) fn describe_foreign_amount(amount: Amount, currency: &str) -> String {
    format!("{FOREIGN_CAUSE} ({} {currency})", amount.abs())
}

/// Adds the invoices and announcements of `account` to `index`.
fn add_documents(account: &mut Account, index: &mut NumberIndex) {
    let (link, side) = (account.view.link, account.view.side);
    let kinds = [
        (NumberKind::Receivable, side, DocumentKind::Invoice),
        (NumberKind::Payable, side.get_opposite(), DocumentKind::Invoice),
        (NumberKind::OwnAnnouncement, side, DocumentKind::Hold),
        (NumberKind::PeerAnnouncement, side.get_opposite(), DocumentKind::Hold),
    ];
    for (kind, issuer, document_kind) in kinds {
        let mut documents = Vec::new();
        let numbers = account.log.list_numbers(issuer, document_kind, "", usize::MAX);
        let number_count = numbers.len();
        for (number, _) in numbers {
            if index.may_be_named(&number) {
                let record = account.log.find_document(&DocumentKey { issuer, kind: document_kind, number });
                documents.extend(record.map(|record| (record.document, Some(record.sequence))));
            }
        }
        let unsaved = account.iter_unsaved().filter(|document| issuer == side && document.get_kind() == document_kind);
        documents.extend(unsaved.map(|document| (document.clone(), None)));
        // One scan is cheaper than a look-up of each item, unless the files name only a few.
        let read_rows = |queue, from, limit| account.log.read_rows(queue, from, limit);
        let open_items = (document_kind == DocumentKind::Invoice && documents.len() * SCAN_SPEEDUP > number_count)
            .then(|| account.state.list_items(issuer, &read_rows));
        for (document, sequence) in documents {
            let is_open = match document.body {
                DocumentBody::Hold { reason: HoldReason::Payment, .. } => {
                    let key = DocumentKey { issuer, kind: DocumentKind::Release, number: document.number.clone() };
                    match account.log.find_document(&key) {
                        // A withdrawn announcement covers no money.
                        Some(release) if matches!(release.document.body, DocumentBody::Release(_)) => continue,
                        release => release.is_none(),
                    }
                }
                DocumentBody::Hold { .. } => continue,
                _ => sequence.is_none_or(|sequence| match &open_items {
                    Some(items) => items.binary_search_by_key(&sequence, |item| item.id.sequence).is_ok(),
                    None => (account.state.find_invoice(issuer, &document.number, account.log))
                        .is_some_and(|item| item.remainder > Amount::ZERO),
                }),
            };
            let amount = document.get_amount().unwrap_or_default();
            index.add_document(KnownNumber { link, kind, number: document.number, amount, is_open });
        }
    }
    // A credit note or a typed payment may name an invoice that is not posted yet. Its total is unknown.
    let mut numbers = BTreeSet::new();
    account.visit_open_credits(|_, credit, _| {
        let invoices = credit.invoices.iter().filter(|_| credit.origin != CreditOrigin::OwnDebit);
        numbers.extend(invoices.filter(|number| index.may_be_named(number)).cloned());
    });
    for number in numbers {
        if account.find_own_document(DocumentKind::Invoice, &number).is_none() {
            index.add_document(KnownNumber {
                link,
                kind: NumberKind::Receivable,
                number,
                amount: Amount::MAX,
                is_open: true,
            });
        }
    }
}
