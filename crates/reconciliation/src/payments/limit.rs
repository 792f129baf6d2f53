//! Catches a mistyped amount of a payment or a credit note, which the ledger would book beyond any limit.

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentKey, DocumentKind};

use super::{Account, PaymentError};

impl Account<'_> {
    /// Fails if the new `document` would make this firm owe more than the limit, unless its announcement or its invoices
    /// explain its amount.
    pub(super) fn check_limit(&mut self, document: &Document) -> Result<(), PaymentError> {
        let (side, peer, amount) = (self.view.side, self.view.side.get_opposite(), document.get_amount());
        let Some(amount) = amount.filter(|amount| *amount > self.sum_named_amounts(document)) else { return Ok(()) };
        let get_debt_change = |unsaved: &Document| match unsaved.get_kind() {
            DocumentKind::Invoice => unsaved.get_amount().map(|amount| -i128::from(amount.0)),
            DocumentKind::Payment | DocumentKind::CreditNote => unsaved.get_amount().map(|amount| amount.0.into()),
            _ => None,
        };
        let unsaved_change: i128 = self.iter_unsaved().filter_map(get_debt_change).sum();
        let unsaved_change = Amount(unsaved_change.clamp((i64::MIN / 4).into(), (i64::MAX / 4).into()) as i64);
        let debt = self.state.get_debt(side) + self.state.get_over_limit_amount(side) + unsaved_change + amount;
        let (own_limit, peer_limit) =
            (self.state.parties[side].terms.accepted_limit, self.state.parties[peer].terms.granted_limit);
        let (exceeds_own, exceeds_peer) = (debt > own_limit && !self.is_debt_confirmed, debt > peer_limit);
        let mut message = format!("amount {amount} would make this firm owe {debt}, which exceeds the limit");
        if exceeds_own {
            message += &format!("; this firm must raise its accepted_limit from {own_limit} to {debt}");
        }
        if exceeds_peer {
            message += &format!(
                "; {} must raise its granted_limit from {peer_limit} to {debt}, or the excess stays outside the balance",
                self.view.peer_name
            );
        }
        // A side that has not opened yet has no limits.
        match self.state.parties.0.iter().all(|party| party.has_opened()) {
            true if exceeds_peer => Err(PaymentError::NeedsConfirmation(message)),
            true if exceeds_own => Err(PaymentError::OverOwnLimit { limit: own_limit, debt, message }),
            _ => Ok(()),
        }
    }

    /// Returns the amount of the announcement that `document` names, or the sum of its invoices if that is more.
    fn sum_named_amounts(&mut self, document: &Document) -> Amount {
        let issuer = self.view.side.get_opposite();
        let key = document.get_announcement().map(|number| DocumentKey {
            issuer,
            kind: DocumentKind::Hold,
            number: number.into(),
        });
        let announced_amount = key.and_then(|key| self.log.find_document(&key)?.document.get_amount());
        let invoices = document.get_named_invoices().iter();
        let amounts = invoices.filter_map(|number| self.find_own_document(DocumentKind::Invoice, number)?.get_amount());
        Amount::sum_capped(amounts).max(announced_amount.unwrap_or_default())
    }
}
