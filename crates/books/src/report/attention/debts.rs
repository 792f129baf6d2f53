//! The items about the debt of a trustline.

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::Side;

use super::{AttentionItem, AttentionKind, Collector};
use crate::report::Trustline;

impl Collector<'_> {
    pub(super) fn add_debt(&mut self, trustline: &Trustline, debtor: Side) {
        let state = &trustline.record.state;
        let order = i64::from(trustline.link.0) * 2 + debtor as i64;
        let describe_debt = || match debtor == trustline.side {
            true => format!("your debt to {}", trustline.get_peer_label()),
            false => format!("the debt of {} to you", trustline.get_peer_label()),
        };
        let build_item = |kind, amount, message| AttentionItem::new(kind, trustline, Some(amount), message);
        let (debt, limit, held_amount) =
            (state.get_debt(debtor), state.get_limit(debtor), state.get_held_amount(debtor));
        if debt > limit {
            let message = format!("At {debt}, {} exceeds its limit of {limit}. New debt is refused.", describe_debt());
            self.add_item(order, build_item(AttentionKind::OverLimit, debt - limit, message));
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
}
