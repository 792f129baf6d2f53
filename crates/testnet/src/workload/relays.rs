//! Workloads in which only a few firms have an open port, and relay for their trading partners.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use super::Workload;
use crate::optimum::Debt;

/// Which firms relay, and for whom.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RelayPlan {
    /// The firms that relay. No other firm has an open port.
    pub relays: BTreeSet<usize>,
    /// The net invoices of each trustline that cannot connect. They count towards the optimum.
    pub unconnected_debts: Vec<Debt>,
    /// The relays among the trading partners of each firm.
    relays_by_firm: Vec<Vec<usize>>,
}

/// How others can dial a firm, from worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reachability {
    /// Not at all.
    None,
    /// Through the relay with this index.
    Relayed(usize),
    /// At its own port.
    Direct,
}

impl Workload {
    /// Closes the ports of all but the `relay_count` firms with the most trustlines, which become relays. A trustline
    /// that then cannot connect moves, with its invoices, to [`RelayPlan::unconnected_debts`].
    pub fn assign_relays(&mut self, relay_count: usize) {
        let trustlines_by_firm = self.list_trustlines_by_firm();
        let mut firms: Vec<_> = (0..self.firms.len()).collect();
        firms.sort_by_key(|&firm| Reverse(trustlines_by_firm[firm].len()));
        let relays: BTreeSet<_> = firms.into_iter().take(relay_count).collect();
        let mut relays_by_firm = vec![Vec::new(); self.firms.len()];
        for &relay in &relays {
            for trustline in trustlines_by_firm[relay].iter().map(|&index| &self.trustlines[index]) {
                relays_by_firm[trustline.firms[1 - trustline.get_end(relay)]].push(relay);
            }
        }

        let balances = self.compute_balances(&self.invoices);
        let (mut new_indexes, mut unconnected_debts) = (Vec::new(), Vec::new());
        for (trustline, balance) in std::mem::take(&mut self.trustlines).into_iter().zip(balances) {
            let can_connect = trustline.firms.iter().any(|&firm| !relays_by_firm[firm].is_empty());
            new_indexes.push(can_connect.then_some(self.trustlines.len()));
            if can_connect {
                self.trustlines.push(trustline);
            } else {
                unconnected_debts.push(trustline.get_debt(balance));
            }
        }
        self.invoices
            .retain_mut(|invoice| new_indexes[invoice.trustline].map(|index| invoice.trustline = index).is_some());
        self.relay_plan = Some(RelayPlan { relays, unconnected_debts, relays_by_firm });
    }

    /// Returns how others dial `firm`. `choice` selects one of its relays.
    pub fn get_reachability(&self, firm: usize, choice: usize) -> Reachability {
        match self
            .relay_plan
            .as_ref()
            .filter(|plan| !plan.relays.contains(&firm))
            .map(|plan| &plan.relays_by_firm[firm])
        {
            None => Reachability::Direct,
            Some(relays) if relays.is_empty() => Reachability::None,
            Some(relays) => Reachability::Relayed(relays[choice % relays.len()]),
        }
    }

    /// Returns the net debt of each trustline that [`Workload::assign_relays`] removed.
    pub fn get_unconnected_debts(&self) -> &[Debt] {
        self.relay_plan.as_ref().map_or(&[], |plan| &plan.unconnected_debts)
    }
}
