//! Keeps what the open transfers may have paid out of clearing.
//!
//! The holds are derived. Those of an invoice count together, and are compared with the sum of its open transfers after
//! every change. A hold is released only on the evidence of saved documents, so the held amount never dips.

use std::cell::OnceCell;
use std::collections::{BTreeMap, HashMap, HashSet};

use sinbrook_books::import::Account;
use sinbrook_books::report::ReportError;
use sinbrook_books::report::receivables::HeldShare;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody, DocumentKind, HoldReason, ReleaseTarget};

use super::invoices::Claims;
use super::record::{Transfer, TransferState, hash_text};
use super::register::Register;
use super::verification::LOST_MESSAGE_END;

const HOLD_NUMBER_PREFIX: &str = "unmatched transfer ";
const DEDUCTION_HOLD_PREFIX: &str = "remainder ";
/// It replaces the id in the numbers of the further holds of credits that the store lacks.
pub(super) const LOST_CREDIT_ID: &str = "lost";

/// What an open transfer holds, and the index of the submission of its new hold.
pub(super) type HeldAmount = (Amount, Option<usize>);

/// By the id of the transfer.
type HeldAmounts = HashMap<String, HeldAmount>;

/// What the open transfers need of one invoice, and what they have.
#[derive(Default)]
struct Demand {
    amount: Amount,
    remainder: Amount,
    /// For each of them, its index, the index of the invoice among its own, and its part of `amount`.
    claims: Vec<(usize, usize, Amount)>,
    /// A part of `amount` is for credits that the store lacks.
    has_lost_claim: bool,
    /// The holds of this store's transfers.
    shares: Vec<HeldShare>,
}

impl Demand {
    /// Returns how far its holds exceed its amount.
    fn get_excess(&self) -> Amount {
        Amount::sum_capped(self.shares.iter().map(|share| share.amount)) - self.amount
    }
}

pub(crate) fn is_transfer_hold(number: &str) -> bool {
    number.starts_with(HOLD_NUMBER_PREFIX)
}

/// Returns whether the node has issued the hold with `number` for an open or a booked transfer.
pub(super) fn is_derived_hold(number: &str) -> bool {
    is_transfer_hold(number) || number.starts_with(DEDUCTION_HOLD_PREFIX)
}

/// Returns what the holds of transfers cover of `invoice`.
pub(super) fn sum_transfer_holds(account: &Account, invoice: &str) -> Amount {
    let shares = account.list_own_holds(invoice).filter(|share| is_transfer_hold(&share.hold));
    Amount::sum_capped(shares.map(|share| share.amount))
}

/// Returns whether the log or the outbox has a hold of a transfer, or a release of one.
pub(super) fn has_transfer_holds(register: &Register) -> bool {
    let planned = register.planner.submissions.iter().rev().take_while(|other| other.link == register.account.link);
    let mut documents = register.list_queued().iter().chain(planned.flat_map(|planned| &planned.document));
    register.account.list_held_shares().any(|share| !share.is_announced && is_transfer_hold(&share.hold))
        || documents.any(|document| is_transfer_hold(&document.number))
}

/// Returns the id of the transfer after which the hold with `number` is named.
pub(super) fn parse_transfer_id(number: &str) -> Option<&str> {
    number.strip_prefix(HOLD_NUMBER_PREFIX)?.split(' ').next()
}

/// Returns the start of the numbers of the holds of the transfer with `id` on `invoice`.
fn format_stem(id: &str, invoice: &str) -> String {
    format!("{HOLD_NUMBER_PREFIX}{id} {}", &hash_text(invoice)[..8])
}

fn build_hold(number: String, amount: Amount, invoice: &str, ledger_version: u16) -> Document {
    let reason = HoldReason::get_derived(ledger_version);
    Document { number, body: DocumentBody::Hold { amount, reason, invoices: vec![invoice.into()] } }
}

/// Returns the hold of the transfer with `id` on the new `invoice`.
pub(super) fn build_first_hold(id: &str, amount: Amount, invoice: &str, ledger_version: u16) -> Document {
    build_hold(format!("{}.1", format_stem(id, invoice)), amount, invoice, ledger_version)
}

/// Returns the hold of what the payment of `transfer` leaves of its invoice, if that may be a charge or a discount.
pub(super) fn build_deduction_hold(account: &Account, transfer: &Transfer) -> Option<Document> {
    let (invoice, amount) = transfer.deduction.as_ref()?;
    Some(build_hold(format!("{DEDUCTION_HOLD_PREFIX}{}", transfer.id), *amount, invoice, account.get_ledger_version()))
}

/// Plans the holds and releases that the transfers need, and returns what each open one holds by its id.
pub(super) fn update_holds(register: &mut Register, claims: Vec<Claims>) -> Result<HeldAmounts, ReportError> {
    let (mut demands, held_amounts) = collect_demands(register, claims)?;
    let (store, id) = (register.planner.store, register.account.id);
    let Some(stored) = store.find_lost_credits(id)? else { return meet_demands(register, demands, held_amounts) };
    let mut lost_credits = stored.clone();
    lost_credits.subtract_resolved_amounts(register)?;
    let get_claimed_amount = |invoice: &str| demands.get(invoice).map_or(Amount::ZERO, |demand| demand.amount);
    let lost_claims = lost_credits.assign_invoices(register, get_claimed_amount)?;
    for claim in &lost_claims {
        let demand = demands.entry(claim.invoice.clone()).or_default();
        demand.remainder = register.sum_invoices(std::slice::from_ref(&claim.invoice))?.open_amount;
        (demand.amount, demand.has_lost_claim) = (demand.amount + claim.amount, true);
    }
    let held_amounts = meet_demands(register, demands, held_amounts)?;
    lost_credits.note_holds(register, lost_claims);
    if lost_credits != stored {
        store.write_lost_credits(id, &lost_credits)?;
    }
    Ok(held_amounts)
}

/// Plans the holds that `demands` lack, or else the releases of those that exceed them.
fn meet_demands(
    register: &mut Register,
    demands: BTreeMap<String, Demand>,
    mut held_amounts: HeldAmounts,
) -> Result<HeldAmounts, ReportError> {
    let first_index = register.planner.submissions.len();
    for (invoice, demand) in demands.iter().filter(|(_, demand)| demand.get_excess() < Amount::ZERO) {
        let amount = (-demand.get_excess()).min(find_holdable_amount(&register.account, invoice, demand.remainder));
        plan_hold(register, invoice, demand, amount, false, &mut held_amounts)?;
    }
    // A credit may have moved to another invoice. The next review releases its old hold, once the new one is saved.
    let has_new_hold = register.planner.submissions[first_index..].iter().any(|planned| planned.document.is_ok());
    if has_new_hold || !can_release_holds(register) {
        return Ok(held_amounts);
    }
    for (invoice, mut demand) in demands {
        let mut excess = demand.get_excess();
        // A hold of exactly the demand stays, or each replacement would be replaced again.
        demand.shares.sort_by_key(|share| (share.amount == demand.amount, -share.amount, share.hold_sequence));
        for share in &demand.shares {
            if share.amount <= excess {
                excess -= share.amount;
                plan_release(register, &share.hold)?;
            }
        }
        if excess > Amount::ZERO && demand.amount <= find_holdable_amount(&register.account, &invoice, demand.remainder)
        {
            // The next review releases the larger holds, once this one is saved.
            plan_hold(register, &invoice, &demand, demand.amount, true, &mut held_amounts)?;
        }
    }
    Ok(held_amounts)
}

/// Returns the demand of each invoice that one of `credits` claims or a transfer's hold covers, and the sum of the
/// claims of each credit.
fn collect_demands(
    register: &Register,
    credits: Vec<Claims>,
) -> Result<(BTreeMap<String, Demand>, HeldAmounts), ReportError> {
    let (mut demands, mut held_amounts) = (BTreeMap::<String, Demand>::new(), HashMap::new());
    for Claims { index, shares, .. } in credits {
        let transfer = &register.get_transfers()[index];
        let invoice_indexes: HashMap<_, _> = transfer.list_invoices().zip(0..).collect();
        let held_amount = Amount::sum_capped(shares.iter().map(|share| share.1)).min(transfer.get_holdable_amount());
        held_amounts.insert(transfer.id.clone(), (held_amount, None));
        for (invoice, amount) in shares {
            let demand = demands.entry(invoice.clone()).or_default();
            demand.remainder = register.sum_invoices(std::slice::from_ref(&invoice))?.open_amount;
            demand.amount += amount;
            demand.claims.push((index, invoice_indexes[&invoice], amount));
        }
    }
    let owners = HoldOwners::new(register);
    for share in register.account.list_held_shares().filter(|share| !share.is_announced) {
        if let Some(id) = parse_transfer_id(&share.hold)
            && owners.is_accounted_for(id)?
        {
            demands.entry(share.invoice.clone()).or_default().shares.push(share.clone());
        }
    }
    Ok((demands, held_amounts))
}

/// Looks up the transfers after which holds are named.
pub(super) struct HoldOwners<'r, 'p, 'a> {
    register: &'r Register<'p, 'a>,
    /// After a restore, a row that had a transfer of its own may have joined another one.
    joined_ids: OnceCell<HashSet<String>>,
}

impl<'r, 'p, 'a> HoldOwners<'r, 'p, 'a> {
    pub fn new(register: &'r Register<'p, 'a>) -> Self {
        Self { register, joined_ids: OnceCell::new() }
    }

    /// Returns whether the store has or had the transfer with `id`. An old or a lost one may lack it.
    pub fn is_known(&self, id: &str) -> Result<bool, ReportError> {
        let (register, trustline_id) = (self.register, self.register.account.id);
        let list_joined_ids = || {
            let own_transfers =
                register.get_transfers().iter().filter(|transfer| transfer.trustline_id == trustline_id);
            let joined_rows = own_transfers.flat_map(|transfer| transfer.rows.iter().skip(1));
            joined_rows.map(|row| Transfer::compute_id(trustline_id, &row.key)).collect()
        };
        Ok(id == LOST_CREDIT_ID
            || register.has_transfer(id)
            || register.planner.store.has_known_id(id)?
            || self.joined_ids.get_or_init(list_joined_ids).contains(id))
    }

    /// Returns whether the register tells what the transfer with `id` must hold. It does not for an unknown one, nor for one
    /// whose payment on another trustline is not saved yet. Their holds stay as they are.
    fn is_accounted_for(&self, id: &str) -> Result<bool, ReportError> {
        match self.register.read_transfer(id)? {
            Some(transfer) => Ok(transfer.former_trustline_id != Some(self.register.account.id)),
            None => self.is_known(id),
        }
    }
}

/// Returns whether the demands rest on saved documents alone. An unsaved one may still be lost.
fn can_release_holds(register: &Register) -> bool {
    let is_relevant = |document: &Document| match document.get_kind() {
        DocumentKind::Payment | DocumentKind::CreditNote => true,
        kind => kind == DocumentKind::Hold && is_transfer_hold(&document.number),
    };
    let has_issued_credit = |transfer: &Transfer| transfer.state == TransferState::Issued && transfer.is_credit();
    register.has_caught_up()
        && !register.has_planned_payment
        && !register.account.would_expose_deferred_hold()
        && !register.list_queued().iter().any(is_relevant)
        && !register.get_transfers().iter().any(has_issued_credit)
}

/// Returns the most that a new hold can cover of `invoice`, of which `remainder` is open.
fn find_holdable_amount(account: &Account, invoice: &str, remainder: Amount) -> Amount {
    match HoldReason::get_derived(account.get_ledger_version()) {
        HoldReason::Receivable => remainder - account.list_own_holds(invoice).map(|share| share.amount).sum(),
        _ => remainder,
    }
}

fn plan_release(register: &mut Register, number: &str) -> Result<(), ReportError> {
    if let Some(index) = parse_transfer_id(number).map(|id| register.find_transfer(id)).transpose()?.flatten() {
        register.change_transfer(index).released_holds.push(number.into());
    }
    let release = Document { number: number.into(), body: DocumentBody::Release(ReleaseTarget::Hold) };
    register.plan_document(release, &[]).map(drop)
}

/// Plans a hold of up to `amount` for the claims of `demand` whose holds the owner has not released. It is named after
/// the newest of their transfers.
fn plan_hold(
    register: &mut Register,
    invoice: &str,
    demand: &Demand,
    amount: Amount,
    is_replacement: bool,
    held_amounts: &mut HeldAmounts,
) -> Result<(), ReportError> {
    let (mut amount, mut last_claim) = (amount, None);
    for &(index, invoice_index, claimed_amount) in &demand.claims {
        let transfer = &register.get_transfers()[index];
        match choose_number(register, transfer, invoice, invoice_index)? {
            Ok(number) => last_claim = Some((transfer.id.clone(), number)),
            Err(_) if is_replacement => return Ok(()),
            Err(_) => {
                held_amounts.entry(transfer.id.clone()).or_default().0 -= claimed_amount;
                amount -= claimed_amount;
            }
        }
    }
    if last_claim.is_none() && demand.has_lost_claim {
        last_claim = Some((LOST_CREDIT_ID.into(), choose_lost_number(&register.account, invoice)?));
    }
    if let Some((id, number)) = last_claim.filter(|_| amount > Amount::ZERO) {
        let hold = build_hold(number, amount, invoice, register.account.get_ledger_version());
        held_amounts.entry(id).or_default().1 = Some(register.plan_document(hold, &[])?);
    }
    Ok(())
}

/// Returns an unused number for a hold on `invoice` of credits that the store lacks.
fn choose_lost_number(account: &Account, invoice: &str) -> Result<String, ReportError> {
    for count in 1.. {
        let number = format!("{}.{count}", format_stem(LOST_CREDIT_ID, invoice));
        if account.find_document(DocumentKind::Hold, &number)?.is_none() {
            return Ok(number);
        }
    }
    unreachable!("a log has fewer holds than there are counts")
}

/// Returns the invoices of `transfer` on which the owner has released its hold, each with the amount of that.
pub(super) fn list_released_amounts<'a>(
    register: &Register,
    transfer: &'a Transfer,
) -> Result<Vec<(&'a String, Amount)>, ReportError> {
    let mut released_amounts = Vec::new();
    for (invoice_index, invoice) in transfer.list_invoices().enumerate() {
        if sum_transfer_holds(&register.account, invoice) == Amount::ZERO
            && let Err(amount) = choose_number(register, transfer, invoice, invoice_index)?
        {
            released_amounts.push((invoice, amount));
        }
    }
    Ok(released_amounts)
}

/// Returns the amount of a hold of `transfer` on `invoice` that the owner has released.
pub(super) fn find_released_amount(
    register: &Register,
    transfer: &Transfer,
    invoice: &str,
) -> Result<Option<Amount>, ReportError> {
    let invoice_index = transfer.list_invoices().take_while(|number| *number != invoice).count();
    Ok(choose_number(register, transfer, invoice, invoice_index)?.err())
}

/// Returns an unused number for a hold of `transfer` on `invoice`, or else the amount of such a hold that the owner has
/// released. Release 0.3 numbered them by `invoice_index`, and itself released that of a transfer whose payment was
/// then lost.
fn choose_number(
    register: &Register,
    transfer: &Transfer,
    invoice: &str,
    invoice_index: usize,
) -> Result<Result<String, Amount>, ReportError> {
    let (mut number, own_stem) = (String::new(), format_stem(&transfer.id, invoice));
    for stem in [format!("{HOLD_NUMBER_PREFIX}{} {}", transfer.id, invoice_index + 1), own_stem.clone()] {
        for count in 1.. {
            number = format!("{stem}.{count}");
            let Some(hold) = register.account.find_document(DocumentKind::Hold, &number)? else { break };
            if hold.get_named_invoices() == [invoice]
                && !transfer.released_holds.contains(&number)
                && (stem == own_stem || !transfer.message.ends_with(LOST_MESSAGE_END))
                && register.account.find_document(DocumentKind::Release, &number)?.is_some()
            {
                return Ok(Err(hold.get_amount().unwrap_or_default()));
            }
        }
    }
    Ok(Ok(number))
}
