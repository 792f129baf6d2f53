//! New cycles: debt that appears during steady trade, on trustlines without other invoices.

use std::collections::HashSet;

use anyhow::Context;
use rand::RngExt;
use rand::seq::index::sample;
use sinbrook_protocol::Amount;

use super::Generator;
use crate::checker::MAX_CLEARING_TIME;
use crate::workload::{Invoice, NEW_CYCLE_PREFIX, Trustline};

const MAX_HOP_COUNT: usize = 8;
const MAX_ATTEMPT_COUNT: usize = 10_000;
/// The firms of a cycle have no fault for this long after its invoices.
const FAULT_FREE_MS: u64 = MAX_CLEARING_TIME.as_millis() as u64;

impl Generator<'_> {
    /// Adds the trustlines and invoices of `--new-cycles`, within a live period that begins at `start_ms`.
    pub(super) fn add_new_cycles(&mut self, start_ms: u64) -> anyhow::Result<()> {
        let mut used_pairs: HashSet<_> = self.workload.trustlines.iter().map(|trustline| trustline.firms).collect();
        for number in 1..=self.options.new_cycle_count {
            let cycle = (0..MAX_ATTEMPT_COUNT).find_map(|_| self.draw_cycle(start_ms, &used_pairs));
            let (time_ms, edges) = cycle.with_context(|| {
                format!(
                    "--new-cycles: too few pairs of firms without a trustline or a fault are left for cycle {number}"
                )
            })?;
            for (firms, debtor_end) in edges {
                used_pairs.insert(firms);
                self.workload.invoices.push(Invoice {
                    id: format!("{NEW_CYCLE_PREFIX}{number}"),
                    ..Invoice::new(
                        Some(time_ms),
                        self.workload.trustlines.len(),
                        debtor_end,
                        self.options.new_cycle_amount,
                    )
                });
                let mut limits = [Amount::ZERO; 2];
                limits[debtor_end] = self.options.new_cycle_amount + self.options.new_cycle_amount;
                self.workload.trustlines.push(Trustline { firms, limits });
            }
        }
        Ok(())
    }

    /// Draws a send time and the edges of a cycle. Returns `None` if a pair is in `used_pairs` or a firm has a fault.
    fn draw_cycle(&mut self, start_ms: u64, used_pairs: &HashSet<[usize; 2]>) -> Option<(u64, Vec<CycleEdge>)> {
        let time_ms = start_ms + self.random.random_range(0..self.options.get_live_duration_ms());
        let hop_count = self.random.random_range(3..=MAX_HOP_COUNT.min(self.options.firm_count));
        let firms = sample(&mut self.random, self.options.firm_count, hop_count).into_vec();
        let edges: Vec<_> = (firms.iter().zip(firms.iter().cycle().skip(1)))
            .map(|(&debtor, &creditor)| ([debtor.min(creditor), debtor.max(creditor)], usize::from(debtor > creditor)))
            .collect();
        let has_fault = self.workload.faults.iter().any(|fault| {
            firms.contains(&fault.firm)
                && fault.time_ms < time_ms + FAULT_FREE_MS
                && time_ms < fault.time_ms + fault.duration_ms
        });
        (!has_fault && !edges.iter().any(|(pair, _)| used_pairs.contains(pair))).then_some((time_ms, edges))
    }
}

/// The firms of a trustline, and the debtor's end.
type CycleEdge = ([usize; 2], usize);
