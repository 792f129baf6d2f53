//! Workloads in which only a few firms have an open port, and relay for their trading partners.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use sinbrook_protocol::Amount;

use super::{Invoice, Trustline, Workload};
use crate::optimum::Debt;

/// Which firms relay, and for whom.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RelayPlan {
    /// The firms that relay. No other firm has an open port.
    pub relays: BTreeSet<usize>,
    /// Each trustline that cannot connect, by its index in the file, with its net invoices.
    unconnected_trustlines: BTreeMap<usize, (Trustline, Amount)>,
    /// For each other index in the file, the index in [`Workload::trustlines`].
    new_indexes: Vec<usize>,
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

impl RelayPlan {
    /// Takes an `invoice` as the file has it. Returns whether its trustline can connect, and if so updates its index.
    pub(super) fn route_invoice(&mut self, invoice: &mut Invoice) -> bool {
        if let Some((_, balance)) = self.unconnected_trustlines.get_mut(&invoice.trustline) {
            *balance += invoice.get_balance_change();
            return false;
        }
        invoice.trustline = self.new_indexes[invoice.trustline];
        true
    }
}

impl Workload {
    /// Closes the ports of all but the `relay_count` firms with the most trustlines, which become relays. A trustline
    /// that then cannot connect moves to the plan. The workload must have no invoice yet.
    pub(super) fn assign_relays(&mut self, relay_count: usize) {
        let trustlines_by_firm = self.list_trustlines_by_firm();
        let mut firms: Vec<_> = (0..self.firms.len()).collect();
        firms.sort_by_key(|&firm| Reverse(trustlines_by_firm[firm].len()));
        let relays: BTreeSet<_> = firms.into_iter().take(relay_count).collect();
        let mut relays_by_firm = vec![Vec::new(); self.firms.len()];
        for &relay in &relays {
            for trustline in trustlines_by_firm[relay].iter().map(|&index| &self.trustlines[index]) {
                relays_by_firm[trustline.get_peer(relay)].push(relay);
            }
        }

        let (mut new_indexes, mut unconnected_trustlines) = (Vec::new(), BTreeMap::new());
        for (index, trustline) in std::mem::take(&mut self.trustlines).into_iter().enumerate() {
            new_indexes.push(self.trustlines.len());
            if trustline.firms.iter().any(|&firm| !relays_by_firm[firm].is_empty()) {
                self.trustlines.push(trustline);
            } else {
                unconnected_trustlines.insert(index, (trustline, Amount::ZERO));
            }
        }
        self.relay_plan = Some(RelayPlan { relays, unconnected_trustlines, new_indexes, relays_by_firm });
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

    /// Returns the net debt of each trustline that cannot connect. They count towards the optimum.
    pub fn list_unconnected_debts(&self) -> impl Iterator<Item = Debt> {
        let trustlines = self.relay_plan.iter().flat_map(|plan| plan.unconnected_trustlines.values());
        trustlines.map(|(trustline, balance)| trustline.get_debt(*balance))
    }
}
