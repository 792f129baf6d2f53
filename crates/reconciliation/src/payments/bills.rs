//! What a payment run may pay of one supplier's invoices.
//!
//! The ledger refuses an announcement of anything that is set off, booked as paid or announced. This planner also leaves
//! out what other news says may be paid, credited or owed to another firm.

use std::collections::BTreeMap;

use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use sinbrook_formats::calendar::{to_civil_date, to_protocol_date};
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{
    Authenticator, Cause, Document, DocumentBody, DocumentKey, DocumentKind, DocumentRecord, Entry, EntryRules,
    HoldReason, Item, MAX_NAMED_INVOICES, Operation, Origin, ReleaseTarget, Side, TrustlineState,
};
use utoipa::ToSchema;

use super::Account;
use super::announcements::ReportedPayment;
use crate::import::is_collected;

/// Why a run does not pay a part of a bill.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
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
}

/// A bill whose `amount` is what no announcement of the run covers yet.
struct DraftBill {
    bill: Bill,
    sequence: u64,
    announced_amount: Amount,
    /// What a new announcement would take of it before it reaches the next invoice that it names.
    holdable_amount: Amount,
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
        let documents = [note].into_iter().chain(restrictions.cloned()).chain(releases);
        documents.for_each(|document| self.apply_trial(&mut state, document));
        let due_items = self.list_due_items(&state, selection.due_by);
        let Some(first_sequence) = due_items.keys().next().copied() else { return BillPlan::default() };
        // Each entry finalizes one direction.
        for _ in Side::ALL {
            if state.get_provisional_amount(debtor) > Amount::ZERO {
                let number = state.head.hash.to_string();
                self.apply_trial(&mut state, Document { number, body: DocumentBody::Finalize });
            }
        }
        let mut final_items = self.list_due_items(&state, selection.due_by);
        let needs_finalization = final_items != due_items;
        let find_sequence = |number: &String| Some(self.find_own_record(DocumentKind::Hold, number)?.sequence);
        let run_holds = Vec::from_iter(selection.references.iter().filter_map(find_sequence));
        let mut earlier_announcements = self.list_later_announcements(first_sequence);
        earlier_announcements.retain(|record| !selection.released.contains(&record.document.number));
        let mut drafts = Vec::new();
        for (number, sequence) in self.log.list_numbers(creditor, DocumentKind::Invoice, "", usize::MAX) {
            if let Some(item) = due_items.get(&sequence)
                && let Some(record) =
                    self.log.find_document(&DocumentKey { issuer: creditor, kind: DocumentKind::Invoice, number })
            {
                drafts.push(build_draft(record, item, final_items.remove(&sequence), &run_holds));
            }
        }
        drafts.sort_by_key(|draft| (draft.bill.due_date, draft.sequence));
        if is_collected(self.state, self.log, creditor) {
            drafts.iter_mut().for_each(|draft| _ = draft.bill.omit_amount(OmissionCause::Excluded, Amount::MAX));
        }
        let numbers = drafts.iter().map(|draft| draft.bill.number.as_str()).collect();
        let mut reports = self.list_short_confirmations(&earlier_announcements, &numbers);
        reports.extend(self.list_pending_payments(&state));
        omit_reported_amounts(&mut drafts, &state, debtor, &reports);
        omit_stalled_amount(&mut drafts, &state, debtor);
        let announced_amount: Amount = drafts.iter().map(|draft| draft.announced_amount).sum();
        let mut rest = (selection.max_amount - announced_amount).max(Amount::ZERO);
        for DraftBill { bill, .. } in &mut drafts {
            selection.obstacle.map(|cause| bill.omit_amount(cause, Amount::MAX));
            bill.omit_amount(OmissionCause::NotSelected, bill.amount - rest);
            rest -= bill.amount;
            if selection.is_finished {
                bill.omit_amount(OmissionCause::NotAnnounced, Amount::MAX);
            }
        }
        let announcements = plan_announcements(&drafts);
        let finish_bill = |draft: DraftBill| Bill { amount: draft.bill.amount + draft.announced_amount, ..draft.bill };
        BillPlan { bills: drafts.into_iter().map(finish_bill).collect(), announcements, needs_finalization }
    }

    /// Returns the peer's open invoices that are due by `due_by`, by sequence number.
    fn list_due_items(&self, state: &TrustlineState, due_by: Date) -> BTreeMap<u64, Item> {
        let read_rows = |queue, from, limit| self.log.read_rows(queue, from, limit);
        let items = state.list_items(self.view.side.get_opposite(), &read_rows).into_iter();
        let is_due = |item: &Item| !item.id.is_credit() && item.id.get_due_date() <= to_protocol_date(due_by);
        items.filter(is_due).map(|item| (item.id.sequence, item)).collect()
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
fn build_draft(record: DocumentRecord, item: &Item, final_item: Option<Item>, run_holds: &[u64]) -> DraftBill {
    let mut open = final_item.unwrap_or_else(|| {
        let mut closed = item.clone();
        (closed.remainder, closed.shares) = Default::default();
        closed
    });
    let total = record.document.get_amount().unwrap_or_default();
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
            let other_amount = open.sum_shares(|hold| hold.reason == HoldReason::Payment) - announced_amount;
            amount -= announced_amount;
            amount -= bill.omit_amount(OmissionCause::Announced, other_amount.min(amount));
        }
        let cause = match cause {
            Cause::Held if !open.is_unapproved => OmissionCause::Disputed,
            Cause::Held | Cause::Increase => OmissionCause::AwaitingApproval,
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

/// Deducts each of `reports` in full from each bill that it names. Money that names no invoice, and unfinished lifts,
/// are deducted from the oldest due, which the ledger would apply them to.
fn omit_reported_amounts(drafts: &mut [DraftBill], state: &TrustlineState, debtor: Side, reports: &[ReportedPayment]) {
    let mut named_amounts = BTreeMap::<_, Vec<_>>::new();
    for report in reports {
        for number in &report.invoices {
            named_amounts.entry(DocumentKind::Invoice.get_identity(number)).or_default().push(report);
        }
    }
    let account = state.get_account(debtor.get_opposite());
    let own_credit = account.statements[debtor].map(|header| header.credit).unwrap_or_default();
    let sum_reports = |cause| {
        (cause, reports.iter().filter(|report| report.cause == cause).map(|report| report.unnamed_amount).sum())
    };
    let locked = state.reservations.iter().filter(|open| !open.is_unlocked && open.get_downstream() == debtor);
    let locked_amount: Amount = locked.filter(|open| open.debtor == debtor).map(|open| open.reserve.amount).sum();
    let mut unnamed_amounts = [
        (OmissionCause::Credit, account.credit.max(own_credit)),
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
