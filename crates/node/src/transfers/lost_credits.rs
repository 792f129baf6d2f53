//! The open credits that an old or a lost store lacks. Only their holds are left, and those end with their invoices.
//!
//! So their amounts are stored when the trustline has caught up, and are held like an open credit that names no invoice,
//! until a statement shows them again or the owner releases their holds. No backup has this record: it follows from the log.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use sinbrook_books::report::ReportError;
use sinbrook_books::report::receivables::HeldShare;
use sinbrook_protocol::ledger::DocumentKind;
use sinbrook_protocol::{Amount, LinkId, TrustlineId};

use super::holds::{HoldOwners, LOST_CREDIT_ID, is_transfer_hold, parse_transfer_id};
use super::invoices::sum_other_holds;
use super::record::{Transfer, TransferState};
use super::register::{Planner, Register};

/// The lost credits of one trustline.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct LostCredits {
    /// By the id after which their holds are named.
    amounts: BTreeMap<String, Amount>,
    /// What the other holds had beyond the open credits. A credit that names a held invoice takes over its hold, and the
    /// displaced credit gets a second one under its own id.
    surplus_amount: Amount,
    /// The day on which the surplus was found. No later credit is a part of it.
    surplus_date: Date,
    /// The credits that are not, or no longer, a part of these amounts.
    counted_ids: BTreeSet<String>,
    /// What each hold has covered of them at the last review, by its number. Only the owner releases one of these.
    holds: BTreeMap<String, Amount>,
    /// What they have taken of each invoice at the last review.
    claimed_amounts: BTreeMap<String, Amount>,
    /// What a new invoice must cover.
    pub uncovered_amount: Amount,
}

/// What the lost credits hold of one invoice.
pub(super) struct LostClaim {
    pub invoice: String,
    /// The part that the holds of unknown transfers do not cover.
    pub amount: Amount,
}

/// Finds the trustline on which a row is a lost credit.
pub(super) struct LostCreditIndex(Vec<(TrustlineId, LinkId, LostCredits)>);

impl LostCreditIndex {
    pub fn load(planner: &Planner) -> Result<Self, ReportError> {
        let mut trustlines = Vec::new();
        for (id, _) in planner.store.list_lost_amounts()? {
            let found = planner.firm.find_link(id).zip(planner.store.find_lost_credits(id)?);
            trustlines.extend(found.map(|(link, credits)| (id, link, credits)));
        }
        Ok(Self(trustlines))
    }

    pub fn find_link(&self, row_key: &str) -> Option<LinkId> {
        self.0.iter().find_map(|(id, link, credits)| {
            (*credits.amounts.get(&Transfer::compute_id(*id, row_key))? > Amount::ZERO).then_some(*link)
        })
    }
}

fn list_transfer_holds<'r>(register: &'r Register) -> impl Iterator<Item = (&'r str, &'r HeldShare)> {
    let shares = register.account.list_held_shares().filter(|share| !share.is_announced);
    shares.filter_map(|share| Some((parse_transfer_id(&share.hold)?, share)))
}

fn list_unfinished_credits<'r>(register: &'r Register) -> impl Iterator<Item = &'r Transfer> {
    register.get_transfers().iter().filter(|transfer| {
        transfer.trustline_id == register.account.id
            && transfer.is_credit()
            && matches!(transfer.state, TransferState::Open | TransferState::Issued)
    })
}

/// Returns what the holds covered at entry `entry_count`, less what is released since or belongs to a recorded transfer.
/// A credit that was queued before the catch-up is saved before the first review, and may have ended one.
fn list_caught_up_shares(register: &Register, entry_count: u64) -> Result<Vec<HeldShare>, ReportError> {
    let mut shares = register.account.list_saved_shares()?;
    for share in register.account.list_ended_shares(entry_count)? {
        let Some(id) = parse_transfer_id(&share.hold) else { continue };
        let is_unrecorded = |credit: Transfer| credit.state == TransferState::Open && credit.parts.is_empty();
        if register.read_transfer(id)?.is_none_or(is_unrecorded) {
            shares.push(share);
        }
    }
    Ok(shares)
}

/// Returns what the unfinished credits explain of the holds. A release that the store lacks may stand for a lost decision
/// about one of them, after which its other holds have covered one of `lost_credits`.
fn sum_explained_amounts(register: &Register, lost_credits: &LostCredits) -> Result<Amount, ReportError> {
    let mut amount = Amount::sum_capped(list_unfinished_credits(register).map(Transfer::get_holdable_amount));
    let mut credits: BTreeMap<_, _> = list_unfinished_credits(register).map(|credit| (&*credit.id, credit)).collect();
    for number in register.account.list_saved_hold_numbers()? {
        let Some(id) = parse_transfer_id(&number) else { continue };
        let may_be_lost = match credits.get(id) {
            Some(credit) => !credit.released_holds.contains(&number),
            None => lost_credits.amounts.contains_key(id),
        };
        if may_be_lost
            && register.account.find_document(DocumentKind::Release, &number)?.is_some()
            && let Some(hold) = register.account.find_document(DocumentKind::Hold, &number)?
        {
            let whole_amount = credits.remove(id).map(Transfer::get_holdable_amount);
            amount -= whole_amount.or(hold.get_amount()).unwrap_or_default().min(amount);
        }
    }
    Ok(amount)
}

/// Stores what the log holds for credits that the store lacks. `was_restored` says that this is the first call since a
/// restore. It must precede the request's payments, which may end such a hold.
pub(super) fn detect_lost_credits(register: &Register, was_restored: bool) -> Result<(), ReportError> {
    let (store, owners) = (register.planner.store, HoldOwners::new(register));
    let stored = store.find_lost_credits(register.account.id)?;
    let entry_count = register.planner.firm.view.caught_up_counts.get(&register.account.link).copied();
    let Some(entry_count) = entry_count.filter(|_| register.has_caught_up()) else {
        // An empty record makes the first review look for the holds that this request may end.
        for (id, _) in list_transfer_holds(register).filter(|_| stored.is_none()) {
            if !owners.is_known(id)? {
                return Ok(store.write_lost_credits(register.account.id, &LostCredits::default())?);
            }
        }
        return Ok(());
    };
    let mut shares = match was_restored || stored.is_some() {
        true => list_caught_up_shares(register, entry_count)?,
        false => list_transfer_holds(register).map(|(_, share)| share.clone()).collect(),
    };
    // This run's holds may also exceed the open credits, until its next review.
    shares.retain(|share| !share.is_announced && share.hold_sequence <= entry_count);
    let list_earlier_holds = || shares.iter().filter_map(|share| Some((parse_transfer_id(&share.hold)?, share)));
    let (mut credits, mut new_amounts) = (stored.clone().unwrap_or_default(), BTreeMap::<_, Amount>::new());
    let mut may_have_surplus = was_restored;
    for (id, share) in list_earlier_holds() {
        may_have_surplus |= id == LOST_CREDIT_ID && stored.is_none();
        if !credits.amounts.contains_key(id) && !credits.counted_ids.contains(id) && !owners.is_known(id)? {
            *new_amounts.entry(id.to_owned()).or_default() += share.amount;
            credits.holds.insert(share.hold.clone(), share.amount);
        }
    }
    may_have_surplus |= !new_amounts.is_empty();
    credits.amounts.append(&mut new_amounts);
    let held_amount = Amount::sum_capped(list_earlier_holds().map(|(_, share)| share.amount));
    let mut surplus_amount = if may_have_surplus { held_amount - credits.get_amount() } else { Amount::ZERO };
    if surplus_amount > Amount::ZERO {
        surplus_amount -= sum_explained_amounts(register, &credits)?;
    }
    if surplus_amount > Amount::ZERO {
        credits.surplus_amount += surplus_amount;
        credits.surplus_date = register.planner.firm.view.today;
        credits.counted_ids.extend(list_unfinished_credits(register).map(|credit| credit.id.clone()));
    }
    if credits != stored.unwrap_or_default() {
        store.write_lost_credits(register.account.id, &credits)?;
    }
    Ok(())
}

impl LostCredits {
    /// Returns what must stay held for them.
    pub fn get_amount(&self) -> Amount {
        Amount::sum_capped(self.amounts.values().copied().chain([self.surplus_amount]))
    }

    /// Subtracts the credits that a statement has shown again, and the holds that the owner has released.
    pub fn subtract_resolved_amounts(&mut self, register: &Register) -> Result<(), ReportError> {
        for (number, mut rest) in std::mem::take(&mut self.holds) {
            if register.account.find_document(DocumentKind::Release, &number)?.is_none() {
                continue;
            }
            let amounts = match parse_transfer_id(&number).and_then(|id| self.amounts.get_mut(id)) {
                Some(amount) => vec![amount],
                None => [&mut self.surplus_amount].into_iter().chain(self.amounts.values_mut()).collect(),
            };
            for amount in amounts {
                let share = rest.min(*amount);
                (*amount, rest) = (*amount - share, rest - share);
            }
        }
        let owners = HoldOwners::new(register);
        for (id, amount) in self.amounts.clone() {
            if owners.is_known(&id)? {
                self.amounts.remove(&id);
                let whole_amount = register.read_transfer(&id)?.map_or(amount, |credit| credit.amount);
                self.surplus_amount -= (whole_amount - amount).clamp(Amount::ZERO, self.surplus_amount);
                self.counted_ids.insert(id);
            }
        }
        let mut credits: Vec<_> = list_unfinished_credits(register).collect();
        credits.retain(|credit| credit.state == TransferState::Open && !self.counted_ids.contains(&credit.id));
        if credits.is_empty() || self.surplus_amount == Amount::ZERO {
            return Ok(());
        }
        let numbers = register.account.list_saved_hold_numbers()?;
        let held_ids: BTreeSet<_> = numbers.iter().filter_map(|number| parse_transfer_id(number)).collect();
        for credit in credits {
            self.counted_ids.insert(credit.id.clone());
            // Only a credit that names an invoice displaces another one, and so may have had no hold of its own.
            let may_displace = !credit.invoices.is_empty() && credit.get_transaction().value_date <= self.surplus_date;
            if may_displace || held_ids.contains(credit.id.as_str()) {
                self.surplus_amount -= credit.amount.min(self.surplus_amount);
            }
        }
        Ok(())
    }

    /// Returns what the holds of their ids cover of `invoice`, and what all holds of transfers do.
    fn sum_holds(&self, register: &Register, invoice: &str) -> [Amount; 2] {
        let shares = || register.account.list_own_holds(invoice).filter(|share| is_transfer_hold(&share.hold));
        let own_shares = shares().filter(|share| self.has_hold(share));
        [
            Amount::sum_capped(own_shares.map(|share| share.amount)),
            Amount::sum_capped(shares().map(|share| share.amount)),
        ]
    }

    fn has_hold(&self, share: &HeldShare) -> bool {
        parse_transfer_id(&share.hold).is_some_and(|id| self.amounts.contains_key(id))
    }

    /// Divides their amount among the open invoices, of each of which the known credits take `get_claimed_amount`. It
    /// stays where it is held, and the rest goes to the oldest ones.
    pub fn assign_invoices(
        &mut self,
        register: &Register,
        get_claimed_amount: impl Fn(&str) -> Amount,
    ) -> Result<Vec<LostClaim>, ReportError> {
        let mut rest = self.get_amount();
        let invoices = if rest > Amount::ZERO { register.account.list_open_invoices()? } else { Vec::new() };
        let (other_amounts, mut amounts) = (sum_other_holds(&register.account)?, vec![Amount::ZERO; invoices.len()]);
        // The last pass overlaps the other holds, so that it is in place when one of those ends.
        for pass in 0..5 {
            self.uncovered_amount = rest;
            for (invoice, amount) in invoices.iter().zip(&mut amounts) {
                let (number, claimed_amount) = (&invoice.number, get_claimed_amount(&invoice.number));
                let [own_amount, held_amount] = self.sum_holds(register, number);
                let other_amount = other_amounts.get(number).copied().filter(|_| pass < 4).unwrap_or_default();
                // A hold that is being replaced by a smaller one must not attract them again.
                let last_amount = self.claimed_amounts.get(number).copied().unwrap_or_default();
                let limit = [own_amount, last_amount, held_amount - claimed_amount, Amount::MAX, Amount::MAX][pass];
                let limit = limit.min(invoice.remainder - claimed_amount - other_amount);
                let share = (limit - *amount).clamp(Amount::ZERO, rest);
                (*amount, rest) = (*amount + share, rest - share);
            }
        }
        let numbers = invoices.iter().map(|invoice| invoice.number.clone());
        self.claimed_amounts = numbers.zip(amounts.clone()).filter(|(_, amount)| *amount > Amount::ZERO).collect();
        let claims = invoices.into_iter().zip(amounts).map(|(invoice, amount)| LostClaim {
            amount: amount - self.sum_holds(register, &invoice.number)[0],
            invoice: invoice.number,
        });
        Ok(claims.filter(|claim| claim.amount > Amount::ZERO).collect())
    }

    /// Notes which holds stand for them and their `claims`. It must follow the review's own releases.
    pub fn note_holds(&mut self, register: &Register, claims: Vec<LostClaim>) {
        let own_shares = list_transfer_holds(register).map(|(_, share)| share).filter(|share| self.has_hold(share));
        self.holds = own_shares.map(|share| (share.hold.clone(), share.amount)).collect();
        for LostClaim { invoice, amount: mut rest } in claims {
            let mut shares: Vec<_> = register.account.list_own_holds(&invoice).collect();
            shares.retain(|share| is_transfer_hold(&share.hold) && !self.has_hold(share));
            shares.sort_by_key(|share| {
                (parse_transfer_id(&share.hold) != Some(LOST_CREDIT_ID), Reverse(share.hold_sequence))
            });
            for share in shares {
                let amount = share.amount.min(rest);
                rest -= amount;
                self.holds.extend((amount > Amount::ZERO).then(|| (share.hold.clone(), amount)));
            }
        }
    }
}
