//! Finds the trustlines and the invoices that a bank transaction concerns.

use std::collections::{BTreeMap, HashMap, HashSet};

use sinbrook_protocol::ledger::DocumentKind;
use sinbrook_protocol::{Amount, LinkId};

use super::payers::{Payer, PayerIndex};
use super::statement::BankTransaction;
use super::text::{Confidence, find_numbers, list_number_keys, names_missing_invoice, names_other_invoice};
use crate::import::firm::Firm;
use crate::numbers::get_number_key;
use crate::report::ReportError;
use crate::report::receivables::Receivable;
use crate::table::normalize_keyword;

/// The most invoices with look-alike numbers that one phrase names.
const MAX_CANDIDATE_COUNT: u32 = 10;

type NamedInvoices = Vec<(Receivable, Confidence)>;

/// The part of a transaction that concerns one trustline.
#[derive(Clone, Debug, Default)]
pub struct Attribution {
    /// What the other party sent or got, which for a credit includes the charge.
    pub amount: Amount,
    /// The invoices that the text may name.
    pub invoices: Vec<String>,
    /// Those of them that it names even if the amount is not theirs.
    pub certain_invoices: Vec<String>,
    /// The other party is the peer, and the text names no other trustline's invoice.
    pub is_from_peer: bool,
    /// What exceeds `invoices` is no money of this trustline: the payer is another firm, and names unknown invoices.
    pub has_unrelated_excess: bool,
    /// The amount exceeds what is open of the named invoices of all trustlines, and the text also names one that the node lacks.
    pub may_pay_unknown_invoice: bool,
}

struct InvoiceFinder<'a> {
    firm: &'a Firm<'a>,
    /// By number key.
    queued_invoices: HashMap<String, Vec<Receivable>>,
    /// The open invoices whose last digits a credit names, each list by ascending remainder.
    invoices_by_last_digits: HashMap<String, Vec<Receivable>>,
    /// The open invoices of one trustline, by the last part of their number and by the number without punctuation.
    aliases: Option<(LinkId, HashMap<String, Vec<Receivable>>)>,
}

/// Returns the parts of each of `transactions` by trustline. A credit that names an open invoice always has one.
pub fn attribute_transactions(
    firm: &Firm,
    transactions: &[BankTransaction],
) -> Result<Vec<Vec<(LinkId, Attribution)>>, ReportError> {
    let (queued_invoices, invoices_by_last_digits) = Default::default();
    let mut finder = InvoiceFinder { firm, queued_invoices, invoices_by_last_digits, aliases: None };
    for (link, documents) in &firm.view.queued_documents {
        for document in documents.iter().filter(|document| document.get_kind() == DocumentKind::Invoice) {
            let (number, amount) = (document.number.clone(), document.get_amount().unwrap_or_default());
            let invoices = finder.queued_invoices.entry(get_number_key(&number)).or_default();
            invoices.push(Receivable::new(*link, DocumentKind::Invoice, number, amount, None));
        }
    }
    let payer_index = PayerIndex::new(firm);
    let mut payers: Vec<_> =
        transactions.iter().map(|transaction| payer_index.find_payer(transaction)).zip(0..).collect();
    // In this order the aliases of each trustline are built once.
    payers.sort_unstable();
    let (mut own_invoices, has_other_customers) = (Vec::new(), firm.iter_links().nth(1).is_some());
    for (payer, index) in &payers {
        own_invoices.push(finder.find_own_invoices(
            &transactions[*index].reference,
            payer.get_link(),
            &transactions[*index],
        )?);
    }
    let unexplained = payers.iter().zip(&own_invoices).filter(|((payer, index), invoices)| {
        payer.get_link().is_none() || (has_other_customers && has_excess(invoices, transactions[*index].amount))
    });
    finder.load_by_last_digits(unexplained.map(|((_, index), _)| &transactions[*index]))?;
    let mut attributions = vec![Vec::new(); transactions.len()];
    for ((payer, index), invoices) in payers.into_iter().zip(own_invoices) {
        attributions[index] = finder.attribute_transaction(&transactions[index], &payer, invoices)?;
    }
    Ok(attributions)
}

impl InvoiceFinder<'_> {
    /// Loads the open invoices that the credits among `transactions` may name without their prefix.
    fn load_by_last_digits<'t>(
        &mut self,
        transactions: impl Iterator<Item = &'t BankTransaction>,
    ) -> Result<(), ReportError> {
        let credits = transactions.filter(|transaction| transaction.amount > Amount::ZERO);
        let keys =
            credits.flat_map(|credit| [&credit.reference, &credit.other_text]).flat_map(|text| list_number_keys(text));
        let suffixes: HashSet<_> = keys.filter(|key| key.bytes().all(|byte| byte.is_ascii_digit())).collect();
        if suffixes.is_empty() {
            return Ok(());
        }
        let queued_invoices = self.queued_invoices.values().flatten().cloned();
        for invoice in self.firm.receivables.list_open_by_last_digits(&suffixes)?.into_iter().chain(queued_invoices) {
            if let Some((_, digits)) = get_number_key(&invoice.number).rsplit_once(' ') {
                self.invoices_by_last_digits.entry(digits.into()).or_default().push(invoice);
            }
        }
        self.invoices_by_last_digits.retain(|digits, _| suffixes.contains(digits));
        self.invoices_by_last_digits
            .values_mut()
            .for_each(|invoices| invoices.sort_by_key(|invoice| invoice.remainder));
        Ok(())
    }

    fn attribute_transaction(
        &mut self,
        transaction: &BankTransaction,
        payer: &Payer,
        own_invoices: NamedInvoices,
    ) -> Result<Vec<(LinkId, Attribution)>, ReportError> {
        let amount = (transaction.amount.abs() + transaction.charge).min(Amount::MAX);
        let peer = payer.get_link();
        let mut invoices = self.add_other_invoices(own_invoices, &transaction.reference, peer, transaction)?;
        if invoices.is_empty() && transaction.amount > Amount::ZERO {
            let own_invoices = self.find_own_invoices(&transaction.other_text, peer, transaction)?;
            invoices = self.add_other_invoices(own_invoices, &transaction.other_text, peer, transaction)?;
            // Most numbers there are the bank's own.
            invoices.retain(|(invoice, confidence)| {
                *confidence > Confidence::Low
                    && (invoice.remainder == amount
                        || (*confidence == Confidence::High && invoice.number.contains(char::is_alphabetic)))
            });
        }
        let may_pay_unknown_invoice =
            has_excess(&invoices, amount) && self.names_missing_invoice(&transaction.reference, &invoices)?;
        // Another customer's number that is not clear may as well be a reference for the payer's own debt.
        let is_doubtful = |(invoice, confidence): &(Receivable, Confidence)| {
            Some(invoice.link) != peer && *confidence < Confidence::High
        };
        let unnamed_link = peer.filter(|_| !invoices.is_empty() && invoices.iter().all(is_doubtful));
        // The amount may belong to an invoice that the node lacks, so it proves no instalment of another one.
        let has_unknown_invoice =
            names_other_invoice(&transaction.reference, invoices.iter().map(|(invoice, _)| &*invoice.number));
        if has_unknown_invoice {
            invoices.iter_mut().for_each(|(_, confidence)| *confidence = Confidence::Medium.min(*confidence));
        }
        let (mut invoices_by_link, mut numbers) = (BTreeMap::<_, NamedInvoices>::new(), HashSet::new());
        invoices.retain(|(invoice, _)| numbers.insert((invoice.link, invoice.number.clone())));
        invoices_by_link.extend(payer.links.first().filter(|_| invoices.is_empty()).map(|link| (*link, Vec::new())));
        invoices.into_iter().for_each(|named| invoices_by_link.entry(named.0.link).or_default().push(named));
        let is_split = invoices_by_link.len() > 1;
        // Each trustline gets up to the sum of its invoices, and one of them also what these sums leave.
        let excess = (amount - Amount::sum_capped(invoices_by_link.values().map(sum_invoices))).max(Amount::ZERO);
        let excess_link =
            peer.filter(|link| invoices_by_link.contains_key(link)).or(invoices_by_link.keys().next().copied());
        let build_attribution = |(link, invoices): (LinkId, NamedInvoices)| {
            let list_numbers = |minimum| {
                let named = invoices.iter().filter(|(_, confidence)| *confidence >= minimum);
                named.map(|(invoice, _)| invoice.number.clone()).collect()
            };
            let attribution = Attribution {
                amount: amount
                    .min(sum_invoices(&invoices) + if Some(link) == excess_link { excess } else { Amount::ZERO }),
                invoices: list_numbers(Confidence::Low),
                certain_invoices: list_numbers(Confidence::High),
                is_from_peer: peer == Some(link) && !is_split,
                has_unrelated_excess: has_unknown_invoice && !payer.links.contains(&link),
                may_pay_unknown_invoice,
            };
            (link, attribution)
        };
        let unnamed_part = unnamed_link.map(|link| (link, Attribution { amount, ..Attribution::default() }));
        Ok(invoices_by_link.into_iter().map(build_attribution).chain(unnamed_part).collect())
    }

    /// Returns whether `text` names an invoice besides `invoices`, by a label or in a series of this firm.
    fn names_missing_invoice(&self, text: &str, invoices: &NamedInvoices) -> Result<bool, ReportError> {
        let (keys, mut series) = (Vec::from_iter(text.split([' ', ',', ';']).map(get_number_key)), HashSet::new());
        for prefix in HashSet::<_>::from_iter(keys.iter().filter_map(|key| Some(key.rsplit_once(' ')?.0))) {
            if prefix.contains(char::is_alphabetic) && self.firm.receivables.has_series(prefix)? {
                series.insert(prefix.into());
            }
        }
        Ok(names_missing_invoice(text, invoices.iter().map(|(invoice, _)| &*invoice.number), &series))
    }

    /// Returns the invoices of `peer` that `text` names.
    fn find_own_invoices(
        &mut self,
        text: &str,
        peer: Option<LinkId>,
        transaction: &BankTransaction,
    ) -> Result<NamedInvoices, ReportError> {
        let Some(link) = peer else { return Ok(Vec::new()) };
        let mut invoices = find_numbers(text, |phrase| self.find_invoices(phrase, peer))?;
        if sum_invoices(&invoices) < transaction.amount.abs() {
            invoices.extend(self.find_by_alias(text, link)?);
        }
        Ok(invoices)
    }

    /// Returns `invoices`, which are those of `peer`, and then those of other trustlines that `text` names.
    fn add_other_invoices(
        &self,
        mut invoices: NamedInvoices,
        text: &str,
        peer: Option<LinkId>,
        transaction: &BankTransaction,
    ) -> Result<NamedInvoices, ReportError> {
        let (amount, is_credit) = (transaction.amount.abs() + transaction.charge, transaction.amount > Amount::ZERO);
        let (total, open_amount) = (sum_invoices(&invoices), sum_remainders(&invoices));
        let exceeds_total = total < transaction.amount.abs();
        let is_explained = if is_credit { [amount, transaction.amount].contains(&open_amount) } else { !exceeds_total };
        if is_explained {
            return Ok(invoices);
        }
        let mut others = find_numbers(text, |phrase| self.find_invoices(phrase, None))?;
        if peer.is_none() {
            others.retain(|(invoice, confidence)| match confidence {
                Confidence::Low => invoice.remainder == amount,
                Confidence::Medium => invoice.remainder > Amount::ZERO || invoice.amount == amount,
                Confidence::High => true,
            });
            return if others.is_empty() && is_credit { self.find_in_series(text, amount) } else { Ok(others) };
        }
        let keys: HashSet<_> = invoices.iter().map(|(invoice, _)| get_number_key(&invoice.number)).collect();
        others.retain(|(invoice, confidence)| {
            *confidence > Confidence::Low && !keys.contains(&get_number_key(&invoice.number))
        });
        // A customer's own references may look like the numbers of other customers, so digits alone need more evidence.
        let rests = [amount - open_amount, amount - total].map(|rest| Some(rest).filter(|rest| *rest > Amount::ZERO));
        let is_rest = |amount: Amount| rests.contains(&Some(amount));
        let is_exact_sum = is_rest(sum_remainders(&others));
        others.retain(|(invoice, confidence)| match *confidence {
            Confidence::High if exceeds_total => true,
            _ if !is_credit => false,
            _ if invoice.number.contains(char::is_alphabetic) || is_rest(invoice.amount) => true,
            _ => {
                invoice.remainder > Amount::ZERO
                    && (is_exact_sum || is_rest(invoice.remainder) || (exceeds_total && !invoices.is_empty()))
            }
        });
        if others.is_empty() && is_credit {
            for rest in rests.into_iter().flatten() {
                others.extend(
                    self.find_in_series(text, rest)?.into_iter().filter(|(invoice, _)| invoice.remainder == rest),
                );
            }
            // Digits that end one of the payer's named invoices name no further one.
            let own_digits: HashSet<_> = keys.iter().filter_map(|key| key.rsplit(' ').next()).collect();
            others.retain(|(invoice, _)| {
                Some(invoice.link) != peer
                    && get_number_key(&invoice.number)
                        .rsplit(' ')
                        .next()
                        .is_some_and(|digits| !own_digits.contains(digits))
            });
        }
        invoices.extend(others);
        Ok(invoices)
    }

    /// Returns the open invoices of any trustline that `text` names without their prefix, clearly or with their `amount`.
    fn find_in_series(&self, text: &str, amount: Amount) -> Result<NamedInvoices, ReportError> {
        let found = find_numbers(text, |phrase| {
            let invoices = self.invoices_by_last_digits.get(&get_number_key(phrase)).map_or(&[][..], Vec::as_slice);
            let equal_invoices = &invoices[invoices.partition_point(|invoice| invoice.remainder < amount)..];
            let has_equal = equal_invoices.first().is_some_and(|invoice| invoice.remainder == amount);
            let candidates =
                if has_equal { equal_invoices } else { invoices }.iter().take(MAX_CANDIDATE_COUNT as usize);
            Ok::<_, ReportError>(
                candidates.filter(|invoice| !has_equal || invoice.remainder == amount).cloned().collect(),
            )
        })?;
        let plausible = found.into_iter().filter(|(invoice, confidence): &(Receivable, _)| match confidence {
            Confidence::Low => false,
            Confidence::Medium => invoice.remainder == amount,
            Confidence::High => true,
        });
        Ok(plausible.map(|(invoice, _)| (invoice, Confidence::Medium)).collect())
    }

    /// Returns the open invoices whose number looks like `phrase`, or else the latest such invoice.
    fn find_invoices(&self, phrase: &str, link: Option<LinkId>) -> Result<Vec<Receivable>, ReportError> {
        let key = get_number_key(phrase);
        let mut invoices = self.firm.receivables.find_by_number(&key, link, MAX_CANDIDATE_COUNT)?;
        let queued = self.queued_invoices.get(&key).into_iter().flatten();
        invoices.extend(queued.filter(|invoice| link.is_none_or(|link| link == invoice.link)).cloned());
        invoices.retain(|invoice| invoice.kind == DocumentKind::Invoice);
        invoices.sort_by_key(|invoice| invoice.remainder == Amount::ZERO);
        invoices.truncate(invoices.partition_point(|invoice| invoice.remainder > Amount::ZERO).max(1));
        Ok(invoices)
    }

    /// Returns the open invoices of `link` that `text` names as `417` or `INV20270417` names `INV-2027-0417`.
    fn find_by_alias(&mut self, text: &str, link: LinkId) -> Result<NamedInvoices, ReportError> {
        let is_loaded = self.aliases.take_if(|(other, _)| *other != link).is_none() && self.aliases.is_some();
        let (_, aliases) = self.aliases.get_or_insert((link, HashMap::new()));
        let documents = if is_loaded { Vec::new() } else { self.firm.receivables.list_open_documents(link)? };
        for invoice in documents.into_iter().filter(|document| document.kind == DocumentKind::Invoice) {
            let last_part = get_number_key(&invoice.number).rsplit(' ').next().unwrap_or_default().to_owned();
            for alias in HashSet::from([last_part, normalize_keyword(&invoice.number)]) {
                aliases.entry(alias).or_default().push(invoice.clone());
            }
        }
        let found = find_numbers(text, |phrase| {
            let invoices = aliases.get(normalize_keyword(phrase).trim_start_matches('0'));
            Ok::<_, ReportError>(invoices.filter(|invoices| invoices.len() == 1).cloned().unwrap_or_default())
        })?;
        let plausible = found.into_iter().filter(|(_, confidence)| *confidence > Confidence::Low);
        Ok(plausible.map(|(invoice, _)| (invoice, Confidence::Medium)).collect())
    }
}

fn sum_invoices(invoices: &NamedInvoices) -> Amount {
    sum_distinct(invoices, |invoice| invoice.amount)
}

fn sum_remainders(invoices: &NamedInvoices) -> Amount {
    sum_distinct(invoices, |invoice| invoice.remainder)
}

fn sum_distinct(invoices: &NamedInvoices, get_amount: fn(&Receivable) -> Amount) -> Amount {
    let amounts: HashMap<_, _> = invoices.iter().map(|(invoice, _)| (&invoice.number, get_amount(invoice))).collect();
    Amount::sum_capped(amounts.into_values())
}

/// Returns whether `amount` exceeds what is open of `invoices`. If they are closed, it may be the payment that has
/// closed them, so it must exceed their totals.
fn has_excess(invoices: &NamedInvoices, amount: Amount) -> bool {
    let open_amount = sum_remainders(invoices);
    amount > if open_amount > Amount::ZERO { open_amount } else { sum_invoices(invoices) }
}
