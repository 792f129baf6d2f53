//! Finds the trustlines of a debit by the credit or the payments that it may return.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::RangeInclusive;

use jiff::civil::Date;
use sinbrook_books::import::bank::{Attribution, BankTransaction, list_clear_number_keys};
use sinbrook_books::report::ReportError;
use sinbrook_books::report::receivables::Receivable;
use sinbrook_books::table::normalize_keyword;
use sinbrook_protocol::{Amount, LinkId};

use super::amounts::{get_returned_amounts, has_returned_amount, list_runs};
use super::refunds::is_other_payers_credit;
use super::{get_max_delay, has_same_party, is_refund_of, may_have_payer};
use crate::transfers::record::{BANK_NUMBER_PREFIX, Transfer};
use crate::transfers::register::Planner;

/// The most credits or payments with which a debit is compared, which keeps the time of an import linear.
const MAX_COMPARED_CREDITS: usize = 1000;

/// An amount on each trustline.
type Shares = BTreeMap<LinkId, Amount>;

/// Money that a debit may return.
#[derive(Clone)]
struct Receipt {
    shares: Shares,
    origin: Origin,
}

#[derive(Clone)]
enum Origin {
    Credit(Box<BankTransaction>),
    /// A payment that a row records.
    BookedPayment(Receivable),
    TypedPayment(Receivable),
    /// The first of several typed payments.
    Run(Receivable),
}

/// The receipts that the store cannot find by their amount: the credits of the debit's own file, the credits for several
/// trustlines, and payments.
#[derive(Default)]
struct Receipts(BTreeMap<Amount, Vec<Receipt>>);

/// Gives a debit to the trustlines of the credits and the payments that it may return, if its own party and text lead
/// to none, if that credit has paid several, or if the owner has recorded it at another firm. Returns for each of
/// `transactions` whether it is a return that only its amount connects with any, so that a later credit may fit it as well.
pub fn attribute_returns(
    planner: &Planner,
    transactions: &[BankTransaction],
    attributions: &mut [Vec<(LinkId, Attribution)>],
) -> Result<Vec<bool>, ReportError> {
    let mut are_vague = vec![false; transactions.len()];
    let debits = || transactions.iter().enumerate().filter(|(_, debit)| debit.amount < Amount::ZERO);
    let Some(first_date) = debits().map(|(_, debit)| debit.value_date).min() else { return Ok(are_vague) };
    let (first_date, mut receipts) = (first_date.saturating_sub(get_max_delay()), Receipts::default());
    for (credit, parts) in transactions.iter().zip(&*attributions).filter(|(credit, _)| credit.amount > Amount::ZERO) {
        receipts.add_credit(credit, parts.iter().map(|(link, part)| (*link, part.amount)).collect());
    }
    receipts.add_shared_credits(planner, first_date)?;
    if debits().any(|(_, debit)| debit.is_reversal) {
        receipts.add_payments(planner, first_date)?;
    }
    let moved = planner.store.list_moved(first_date)?;
    let other_payers = list_other_payers(planner, transactions, attributions)?;
    for (index, debit) in debits() {
        let parts = &mut attributions[index];
        let ids: Vec<_> = parts.iter().map(|(link, _)| planner.firm.get_trustline_id(*link)).collect();
        let is_returned = |credit: &&Transfer| {
            let transaction = credit.get_transaction();
            ids.iter().any(|id| credit.was_listed_on(*id))
                && get_return_dates(debit).contains(&transaction.value_date)
                && match debit.is_reversal {
                    true => has_returned_amount(debit.amount.abs(), transaction.amount),
                    false => get_returned_amounts(debit).contains(&transaction.amount),
                }
        };
        let links = moved.iter().filter(is_returned).filter_map(|credit| planner.firm.find_link(credit.trustline_id));
        let mut shares: Shares = links.map(|link| (link, debit.amount.abs())).collect();
        if !shares.is_empty() {
            // The payer may also have a credit of that amount that has stayed with it.
            let (own_shares, _) = receipts.find_shares(planner, debit, None)?;
            parts.retain(|(link, _)| own_shares.contains_key(link) && !shares.contains_key(link));
        } else if let [(link, part)] = &mut parts[..] {
            (shares, _) = receipts.find_shares(planner, debit, Some(*link))?;
            let own_share = shares.remove(link).filter(|_| !shares.is_empty());
            part.amount = own_share.unwrap_or(part.amount);
        } else if parts.is_empty() && (debit.is_reversal || !debit.is_anonymous()) {
            (shares, are_vague[index]) = receipts.find_shares(planner, debit, None)?;
            are_vague[index] &= debit.is_reversal;
            if shares.is_empty() {
                let credits = other_payers.get(&normalize_keyword(&debit.counterparty)).into_iter().flatten();
                let refunded = credits.filter(|(credit, _)| is_refund_of(debit, credit));
                shares.extend(refunded.map(|(_, link)| (*link, debit.amount.abs())));
            }
        }
        parts.extend(shares.into_iter().map(|(link, amount)| (link, Attribution { amount, ..Attribution::default() })));
    }
    Ok(are_vague)
}

/// Returns the credits of other payers than the peers, by the payer's name, if one of `transactions` is a refund that
/// concerns no trustline.
fn list_other_payers(
    planner: &Planner,
    transactions: &[BankTransaction],
    attributions: &[Vec<(LinkId, Attribution)>],
) -> Result<HashMap<String, Vec<(BankTransaction, LinkId)>>, ReportError> {
    let (rows, mut payers) = (transactions.iter().zip(attributions), HashMap::<_, Vec<_>>::new());
    if !rows.clone().any(|(debit, parts)| debit.amount < Amount::ZERO && parts.is_empty() && debit.is_refund()) {
        return Ok(payers);
    }
    let mut add_credit = |credit: &BankTransaction, link: Option<LinkId>| {
        payers
            .entry(normalize_keyword(&credit.counterparty))
            .or_default()
            .extend(link.map(|link| (credit.clone(), link)))
    };
    for (credit, parts) in rows.filter(|(credit, _)| credit.amount > Amount::ZERO) {
        parts.iter().filter(|(_, part)| !part.is_from_peer).for_each(|(link, _)| add_credit(credit, Some(*link)));
    }
    for credit in planner.store.list_other_payers_credits()?.into_iter().filter(is_other_payers_credit) {
        add_credit(credit.get_transaction(), planner.firm.find_link(credit.trustline_id));
    }
    Ok(payers)
}

/// Returns the dates of the credits that `debit` may return.
pub(super) fn get_return_dates(debit: &BankTransaction) -> RangeInclusive<Date> {
    let date = debit.booking_date.max(debit.value_date);
    date.saturating_sub(get_max_delay())..=date
}

impl Receipt {
    /// Returns whether its party and its date allow that `debit` returns it.
    fn is_returnable_by(&self, debit: &BankTransaction) -> bool {
        let dates = get_return_dates(debit);
        match &self.origin {
            Origin::Credit(credit) => dates.contains(&credit.value_date) && may_have_payer(debit, Some(credit)),
            Origin::BookedPayment(_) if !debit.is_anonymous() => false,
            Origin::BookedPayment(payment) | Origin::TypedPayment(payment) | Origin::Run(payment) => {
                // A payment without a value date may have been typed after its return.
                let is_timely = payment.booking_date >= Some(*dates.start());
                may_have_payer(debit, None) && payment.issue_date.map_or(is_timely, |date| dates.contains(&date))
            }
        }
    }
}

impl Receipts {
    fn add_receipt(&mut self, amount: Amount, shares: Shares, origin: Origin) {
        self.0.entry(amount).or_default().push(Receipt { shares, origin });
    }

    fn add_credit(&mut self, credit: &BankTransaction, shares: Shares) {
        if !shares.is_empty() {
            self.add_receipt(credit.amount, shares, Origin::Credit(Box::new(credit.clone())));
        }
    }

    fn add_shared_credits(&mut self, planner: &Planner, first_date: Date) -> Result<(), ReportError> {
        let (credits, mut rows) = (planner.store.list_shared_credits(first_date)?, HashMap::new());
        for credit in &credits {
            let (_, shares) = rows.entry(&credit.rows[0].key).or_insert((credit.get_transaction(), Shares::new()));
            shares.extend(planner.firm.find_link(credit.trustline_id).map(|link| (link, credit.amount)));
        }
        rows.into_values().for_each(|(credit, shares)| self.add_credit(credit, shares));
        Ok(())
    }

    fn add_payments(&mut self, planner: &Planner, first_date: Date) -> Result<(), ReportError> {
        let mut typed = Vec::new();
        for payment in planner.firm.list_all_payments(first_date)? {
            let id = planner.firm.get_trustline_id(payment.link);
            let is_typed = !payment.number.starts_with(BANK_NUMBER_PREFIX)
                && planner.store.list_by_document(id, &payment.number)?.is_empty();
            typed.extend(is_typed.then(|| payment.clone()));
            let (amount, shares) = (payment.amount, Shares::from([(payment.link, payment.amount)]));
            let build_origin = if is_typed { Origin::TypedPayment } else { Origin::BookedPayment };
            self.add_receipt(amount, shares, build_origin(payment));
        }
        let get_date = |payment: &Receivable| payment.issue_date.or(payment.booking_date);
        typed.sort_by_key(get_date);
        for run in list_runs(&typed, get_date) {
            let mut shares = Shares::new();
            run.iter().for_each(|payment| *shares.entry(payment.link).or_default() += payment.amount);
            self.add_receipt(Amount::sum_capped(shares.values().copied()), shares, Origin::Run(run[0].clone()));
        }
        Ok(())
    }

    /// Returns the shares of `debit` by the receipts that fit it best, and whether its text names none of them. Each of
    /// those receipts concerns `own_link`, if that is given.
    fn find_shares(
        &self,
        planner: &Planner,
        debit: &BankTransaction,
        own_link: Option<LinkId>,
    ) -> Result<(Shares, bool), ReportError> {
        let (amounts, mut stored) = (get_returned_amounts(debit), Vec::new());
        for credit in planner.store.list_by_amount(amounts.clone(), get_return_dates(debit))? {
            let shares = planner.firm.find_link(credit.trustline_id).map(|link| (link, credit.amount));
            let origin = Origin::Credit(Box::new(credit.get_transaction().clone()));
            stored.push((credit.get_transaction().amount, Receipt { shares: Shares::from_iter(shares), origin }));
        }
        let groups = self.0.range(amounts).rev();
        let listed = groups.flat_map(|(amount, receipts)| receipts.iter().map(move |receipt| (*amount, receipt)));
        let receipts = listed.take(MAX_COMPARED_CREDITS).chain(stored.iter().map(|(amount, other)| (*amount, other)));
        let mut keys = list_clear_number_keys(&debit.reference);
        keys.retain(|key| key.contains(char::is_numeric));
        let rate_receipt = |amount: Amount, receipt: &Receipt| {
            let (text, is_payer) = match &receipt.origin {
                Origin::Credit(credit) => (&credit.reference, !debit.is_anonymous() && has_same_party(debit, credit)),
                Origin::BookedPayment(payment) | Origin::TypedPayment(payment) | Origin::Run(payment) => {
                    (&payment.number, false)
                }
            };
            let is_named = !keys.is_disjoint(&list_clear_number_keys(text));
            (is_named, is_payer, !matches!(receipt.origin, Origin::Run(_)), amount == debit.amount.abs())
        };
        let rated: Vec<_> = receipts
            .filter(|(_, receipt)| own_link.is_none_or(|link| receipt.shares.contains_key(&link)))
            .filter(|(_, receipt)| receipt.is_returnable_by(debit))
            // Among the payments of all customers, some run has about any amount.
            .filter(|(amount, receipt)| {
                let is_mixed_run = matches!(receipt.origin, Origin::Run(_)) && receipt.shares.len() > 1;
                !is_mixed_run || (own_link.is_none() && *amount == debit.amount.abs())
            })
            .map(|(amount, receipt)| (rate_receipt(amount, receipt), &receipt.shares))
            .collect();
        let best_rating = rated.iter().map(|(rating, _)| *rating).max().unwrap_or_default();
        let best: BTreeSet<_> =
            rated.into_iter().filter_map(|(rating, shares)| (rating == best_rating).then_some(shares)).collect();
        let mut debit_shares = Shares::new();
        for shares in best {
            for (link, share) in shares {
                let amount = if shares.len() > 1 { debit.amount.abs().min(*share) } else { debit.amount.abs() };
                debit_shares.entry(*link).and_modify(|other| *other = amount.max(*other)).or_insert(amount);
            }
        }
        Ok((debit_shares, !best_rating.0))
    }
}
