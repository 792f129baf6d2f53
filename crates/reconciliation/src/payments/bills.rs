//! What a payment run may pay of one supplier's invoices.
//!
//! The ledger refuses an announcement of anything that is set off, booked as paid or announced. This planner also leaves
//! out what other news says may be paid, credited or owed to another firm.

use std::collections::{BTreeMap, BTreeSet};

use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use sinbrook_formats::calendar::{to_civil_date, to_protocol_date};
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{
    Authenticator, Cause, Document, DocumentBody, DocumentKey, DocumentKind, DocumentRecord, Entry, EntryRules,
    Exclusion, HoldReason, Item, MAX_NAMED_INVOICES, Operation, Origin, Position, Queue, ReleaseTarget, Row, Side,
    Source, TrustlineState,
};
use utoipa::ToSchema;

use super::Account;
use super::announcements::ReportedPayment;
use super::numbers::RETURN_LABEL;
use crate::import::is_collected;

/// Why a run does not pay a part of a bill.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant has its message")]
pub enum OmissionCause {
    #[error("an earlier payment is announced for it")]
    Announced,
    #[error("it is disputed or held")]
    Disputed,
    #[error("it awaits your approval, or exceeds its first amount")]
    AwaitingApproval,
    #[error("the supplier has excluded it, as for a direct debit or a factor")]
    Excluded,
    #[error("it arrived late, or records a returned payment, and the supplier has not confirmed that it is unpaid")]
    Unreleased,
    #[error("an announced payment exceeds what is open of its own bills, so it may pay this one")]
    ExcessAnnouncement,
    #[error("your dispute exceeds what is open of its own bill, which this one may replace")]
    ExcessDispute,
    #[error("the supplier's own list shows less")]
    Reduced,
    #[error(
        "it was imported when overdue, and may be paid; the supplier must attest it, or your payables must list it"
    )]
    Unconfirmed,
    #[error("your payables or your earlier payments leave less")]
    NotPayable,
    #[error("a payment or a credit note is reported, and not booked yet")]
    PendingCredit,
    #[error("you have paid it, but the supplier has confirmed less, or booked the money to other invoices")]
    ShortConfirmation,
    #[error("your credit with the supplier covers it")]
    Credit,
    #[error("an unfinished set-off may pay it")]
    OpenLift,
    #[error("a stalled set-off may still pay it; wait for its end, or grant the supplier a limit for the overpayment")]
    StalledLift,
    #[error("it exceeds what you have selected")]
    NotSelected,
    #[error("the supplier has given no bank details")]
    NoBankDetails,
    #[error("the supplier's bank details are new or changed, and await an owner's approval")]
    UnapprovedBankDetails,
    #[error("the approved account is not the one of your preview; run again")]
    OtherBankDetails,
    #[error("the trustline has another currency")]
    OtherCurrency,
    #[error("the supplier's node is offline or blocked")]
    Offline,
    /// The peer has reported a document in its outbox that lowers or holds a debt.
    #[error(
        "the supplier has queued a document that may lower it, such as a credit note; run again once that is saved"
    )]
    QueuedAtSupplier,
    #[error("it has changed during the run, or its announcement was not saved in time; run again")]
    NotAnnounced,
}

/// A part of a bill that a run does not pay.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Omission {
    /// The cause, for programs.
    pub cause: OmissionCause,
    /// The part.
    pub amount: Amount,
    /// The cause, for people.
    pub message: String,
}

/// An open invoice of a supplier that is due.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Bill {
    /// The supplier's number.
    pub number: String,
    /// Its due date, else its issue date.
    pub due_date: Date,
    /// The amount of the invoice.
    pub total: Amount,
    /// What set-offs have paid of it, with the provisional ones that the run makes final.
    pub set_off: Amount,
    /// What the run pays.
    pub amount: Amount,
    /// The rest of what is open.
    pub left_out: Vec<Omission>,
}

/// What a run asks of one supplier.
pub struct BillSelection<'a> {
    /// The last due date.
    pub due_by: Date,
    /// The references of the run's own announcements.
    pub references: &'a [String],
    /// The references of announcements that the run releases first.
    pub released: &'a [String],
    /// The most that the run may pay in all.
    pub max_amount: Amount,
    /// If it is present, the most that the run may pay of each bill, by number. Other bills get nothing.
    pub bill_amounts: Option<&'a BTreeMap<String, Amount>>,
    /// Why it can announce nothing further.
    pub obstacle: Option<OmissionCause>,
    /// The run has made its last announcement.
    pub is_finished: bool,
}

/// What a run does for one supplier.
#[derive(Default)]
pub struct BillPlan {
    /// Oldest due first.
    pub bills: Vec<Bill>,
    /// The announcements that are still needed.
    pub announcements: Vec<DocumentBody>,
    /// A provisional amount covers one of `bills`.
    pub needs_finalization: bool,
    /// The number and the day of the oldest announcement that is open and not the run's own.
    pub oldest_announcement: Option<(String, Date)>,
}

/// A bill whose `amount` is what no announcement of the run covers yet.
struct DraftBill {
    bill: Bill,
    sequence: u64,
    announced_amount: Amount,
    /// What a new announcement would take of it before it reaches the next invoice that it names.
    holdable_amount: Amount,
}

/// How this firm's holds on an account differ from what is open of their invoices.
#[derive(Default)]
struct HoldTotals {
    /// What announcements hold beyond that, unless the source has their money.
    announced_excess: Amount,
    /// What disputes hold beyond the rest.
    disputed_excess: Amount,
    /// What is open and held by announcements whose fifth day is posted, so that the unapplied credit may be their money.
    covered_amount: Amount,
}

impl HoldTotals {
    /// The second argument is the result of [`Account::list_covered_announcements`].
    fn new(items: &[Item], [posted_holds, covered_holds]: &[BTreeSet<u64>; 2]) -> Self {
        let mut totals = Self::default();
        for item in items {
            let sum_shares = |holds: &BTreeSet<u64>| item.sum_shares(|hold| holds.contains(&hold.sequence));
            let rest = item.remainder - (sum_announced(item) - sum_shares(covered_holds));
            totals.announced_excess += (-rest).max(Amount::ZERO);
            let rest = rest.max(Amount::ZERO) - item.sum_shares(|hold| hold.reason == HoldReason::Dispute);
            totals.disputed_excess += (-rest).max(Amount::ZERO);
            let reported_amount = sum_shares(covered_holds) - sum_shares(posted_holds);
            totals.covered_amount += sum_shares(posted_holds).min((rest - reported_amount).max(Amount::ZERO));
        }
        totals
    }
}

pub(super) fn sum_announced(item: &Item) -> Amount {
    item.sum_shares(|hold| hold.reason == HoldReason::Payment)
}

impl Bill {
    /// Moves up to `limit` from `amount` to `left_out`, and returns how much.
    fn omit_amount(&mut self, cause: OmissionCause, limit: Amount) -> Amount {
        let amount = self.amount.min(limit).max(Amount::ZERO);
        self.amount -= amount;
        match self.left_out.iter_mut().find(|part| part.cause == cause) {
            Some(part) => part.amount += amount,
            None if amount > Amount::ZERO => self.left_out.push(Omission { cause, amount, message: cause.to_string() }),
            None => {}
        }
        amount
    }
}

impl Account<'_> {
    /// Plans the payment of the peer's invoices.
    pub fn plan_bills(&mut self, selection: &BillSelection) -> BillPlan {
        let (debtor, creditor) = (self.view.side, self.view.side.get_opposite());
        let mut state = self.state.clone();
        let releases = (selection.released.iter())
            .map(|number| Document { number: number.clone(), body: DocumentBody::Release(ReleaseTarget::Hold) });
        // With a peer of release 0.4.0, this firm's bank debits and lists of payables stay queued.
        let restrictions = self.view.queued_documents.iter().filter(|document| {
            document.get_restricted_debtor(debtor) == Some(debtor)
                && !selection.references.iter().chain(selection.released).any(|number| *number == document.number)
        });
        // Any entry gives the copy of an older log the bounds of the latest rules.
        let note = Document { number: format!("plan {}", state.head.hash), body: DocumentBody::Amend(Vec::new()) };
        let documents = [note].into_iter().chain(restrictions.cloned());
        documents.for_each(|document| self.apply_trial(&mut state, document));
        let (items, due_by) = (self.list_open_items(&state), to_protocol_date(selection.due_by));
        let is_due = |item: &&Item| item.id.get_due_date() <= due_by;
        if !items.values().any(|item| is_due(&item)) {
            return BillPlan::default();
        }
        // Each entry finalizes one direction.
        for _ in Side::ALL {
            if state.get_provisional_amount(debtor) > Amount::ZERO {
                let number = state.head.hash.to_string();
                self.apply_trial(&mut state, Document { number, body: DocumentBody::Finalize });
            }
        }
        let needs_finalization =
            !self.list_open_items(&state).values().filter(is_due).eq(items.values().filter(is_due));
        // The announcements that are released have kept their bills out of the provisional amounts.
        releases.for_each(|document| self.apply_trial(&mut state, document));
        let mut final_items = self.list_open_items(&state);
        let find_sequence = |number: &String| Some(self.find_own_record(DocumentKind::Hold, number)?.sequence);
        let run_holds = Vec::from_iter(selection.references.iter().filter_map(find_sequence));
        let rows = state.list_rows(Queue::Held(creditor), Position::MIN, self.log).into_iter();
        let mut held_items = Vec::from_iter(rows.filter_map(Row::into_item));
        held_items.retain(|item| item.remainder == Amount::ZERO);
        held_items.extend(final_items.values().filter(|item| !item.shares.is_empty()).cloned());
        let first_sequence = items.values().chain(&held_items).map(|item| item.id.sequence).min().unwrap_or_default();
        let mut announcements = self.list_later_announcements(first_sequence);
        announcements.retain(|record| !selection.released.contains(&record.document.number));
        let account = state.get_account(creditor);
        let own_credit = account.statements[debtor].map(|header| header.credit).unwrap_or_default();
        let numbers = self.log.list_numbers(creditor, DocumentKind::Invoice, "", usize::MAX).into_iter();
        let numbers = Vec::from_iter(numbers.filter(|(_, sequence)| items.contains_key(sequence)));
        let is_return = |number: &str| number.split(' ').next() == Some(RETURN_LABEL);
        let is_excess_needed = own_credit > Amount::ZERO || numbers.iter().any(|(number, _)| is_return(number));
        let listed_excess = if is_excess_needed { self.sum_listed_excess(&state, &final_items) } else { Amount::ZERO };
        let (mut drafts, mut returnable_amount) = (Vec::new(), (listed_excess - own_credit).max(Amount::ZERO));
        for (number, sequence) in numbers {
            let mut open = final_items.remove(&sequence);
            if let Some(Item { limits: Some(limits), remainder, issue_date, .. }) = &mut open {
                // The payables list a returned payment under the number of its first invoice.
                if let Some(payable) = limits.payable.as_mut().filter(|_| is_return(&number)) {
                    let part = (*remainder - *payable).clamp(Amount::ZERO, returnable_amount);
                    (*payable, returnable_amount) = (*payable + part, returnable_amount - part);
                }
                // The bank days since the opening day have booked any payment of a late invoice to this account.
                limits.exclusion.take_if(|exclusion| {
                    *exclusion == Exclusion::Late && self.find_opening_day().is_some_and(|day| day < *issue_date)
                });
            }
            let record = self.log.find_document(&DocumentKey { issuer: creditor, kind: DocumentKind::Invoice, number });
            let corrected =
                state.find_correction(creditor, sequence, &|queue, from, limit| self.log.read_rows(queue, from, limit));
            let total = corrected.map(|invoice| invoice.amount);
            drafts.extend(record.map(|record| build_draft(record, total, &items[&sequence], open, &run_holds)));
        }
        drafts.sort_by_key(|draft| (draft.bill.due_date, draft.sequence));
        if is_collected(self.state, self.log, creditor) {
            drafts.iter_mut().for_each(|draft| _ = draft.bill.omit_amount(OmissionCause::Excluded, Amount::MAX));
        }
        let numbers = drafts.iter().map(|draft| draft.bill.number.as_str()).collect();
        let mut reports = self.list_short_confirmations(&announcements, &numbers);
        reports.extend(self.list_pending_payments(&state));
        let open_holds =
            BTreeSet::from_iter(held_items.iter().flat_map(|item| &item.shares).map(|share| share.hold.sequence));
        announcements.retain(|record| open_holds.contains(&record.sequence) && !run_holds.contains(&record.sequence));
        let holds = HoldTotals::new(&held_items, &self.list_covered_announcements(&announcements));
        // Each firm's figures bound the account by themselves, so neither credit is deducted from the other's bound.
        let parts = drafts.iter().flat_map(|draft| &draft.bill.left_out);
        let unlisted_amount =
            parts.filter(|part| part.cause == OmissionCause::NotPayable).map(|part| part.amount).sum();
        let credit = (account.credit - unlisted_amount).max(own_credit - listed_excess) - holds.covered_amount;
        omit_reported_amounts(&mut drafts, &state, debtor, credit, &reports);
        let later_drafts = drafts.split_off(drafts.partition_point(|draft| draft.bill.due_date <= selection.due_by));
        let doubtful_amounts = [
            (OmissionCause::ExcessAnnouncement, holds.announced_excess),
            (OmissionCause::PendingCredit, reports.iter().map(|report| report.doubtful_amount).sum()),
            (OmissionCause::ExcessDispute, holds.disputed_excess),
        ];
        let omits_whole_bills = account.source == Source::Books && account.statements[debtor].is_none();
        omit_doubtful_amounts(&mut drafts, &later_drafts, doubtful_amounts, omits_whole_bills);
        omit_stalled_amount(&mut drafts, &state, debtor);
        let oldest_announcement = (announcements.into_iter().min_by_key(|record| record.sequence))
            .map(|record| (record.document.number, to_civil_date(record.booked_at.get_date())));
        let announced_amount: Amount = drafts.iter().map(|draft| draft.announced_amount).sum();
        let mut rest = (selection.max_amount - announced_amount).max(Amount::ZERO);
        for DraftBill { bill, announced_amount, .. } in &mut drafts {
            selection.obstacle.map(|cause| bill.omit_amount(cause, Amount::MAX));
            if let Some(amounts) = selection.bill_amounts {
                let selected_amount = amounts.get(&bill.number).copied().unwrap_or_default().max(Amount::ZERO);
                bill.omit_amount(OmissionCause::NotSelected, bill.amount + *announced_amount - selected_amount);
            }
            bill.omit_amount(OmissionCause::NotSelected, bill.amount - rest);
            rest -= bill.amount;
            if selection.is_finished {
                bill.omit_amount(OmissionCause::NotAnnounced, Amount::MAX);
            }
        }
        let announcements = plan_announcements(&drafts);
        let finish_bill = |draft: DraftBill| Bill { amount: draft.bill.amount + draft.announced_amount, ..draft.bill };
        BillPlan {
            bills: drafts.into_iter().map(finish_bill).collect(),
            announcements,
            needs_finalization,
            oldest_announcement,
        }
    }

    /// Returns the peer's open invoices, by sequence number.
    fn list_open_items(&self, state: &TrustlineState) -> BTreeMap<u64, Item> {
        let read_rows = |queue, from, limit| self.log.read_rows(queue, from, limit);
        let items = state.list_items(self.view.side.get_opposite(), &read_rows).into_iter();
        items.filter(|item| !item.id.is_credit()).map(|item| (item.id.sequence, item)).collect()
    }

    /// Returns the last day before the peer's bank statements have become its source.
    fn find_opening_day(&mut self) -> Option<sinbrook_protocol::Date> {
        let (issuer, kind) = (self.view.side.get_opposite(), DocumentKind::Account);
        let numbers = self.log.list_numbers(issuer, kind, "source ", usize::MAX).into_iter();
        let (number, _) = numbers.max_by_key(|(_, sequence)| *sequence)?;
        match self.log.find_document(&DocumentKey { issuer, kind, number })?.document.body {
            DocumentBody::Source { source: Source::Bank, posted_through } => posted_through,
            _ => None,
        }
    }

    /// Applies this firm's `document` to the copy `state`, unless the ledger would refuse it.
    fn apply_trial(&mut self, state: &mut TrustlineState, document: Document) {
        let origin = match self.view.side {
            Side::Sequencer => Origin::Sequencer,
            Side::Follower => Origin::Follower {
                nonce: state.follower_nonce.saturating_add(1),
                authenticator: Authenticator([0; 16]),
            },
        };
        let (rules, operation) = (EntryRules::LATEST, Operation::Document(document));
        state.apply(&Entry { booked_at: state.booked_at, origin, rules, operation }, self.log).ok();
    }
}

/// Returns the bill of the invoice `record` and its `item`, of which `final_item` is left once provisional amounts are final. `run_holds` has the
/// sequence numbers of the run's announcements.
fn build_draft(
    record: DocumentRecord,
    corrected_total: Option<Amount>,
    item: &Item,
    final_item: Option<Item>,
    run_holds: &[u64],
) -> DraftBill {
    let mut open = final_item.unwrap_or_else(|| {
        let mut closed = item.clone();
        (closed.remainder, closed.shares) = Default::default();
        closed
    });
    let total = corrected_total.or(record.document.get_amount()).unwrap_or_default();
    let mut bill = Bill {
        number: record.document.number,
        due_date: to_civil_date(item.id.get_due_date()),
        total,
        set_off: total - item.ceiling + item.remainder - open.remainder,
        amount: open.remainder,
        left_out: Vec::new(),
    };
    // The delay and the window only time set-offs. `pending` also counts announcements that have been released.
    open.is_immature = false;
    if let Some(limits) = &mut open.limits {
        (limits.is_outside_window, limits.pending) = Default::default();
        let was_overdue = item.id.get_due_date() < record.booked_at.get_date();
        limits.is_unconfirmed &= limits.is_imported && was_overdue && limits.payable.is_none();
    }
    let announced_amount = open.sum_shares(|hold| run_holds.contains(&hold.sequence)).min(bill.amount);
    bill.amount -= announced_amount;
    for (cause, mut amount) in open.list_causes() {
        if cause == Cause::Held {
            let other_amount = sum_announced(&open) - announced_amount;
            amount -= announced_amount;
            amount -= bill.omit_amount(OmissionCause::Announced, other_amount.min(amount));
        }
        let cause = match cause {
            Cause::Held if !open.is_unapproved => OmissionCause::Disputed,
            Cause::Held | Cause::Increase => OmissionCause::AwaitingApproval,
            Cause::Excluded if matches!(open.get_limits().exclusion, Some(Exclusion::Late | Exclusion::Returned)) => {
                OmissionCause::Unreleased
            }
            Cause::Excluded => OmissionCause::Excluded,
            Cause::Unconfirmed => OmissionCause::Unconfirmed,
            Cause::Capped => OmissionCause::Reduced,
            _ => OmissionCause::NotPayable,
        };
        bill.omit_amount(cause, amount);
    }
    let holdable_amount = open.remainder - open.sum_shares(|hold| !hold.reason.is_of_creditor());
    DraftBill { bill, sequence: item.id.sequence, announced_amount, holdable_amount }
}

/// Deducts each of `reports` in full from each bill that it names. The unapplied `credit`, money beyond its named invoices
/// and unfinished lifts are deducted from the oldest due, which the ledger would apply them to.
fn omit_reported_amounts(
    drafts: &mut [DraftBill],
    state: &TrustlineState,
    debtor: Side,
    credit: Amount,
    reports: &[ReportedPayment],
) {
    let mut named_amounts = BTreeMap::<_, Vec<_>>::new();
    for report in reports {
        for number in &report.invoices {
            named_amounts.entry(DocumentKind::Invoice.get_identity(number)).or_default().push(report);
        }
    }
    let sum_reports = |cause| {
        (cause, reports.iter().filter(|report| report.cause == cause).map(|report| report.unnamed_amount).sum())
    };
    let locked = state.reservations.iter().filter(|open| !open.is_unlocked && open.get_downstream() == debtor);
    let locked_amount: Amount = locked.filter(|open| open.debtor == debtor).map(|open| open.reserve.amount).sum();
    let mut unnamed_amounts = [
        (OmissionCause::Credit, credit),
        sum_reports(OmissionCause::PendingCredit),
        sum_reports(OmissionCause::ShortConfirmation),
        // What is still provisional is reserved by a restore, which may abort.
        (OmissionCause::OpenLift, locked_amount + state.get_provisional_amount(debtor)),
    ];
    for DraftBill { bill, .. } in drafts {
        for report in named_amounts.get(&DocumentKind::Invoice.get_identity(&bill.number)).into_iter().flatten() {
            bill.omit_amount(report.cause, report.amount);
        }
        unnamed_amounts.iter_mut().for_each(|(cause, amount)| *amount -= bill.omit_amount(*cause, *amount));
    }
}

/// Deducts money that is either counted already or pays another invoice. `later_drafts` are not due and take it first, so
/// no bill is late for a doubt, and the account is not overpaid. The rest of a partly paid bill would stay announced with
/// `books` and no payables, so `omits_whole_bills` avoids a part payment for a doubt that a posted day ends.
fn omit_doubtful_amounts(
    drafts: &mut [DraftBill],
    later_drafts: &[DraftBill],
    amounts: [(OmissionCause, Amount); 3],
    omits_whole_bills: bool,
) {
    let mut later_amount: Amount = later_drafts.iter().map(|draft| draft.bill.amount).sum();
    for (cause, amount) in amounts {
        let mut rest = amount - later_amount;
        let is_whole = omits_whole_bills && cause != OmissionCause::ExcessDispute;
        for DraftBill { bill, .. } in &mut *drafts {
            rest -= bill.omit_amount(cause, if is_whole && rest > Amount::ZERO { Amount::MAX } else { rest });
        }
        later_amount = (-rest).max(Amount::ZERO);
    }
}

/// Leaves out, oldest due first, what the ledger would keep waiting for the late commit of an unlocked lift.
fn omit_stalled_amount(drafts: &mut [DraftBill], state: &TrustlineState, debtor: Side) {
    let Some(room) = state.find_unlocked_room(debtor.get_opposite()) else { return };
    let total: Amount = drafts.iter().map(|draft| draft.bill.amount).sum();
    let mut excess = total + state.get_held_amount(debtor) - room;
    drafts.iter_mut().for_each(|draft| excess -= draft.bill.omit_amount(OmissionCause::StalledLift, excess));
}

/// An announcement fills its invoices in order, so only its last one can be paid in part.
fn plan_announcements(drafts: &[DraftBill]) -> Vec<DocumentBody> {
    let payable = drafts.iter().filter(|draft| draft.bill.amount > Amount::ZERO);
    let (whole, partial): (Vec<_>, Vec<_>) = payable.partition(|draft| draft.bill.amount == draft.holdable_amount);
    let mut groups = Vec::from_iter(whole.chunks(MAX_NAMED_INVOICES).map(<[_]>::to_vec));
    let mut partial = partial.into_iter();
    if let Some(group) = groups.last_mut().filter(|group| group.len() < MAX_NAMED_INVOICES) {
        group.extend(partial.next());
    }
    let build_hold = |group: Vec<&DraftBill>| DocumentBody::Hold {
        amount: group.iter().map(|draft| draft.bill.amount).sum(),
        reason: HoldReason::Payment,
        invoices: group.iter().map(|draft| draft.bill.number.clone()).collect(),
    };
    groups.into_iter().chain(partial.map(|draft| vec![draft])).map(build_hold).collect()
}
