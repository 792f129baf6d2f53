//! Which invoices each open credit holds. The answer changes as invoices are posted and paid.

use std::collections::{HashMap, HashSet};

use sinbrook_books::import::Account;
use sinbrook_books::import::bank::attribute_transactions;
use sinbrook_books::report::ReportError;
use sinbrook_books::report::receivables::Receivable;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::HoldReason;

use super::comparison::is_similar_amount;
use super::holds::{find_released_amount, is_transfer_hold, list_released_amounts, sum_transfer_holds};
use super::register::Register;

/// What one open credit holds.
#[derive(Default)]
pub(super) struct Claims {
    /// The index of its transfer.
    pub index: usize,
    /// The amount of each invoice.
    pub shares: Vec<(String, Amount)>,
    /// What these leave of its amount.
    rest: Amount,
    /// What a new invoice would take: `rest`, and the shares that only overlap other holds.
    pub uncovered_amount: Amount,
    /// The invoices whose holds the owner has released, each with the part of its amount that stays unheld there.
    released_invoices: HashMap<String, Amount>,
}

/// Divides the open amounts of the invoices among the open credits.
#[derive(Default)]
struct Allocation {
    /// By the number of the invoice.
    claimed_amounts: HashMap<String, Amount>,
    /// What other holds than those of transfers cover of each invoice. They may be about other money.
    held_amounts: HashMap<String, Amount>,
    /// What announcements of other money hold of each invoice without naming it, less what the claims overlap of that.
    announced_amounts: HashMap<String, Amount>,
}

/// Returns what other holds than those of transfers cover of each invoice.
pub(super) fn sum_other_holds(account: &Account) -> Result<HashMap<String, Amount>, ReportError> {
    let shares = account.list_held_shares().filter(|share| share.is_announced || !is_transfer_hold(&share.hold));
    let mut amounts = HashMap::new();
    for share in shares.chain(&account.list_disputed_shares()?) {
        *amounts.entry(share.invoice.clone()).or_default() += share.amount;
    }
    Ok(amounts)
}

impl Allocation {
    /// `indexes` are those of the open credits.
    fn load(register: &Register, indexes: &[usize]) -> Result<Self, ReportError> {
        let (mut allocation, account) = (Self::default(), &register.account);
        let unnamed = register.announcements.by_number.values().filter(|open| !open.names_invoices);
        // The sum of the credits that refer to each announcement, unless they may be its money.
        let mut sums: HashMap<_, _> = unnamed.map(|open| (&open.number, Amount::ZERO)).collect();
        for transfer in indexes.iter().map(|index| &register.get_transfers()[*index]) {
            let Some(open) = register.announcements.find_named(transfer) else { continue };
            let Some(sum) = sums.get_mut(&open.number) else { continue };
            *sum = Amount::sum_capped([*sum, transfer.amount]);
            let has_amount = [transfer.amount, *sum].into_iter().any(|amount| is_similar_amount(amount, open.amount));
            if has_amount || open.is_named_by(transfer) {
                sums.remove(&open.number);
            }
        }
        // One transfer may pay several announcements.
        let announced_amounts = sums.keys().map(|number| register.announcements.by_number[*number].amount);
        if is_similar_amount(Amount::sum_capped(announced_amounts), Amount::sum_capped(sums.values().copied())) {
            sums.clear();
        }
        for share in account.list_held_shares().filter(|share| share.is_announced) {
            if sums.contains_key(&share.hold) {
                *allocation.announced_amounts.entry(share.invoice.clone()).or_default() += share.amount;
            }
        }
        allocation.held_amounts = sum_other_holds(account)?;
        Ok(allocation)
    }

    /// Returns what no other hold covers of the `remainder` of `invoice`.
    fn get_unheld_amount(&self, invoice: &str, remainder: Amount) -> Amount {
        remainder - self.held_amounts.get(invoice).copied().unwrap_or_default()
    }

    /// Returns by how much more the claims overlap those announcements on `invoice`, of which `remainder` is open.
    fn take_announced_overlap(&mut self, invoice: &str, remainder: Amount) -> Amount {
        let Some(announced_amount) = self.announced_amounts.get_mut(invoice) else { return Amount::ZERO };
        let claimed_amount = self.claimed_amounts.get(invoice).copied().unwrap_or_default();
        let overlap = (claimed_amount + *announced_amount - remainder).clamp(Amount::ZERO, *announced_amount);
        *announced_amount -= overlap;
        overlap
    }

    /// Adds to `claims` what the other claims leave of `limit` of `invoice`. Returns whether that covers its credit.
    fn add_claim(&mut self, claims: &mut Claims, invoice: &str, limit: Amount) -> bool {
        // What is not held must take no room from the other credits.
        if let Some(unheld_amount) = claims.released_invoices.get_mut(invoice) {
            let amount = claims.rest.min(limit - *unheld_amount).max(Amount::ZERO);
            (claims.rest, *unheld_amount) = (claims.rest - amount, *unheld_amount + amount);
            return claims.rest == Amount::ZERO;
        }
        let amount = claims.rest.min(limit - self.claimed_amounts.get(invoice).copied().unwrap_or_default());
        if amount > Amount::ZERO {
            *self.claimed_amounts.entry(invoice.into()).or_default() += amount;
            claims.rest -= amount;
            claims.shares.push((invoice.into(), amount));
        }
        claims.rest == Amount::ZERO
    }

    /// Gives each of `credits` the oldest of `invoices` that has exactly its rest open, and that nothing holds.
    fn claim_equal_invoices(&mut self, credits: &mut [&mut Claims], invoices: &[Receivable]) {
        let mut numbers_by_remainder = HashMap::<_, Vec<_>>::new();
        for Receivable { number, remainder, .. } in invoices.iter().rev() {
            if !self.claimed_amounts.contains_key(number) && !self.held_amounts.contains_key(number) {
                numbers_by_remainder.entry(*remainder).or_default().push(number);
            }
        }
        for claims in credits {
            if let Some(number) = numbers_by_remainder.get_mut(&claims.rest).and_then(Vec::pop) {
                self.add_claim(claims, number, claims.rest);
            }
        }
    }

    /// Covers `credits` with `invoices` in their order. Each of those has a number and the most that may be claimed.
    fn claim_oldest_invoices(&mut self, credits: &mut [&mut Claims], invoices: Vec<(&str, Amount)>) {
        let mut invoices = invoices.into_iter().peekable();
        for claims in credits {
            while invoices.next_if(|(number, limit)| !self.add_claim(claims, number, *limit)).is_some() {}
        }
    }
}

/// Updates the named invoices, the announcement and the presumed invoices of each open credit, and returns its claims.
/// What its own invoices and those of its announcement leave of its amount holds other invoices.
pub(super) fn assign_invoices(register: &mut Register) -> Result<Vec<Claims>, ReportError> {
    let mut indexes = register.list_open_indexes();
    indexes.retain(|index| register.get_transfers()[*index].is_credit());
    if indexes.is_empty() {
        return Ok(Vec::new());
    }
    let unrelated_indexes = add_named_invoices(register, &indexes)?;
    let (mut allocation, mut credits) = (Allocation::load(register, &indexes)?, Vec::new());
    let get_remainder = |register: &Register, number: &String| {
        register.sum_invoices(std::slice::from_ref(number)).map(|sums| sums.open_amount)
    };
    for index in indexes {
        let mut invoices = register.get_transfers()[index].invoices.clone();
        register.account.add_restoring_invoices(&mut invoices)?;
        if invoices != register.get_transfers()[index].invoices {
            register.change_transfer(index).invoices = invoices;
        }
        let transfer = &register.get_transfers()[index];
        let announcement = register.announcements.find_named(transfer);
        let mut claims = Claims { index, rest: transfer.get_holdable_amount(), ..Claims::default() };
        subtract_released_amounts(register, &mut claims)?;
        let mut remainders = Vec::new();
        for number in transfer.invoices.iter().chain(announcement.iter().flat_map(|open| &open.invoices)) {
            let remainder = get_remainder(register, number)?;
            allocation.add_claim(&mut claims, number, allocation.get_unheld_amount(number, remainder));
            remainders.push((number, remainder));
        }
        // Another hold of its own invoices may well be about the same money.
        for (number, remainder) in &remainders {
            allocation.add_claim(&mut claims, number, *remainder);
        }
        // An announcement that names none is not, and the ledger does not move it.
        for (number, remainder) in remainders {
            claims.rest = Amount::sum_capped([claims.rest, allocation.take_announced_overlap(number, remainder)]);
        }
        let announcement = announcement.map(|announcement| announcement.number.clone());
        if announcement != transfer.announcement {
            register.change_transfer(index).announcement = announcement;
        }
        credits.push(claims);
    }
    // The amount of a credit in another currency is the total of its invoices, and it pays no others.
    let mut uncovered: Vec<_> = credits.iter_mut().collect();
    uncovered.retain(|claims| !register.get_transfers()[claims.index].is_foreign || claims.shares.is_empty());
    uncovered.retain(|claims| !unrelated_indexes.contains(&claims.index));
    for claims in &mut uncovered {
        for number in &register.get_transfers()[claims.index].presumed_invoices {
            let limit = allocation.get_unheld_amount(number, get_remainder(register, number)?);
            allocation.add_claim(claims, number, limit);
        }
    }
    uncovered.retain(|claims| claims.rest > Amount::ZERO);
    if !uncovered.is_empty() {
        let invoices = register.account.list_open_invoices()?;
        allocation.claim_equal_invoices(&mut uncovered, &invoices);
        let unheld =
            invoices.iter().map(|open| (&*open.number, allocation.get_unheld_amount(&open.number, open.remainder)));
        let unheld = unheld.collect();
        allocation.claim_oldest_invoices(&mut uncovered, unheld);
        uncovered.iter_mut().for_each(|claims| claims.uncovered_amount = claims.rest);
        // The peer can release an announcement or a dispute at any time.
        let subtract_own_holds = |open: &Receivable| {
            let shares = register.account.list_own_holds(&open.number).filter(|share| !is_transfer_hold(&share.hold));
            open.remainder - shares.map(|share| share.amount).sum()
        };
        let announced = invoices.iter().map(|open| (&*open.number, subtract_own_holds(open))).collect();
        allocation.claim_oldest_invoices(&mut uncovered, announced);
        // So can the owner or an import, but before ledger version 4 this firm's holds cannot overlap.
        if HoldReason::get_derived(register.account.get_ledger_version()) == HoldReason::Unreconciled {
            let whole = invoices.iter().map(|open| (&*open.number, open.remainder)).collect();
            allocation.claim_oldest_invoices(&mut uncovered, whole);
        }
    }
    reassign_released_shares(register, &allocation, &mut credits)?;
    for claims in &credits {
        let transfer = &register.get_transfers()[claims.index];
        let mut numbers: HashSet<_> = transfer.invoices.iter().collect();
        let claimed = claims.shares.iter().map(|(number, _)| number);
        let kept_numbers: HashSet<_> = claimed.clone().chain(claims.released_invoices.keys()).collect();
        let kept = transfer.presumed_invoices.iter().filter(|number| kept_numbers.contains(number));
        let presumed = kept.chain(claimed).filter(|number| numbers.insert(number));
        let presumed_invoices: Vec<_> = presumed.cloned().collect();
        if presumed_invoices != transfer.presumed_invoices {
            register.change_transfer(claims.index).presumed_invoices = presumed_invoices;
        }
    }
    Ok(credits)
}

/// Gives the shares whose holds the owner has released to those of `credits` that lack room. It concerns only invoices
/// that transfers hold in part, and leaves the sum of the claims of each unchanged, so no hold shrinks.
fn reassign_released_shares(
    register: &Register,
    allocation: &Allocation,
    credits: &mut [Claims],
) -> Result<(), ReportError> {
    let mut released_shares = Vec::new();
    for (credit_index, claims) in credits.iter().enumerate() {
        for (share_index, (invoice, _)) in claims.shares.iter().enumerate() {
            if (Amount(1)..allocation.claimed_amounts[invoice])
                .contains(&sum_transfer_holds(&register.account, invoice))
                && find_released_amount(register, &register.get_transfers()[claims.index], invoice)?.is_some()
            {
                released_shares.push((credit_index, share_index, invoice.clone()));
            }
        }
    }
    for (credit_index, share_index, invoice) in released_shares {
        let mut free_amount = credits[credit_index].shares[share_index].1;
        for claims in credits.iter_mut() {
            let transfer = &register.get_transfers()[claims.index];
            let own_shares = claims.shares.iter().filter(|(number, _)| transfer.invoices.contains(number));
            let missing_amount = match transfer.invoices.contains(&invoice) {
                true => transfer.get_holdable_amount() - Amount::sum_capped(own_shares.map(|share| share.1)),
                false => claims.rest.min(claims.uncovered_amount),
            };
            let amount = missing_amount.min(free_amount);
            if amount > Amount::ZERO && find_released_amount(register, transfer, &invoice)?.is_none() {
                (free_amount, claims.rest) = (free_amount - amount, claims.rest - amount.min(claims.rest));
                claims.shares.push((invoice.clone(), amount));
            }
        }
        credits[credit_index].shares[share_index].1 = free_amount;
    }
    Ok(())
}

/// Takes from `claims` what the owner has released of invoices that have since been paid or set off, so that it does
/// not move to other invoices.
fn subtract_released_amounts(register: &Register, claims: &mut Claims) -> Result<(), ReportError> {
    let transfer = &register.get_transfers()[claims.index];
    // A released hold may also have covered other credits, so this one's part is at most what it no longer holds.
    let held_amounts = transfer.list_invoices().map(|number| sum_transfer_holds(&register.account, number));
    let mut unheld_amount = (claims.rest - Amount::sum_capped(held_amounts)).max(Amount::ZERO);
    for (number, released_amount) in list_released_amounts(register, transfer)? {
        let own_amount = released_amount.min(unheld_amount);
        let remainder = register.sum_invoices(std::slice::from_ref(number))?.open_amount;
        unheld_amount -= own_amount;
        claims.rest -= (own_amount - remainder).max(Amount::ZERO);
        claims.released_invoices.insert(number.clone(), Amount::ZERO);
    }
    Ok(())
}

/// Searches the texts of the credits at `indexes` again, for invoices that were posted after their statement. Returns
/// the indexes of those whose excess over their invoices is no money of this trustline.
pub(super) fn add_named_invoices(register: &mut Register, indexes: &[usize]) -> Result<HashSet<usize>, ReportError> {
    let (mut row_indexes, mut transactions) = (Vec::new(), Vec::new());
    for &index in indexes {
        let transfer = &register.get_transfers()[index];
        if transfer.is_foreign || register.sum_invoices(&transfer.invoices)?.open_amount < transfer.get_open_amount() {
            row_indexes.extend(transfer.rows.iter().map(|_| index));
            transactions.extend(transfer.rows.iter().map(|row| row.transaction.clone()));
        }
    }
    if transactions.is_empty() {
        return Ok(HashSet::new());
    }
    let mut unrelated_indexes: HashSet<_> = row_indexes.iter().copied().collect();
    for (index, parts) in row_indexes.into_iter().zip(attribute_transactions(register.planner.firm, &transactions)?) {
        let link = register.account.link;
        if !parts.iter().any(|(other, part)| *other == link && part.has_unrelated_excess) {
            unrelated_indexes.remove(&index);
        }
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
    Ok(unrelated_indexes)
}
