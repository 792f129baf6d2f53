//! What makes a working day hard to clear: absent firms, better cycles that close late, and bank payments.

use std::collections::HashSet;

use anyhow::Context;
use rand::RngExt;
use rand::seq::index::sample;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::faults::build_outage;
use super::{DEBT_PER_LIVE_INVOICE, Generator, MEDIAN_DEBT, draw_log_normal, round_amount};
use crate::optimum::compute_cancelled_amounts;
use crate::workload::{Invoice, Trustline};

/// With `--off-share`, no invoice is sent within this share of the day of an absence of its firms.
const ABSENCE_MARGIN: f64 = 1.0 / 1200.0;
const MAX_ATTEMPT_COUNT: usize = 1000;
const MAX_LATE_CYCLE_HOP_COUNT: usize = 20;

impl Generator<'_> {
    /// Switches each firm that is no hub off for one interval, which may wrap around the end of the live period.
    /// Each live invoice moves to a time at which both of its firms are on, or is dropped.
    pub(super) fn add_absences(&mut self, off_share: f64) {
        let (day_ms, hubs) = (self.options.get_live_duration_ms(), self.workload.find_hubs());
        let [off_ms, margin_ms] = [off_share, ABSENCE_MARGIN].map(|share| (share * day_ms as f64) as u64);
        let random = &mut self.random;
        let draw_start = |firm| (!hubs.contains(&firm)).then(|| random.random_range(0..day_ms));
        let starts: Vec<_> = (0..self.options.firm_count).map(draw_start).collect();
        let is_on = |firm: usize, time_ms: u64| {
            starts[firm].is_none_or(|start| (time_ms + day_ms + margin_ms - start) % day_ms > off_ms + 2 * margin_ms)
        };
        self.workload.invoices.retain_mut(|invoice| {
            let (firms, Some(_)) = (self.workload.trustlines[invoice.trustline].firms, invoice.time_ms) else {
                return true;
            };
            let mut times_ms = (0..MAX_ATTEMPT_COUNT).map(|_| random.random_range(0..day_ms));
            invoice.time_ms = times_ms.find(|&time_ms| firms.iter().all(|&firm| is_on(firm, time_ms)));
            invoice.time_ms.is_some()
        });
        for (firm, start) in starts.iter().enumerate().filter_map(|(firm, start)| Some((firm, (*start)?))) {
            let periods = [start..day_ms.min(start + off_ms), 0..(start + off_ms).saturating_sub(day_ms)];
            let periods = periods.into_iter().filter(|period_ms| !period_ms.is_empty());
            self.workload.faults.extend(periods.map(|period_ms| build_outage(firm, period_ms)));
        }
    }

    /// Adds the pairs of `--late-cycles`: a triangle in the first half of a day, and a longer cycle through one of its
    /// edges that closes in the second half.
    pub(super) fn add_late_cycles(&mut self) -> anyhow::Result<()> {
        let mut used_pairs: HashSet<_> = self.workload.trustlines.iter().map(|trustline| trustline.firms).collect();
        for number in 0..usize::from(self.options.late_cycle_count) {
            let edges = (0..MAX_ATTEMPT_COUNT).find_map(|_| self.draw_late_cycle(&used_pairs));
            let edges =
                edges.with_context(|| format!("--late-cycles: too few pairs of firms are left for cycle {number}"))?;
            let day = self.workload.days[number % self.workload.days.len()];
            let tenth_ms = (day.closing_ms - day.opening_ms) / 10;
            let [early_ms, late_ms] = [0, 5]
                .map(|first| day.opening_ms + self.random.random_range(first * tenth_ms..=(first + 4) * tenth_ms));
            let amount = round_amount(MEDIAN_DEBT / DEBT_PER_LIVE_INVOICE * draw_log_normal(&mut self.random, 1.5));
            for (index, (debtor, creditor)) in edges.into_iter().enumerate() {
                let (firms, debtor_end) =
                    ([debtor.min(creditor), debtor.max(creditor)], usize::from(debtor > creditor));
                let (time_ms, trustline) = (if index < 3 { early_ms } else { late_ms }, self.workload.trustlines.len());
                let mut limits = [Amount::ZERO; 2];
                limits[debtor_end] = amount + amount;
                used_pairs.insert(firms);
                self.workload.trustlines.push(Trustline { firms, limits });
                let id = format!("LATE-{}", number + 1);
                self.workload
                    .invoices
                    .push(Invoice { id, ..Invoice::new(Some(time_ms), trustline, debtor_end, amount) });
            }
        }
        Ok(())
    }

    /// Returns the debtor and creditor of the triangle's edges, and then of the longer cycle's other edges.
    fn draw_late_cycle(&mut self, used_pairs: &HashSet<[usize; 2]>) -> Option<Vec<(usize, usize)>> {
        let hop_count = self.random.random_range(5..=MAX_LATE_CYCLE_HOP_COUNT);
        let firm_count = Some(self.options.firm_count).filter(|&count| count > hop_count)?;
        let mut ring = sample(&mut self.random, firm_count, hop_count + 1).into_vec();
        let third_firm = ring.pop()?;
        let ring_edges = (0..hop_count).map(|index| (ring[index], ring[(index + 1) % hop_count]));
        let edges: Vec<_> = [(ring[1], third_firm), (third_firm, ring[0])].into_iter().chain(ring_edges).collect();
        edges
            .iter()
            .all(|&(first, second)| !used_pairs.contains(&[first.min(second), first.max(second)]))
            .then_some(edges)
    }

    /// Makes the debtor of `share` of the trustlines pay the part of its backlog that optimal clearing of all invoices
    /// leaves. Other lifts may have cancelled that part, so the opposite limit makes room for the overpayment.
    pub(super) fn add_payments(&mut self, share: f64) {
        let workload = &mut self.workload;
        let (backlog_balances, balances) =
            (workload.compute_balances(workload.get_backlog()), workload.compute_balances(&workload.invoices));
        let cancelled_amounts = compute_cancelled_amounts(workload.firms.len(), &workload.list_debts(&balances));
        let indexes = (0..balances.len()).filter(|&index| balances[index] != Amount::ZERO);
        for (trustline, cancelled_amount) in indexes.zip(cancelled_amounts) {
            let (balance, backlog_balance) = (balances[trustline], backlog_balances[trustline]);
            let debtor_end = usize::from(balance < Amount::ZERO);
            let amount = (balance.abs() - cancelled_amount).min(if debtor_end == 0 {
                backlog_balance
            } else {
                -backlog_balance
            });
            if amount > Amount::ZERO && self.random.random_bool(share) {
                let day = workload.days[self.random.random_range(0..workload.days.len())];
                let time_ms = Some(self.random.random_range(day.opening_ms..=day.closing_ms));
                let (id, kind) = (format!("PAY-{}", trustline + 1), DocumentKind::Payment);
                workload.invoices.push(Invoice { id, kind, ..Invoice::new(time_ms, trustline, debtor_end, amount) });
                workload.trustlines[trustline].limits[1 - debtor_end] += amount;
            }
        }
    }
}
