//! The items about the debt of a trustline.

use sinbrook_protocol::ledger::{AccountSummary, Cause, Side, Source};
use sinbrook_protocol::{Amount, Time};

use super::{AttentionItem, AttentionKind, Collector};
use crate::{LinkStatus, Trustline};

impl Collector<'_> {
    pub(super) fn add_debt(&mut self, trustline: &Trustline, debtor: Side) {
        let state = &trustline.record.state;
        let order = i64::from(trustline.link.0) * 2 + debtor as i64;
        let describe_debt = || match debtor == trustline.side {
            true => format!("your debt to {}", trustline.get_peer_label()),
            false => format!("the debt of {} to you", trustline.get_peer_label()),
        };
        let direction = Some(trustline.get_direction(debtor.get_opposite()));
        let build_item = |kind, amount, message| AttentionItem {
            direction,
            ..AttentionItem::new(kind, trustline, Some(amount), message)
        };
        let (debt, limit, held_amount) =
            (state.get_debt(debtor), state.get_limit(debtor), state.get_held_amount(debtor));
        if debt > limit {
            let message = format!("At {debt}, {} exceeds its limit of {limit}. New debt is refused.", describe_debt());
            self.add_item(order, build_item(AttentionKind::OverLimit, debt - limit, message));
        }
        let deferred_amount = state.get_over_limit_amount(debtor);
        if deferred_amount > Amount::ZERO && debt <= limit {
            let message = format!(
                "An import or a late set-off has added {deferred_amount} to {} that its limit of {limit} has no room for. \
                 The balance gets it once there is.",
                describe_debt()
            );
            self.add_item(order, build_item(AttentionKind::OverLimit, deferred_amount, message));
        }
        if held_amount > Amount::ZERO {
            let message = format!(
                "{held_amount} of {} is out of clearing: it is disputed, awaits approval, or awaits the confirmation \
                 of a payment.",
                describe_debt()
            );
            self.add_item(order, build_item(AttentionKind::Held, held_amount, message));
        }
    }

    /// Adds the items about the invoices of `creditor`.
    pub(super) fn add_account(&mut self, trustline: &Trustline, creditor: Side) {
        let (account, name) = (trustline.record.state.get_account(creditor), trustline.get_peer_label());
        let AccountSummary { credit, increase_amount, paid_set_off_amount, .. } = account;
        let (is_creditor, order) = (creditor == trustline.side, i64::from(trustline.link.0) * 2 + creditor as i64);
        // With the source `typed`, nothing else books a pending credit.
        let count =
            if account.source == Source::Typed { account.creditor_pending_count } else { account.question_count };
        let mut add_item = |kind, amount: Option<Amount>, message| {
            let (direction, level) =
                (Some(trustline.get_direction(creditor)), amount.map_or(count.into(), |amount| amount.0));
            self.add_item(
                order,
                AttentionItem { direction, level, ..AttentionItem::new(kind, trustline, amount, message) },
            );
        };
        if is_creditor && count > 0 {
            let message = format!("Bank transfers of {name} that need a decision: {count}.");
            add_item(AttentionKind::OpenTransfer, None, message);
        }
        if !is_creditor && increase_amount > Amount::ZERO {
            let message = format!(
                "{name} states {increase_amount} more as open than before, as after a returned payment. That is in the \
                 balance, but is not set off until you approve those invoices, nor beyond their totals. Dispute \
                 them if it is wrong."
            );
            add_item(AttentionKind::IncreaseAwaitsApproval, Some(increase_amount), message);
        }
        // With the source `typed`, a payment on account is a claim that set-offs can return.
        if credit > Amount::ZERO && (account.source != Source::Typed || paid_set_off_amount > Amount::ZERO) {
            let (subject, payee) =
                if is_creditor { (format!("{name} has"), "you") } else { ("You have".into(), &*name) };
            let message = format!(
                "{subject} paid {payee} {credit} that no invoice has taken, by transfer or by set-off. Apply it to other \
                 invoices, or arrange a refund."
            );
            add_item(AttentionKind::Overpayment, Some(credit), message);
        }
    }

    pub(super) fn add_changed_account(&mut self, trustline: &Trustline) {
        let message = format!(
            "{} has stated another bank account, so payment runs leave its bills out. This can be fraud: confirm it by a \
             telephone number that you know, before you approve it.",
            trustline.get_peer_label()
        );
        let item = AttentionItem::new(AttentionKind::ChangedBankDetails, trustline, None, message);
        self.add_item(trustline.link.0.into(), item);
    }

    /// Adds one item for all receivables that wait for a posted day, which is missing or too old.
    pub(super) fn add_outdated_source(&mut self, trustlines: &[Trustline], statuses: &[LinkStatus], now: Time) {
        let (mut total, mut count, mut first) = (Amount::ZERO, 0, None);
        for (trustline, _) in trustlines.iter().zip(statuses).filter(|(_, status)| !status.is_written_off) {
            let state = &trustline.record.state;
            let is_unposted = state.get_account(trustline.side).posted_through.is_none();
            let causes = state.explain_debt(trustline.side.get_opposite(), now).causes.into_iter();
            let waiting =
                causes.filter(|(cause, _)| *cause == Cause::Expired || *cause == Cause::Unconfirmed && is_unposted);
            let amount: Amount = waiting.map(|(_, amount)| amount).sum();
            if amount > Amount::ZERO && self.filter.trustline_id.is_none_or(|id| id == trustline.id) {
                (total.0, count, first) = (total.0.saturating_add(amount.0), count + 1, first.or(Some(trustline)));
            }
        }
        let Some(trustline) = first else { return };
        let message = format!(
            "{total} of your receivables is out of clearing, because you have not stated within 14 days what is paid. \
             Import your current open items or bank statement, with the day through which it is posted. Customers: \
             {count}, such as {}.",
            trustline.get_peer_label()
        );
        self.add_item(0, AttentionItem::new(AttentionKind::OutdatedSource, trustline, Some(total), message));
    }
}
