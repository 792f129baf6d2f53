//! Synthetic workloads. The same options give the same workload on every host.

mod graph;

use std::collections::HashSet;

use anyhow::ensure;
use clap::ValueEnum;
use rand::distr::weighted::WeightedIndex;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use sinbrook_protocol::Amount;

use crate::optimum::{Debt, compute_cancelled_amounts};
use crate::workload::{Fault, FaultAction, Firm, Invoice, Trustline, Workload};
use graph::RING_LENGTH;

type Random = rand::rngs::Xoshiro256PlusPlus;

const DEFAULT_TRUSTLINES_PER_FIRM: f64 = 7.5;
const DEFAULT_BACKLOG_PER_FIRM: f64 = 50.0;
const DEFAULT_LIVE_SECONDS: u32 = 60;
const DEFAULT_FAULT_SECONDS: u32 = 30;
const MAX_FIRM_COUNT: usize = 1_000_000;
const MAX_ROW_COUNT: f64 = 50_000_000.0;
/// The median net debt of a trustline after the backlog, in minor units.
const MEDIAN_DEBT: f64 = 500_000.0;
const DEBT_SIGMA: f64 = 1.5;
/// The median ratio of a trustline's debt to one of its live invoices.
const DEBT_PER_LIVE_INVOICE: f64 = 8.0;
const BURST_INVOICE_COUNT: u64 = 100;
const BURST_DURATION_MS: u64 = 1000;
const BURST_INTERVAL_MS: usize = 10_000;

/// The structure of a debt graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Shape {
    /// Random pairs of firms
    Uniform,
    /// Power-law degrees; the largest hub trades with a quarter of the firms, at most 10,000
    Hubs,
    /// Hubs in six supply tiers, with 12% of the debts running backward
    Tiers,
    /// A grid of local trade with 2% long-distance trustlines
    Regions,
    /// Clusters of 250 firms joined by a few trustlines
    Bridges,
    /// Every loop has a multiple of 16 hops
    LongLoops,
    /// 40 acyclic layers with small cyclic cores at the top, middle and bottom
    Deep,
    /// The deep shape with 20 long backward debts
    DeepBackward,
    /// Long loops with a hub in every layer, and live invoices
    ProbeStorm,
    /// Every loop passes through one hub, and live invoices
    HubContention,
    /// Separate 12-hop loops with live invoices; in loop k, the firm at position k mod 12 pauses
    Ring,
}

/// The parameters of a synthetic workload.
#[derive(Clone, Debug, clap::Args)]
pub struct GenerateOptions {
    /// The structure of the debt graph
    pub shape: Shape,
    /// The number of firms
    #[arg(long = "firms", value_name = "N", default_value_t = 1000)]
    pub firm_count: usize,
    /// The random seed
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The number of trustlines divided by the number of firms
    #[arg(long, value_name = "N", default_value_t = DEFAULT_TRUSTLINES_PER_FIRM)]
    pub trustlines_per_firm: f64,
    /// The number of backlog invoices divided by the number of firms
    #[arg(long, value_name = "N", default_value_t = DEFAULT_BACKLOG_PER_FIRM)]
    pub backlog_per_firm: f64,
    /// Leave out of the backlog what optimal clearing would cancel, which gives the debts of a steady state
    #[arg(long = "cleared-backlog")]
    pub is_backlog_cleared: bool,
    /// Live invoices per second [default: 0; probe-storm and hub-contention: 150; ring: one per firm]
    #[arg(long, value_name = "RATE")]
    pub live_rate: Option<f64>,
    /// The period in which live invoices are sent and faults start
    #[arg(long, value_name = "SECONDS", default_value_t = DEFAULT_LIVE_SECONDS)]
    pub live_seconds: u32,
    /// The time from the switch to clearing until that period begins
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    pub live_delay_seconds: u16,
    /// The number of trustlines that get a burst of 100 live invoices in one second, every 10 seconds
    #[arg(long = "hot-trustlines", value_name = "N", default_value_t = 0)]
    pub hot_trustline_count: usize,
    /// The number of faults, each at a random time and another firm
    #[arg(long = "faults", value_name = "N", default_value_t = 0)]
    pub fault_count: usize,
    /// The actions that faults are drawn from
    #[arg(long, value_name = "LIST", value_delimiter = ',', default_value = "pause,kill,isolate,wipe")]
    pub fault_actions: Vec<FaultAction>,
    /// The longest duration of a random fault, and the duration of a pause in the ring shape
    #[arg(long, value_name = "SECONDS", default_value_t = DEFAULT_FAULT_SECONDS)]
    pub fault_seconds: u32,
}

impl GenerateOptions {
    /// Returns the default options for `shape`.
    pub fn new(shape: Shape, firm_count: usize, seed: u64) -> Self {
        Self {
            shape,
            firm_count,
            seed,
            trustlines_per_firm: DEFAULT_TRUSTLINES_PER_FIRM,
            backlog_per_firm: DEFAULT_BACKLOG_PER_FIRM,
            is_backlog_cleared: false,
            live_rate: None,
            live_seconds: DEFAULT_LIVE_SECONDS,
            live_delay_seconds: 0,
            hot_trustline_count: 0,
            fault_count: 0,
            fault_actions: FaultAction::value_variants().to_vec(),
            fault_seconds: DEFAULT_FAULT_SECONDS,
        }
    }

    fn get_live_rate(&self) -> f64 {
        self.live_rate.unwrap_or(match self.shape {
            Shape::ProbeStorm | Shape::HubContention => 150.0,
            Shape::Ring => self.firm_count as f64,
            _ => 0.0,
        })
    }

    fn validate(&self) -> anyhow::Result<()> {
        let min_firm_count = if self.shape == Shape::Ring { RING_LENGTH } else { 3 };
        ensure!(
            (min_firm_count..=MAX_FIRM_COUNT).contains(&self.firm_count),
            "--firms {} is not between {min_firm_count} and {MAX_FIRM_COUNT}",
            self.firm_count
        );
        ensure!((1..=86_400).contains(&self.live_seconds), "--live-seconds must be between 1 and 86400");
        ensure!((1..=86_400).contains(&self.fault_seconds), "--fault-seconds must be between 1 and 86400");
        ensure!(self.trustlines_per_firm >= 1.0, "--trustlines-per-firm must be at least 1");
        let (firm_count, seconds) = (self.firm_count as f64, f64::from(self.live_seconds));
        for (option, row_count) in [
            ("--trustlines-per-firm", self.trustlines_per_firm * firm_count),
            ("--backlog-per-firm", self.backlog_per_firm * firm_count),
            ("--live-rate", self.get_live_rate() * seconds),
            (
                "--hot-trustlines",
                self.hot_trustline_count as f64 * (seconds / 10.0).ceil() * BURST_INVOICE_COUNT as f64,
            ),
        ] {
            ensure!(
                (0.0..=MAX_ROW_COUNT).contains(&row_count),
                "{option} gives {row_count} rows, which is not between 0 and {MAX_ROW_COUNT}"
            );
        }
        Ok(())
    }
}

/// Generates a workload. Each limit covers all invoices of its direction, so none is refused whatever lifts do.
pub fn generate_workload(options: &GenerateOptions) -> anyhow::Result<Workload> {
    options.validate()?;
    let mut generator = Generator::new(options)?;
    generator.add_backlog();
    generator.add_live_invoices();
    generator.add_faults()?;

    let mut workload = generator.workload;
    workload.invoices.sort_by_key(|invoice| invoice.time_ms);
    workload.faults.sort_by_key(|fault| fault.time_ms);
    let delay_ms = 1000 * u64::from(options.live_delay_seconds);
    workload.faults.iter_mut().for_each(|fault| fault.time_ms += delay_ms);
    for (index, invoice) in workload.invoices.iter_mut().enumerate() {
        invoice.time_ms = invoice.time_ms.map(|time_ms| time_ms + delay_ms);
        invoice.id = format!("INV-{}", index + 1);
        workload.trustlines[invoice.trustline].limits[invoice.debtor_end] += invoice.amount;
    }
    Ok(workload)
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
}

impl<'a> Generator<'a> {
    fn new(options: &'a GenerateOptions) -> anyhow::Result<Self> {
        let mut random = Random::seed_from_u64(options.seed);
        let edge_count = (options.firm_count as f64 * options.trustlines_per_firm) as usize;
        // In the other shapes, a reversed debt would close loops that the shape excludes.
        let has_two_way_trade =
            matches!(options.shape, Shape::Uniform | Shape::Hubs | Shape::Tiers | Shape::Regions | Shape::Bridges);
        let firms =
            (0..options.firm_count).map(|index| Firm { id: format!("f{index}"), name: format!("Firm {index}") });
        let mut workload = Workload { firms: firms.collect(), ..Workload::default() };
        let mut trades = Vec::new();
        for (debtor, creditor) in graph::generate_edges(options.shape, options.firm_count, edge_count, &mut random) {
            let debtor_end = usize::from(debtor > creditor);
            let debt = MEDIAN_DEBT * draw_log_normal(&mut random, DEBT_SIGMA);
            let reverse_probability = if has_two_way_trade && random.random_bool(0.1) { 0.25 } else { 0.0 };
            trades.push(Trade { debtor_end, debt, reverse_probability });
            let mut limits = [Amount::ZERO; 2];
            limits[debtor_end] = round_amount(debt);
            workload.trustlines.push(Trustline { firms: [debtor.min(creditor), debtor.max(creditor)], limits });
        }
        let traffic = WeightedIndex::new(trades.iter().map(|_| draw_log_normal(&mut random, 1.0)))?;
        Ok(Self { options, random, workload, trades, traffic })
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

    fn add_live_invoices(&mut self) {
        let duration_ms = 1000 * u64::from(self.options.live_seconds);
        for _ in 0..(self.options.get_live_rate() * f64::from(self.options.live_seconds)) as usize {
            let (time_ms, trustline) = (self.random.random_range(0..duration_ms), self.random.sample(&self.traffic));
            self.add_live_invoice(time_ms, trustline, 1.0);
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
        self.workload.invoices.push(Invoice { time_ms, id: String::new(), trustline, debtor_end, amount });
    }

    fn add_faults(&mut self) -> anyhow::Result<()> {
        let options = self.options;
        let (period_ms, max_duration_ms) =
            (1000 * u64::from(options.live_seconds), 1000 * u64::from(options.fault_seconds));
        for ring in (0..options.firm_count / RING_LENGTH).filter(|_| options.shape == Shape::Ring) {
            let (time_ms, firm) = (self.random.random_range(0..period_ms / 4), ring * RING_LENGTH + ring % RING_LENGTH);
            self.workload.faults.push(Fault {
                time_ms,
                action: FaultAction::Pause,
                firm,
                duration_ms: max_duration_ms,
            });
        }
        ensure!(options.fault_count <= options.firm_count, "--faults must not exceed --firms");
        let trustlines_by_firm = self.workload.list_trustlines_by_firm();
        let mut firms: Vec<_> = (0..options.firm_count).collect();
        firms.shuffle(&mut self.random);
        let mut wiped_trustlines = HashSet::new();
        for firm in firms.into_iter().take(options.fault_count) {
            let mut action = *options.fault_actions.choose(&mut self.random).unwrap_or(&FaultAction::Kill);
            // Only a backup restores a trustline that both ends have lost.
            if action == FaultAction::Wipe {
                if trustlines_by_firm[firm].iter().any(|trustline| wiped_trustlines.contains(trustline)) {
                    action = FaultAction::Kill;
                } else {
                    wiped_trustlines.extend(trustlines_by_firm[firm].iter().copied());
                }
            }
            let (time_ms, duration_ms) =
                (self.random.random_range(0..period_ms), self.random.random_range(100..=max_duration_ms));
            self.workload.faults.push(Fault { time_ms, action, firm, duration_ms });
        }
        Ok(())
    }
}

/// Draws a log-normal value with median 1, by the Box-Muller transform.
fn draw_log_normal(random: &mut Random, sigma: f64) -> f64 {
    let radius = (-2.0 * (1.0 - random.random::<f64>()).ln()).sqrt();
    (sigma * radius * (std::f64::consts::TAU * random.random::<f64>()).cos()).exp()
}

fn round_amount(minor_units: f64) -> Amount {
    Amount((minor_units.round() as i64).max(1))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::compute_total_debt;

    #[test]
    fn every_shape_is_deterministic_at_small_sizes() {
        for (&shape, firm_count) in
            Shape::value_variants().iter().flat_map(|shape| (3..40).map(move |count| (shape, count)))
        {
            let options =
                GenerateOptions { live_seconds: 1, fault_count: 2, ..GenerateOptions::new(shape, firm_count, 7) };
            if shape != Shape::Ring || firm_count >= RING_LENGTH {
                assert_eq!(generate_workload(&options).unwrap(), generate_workload(&options).unwrap());
            }
        }
    }

    #[test]
    fn hubs_have_the_documented_sizes() {
        let workload = generate_workload(&GenerateOptions::new(Shape::Hubs, 2000, 1)).unwrap();
        assert_eq!((workload.trustlines.len(), workload.get_backlog().len()), (15_000, 100_000));
        assert_eq!(workload.list_trustlines_by_firm().iter().map(Vec::len).max(), Some(500));
    }

    #[test]
    fn a_steady_state_starts_without_cycles_and_delays_live_invoices() {
        let options = GenerateOptions {
            is_backlog_cleared: true,
            live_rate: Some(10.0),
            live_delay_seconds: 100,
            ..GenerateOptions::new(Shape::Uniform, 200, 1)
        };
        let workload = generate_workload(&options).unwrap();
        let balances = workload.compute_balances(workload.get_backlog());
        assert!(compute_total_debt(&balances) > Amount(100_000_000));
        assert_eq!(workload.compute_optimum(&balances), Amount::ZERO);
        assert!(workload.get_live_invoices()[0].time_ms >= Some(100_000));
    }

    #[test]
    fn deep_shape_is_almost_acyclic() {
        let workload = generate_workload(&GenerateOptions::new(Shape::Deep, 2000, 1)).unwrap();
        let balances = workload.compute_balances(&workload.invoices);
        let share = workload.compute_optimum(&balances).0 as f64 / compute_total_debt(&balances).0 as f64;
        assert!(0.0 < share && share < 0.01, "{share}");
    }
}
