//! Decides which trustlines a bank transaction concerns, and what it may mean to each. It ignores their sources.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use sinbrook_formats::calendar::to_protocol_date;
use sinbrook_formats::import::bank::{BankTransaction, KnownNumber, NumberIndex, NumberKind, Payer, PayerIndex};
use sinbrook_formats::import::matching::is_same_firm;
use sinbrook_formats::run_references::is_run_reference;
use sinbrook_formats::table::denotes_currency;
use sinbrook_protocol::ledger::{
    CreditOrigin, Date, DocumentBody, DocumentKey, DocumentKind, HoldReason, Side, Source,
};
use sinbrook_protocol::{Amount, LinkId, TrustlineId};
use sinbrook_reports::ReportError;

use super::notes::{format_debit_note, is_same_debit};
use super::statement::MAX_TRANSFER_DAYS;
use super::{Account, AccountView, LogReader};

/// Starts the cause of a doubt about a row whose amount is not in the firm's currency.
pub(super) const FOREIGN_CAUSE: &str = "it is in another currency";
/// Starts the cause of a doubt about a row that is listed on several trustlines.
pub(super) const SHARED_CAUSE: &str = "it may pay the invoices of several firms";
const SKIPPED_CAUSE: &str = "it names an invoice that was skipped as paid; dismiss what it pays of that";

/// A bank returns a transfer or a cheque within this many days.
const MAX_RETURN_DAYS: i32 = 30;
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
    /// It is the part of an own debit that exceeds its announcement.
    pub is_excess: bool,
}

/// The debits of one import that are the money of announcements. Each map has the trustline and the announcement as its key.
#[derive(Default)]
pub(super) struct AnnouncedDebits {
    format_hash: u32,
    /// Those of the current file.
    file_keys: BTreeSet<(LinkId, String)>,
    /// Those whose noted debit the current file shows as failed.
    failed_keys: BTreeSet<(LinkId, String)>,
    /// The numbers of the notes that the logs lack.
    pub notes: BTreeMap<(LinkId, String), String>,
}

impl AnnouncedDebits {
    pub fn start_file(&mut self, format_hash: u32) {
        (self.format_hash, self.file_keys, self.failed_keys) = (format_hash, BTreeSet::new(), BTreeSet::new());
    }
}

/// Why a transaction has no part.
pub(super) enum Unassigned {
    /// It needs no attention. It has the reason.
    Skipped(&'static str),
    /// It is a debit that may concern a peer, but too little proves that to write it to a log. It has the advice.
    Unproven(String),
}

/// An announcement that a transaction may quote.
struct Announcement {
    invoices: Vec<String>,
    /// The last day on which its transfer can have been made, unless it is still open.
    last_day: Option<Date>,
    /// The number of the note about its debit.
    debit_note: Option<String>,
}

/// How this firm trades with a peer.
struct Relation {
    id: TrustlineId,
    /// The paid invoices that an import has skipped, although the statements may have their payments.
    skipped_invoices: BTreeSet<String>,
    is_customer: bool,
    is_supplier: bool,
    /// The sum of the open invoices of this firm.
    receivable: Amount,
    peer_name: String,
    /// The peer has opened the trustline under another name.
    is_renamed: bool,
    /// By their kinds and numbers.
    announcements: Announcements,
}

type Announcements = HashMap<(NumberKind, String), Announcement>;

/// The names and numbers that the transactions of one import may have.
pub(super) struct Classifier<'a> {
    currency: &'a str,
    payers: PayerIndex,
    numbers: NumberIndex,
    relations: BTreeMap<LinkId, Relation>,
    /// By the amount of each return that names no firm: the trustlines with a recent payment of that amount.
    returned_payments: BTreeMap<Amount, BTreeSet<LinkId>>,
}

impl<'a> Classifier<'a> {
    pub fn load<'t>(
        currency: &'a str,
        holders: &BTreeMap<TrustlineId, String>,
        views: &[AccountView],
        logs: &impl LogReader,
        transactions: impl Iterator<Item = &'t BankTransaction> + Clone,
    ) -> Result<Self, ReportError> {
        let (mut payers, mut numbers) = (PayerIndex::default(), NumberIndex::new(transactions.clone()));
        let mut relations = BTreeMap::new();
        for view in views {
            let relation = view.read(logs, |account| {
                // A peer chooses its own name, and a new one may be that of any firm.
                let (former_name, stated_details) = (account.find_former_name(), account.find_peer_bank_details());
                payers.add_trustline(
                    view.link,
                    former_name.as_ref().unwrap_or(&view.peer_name),
                    view.account_code.as_deref(),
                );
                let aliases = [
                    former_name.as_ref().map(|_| &view.peer_name),
                    holders.get(&view.id),
                    stated_details.as_ref().map(|stated| &stated.details.holder),
                ];
                aliases.into_iter().flatten().for_each(|name| payers.add_alias(view.link, name));
                Relation {
                    id: view.id,
                    skipped_invoices: add_skipped_invoices(account, &mut numbers),
                    is_renamed: former_name.is_some(),
                    announcements: add_documents(account, &mut numbers),
                    is_customer: account.is_customer(),
                    is_supplier: account.is_supplier(),
                    receivable: account.state.get_claims(view.side),
                    peer_name: view.peer_name.clone(),
                }
            })?;
            relations.insert(view.link, relation);
        }
        let mut classifier = Self { currency, payers, numbers, relations, returned_payments: BTreeMap::new() };
        classifier.load_returned_payments(views, logs, transactions)?;
        Ok(classifier)
    }

    /// Finds the payments, in the logs and among `transactions`, that a return without a name and a number may undo.
    fn load_returned_payments<'t>(
        &mut self,
        views: &[AccountView],
        logs: &impl LogReader,
        transactions: impl Iterator<Item = &'t BankTransaction> + Clone,
    ) -> Result<(), ReportError> {
        let returns = transactions.clone().filter(|row| row.is_reversal && row.amount < Amount::ZERO);
        let returns =
            Vec::from_iter(returns.filter(|row| self.classify(row, &mut AnnouncedDebits::default()).is_err()));
        let Some(first_day) = returns.iter().map(|row| to_protocol_date(row.booking_date)).min() else { return Ok(()) };
        let mut links = BTreeMap::from_iter(returns.iter().map(|row| (-row.amount, BTreeSet::new())));
        for row in transactions {
            links
                .get_mut(&row.amount)
                .into_iter()
                .for_each(|links| links.extend(self.classify_credit(row).iter().map(|part| part.link)));
        }
        for view in views {
            let first_day = first_day.add_days(-MAX_RETURN_DAYS);
            for payment in
                view.read(logs, |account| account.read_entered_credits(&[DocumentKind::Payment], first_day))?.0
            {
                links.get_mut(&payment.amount).into_iter().for_each(|links| links.extend([view.link]));
            }
        }
        self.returned_payments = links;
        Ok(())
    }

    /// Returns whether `name` is certainly that of a peer.
    pub fn is_peer(&self, name: &str) -> bool {
        let transaction = BankTransaction { counterparty: name.into(), ..BankTransaction::default() };
        self.payers.find_payer(&transaction).get_link().is_some()
    }

    /// Lets one booked row of the current file be the money of each announcement whose noted debit is among its `failed_debits`.
    pub fn add_failed_debits(
        &self,
        failed_debits: impl Iterator<Item = BankTransaction>,
        debited: &mut AnnouncedDebits,
    ) {
        // A failed debit gets no note.
        let notes = debited.notes.clone();
        failed_debits.for_each(|transaction| drop(self.classify_debit(&transaction, debited)));
        (debited.failed_keys, debited.notes) = (std::mem::take(&mut debited.file_keys), notes);
    }

    /// Returns the parts of `transaction`, or why it has none. `debited` has the earlier rows of its import.
    pub fn classify(
        &self,
        transaction: &BankTransaction,
        debited: &mut AnnouncedDebits,
    ) -> Result<Vec<Part>, Unassigned> {
        if transaction.amount <= Amount::ZERO {
            return self.classify_debit(transaction, debited);
        }
        let parts = self.classify_credit(transaction);
        if parts.is_empty() {
            return Err(Unassigned::Skipped("neither its payer nor its text fits a trustline"));
        }
        Ok(parts)
    }

    fn get_announcement(&self, document: &KnownNumber) -> &Announcement {
        &self.relations[&document.link].announcements[&(document.kind, document.number.clone())]
    }

    /// Returns whether `transaction` is early enough to be the transfer of `announcement`, which it may
    /// follow by `day_count` days. A later one has a copied text.
    fn may_be_announced(&self, transaction: &BankTransaction, announcement: &KnownNumber, day_count: i32) -> bool {
        let day = to_protocol_date(transaction.booking_date.min(transaction.value_date));
        self.get_announcement(announcement).last_day.is_none_or(|last_day| day <= last_day.add_days(day_count))
    }

    fn has_new_name(&self, transaction: &BankTransaction, link: LinkId) -> bool {
        self.relations[&link].is_renamed && is_same_firm(&transaction.counterparty, &self.relations[&link].peer_name)
    }

    /// Returns the other party of `transaction`, and whether a run's reference proves it. `kinds` are those of the
    /// announcements and of the invoices that such a transaction pays.
    fn find_party(&self, transaction: &BankTransaction, kinds: [NumberKind; 2]) -> (Payer, bool) {
        let party = self.payers.find_payer(transaction);
        // A bank shows the name of the account's holder, which may be another peer. No third firm knows a run's reference.
        let mut runs = self.numbers.find_run_announcements(transaction, kinds[0]);
        runs.retain(|run| party.get_link().is_none() || self.may_be_announced(transaction, run, 0));
        match (runs.first(), &party.links[..]) {
            _ if transaction.is_batch => (Payer { is_approximate: true, ..party }, false),
            (Some(run), _) if runs.iter().all(|other| other.link == run.link) => (Payer::from_link(run.link), true),
            // A text has more than the name, and a new name may be another firm's, so a number has to confirm it.
            (_, &[link])
                if (transaction.counterparty.is_empty() || self.has_new_name(transaction, link))
                    && self.numbers.has_clear_number(transaction, kinds[1], link) =>
            {
                (Payer::from_link(link), false)
            }
            (_, &[link])
                if party.has_whole_name
                    && self
                        .numbers
                        .find_invoices(transaction, kinds[1], Some(link))
                        .iter()
                        .any(|invoice| invoice.link == link && invoice.is_open) =>
            {
                (Payer::from_link(link), false)
            }
            _ => (party, false),
        }
    }

    fn classify_credit(&self, transaction: &BankTransaction) -> Vec<Part> {
        let (payer, is_run) = self.find_party(transaction, [NumberKind::PeerAnnouncement, NumberKind::Receivable]);
        let mut named = self.numbers.find_invoices(transaction, NumberKind::Receivable, payer.get_link());
        let announcements =
            self.numbers.find_announcements(transaction, NumberKind::PeerAnnouncement, payer.get_link());
        if is_run && Amount::sum_capped(announcements.iter().map(|item| item.amount)) >= transaction.amount {
            named.retain(|invoice| Some(invoice.link) == payer.get_link());
        }
        named.extend(announcements);
        // The references of several firms' runs.
        named.extend(
            self.numbers.find_run_announcements(transaction, NumberKind::PeerAnnouncement).into_iter().filter(|run| {
                payer.get_link().is_some_and(|link| link != run.link) && self.may_be_announced(transaction, run, 0)
            }),
        );
        let mut parts = self.split_transaction(transaction, &payer, &named, Role::Credit);
        let is_shared = parts.len() > 1;
        for part in &mut parts {
            let mut documents = named.iter().filter(|document| document.link == part.link);
            let names_bill = || {
                let bills = self.numbers.find_invoices(transaction, NumberKind::Payable, Some(part.link));
                bills.iter().any(|bill| bill.link == part.link)
            };
            let may_be_refund = self.relations[&part.link].is_supplier
                && !is_run
                && (documents.clone().next().is_none()
                    || transaction.is_refund()
                    || (documents.all(|document| !document.is_open) && names_bill()));
            let skipped_invoices = &self.relations[&part.link].skipped_invoices;
            let names_skipped = part.invoices.extract_if(.., |number| skipped_invoices.contains(number)).count() > 0;
            let doubt = self.describe_currency(transaction).or_else(|| {
                Some(match (is_shared, &transaction.ambiguity) {
                    (true, Some(ambiguity)) => format!("{SHARED_CAUSE}, and {ambiguity}"),
                    (true, None) => SHARED_CAUSE.into(),
                    (_, Some(ambiguity)) => ambiguity.clone(),
                    _ if !part.is_from_peer => "its payer may be another firm".into(),
                    _ if names_skipped => SKIPPED_CAUSE.into(),
                    _ if may_be_refund => "it pays no invoice for certain, and may be a supplier's refund".into(),
                    _ => return None,
                })
            });
            part.role = doubt.map_or(Role::Credit, Role::UnclearCredit);
        }
        parts
    }

    fn classify_debit(
        &self,
        transaction: &BankTransaction,
        debited: &mut AnnouncedDebits,
    ) -> Result<Vec<Part>, Unassigned> {
        let (party, _) = self.find_party(transaction, [NumberKind::OwnAnnouncement, NumberKind::Payable]);
        let find_invoices = |kind| {
            let mut invoices = self.numbers.find_invoices(transaction, kind, party.get_link());
            let is_exact_sum = Amount::sum_capped(invoices.iter().map(|invoice| invoice.amount)) == -transaction.amount;
            // Wages and taxes have numbers too.
            invoices.retain(|invoice| match party.get_link() {
                _ if transaction.is_reversal => true,
                Some(link) => link == invoice.link,
                None => {
                    invoice.number.contains(char::is_alphabetic)
                        || party.links.contains(&invoice.link)
                            && (is_exact_sum || self.numbers.has_clear_number(transaction, kind, invoice.link))
                }
            });
            invoices
        };
        let (receivables, mut payables) = (find_invoices(NumberKind::Receivable), find_invoices(NumberKind::Payable));
        payables.retain(|invoice| invoice.is_open || party.links.contains(&invoice.link));
        let mut quoted = self.numbers.find_announcements(transaction, NumberKind::OwnAnnouncement, party.get_link());
        let is_marked = transaction.is_reversal || transaction.is_refund();
        let is_own_payment = !quoted.is_empty() || !payables.is_empty();
        // The peer reads the amount, so a similar name alone selects no trustline.
        let is_unproven = party.is_approximate && (transaction.is_batch || !transaction.is_reversal);
        let payee = if is_unproven { &Payer::default() } else { &party };
        let mut parts = Vec::new();
        if !is_own_payment || transaction.is_reversal || (is_marked && !receivables.is_empty()) {
            let cause = self.describe_currency(transaction).unwrap_or("it may be a return or a refund".into());
            parts = self.split_transaction(transaction, payee, &receivables, Role::UnclearDebit(cause));
            parts.retain(|part| self.relations[&part.link].is_customer || (is_marked && !is_own_payment));
        }
        // A payer may write the word for a return itself, so a debit to a peer counts unless it returns that peer's money.
        if !transaction.is_reversal
            || party.get_link().is_some_and(|link| receivables.iter().all(|invoice| invoice.link != link))
        {
            payables.retain(|invoice| party.get_link().is_none_or(|link| link == invoice.link));
            // A supplier may confirm a cheque before the bank debits it. The next instalment names an open invoice.
            let may_be_cheque = payables.iter().all(|invoice| !invoice.is_open);
            // A run's reference beside an invoice that the run has not announced is a copied text.
            let has_run_text = |item: &KnownNumber| {
                let invoices = &self.get_announcement(item).invoices;
                is_run_reference(&item.number) && payables.iter().all(|invoice| invoices.contains(&invoice.number))
            };
            quoted.retain(|item| {
                let may_be_late = may_be_cheque && (!is_run_reference(&item.number) || has_run_text(item));
                self.may_be_announced(transaction, item, if may_be_late { MAX_TRANSFER_DAYS } else { 0 })
            });
            let covered = self.take_announcements(transaction, &mut quoted, debited);
            // Only the excess of a run's debit counts.
            let announced_amount = match quoted[..] {
                [run]
                    if covered.is_empty()
                        && has_run_text(run)
                        && payee.get_link() == Some(run.link)
                        && -transaction.amount > run.amount =>
                {
                    self.record_debit(transaction, run, debited);
                    run.amount
                }
                _ => Amount::ZERO,
            };
            let is_announced = |invoice: &KnownNumber| {
                let mut announcements = covered.iter().filter(|item| item.link == invoice.link);
                announcements.any(|item| self.get_announcement(item).invoices.contains(&invoice.number))
            };
            payables.retain(|invoice| covered.is_empty() || (transaction.is_batch && !is_announced(invoice)));
            if !covered.is_empty() && payables.is_empty() {
                return if parts.is_empty() {
                    Err(Unassigned::Skipped("this firm has announced it"))
                } else {
                    Ok(parts)
                };
            }
            payables.extend(quoted);
            // The peer may post its first invoice later.
            let may_pay = |part: &Part| match &self.relations[&part.link] {
                _ if is_own_payment => true,
                Relation { is_customer: false, is_supplier, .. } => *is_supplier || !is_marked,
                Relation { is_supplier, .. } => {
                    !is_marked
                        && (*is_supplier
                            || (receivables.is_empty() && transaction.reference.contains(char::is_numeric)))
                }
            };
            let debits = self.split_transaction(transaction, payee, &payables, Role::OwnDebit).into_iter();
            let is_excess = announced_amount > Amount::ZERO;
            let deduct_announcement = |part: Part| Part { amount: part.amount - announced_amount, is_excess, ..part };
            parts.extend(debits.filter(may_pay).map(deduct_announcement));
        }
        if parts.is_empty() && transaction.is_reversal && party.links.is_empty() {
            // These peers know the amount, since each has paid it.
            let links = self.returned_payments.get(&-transaction.amount).into_iter().flatten().copied().collect();
            let role = Role::UnclearDebit("it is a return that names no firm, and this one has paid its amount".into());
            parts = self.split_transaction(
                transaction,
                &Payer { links, is_approximate: true, has_whole_name: false },
                &[],
                role,
            );
        }
        let advice = match party.links.first() {
            _ if !parts.is_empty() => return Ok(parts),
            Some(link) if party.is_approximate => format!(
                "its payee only resembles {:?}, so no trustline has it; if it went to a peer, announce it or issue an \
                 invoice for the refund",
                self.relations[link].peer_name
            ),
            _ if transaction.is_reversal => "it is a return that names no firm and no invoice; if it returns a \
                                             customer's payment, issue an invoice for it"
                .into(),
            _ => return Err(Unassigned::Skipped("it is no payment to a firm with a trustline")),
        };
        Err(Unassigned::Unproven(advice))
    }

    /// Returns those of the `quoted` announcements that have the money of the debit `transaction`, and adds them to `debited`.
    /// Each covers one debit of its own amount. `quoted` keeps the others that the debit may belong to.
    fn take_announcements<'n>(
        &self,
        transaction: &BankTransaction,
        quoted: &mut Vec<&'n KnownNumber>,
        debited: &mut AnnouncedDebits,
    ) -> Vec<&'n KnownNumber> {
        quoted.retain(|item| {
            let (key, note) = ((item.link, item.number.clone()), self.format_note(transaction, item, debited));
            let earlier = self.get_announcement(item).debit_note.as_ref().or(debited.notes.get(&key));
            !debited.file_keys.contains(&key)
                && (debited.failed_keys.contains(&key) || earlier.is_none_or(|earlier| is_same_debit([earlier, &note])))
        });
        let (amount, total) = (-transaction.amount, Amount::sum_capped(quoted.iter().map(|item| item.amount)));
        let has_all = total == amount
            || (transaction.is_batch && total < amount)
            || self.describe_currency(transaction).is_some();
        let covered =
            match quoted.iter().position(|item| [amount, amount - transaction.debit_charge].contains(&item.amount)) {
                Some(index) => vec![quoted.remove(index)],
                None if has_all => std::mem::take(quoted),
                None => Vec::new(),
            };
        covered.iter().for_each(|item| self.record_debit(transaction, item, debited));
        covered
    }

    fn format_note(
        &self,
        transaction: &BankTransaction,
        announcement: &KnownNumber,
        debited: &AnnouncedDebits,
    ) -> String {
        format_debit_note(self.relations[&announcement.link].id, &announcement.number, transaction, debited.format_hash)
    }

    /// Adds to `debited` that `transaction` is the money of `announcement`.
    fn record_debit(&self, transaction: &BankTransaction, announcement: &KnownNumber, debited: &mut AnnouncedDebits) {
        let key = (announcement.link, announcement.number.clone());
        if self.get_announcement(announcement).debit_note.is_none() {
            let note = self.format_note(transaction, announcement, debited);
            debited.notes.entry(key.clone()).or_insert(note);
        }
        debited.file_keys.insert(key);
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
        let list_documents = |link: LinkId| -> (Vec<&KnownNumber>, Vec<&KnownNumber>) {
            let documents = named.iter().filter(|document| document.link == link);
            documents.partition(|document| matches!(document.kind, NumberKind::Receivable | NumberKind::Payable))
        };
        let sum_documents = |link: LinkId| {
            let (invoices, announcements) = list_documents(link);
            let sum_amounts = |items: Vec<&KnownNumber>| {
                (!items.is_empty()).then(|| Amount::sum_capped(items.iter().map(|item| item.amount)))
            };
            sum_amounts(invoices).max(sum_amounts(announcements))
        };
        // What no named document explains of a credit may belong to any of the firms.
        let named_amount = Amount::sum_capped(links.iter().map(|link| sum_documents(*link).unwrap_or(amount)));
        let rest = if role == Role::OwnDebit { Amount::ZERO } else { (amount - named_amount).max(Amount::ZERO) };
        let build_part = |link: LinkId| {
            let ((invoices, announcements), is_from_peer) = (list_documents(link), party.get_link() == Some(link));
            let amount = match sum_documents(link) {
                // No rate is known, so it may pay all that it names, or else all that is open.
                Some(total) if is_foreign => total,
                None if is_foreign && role == Role::Credit => self.relations[&link].receivable.max(Amount(1)),
                // The peer has no share in what other firms owe, and must not learn that amount.
                Some(total) if !is_from_peer && (is_shared || role == Role::OwnDebit) => (total + rest).min(amount),
                _ => amount,
            };
            // An announcement knows its invoices better than a bank's text does.
            let open_announcements = announcements.iter().filter(|announcement| announcement.is_open);
            let announced = open_announcements.clone().flat_map(|item| &self.get_announcement(item).invoices);
            let announced = announced.filter(|_| role == Role::Credit && !invoices.is_empty());
            let mut numbers = BTreeSet::new();
            let invoices = announced.chain(invoices.iter().map(|invoice| &invoice.number));
            Part {
                link,
                role: role.clone(),
                amount: amount.min(Amount::MAX),
                invoices: invoices.filter(|number| numbers.insert(*number)).cloned().collect(),
                announcement: open_announcements.map(|announcement| announcement.number.clone()).next(),
                is_from_peer,
                is_excess: false,
            }
        };
        links.iter().copied().map(build_part).collect()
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

/// Returns the day by which the transfer of the ended announcement of `issuer` on `announced_day` had left its payer.
/// `ended_day` is that of the payment that has confirmed it.
fn find_last_day(account: &Account, issuer: Side, announced_day: Date, ended_day: Option<Date>) -> Date {
    let summary = account.state.get_account(issuer.get_opposite());
    let due_day = announced_day.add_days(MAX_TRANSFER_DAYS);
    // The index of releases lacks bank rows and exports, but the posted day covers those.
    let posted_day = if summary.source == Source::Typed {
        summary.posted_through.max(Some(due_day))
    } else {
        summary.posted_through
    };
    // A bank's day may be ahead of the UTC day.
    ended_day.or(posted_day).unwrap_or(due_day).max(announced_day).add_days(1)
}

/// Adds the skipped invoices of `account` that the transactions may name to `index`, and returns their numbers.
fn add_skipped_invoices(account: &mut Account, index: &mut NumberIndex) -> BTreeSet<String> {
    let (mut numbers, link, kind) = (account.list_skipped_invoices(), account.view.link, NumberKind::Receivable);
    numbers.retain(|number| {
        index.may_be_named(number) && account.find_own_document(DocumentKind::Invoice, number).is_none()
    });
    for number in numbers.iter().cloned() {
        index.add_document(KnownNumber { link, kind, number, amount: Amount::MAX, is_open: false });
    }
    numbers
}

/// Adds the invoices and announcements of `account` to `index`, and returns the latter.
fn add_documents(account: &mut Account, index: &mut NumberIndex) -> Announcements {
    let (link, side, mut announcements) = (account.view.link, account.view.side, Announcements::new());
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
                documents.extend(
                    record.map(|record| (record.document, Some((record.sequence, record.booked_at.get_date())))),
                );
            }
        }
        let unsaved = account.iter_unsaved().filter(|document| issuer == side && document.get_kind() == document_kind);
        documents.extend(unsaved.map(|document| (document.clone(), None)));
        // One scan is cheaper than a look-up of each item, unless the files name only a few.
        let read_rows = |queue, from, limit| account.log.read_rows(queue, from, limit);
        let open_items = (document_kind == DocumentKind::Invoice && documents.len() * SCAN_SPEEDUP > number_count)
            .then(|| account.state.list_items(issuer, &read_rows));
        for (document, entry) in documents {
            let is_open = match document.body {
                DocumentBody::Hold { reason: HoldReason::Payment, ref invoices, .. } => {
                    let key = DocumentKey { issuer, kind: DocumentKind::Release, number: document.number.clone() };
                    let ended_day = match account.log.find_document(&key) {
                        // A withdrawn announcement covers no money.
                        Some(release) if matches!(release.document.body, DocumentBody::Release(_)) => continue,
                        release => release.map(|release| release.booked_at.get_date()),
                    };
                    let last_day = entry
                        .filter(|_| account.state.get_hold_amount(issuer, &key.number, account.log) == Amount::ZERO)
                        .map(|(_, day)| find_last_day(account, issuer, day, ended_day));
                    let debit_note = (issuer == side).then(|| account.find_debit_note(&key.number)).flatten();
                    let announcement = Announcement { invoices: invoices.clone(), last_day, debit_note };
                    announcements.insert((kind, key.number), announcement);
                    last_day.is_none()
                }
                DocumentBody::Hold { .. } => continue,
                _ => entry.is_none_or(|(sequence, _)| match &open_items {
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
    announcements
}
