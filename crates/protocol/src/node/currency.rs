//! A lift cancels one amount on two edges of each node, so a node clears in one currency.

use super::Node;
use crate::{Amount, LinkId};

impl Node {
    /// Keeps the trustlines whose currency is not `currency` out of clearing, and refuses amounts on them. It
    /// must precede the first connection.
    pub fn set_currency(&mut self, currency: String) {
        self.effects.currency = Some(currency);
    }

    /// Returns the currency of `link` if it differs from that of the node.
    pub fn find_other_currency(&self, link: LinkId) -> Option<&str> {
        self.links[link.get_index()].replica.find_other_currency(&self.effects)
    }

    /// Returns the currency of a trustline that is open or has a balance, if no such trustline has that of the node.
    pub fn find_replaced_currency(&self) -> Option<String> {
        let is_in_use = |link: &LinkId| {
            let view = self.get_trustline(*link);
            view.record.state.is_open() || view.record.state.get_debt(view.side) != Amount::ZERO
        };
        let currencies = self.iter_links().filter(is_in_use).map(|link| self.find_other_currency(link));
        currencies.collect::<Option<Vec<_>>>()?.first().map(|&currency| currency.into())
    }
}
