//! Decides whether the files leave a doubt about which credit of the node a new invoice is net of.
//!
//! A file shows only the sum of what has lowered an invoice. An invoice that is posted net of credit which the node has
//! elsewhere counts that twice, and one that is posted without a reduction by other money is owed twice. Equal amounts are
//! common, so they decide only if no other invoice and no other credit fits as well.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use jiff::ToSpan;
use jiff::civil::Date;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::comparison::{Comparison, KnownInvoice};
use super::credits::{MAX_REFUND_AGE_DAYS, get_reduction, has_unknown_reduction, sum_capped};
use crate::import::bank::{list_clear_number_keys, list_invoice_keys};
use crate::import::item::{ImportItem, ItemStatus};
use crate::numbers::get_number_key;
use crate::report::ReportError;
use crate::report::receivables::Reduction;

/// The most sums of open credits that are compared. They keep the time of an import linear.
const MAX_OPEN_SUM_COUNT: usize = 1024;

/// The kind and the number of a payment or a credit note.
pub(super) type CreditKey = (DocumentKind, String);

/// A new invoice, and the `share` of its reduction that is taken to be credit of the node.
pub(super) struct Claim<'a> {
    pub item: &'a ImportItem,
    pub share: Amount,
    /// By its status and its date, such credit may have lowered it.
    pub may_have_credit: bool,
}

impl Claim<'_> {
    /// Returns the part of its reduction that is taken to be money which the node lacks.
    fn get_other_amount(&self) -> Amount {
        // Without a total, only credit that the files contradict elsewhere is a reason for doubt.
        if has_unknown_reduction(self.item) { Amount(1) } else { get_reduction(self.item) - self.share }
    }

    /// Returns whether it would be posted net of such money.
    fn has_deduction(&self) -> bool {
        self.get_other_amount() > Amount::ZERO && (self.item.status == ItemStatus::Open || self.share > Amount::ZERO)
    }
}

/// What the ledger has applied to invoices without evidence that the accounting program does the same.
#[derive(Default)]
struct Placements {
    /// The least deduction that may include a credit which lies on an invoice that it does not name, by its kind.
    least_deductions: HashMap<DocumentKind, Amount>,
    /// The credits whose invoices agree with the files. They are elsewhere only if equal other money has replaced them,
    /// so only a deduction of exactly their amount plus one of `open_sums` is doubtful.
    confirmed_credits: HashSet<(DocumentKind, Amount)>,
    /// The sums of any of the open credits of bank statements, from zero.
    open_sums: HashSet<Amount>,
    /// The number keys of the invoices that a credit or the text of its bank row names, if that lies on another invoice.
    named_keys: HashSet<String>,
    /// The amounts of the credits that are unapplied, or that the files lack on their invoices. Shares consist of them.
    unmatched_amounts: BTreeSet<Amount>,
    /// The kinds of the credits that lie on an invoice which the files show as cancelled.
    kinds_on_void_invoices: HashSet<DocumentKind>,
    /// The latest date of an invoice that a credit may belong to, which names none and lies where the files show other
    /// money or nothing.
    last_contradicted_date: Option<Date>,
    /// What set-offs that were never exported have taken from the invoices that the files do not state.
    unstated_set_off_amount: Amount,
}

impl Placements {
    /// Returns whether the deduction of `claim` may include one of these credits of `kind`.
    fn may_be_deducted(&self, kind: DocumentKind, claim: &Claim) -> bool {
        let amount = claim.get_other_amount();
        let is_doubtful = if has_unknown_reduction(claim.item) {
            // Nothing shows that it is reduced, so an earlier credit is taken to be no deposit for it.
            claim.item.issue_date.zip(self.last_contradicted_date).is_some_and(|(date, last_date)| date <= last_date)
        } else {
            self.least_deductions.get(&kind).is_some_and(|least| *least <= amount)
                || self.open_sums.iter().any(|sum| self.confirmed_credits.contains(&(kind, amount - *sum)))
        };
        is_doubtful || self.kinds_on_void_invoices.contains(&kind)
    }

    /// Returns whether one of these credits names the invoice of `claim`, which is reduced by more than its share.
    fn is_named(&self, claim: &Claim) -> bool {
        !self.named_keys.is_empty()
            && claim.may_have_credit
            && claim.get_other_amount() > Amount::ZERO
            && list_invoice_keys(&claim.item.number).iter().any(|key| self.named_keys.contains(key))
    }

    /// Returns the least part of `share` that may be a credit of its own.
    fn get_least_part(&self, share: Amount) -> Amount {
        self.unmatched_amounts.first().map_or(share, |amount| share.min(*amount))
    }
}

impl Comparison<'_> {
    /// Returns for each of `claims` whether another attribution of the node's credit fits the files too. Those show the
    /// credits of `listed_as_unapplied` on no invoice.
    pub(super) fn list_ambiguous_claims(
        &self,
        claims: &[Claim],
        known_invoices: &[KnownInvoice],
        listed_as_unapplied: &HashSet<CreditKey>,
    ) -> Result<Vec<bool>, ReportError> {
        let placements = self.find_placements(claims, known_invoices, listed_as_unapplied)?;
        let known_rival = known_invoices.iter().map(|invoice| invoice.difference + invoice.overtaken_amount).max();
        let known_rival = known_rival.unwrap_or_default().max(placements.unstated_set_off_amount);
        let has_held_rival = claims.iter().any(|claim| claim.share > Amount::ZERO)
            && self.has_surplus_on_held_invoice(known_invoices)?;
        let known_share =
            known_invoices.iter().map(|invoice| invoice.explained_amount).filter(|share| *share > Amount::ZERO).min();
        // Only the first two of each order can be the extreme one among the others.
        let mut rivals: Vec<_> = claims
            .iter()
            .enumerate()
            .filter(|(_, claim)| claim.may_have_credit)
            .map(|(index, claim)| (claim.get_other_amount(), index))
            .collect();
        let mut shares: Vec<_> = claims
            .iter()
            .enumerate()
            .filter(|(_, claim)| claim.share > Amount::ZERO)
            .map(|(index, claim)| (placements.get_least_part(claim.share), index))
            .collect();
        rivals.sort_by_key(|(amount, _)| -*amount);
        shares.sort();
        let find_other = |amounts: &[(Amount, usize)], index| {
            amounts.iter().find(|(_, other)| *other != index).map(|(amount, _)| *amount)
        };
        let is_ambiguous = |(index, claim): (usize, &Claim)| {
            let largest_rival = known_rival.max(find_other(&rivals, index).unwrap_or_default());
            // A credit in a share that is the whole reduction is taken not to be split by chance.
            let least_rival = if claim.has_deduction() { Amount(1) } else { placements.get_least_part(claim.share) };
            // Open credits of exactly the reduction explain it better than a share and other money do.
            let has_open_rival = claim.has_deduction() && placements.open_sums.contains(&get_reduction(claim.item));
            let may_lose_share =
                claim.share > Amount::ZERO && (largest_rival >= least_rival || has_open_rival || has_held_rival);
            let may_include_credit = || {
                placements.may_be_deducted(DocumentKind::Payment, claim)
                    || (!claim.item.is_prepaid && placements.may_be_deducted(DocumentKind::CreditNote, claim))
                    || (known_share.into_iter().chain(find_other(&shares, index)))
                        .any(|amount| amount <= claim.get_other_amount())
            };
            may_lose_share || placements.is_named(claim) || (claim.has_deduction() && may_include_credit())
        };
        Ok(claims.iter().enumerate().map(is_ambiguous).collect())
    }

    /// Returns whether the files lack credit on one of `known_invoices` that an earlier import has shown as further reduced.
    /// The files may be the older ones, and the hold of that import does not cover what the credit has closed.
    fn has_surplus_on_held_invoice(&self, known_invoices: &[KnownInvoice]) -> Result<bool, ReportError> {
        for known in known_invoices.iter().filter(|known| known.surplus > Amount::ZERO && !self.may_release(known.row))
        {
            if self.account.read_held_difference(&known.saved.number)?.floor > known.difference + known.explained_amount
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Reads the reductions of the node's invoices that are recent enough to concern one of `claims`.
    fn find_placements(
        &self,
        claims: &[Claim],
        known_invoices: &[KnownInvoice],
        listed_as_unapplied: &HashSet<CreditKey>,
    ) -> Result<Placements, ReportError> {
        let (today, mut placements) = (self.firm.view.today, Placements::default());
        let concerned = claims.iter().filter(|claim| {
            claim.has_deduction() || claim.share > Amount::ZERO || (claim.may_have_credit && claim.item.is_paid())
        });
        let Some(first_date) = concerned.map(|claim| claim.item.issue_date.unwrap_or(today).min(today)).min() else {
            return Ok(placements);
        };
        let first_date = first_date.saturating_sub(MAX_REFUND_AGE_DAYS.days());
        let saved = self.account.receivables.list_recent_reductions(self.account.link, first_date)?;
        let stated: HashMap<_, _> = known_invoices
            .iter()
            .filter(|invoice| invoice.is_stated)
            .map(|invoice| (&invoice.saved.number, invoice))
            .collect();
        // An unlisted invoice is closed in the accounting program too, unless it is open or that may lack its set-off.
        let unstated = known_invoices.iter().filter(|invoice| !invoice.is_stated);
        let mut unstated_dates: HashMap<_, _> =
            unstated.map(|known| (known.saved.number.clone(), known.saved.issue_date)).collect();
        let mut unconfirmed_invoices: HashSet<_> = unstated_dates.keys().cloned().collect();
        let has_share = claims.iter().any(|claim| claim.share > Amount::ZERO);
        let mut unapplied = if has_share { self.account.list_open_documents(false)? } else { Vec::new() };
        unapplied.retain(|saved| {
            saved.kind != DocumentKind::Invoice && !listed_as_unapplied.contains(&(saved.kind, saved.number.clone()))
        });
        placements.unmatched_amounts.extend(unapplied.iter().map(|credit| credit.remainder));
        let mut paid_invoices = BTreeMap::<_, Vec<_>>::new();
        for Reduction { invoice, amount, booked_at, source } in
            saved.into_iter().chain(self.account.list_reductions(&[])?.into_values().flatten())
        {
            match source {
                Some(key) => paid_invoices.entry(key).or_default().push(invoice),
                None if stated.contains_key(&invoice) => {}
                None if self.is_exported(booked_at) => {
                    unconfirmed_invoices.extend((!self.options.complete).then_some(invoice));
                }
                None => {
                    placements.unstated_set_off_amount = sum_capped([placements.unstated_set_off_amount, amount]);
                    // With both options, the owner confirms that the accounting program has closed it too.
                    if !(self.options.complete && self.options.release) {
                        unstated_dates.entry(invoice.clone()).or_default();
                    }
                    unconfirmed_invoices.insert(invoice);
                }
            }
        }
        for ((kind, number), mut invoices) in
            paid_invoices.into_iter().filter(|(key, _)| !listed_as_unapplied.contains(key))
        {
            let named = self.list_named_invoices(kind, &number)?;
            // What the files lack of the credit is compared by its amount.
            let lacks_credits = |known: &KnownInvoice| {
                known.surplus
                    >= known
                        .reductions
                        .iter()
                        .filter(|reduction| reduction.source.is_some())
                        .map(|reduction| reduction.amount)
                        .sum()
            };
            invoices.retain(|invoice| !named.contains(invoice));
            let is_unmatched = |invoice: &mut String| stated.get(invoice).is_some_and(|known| lacks_credits(known));
            if invoices.extract_if(.., is_unmatched).count() > 0 && has_share {
                placements
                    .unmatched_amounts
                    .extend(self.account.find_exact(kind, &number)?.map(|credit| credit.amount));
            }
            if invoices.is_empty() {
                continue;
            }
            placements.named_keys.extend(named.iter().map(|invoice| get_number_key(invoice)));
            if kind == DocumentKind::Payment {
                let texts = self.credits.list_texts(self.account.id, &number)?;
                placements.named_keys.extend(texts.iter().flat_map(|text| list_clear_number_keys(text)));
            }
            let mut stated_invoices = invoices.iter().filter_map(|invoice| stated.get(invoice));
            // A credit note for all of a void invoice has passed the credit on to other invoices.
            let is_void =
                |known: &&KnownInvoice| known.row.item.is_cancelled && known.saved.credited_amount < known.saved.amount;
            if stated_invoices.clone().any(is_void) {
                placements.kinds_on_void_invoices.insert(kind);
                continue;
            }
            // Where the files show other money, any part of the credit may be elsewhere.
            let is_contradicted = stated_invoices.any(|known| known.difference + known.overtaken_amount > Amount::ZERO);
            let credit = self.account.find_exact(kind, &number)?;
            let mut issue_dates = invoices.iter().filter_map(|invoice| unstated_dates.get(invoice)).peekable();
            if (is_contradicted || issue_dates.peek().is_some()) && named.is_empty() {
                let date = credit.as_ref().and_then(|credit| credit.issue_date.or(credit.booking_date));
                // A payment that precedes the invoice on which it lies is a deposit, which may be for any later one.
                let is_deposit = kind == DocumentKind::Payment && issue_dates.any(|issue_date| *issue_date > date);
                let date = if is_deposit { Some(Date::MAX) } else { date };
                placements.last_contradicted_date = placements.last_contradicted_date.max(date);
            }
            let amount = credit.filter(|_| !is_contradicted).map_or(Amount(1), |credit| credit.amount);
            if !is_contradicted && invoices.iter().all(|invoice| !unconfirmed_invoices.contains(invoice)) {
                placements.confirmed_credits.insert((kind, amount));
                continue;
            }
            placements.least_deductions.entry(kind).and_modify(|least| *least = amount.min(*least)).or_insert(amount);
        }
        if !placements.confirmed_credits.is_empty() || claims.iter().any(|claim| claim.share > Amount::ZERO) {
            placements.open_sums = list_subset_sums(self.credits.list_open_amounts(self.account.id)?);
        }
        Ok(placements)
    }
}

/// Returns zero, each of `amounts`, and up to about [`MAX_OPEN_SUM_COUNT`] sums of several of them.
fn list_subset_sums(amounts: Vec<Amount>) -> HashSet<Amount> {
    let mut sums = HashSet::from([Amount::ZERO]);
    for amount in amounts {
        let bases = if sums.len() < MAX_OPEN_SUM_COUNT { Vec::from_iter(sums.iter().copied()) } else { Vec::new() };
        sums.extend(bases.into_iter().map(|base| sum_capped([base, amount])).chain([amount]));
    }
    sums
}
