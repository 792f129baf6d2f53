//! A random graph, and random documents of every kind on it.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use rand::seq::SliceRandom;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody, HoldReason, ReleaseTarget, Setting, Terms};
use sinbrook_simulator::simulator::{Simulation, build_invoice};

use super::{Random, choose_value, draw_duration};
use crate::invariants::list_ends;

/// Invoices run into this limit now and then.
const TIGHT_LIMIT: Amount = Amount(30_000);
const MAX_AMOUNT: i64 = 20_000;
/// The most cycles besides the one through every firm.
const MAX_CYCLE_COUNT: usize = 12;

pub struct Trade {
    /// Loops of firms, which share trustlines in both directions. The first one has every firm.
    cycles: Vec<Vec<u32>>,
    /// The debtor, creditor, number and amount of holds that nothing has been sent to release.
    holds: Vec<(u32, u32, String, Amount)>,
    document_count: u32,
}

fn list_pairs(cycle: &[u32]) -> impl Iterator<Item = (u32, u32)> {
    cycle.iter().copied().zip(cycle.iter().copied().cycle().skip(1))
}

fn draw_amount(random: &mut Random) -> Amount {
    Amount(random.random_range(1..=MAX_AMOUNT))
}

fn draw_limit(random: &mut Random) -> Amount {
    choose_value(random, &[TIGHT_LIMIT, Amount::MAX, Amount::MAX])
}

impl Trade {
    pub fn open(random: &mut Random, simulation: &mut Simulation) -> Self {
        let mut firms: Vec<u32> = (0..simulation.get_firm_count()).collect();
        let mut cycles = vec![firms.clone()];
        for _ in 0..random.random_range(0..=MAX_CYCLE_COUNT.min(firms.len() / 2)) {
            firms.shuffle(random);
            cycles.push(firms[..random.random_range(3..=firms.len())].to_vec());
        }
        let pairs = cycles.iter().flat_map(|cycle| list_pairs(cycle));
        for pair in pairs.map(|(first, second)| [first.min(second), first.max(second)]).collect::<BTreeSet<_>>() {
            simulation.open_trustline(pair, [draw_limit(random), draw_limit(random)]);
        }
        Self { cycles, holds: Vec::new(), document_count: 0 }
    }

    fn take_number(&mut self) -> String {
        self.document_count += 1;
        self.document_count.to_string()
    }

    /// Posts one invoice on each edge of some cycles, all at once.
    pub fn post_cycles(&mut self, random: &mut Random, simulation: &mut Simulation) {
        for _ in 0..random.random_range(1..=self.cycles.len()) {
            let cycle = self.cycles[random.random_range(0..self.cycles.len())].clone();
            for (creditor, debtor) in list_pairs(&cycle) {
                let invoice = build_invoice(self.take_number(), draw_amount(random));
                simulation.submit(simulation.get_time(), creditor, debtor, invoice);
            }
        }
    }

    /// Posts an invoice of `amount` from each creditor of `edges` to its debtor.
    pub fn post_invoices(
        &mut self,
        simulation: &mut Simulation,
        edges: impl IntoIterator<Item = (u32, u32)>,
        amount: Amount,
    ) {
        for (creditor, debtor) in edges {
            simulation.submit(simulation.get_time(), creditor, debtor, build_invoice(self.take_number(), amount));
        }
    }

    /// Posts documents anywhere at random times within `period`.
    pub fn post_documents(&mut self, random: &mut Random, simulation: &mut Simulation, period: Duration) {
        let count = random.random_range(0..=2 * simulation.get_firm_count());
        self.post_documents_between(random, simulation, &list_ends(simulation), count, period);
    }

    /// Posts `count` documents from random `ends` at random times within `period`. Clients send some of them twice.
    pub fn post_documents_between(
        &mut self,
        random: &mut Random,
        simulation: &mut Simulation,
        ends: &[(u32, u32)],
        count: u32,
        period: Duration,
    ) {
        for _ in 0..count {
            let (firm, peer) = choose_value(random, ends);
            let (firm, peer, document) = self.draw_document(random, firm, peer);
            let time = simulation.get_time() + draw_duration(random, period);
            let index = simulation.submit(time, firm, peer, document);
            if random.random_bool(0.2) {
                simulation.repeat_submission(time + draw_duration(random, Duration::from_secs(10)), firm, index);
            }
        }
    }

    /// Returns a document with its issuer and recipient, which are `firm` and `peer` unless it ends a hold.
    fn draw_document(&mut self, random: &mut Random, firm: u32, peer: u32) -> (u32, u32, Document) {
        let (number, amount, invoices) = (self.take_number(), draw_amount(random), Vec::new());
        let body = match random.random_range(0..16) {
            0 => DocumentBody::CreditNote { amount, invoice: None, issue_date: None },
            1 | 2 => DocumentBody::Payment { amount, invoices, announcement: None },
            3 | 4 => {
                self.holds.push((firm, peer, number.clone(), amount));
                DocumentBody::Hold {
                    amount,
                    reason: choose_value(random, &[HoldReason::Payment, HoldReason::Dispute]),
                    invoices,
                }
            }
            5 if let Some((debtor, creditor, number, _)) = self.holds.pop() => {
                return (debtor, creditor, Document { number, body: DocumentBody::Release(ReleaseTarget::Hold) });
            }
            6 if let Some((debtor, creditor, hold_number, amount)) = self.holds.pop() => {
                let body = DocumentBody::Payment { amount, invoices, announcement: Some(hold_number) };
                return (creditor, debtor, Document { number, body });
            }
            7 => DocumentBody::Limit(Terms {
                granted_limit: choose_value(random, &[amount, Amount::MAX]),
                accepted_limit: draw_limit(random),
                daily_approval_limit: choose_value(random, &[None, Some(TIGHT_LIMIT)]),
            }),
            8 if random.random_bool(0.1) => DocumentBody::Close,
            9 if random.random_bool(0.5) => DocumentBody::Finalize,
            10 if random.random_bool(0.3) => DocumentBody::Amend(vec![Setting::Corrections(random.random())]),
            _ => DocumentBody::Invoice { amount, issue_date: None, due_date: None },
        };
        (firm, peer, Document { number, body })
    }
}
