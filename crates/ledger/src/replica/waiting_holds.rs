//! Keeps every set-off from passing a hold that is not in the log yet.
//!
//! A queued payment, credit note or restriction of the set-off terms counts as a hold here. From ledger version 4 on,
//! the follower tells the sequencer which debts the holds in its outbox are about. While a hold of either end waits, the
//! sequencer refuses new reservations of that debt and defers bilateral set-offs.

use super::outbox::PendingDocument;
use super::sending::depends_on_log;
use super::{Phase, Replica, WINDOW_ENTRIES};
use crate::{
    Amount, DocumentBody, DocumentKind, Effects, EntryRules, LedgerMessage, SetOffTerms, Setting, Side, Sides,
    Submission,
};

/// Whose debt a pending document may keep out of set-offs. It spares each entry a scan of the outbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum HoldScope {
    OwnDebt,
    PeerDebt,
    /// Both debts, or one that is not decided yet.
    Either,
}

impl HoldScope {
    pub const ALL: [Self; 3] = [Self::OwnDebt, Self::PeerDebt, Self::Either];
}

/// Returns the scope of `submission`, which no later completion of it exceeds, or `None` if it holds no debt.
pub(super) fn find_hold_scope(Submission { document, options }: &Submission) -> Option<HoldScope> {
    match &document.body {
        DocumentBody::Hold { .. } if options.has_default_direction => Some(HoldScope::Either),
        DocumentBody::Hold { reason, .. } if !reason.is_of_creditor() => Some(HoldScope::OwnDebt),
        DocumentBody::Amend(settings) => settings.iter().any(is_restriction).then_some(HoldScope::Either),
        _ => depends_on_log(document).then_some(HoldScope::PeerDebt),
    }
}

fn is_restriction(setting: &Setting) -> bool {
    matches!(setting, Setting::SetOffEnabled(_) | Setting::AfterDueDate(_) | Setting::DelayHours(_))
        && !SetOffTerms::default().to_settings().contains(setting)
}

/// What the two ends of the current connection have exchanged about the follower's waiting holds.
#[derive(Debug, Default)]
pub(super) struct HoldReport {
    /// The last [`LedgerMessage::WaitingHolds`].
    pub follower_holds: Sides<bool>,
    /// The ledger version is agreed, so the follower knows whether the sequencer can decode that message.
    pub has_version: bool,
    /// The follower's [`LedgerMessage::Hello`] waits for that, because the sequencer may append as soon as it has it.
    pub is_hello_delayed: bool,
}

impl PendingDocument {
    /// Returns whether this document of `issuer` keeps debt of `debtor` out of set-offs once it is saved. Only a hold
    /// counts before its submission has had to wait, since any other is then concurrent with a set-off.
    fn holds_debt(&self, issuer: Side, debtor: Side) -> bool {
        match &self.get_document().body {
            DocumentBody::Hold { reason, .. } => reason.get_creditor(issuer) != debtor,
            _ if !self.is_stored && !self.was_blocked => false,
            DocumentBody::Amend(settings) => settings.iter().any(is_restriction),
            _ => {
                issuer != debtor
                    && matches!(self.get_document().get_kind(), DocumentKind::CreditNote | DocumentKind::Payment)
            }
        }
    }

    /// Returns whether this is a hold that was not saved at once.
    pub fn is_delayed_hold(&self) -> bool {
        (self.is_stored || self.was_blocked) && Side::ALL.into_iter().any(|side| self.holds_debt(Side::Sequencer, side))
    }
}

impl Replica {
    fn list_possible_holds(&self) -> impl Iterator<Item = &PendingDocument> {
        HoldScope::ALL.into_iter().flat_map(|scope| self.outbox.list_possible_holds(scope))
    }

    fn list_own_holds(&self, debtor: Side) -> impl Iterator<Item = &PendingDocument> {
        let scopes = [if debtor == self.side { HoldScope::OwnDebt } else { HoldScope::PeerDebt }, HoldScope::Either];
        let candidates = scopes.into_iter().flat_map(|scope| self.outbox.list_possible_holds(scope));
        candidates.filter(move |pending| pending.holds_debt(self.side, debtor))
    }

    fn has_own_hold(&self, debtor: Side) -> bool {
        (debtor != self.side && self.is_hold_review_due()) || self.list_own_holds(debtor).next().is_some()
    }

    /// Returns whether this is the follower, and has queued a hold on its own debt. A sequencer that reserves that debt
    /// has not got the report yet.
    pub fn has_queued_hold_on_own_debt(&self) -> bool {
        self.side == Side::Follower && self.list_own_holds(self.side).any(|pending| pending.is_stored)
    }

    /// Returns a queued hold on this node's debt that must pass its own unsent invoices from `first_position` on. Under the
    /// rules of version 3 they would set that debt off at once. It passes at most one window, and nothing that may change its result.
    pub(super) fn find_passing_hold(&self, first_position: u64) -> Option<u64> {
        if EntryRules::from_ledger_version(self.record.ledger_version) != EntryRules::Version3 {
            return None;
        }
        let is_on_own_debt = |(_, pending): &(u64, &PendingDocument)| {
            let Submission { document, options } = &pending.record.submission;
            // Without invoices or a direction, a dispute may be about one of those that it would pass.
            matches!(&document.body, DocumentBody::Hold { reason, invoices, .. }
                if !(reason.is_of_creditor() || options.has_default_direction && invoices.is_empty()))
        };
        let find_hold = |scope| self.outbox.list_unsent_holds(scope).take(WINDOW_ENTRIES).find(is_on_own_debt);
        let holds = [HoldScope::OwnDebt, HoldScope::Either].into_iter().filter_map(find_hold);
        let (position, hold) = holds.min_by_key(|(position, _)| *position)?;
        let mut passed = self.outbox.list_range(first_position..position.max(first_position));
        let is_independent = |(_, pending): (u64, &PendingDocument)| {
            matches!(pending.get_document().get_kind(), DocumentKind::Invoice | DocumentKind::Hold)
                && find_hold_scope(&pending.record.submission) != Some(HoldScope::Either)
        };
        let can_pass = hold.is_stored && passed.by_ref().take(WINDOW_ENTRIES).all(is_independent);
        (can_pass && passed.next().is_none()).then_some(position)
    }

    /// Returns whether a hold on the debt of `debtor` is on its way into the log. A new reservation would keep it
    /// waiting, and lift the debt that it is meant for. A pause of set-offs counts as such a hold.
    pub(super) fn has_waiting_hold(&self, debtor: Side) -> bool {
        self.is_set_off_paused
            || self.has_own_hold(debtor)
            || (self.side == Side::Sequencer && self.hold_report.follower_holds[debtor])
    }

    /// Returns whether a hold of this node is blocked, queued or yet to be derived. The node must then keep the trustline out of clearing,
    /// because loop detection does not know of the hold.
    pub fn has_delayed_hold(&self) -> bool {
        self.is_hold_review_due() || self.list_possible_holds().any(PendingDocument::is_delayed_hold)
    }

    /// Returns whether the sequencer's next entry must not cause a set-off.
    pub(super) fn is_set_off_deferred(&self) -> bool {
        Side::ALL.into_iter().any(|debtor| self.has_waiting_hold(debtor))
    }

    /// Returns whether this is the sequencer, and its next entry may set off debt that the follower could have reported
    /// a hold for. Every bilateral set-off needs a claim of the follower.
    pub fn depends_on_hold_report(&self) -> bool {
        let state = self.get_latest_state();
        self.side == Side::Sequencer
            && EntryRules::from_ledger_version(self.record.ledger_version) != EntryRules::Version3
            && (state.get_claims(Side::Follower) > Amount::ZERO || state.may_have_mutual_claims())
    }

    /// Returns the rules for the sequencer's next entry. It defers its set-offs if the follower `may_have_new_hold`.
    pub(super) fn get_entry_rules(&self, may_have_new_hold: bool) -> EntryRules {
        match EntryRules::from_ledger_version(self.record.ledger_version) {
            EntryRules::Version3 => EntryRules::Version3,
            EntryRules::Version4 { .. } => {
                EntryRules::Version4 { is_set_off_deferred: may_have_new_hold || self.is_set_off_deferred() }
            }
        }
    }

    /// Reports the follower's holds, and then calls [`Self::send_hello`]. With holds, both wait for the version.
    pub fn send_holds_and_hello(&mut self, effects: &mut dyn Effects) {
        self.send_hold_report(effects);
        self.hold_report.is_hello_delayed = !self.hold_report.has_version && self.is_set_off_deferred();
        if !self.hold_report.is_hello_delayed {
            self.send_hello(effects);
        }
    }

    /// At the follower, tells the sequencer of a change of the waiting holds. It must precede [`Self::send_documents`].
    pub fn report_waiting_holds(&mut self, effects: &mut dyn Effects) {
        if self.hold_report.is_hello_delayed {
            self.send_holds_and_hello(effects);
        } else if self.side == Side::Follower && self.phase != Phase::Disconnected {
            self.send_hold_report(effects);
        }
    }

    fn send_hold_report(&mut self, effects: &mut dyn Effects) {
        let rules = EntryRules::from_ledger_version(self.record.ledger_version);
        if self.hold_report.has_version && rules != EntryRules::Version3 {
            let holds = Sides(Side::ALL.map(|debtor| self.has_own_hold(debtor)));
            if std::mem::replace(&mut self.hold_report.follower_holds, holds) != holds {
                self.send_message(LedgerMessage::WaitingHolds(holds), effects);
            }
        }
    }
}
