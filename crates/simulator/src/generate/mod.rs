//! Synthetic workloads. The same options give the same workload on every host.

mod calendar;
mod cycles;
mod economies;
mod faults;
mod graph;
mod options;
mod shapes;
#[cfg(test)]
mod tests;
mod working_day;

use calendar::Calendar;
pub use options::{GenerateOptions, Shape};
use rand::distr::weighted::WeightedIndex;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use sinbrook_protocol::Amount;

use crate::optimum::{Debt, compute_cancelled_amounts};
use crate::workload::{Day, Firm, Invoice, Trustline, Workload};

type Random = rand::rngs::Xoshiro256PlusPlus;

/// The median net debt of a trustline after the backlog, in minor units.
const MEDIAN_DEBT: f64 = 500_000.0;
/// With `--amounts-by-size`, the median net debt between two firms of size 1, in minor units.
const UNIT_SIZE_DEBT: f64 = 20_000.0;
/// The sigma of a firm's size for a given number of trustlines.
const SIZE_SIGMA: f64 = 1.5;
/// A debt grows with this power of the size of each of its firms.
const SIZE_EXPONENT: f64 = 0.75;
/// The median ratio of a trustline's debt to one of its live invoices.
const DEBT_PER_LIVE_INVOICE: f64 = 8.0;
const BURST_INVOICE_COUNT: u64 = 100;
const BURST_DURATION_MS: u64 = 1000;
const BURST_INTERVAL_MS: usize = 10_000;

/// Generates a workload. Without `limit_share`, no invoice exceeds its limit, whatever lifts do.
pub fn generate_workload(options: &GenerateOptions) -> anyhow::Result<Workload> {
    options.validate()?;
    let mut generator = Generator::new(options)?;
    generator.add_backlog();
    generator.add_live_invoices();
    generator.add_faults();
    generator.add_outages();
    options.off_share.into_iter().for_each(|share| generator.add_absences(share));
    generator.add_days();

    let (workload, delay_ms) = (&mut generator.workload, 1000 * u64::from(options.live_delay_seconds));
    workload.invoices.sort_by_key(|invoice| invoice.time_ms);
    workload.faults.iter_mut().for_each(|fault| fault.time_ms += delay_ms);
    for (index, invoice) in workload.invoices.iter_mut().enumerate() {
        invoice.time_ms = invoice.time_ms.map(|time_ms| time_ms + delay_ms);
        invoice.id = format!("INV-{}", index + 1);
    }
    set_limits(workload, options.limit_share);
    generator.add_staggered_starts();
    generator.add_new_cycles(delay_ms)?;
    generator.add_late_cycles()?;
    options.payment_share.into_iter().for_each(|share| generator.add_payments(share));
    generator.workload.sort_by_time();
    Ok(generator.workload)
}

/// Adds all invoices to their limits, or with `limit_share` replaces each limit by one that binds.
fn set_limits(workload: &mut Workload, limit_share: Option<f64>) {
    let mut sums = vec![[[Amount::ZERO; 3]; 2]; workload.trustlines.len()];
    for invoice in &workload.invoices {
        let [backlog_sum, live_sum, live_max] = &mut sums[invoice.trustline][invoice.debtor_end];
        match invoice.time_ms {
            None => *backlog_sum += invoice.amount,
            Some(_) => (*live_sum, *live_max) = (*live_sum + invoice.amount, invoice.amount.max(*live_max)),
        }
    }
    let limits = workload.trustlines.iter_mut().flat_map(|trustline| &mut trustline.limits);
    for (limit, [backlog_sum, live_sum, live_max]) in limits.zip(sums.into_iter().flatten()) {
        let compute_share = |share: f64| live_max.max(Amount((share * live_sum.0 as f64) as i64));
        *limit = backlog_sum + limit_share.map_or(*limit + live_sum, compute_share);
    }
}

/// The trade on one trustline.
struct Trade {
    /// The end that is the net debtor.
    debtor_end: usize,
    /// The net debt after a backlog that is not cleared, in minor units.
    debt: f64,
    /// The probability that an invoice runs against the net debt.
    reverse_probability: f64,
}

struct Generator<'a> {
    options: &'a GenerateOptions,
    random: Random,
    workload: Workload,
    trades: Vec<Trade>,
    /// Draws a trustline in proportion to its traffic.
    traffic: WeightedIndex<f64>,
    calendar: Option<Calendar>,
}

impl<'a> Generator<'a> {
    fn new(options: &'a GenerateOptions) -> anyhow::Result<Self> {
        let mut random = Random::seed_from_u64(options.seed);
        // In the other shapes, a reversed debt would close loops that the shape excludes.
        let has_two_way_trade =
            matches!(options.shape, Shape::Uniform | Shape::Hubs | Shape::Tiers | Shape::Regions | Shape::Bridges);
        let firms =
            (0..options.firm_count).map(|index| Firm { id: format!("f{index}"), name: format!("Firm {index}") });
        let mut workload = Workload { firms: firms.collect(), ..Workload::default() };
        let mut trades = Vec::new();
        let (edges, debts) = shapes::generate_edges(options, &mut random);
        let scales = options.are_amounts_by_size.then(|| draw_size_scales(options.firm_count, &edges, &mut random));
        for (debtor, creditor) in edges {
            let debtor_end = usize::from(debtor > creditor);
            let median =
                scales.as_ref().map_or(MEDIAN_DEBT, |scales| UNIT_SIZE_DEBT * scales[debtor] * scales[creditor]);
            let draw_debt = || median * draw_log_normal(&mut random, options.get_debt_sigma());
            let debt = debts.get(&(debtor, creditor)).copied().unwrap_or_else(draw_debt);
            let reverse_probability = if has_two_way_trade && random.random_bool(0.1) { 0.25 } else { 0.0 };
            trades.push(Trade { debtor_end, debt, reverse_probability });
            let mut limits = [Amount::ZERO; 2];
            limits[debtor_end] = round_amount(debt);
            workload.trustlines.push(Trustline { firms: [debtor.min(creditor), debtor.max(creditor)], limits });
        }
        let traffic = WeightedIndex::new(trades.iter().map(|_| draw_log_normal(&mut random, options.traffic_sigma)))?;
        let calendar = (options.day_seconds).map(|seconds| {
            Calendar::new(
                &workload,
                1000 * u64::from(seconds),
                options.get_live_duration_ms(),
                options.lunch_share,
                &mut random,
            )
        });
        Ok(Self { options, random, workload, trades, traffic, calendar })
    }

    /// Returns the net debt of each trustline after the backlog.
    fn list_backlog_debts(&self) -> Vec<f64> {
        if !self.options.is_backlog_cleared {
            return self.trades.iter().map(|trade| trade.debt).collect();
        }
        let debts: Vec<_> = (self.workload.trustlines.iter().zip(&self.trades))
            .map(|(Trustline { firms, .. }, &Trade { debtor_end, debt, .. })| Debt {
                debtor: firms[debtor_end],
                creditor: firms[1 - debtor_end],
                amount: round_amount(debt),
            })
            .collect();
        let cancelled_amounts = compute_cancelled_amounts(self.options.firm_count, &debts);
        debts.iter().zip(cancelled_amounts).map(|(debt, cancelled)| (debt.amount - cancelled).0 as f64).collect()
    }

    /// Gives each trustline one invoice if there are enough, and the rest by traffic. They add up to its debt.
    fn add_backlog(&mut self) {
        let invoice_count = (self.options.firm_count as f64 * self.options.backlog_per_firm) as usize;
        let mut invoice_counts: Vec<_> =
            (0..self.trades.len()).map(|index| usize::from(index < invoice_count)).collect();
        invoice_counts.shuffle(&mut self.random);
        (self.trades.len()..invoice_count).for_each(|_| invoice_counts[self.random.sample(&self.traffic)] += 1);
        let backlogs = invoice_counts.into_iter().zip(self.list_backlog_debts()).enumerate();
        for (trustline, (count, debt)) in backlogs.filter(|&(_, (_, debt))| debt > 0.0) {
            let reverse_probability = self.trades[trustline].reverse_probability;
            let weights: Vec<_> = (0..count).map(|_| draw_log_normal(&mut self.random, 1.0)).collect();
            let scale = debt / weights.iter().sum::<f64>();
            let mut first_amount = debt;
            for weight in weights.iter().skip(1) {
                let is_reversed = self.random.random_bool(reverse_probability);
                first_amount += if is_reversed { weight * scale } else { -weight * scale };
                self.add_invoice(None, trustline, is_reversed, weight * scale);
            }
            if count > 0 {
                self.add_invoice(None, trustline, false, first_amount);
            }
        }
        self.workload.invoices.shuffle(&mut self.random);
    }

    /// Adds the days of `--day-seconds`, or with another option of a working day the live period as one day.
    fn add_days(&mut self) {
        let options = self.options;
        let is_one_day = options.off_share.is_some() || options.payment_share.is_some() || options.late_cycle_count > 0;
        let only_day = is_one_day.then_some(0..options.get_live_duration_ms());
        let periods: Vec<_> = self.calendar.as_ref().map_or(only_day.into_iter().collect(), Calendar::list_days);
        let delay_ms = 1000 * u64::from(options.live_delay_seconds);
        let build_day = |period: std::ops::Range<u64>| Day {
            opening_ms: delay_ms + period.start,
            closing_ms: delay_ms + period.end,
        };
        self.workload.days = periods.into_iter().map(build_day).collect();
    }

    fn add_live_invoices(&mut self) {
        let duration_ms = self.options.get_live_duration_ms();
        for _ in 0..(self.options.get_live_rate() * f64::from(self.options.live_seconds)) as usize {
            let (time_ms, trustline) = (self.random.random_range(0..duration_ms), self.random.sample(&self.traffic));
            self.add_live_invoice(time_ms, trustline, 1.0);
            if let (Some(calendar), Some(invoice)) = (&self.calendar, self.workload.invoices.last_mut()) {
                let creditor = self.workload.trustlines[trustline].firms[1 - invoice.debtor_end];
                invoice.time_ms = Some(calendar.draw_send_time(creditor, &mut self.random));
            }
        }
        for _ in 0..self.options.hot_trustline_count {
            let trustline = self.random.sample(&self.traffic);
            let first_ms = self.random.random_range(0..=duration_ms.min(BURST_INTERVAL_MS as u64) - BURST_DURATION_MS);
            for start_ms in (first_ms..=duration_ms - BURST_DURATION_MS).step_by(BURST_INTERVAL_MS) {
                for _ in 0..BURST_INVOICE_COUNT {
                    let time_ms = start_ms + self.random.random_range(0..BURST_DURATION_MS);
                    self.add_live_invoice(time_ms, trustline, 0.1);
                }
            }
        }
    }

    fn add_live_invoice(&mut self, time_ms: u64, trustline: usize, scale: f64) {
        let trade = &self.trades[trustline];
        let amount = scale * trade.debt / DEBT_PER_LIVE_INVOICE * draw_log_normal(&mut self.random, 1.0);
        let is_reversed = self.random.random_bool(trade.reverse_probability);
        self.add_invoice(Some(time_ms), trustline, is_reversed, amount);
    }

    fn add_invoice(&mut self, time_ms: Option<u64>, trustline: usize, is_reversed: bool, amount: f64) {
        let debtor_end = self.trades[trustline].debtor_end ^ usize::from(is_reversed);
        let amount = round_amount(amount);
        self.workload.invoices.push(Invoice::new(time_ms, trustline, debtor_end, amount));
    }
}

/// Returns the factor by which each firm's size scales its debts. The size is log-normal around the relative degree.
fn draw_size_scales(firm_count: usize, edges: &[graph::Edge], random: &mut Random) -> Vec<f64> {
    let mut degrees = vec![0.0; firm_count];
    edges.iter().flat_map(|&(debtor, creditor)| [debtor, creditor]).for_each(|firm| degrees[firm] += 1.0);
    let mean_degree = 2.0 * edges.len() as f64 / firm_count as f64;
    degrees
        .iter()
        .map(|degree| (degree / mean_degree * draw_log_normal(random, SIZE_SIGMA)).powf(SIZE_EXPONENT))
        .collect()
}

/// Draws a log-normal value with median 1, by the Box-Muller transform.
fn draw_log_normal(random: &mut Random, sigma: f64) -> f64 {
    let radius = (-2.0 * (1.0 - random.random::<f64>()).ln()).sqrt();
    (sigma * radius * (std::f64::consts::TAU * random.random::<f64>()).cos()).exp()
}

fn round_amount(minor_units: f64) -> Amount {
    Amount((minor_units.round() as i64).max(1))
}
