//! The parameters of a synthetic workload.

use std::fmt::Display;
use std::ops::RangeInclusive;

use anyhow::ensure;
use clap::{Args, Command, FromArgMatches, ValueEnum};
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::MAX_HOP_COUNT;

use super::BURST_INVOICE_COUNT;
use super::economies::MIN_ECONOMY_FIRM_COUNT;
use super::graph::RING_LENGTH;
use crate::workload::FaultAction;

const MAX_FIRM_COUNT: usize = 1_000_000;
const MAX_ROW_COUNT: f64 = 50_000_000.0;
/// The length of the longest loop that a lift can cancel.
const MAX_RING_HOP_COUNT: usize = MAX_HOP_COUNT as usize;
const DAY_SECONDS: u32 = 86_400;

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
    /// Firms on a plane that trade only with nearby firms; most debts follow vortices, so loops are long
    Spatial,
    /// Separate loops of --ring-hops firms, and no other trustline
    BareRings,
    /// Towns in a tree of long chains; small debts run upstream, and one large debt for each town runs downstream
    Rivers,
    /// Rivers with a deeper tree, no small debt downstream, and junctions only at the ends
    #[value(alias = "narrow_rivers")]
    NarrowRivers,
    /// Groups pool their debts up one tree and fund their members down another; the leaves trade with each other
    Treasuries,
    /// Debts follow one long ranking, except in a few small rings
    Hierarchy,
    /// Eight rings of 9 to 23 layers; each owes the next
    Sectors,
    /// Chains of 10 to 40 large debts between junctions, and small debts between random firms
    Chains,
    /// Rings of six markets, each of which is such a ring again, with its own price level
    NestedMarkets,
}

impl Shape {
    pub(super) fn get_min_firm_count(self) -> usize {
        match self {
            Self::Ring => RING_LENGTH,
            _ if self.has_own_amounts() => MIN_ECONOMY_FIRM_COUNT,
            _ => 3,
        }
    }

    fn has_own_amounts(self) -> bool {
        use Shape::*;
        matches!(self, Rivers | NarrowRivers | Treasuries | Hierarchy | Sectors | Chains | NestedMarkets)
    }
}

/// The parameters of a synthetic workload.
#[derive(Clone, Debug, Args)]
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
    #[arg(long, value_name = "N", default_value_t = 7.5)]
    pub trustlines_per_firm: f64,
    /// The most trustlines of a hub, in the shapes that have hubs
    #[arg(long = "max-hub-trustlines", value_name = "N", default_value_t = 10_000)]
    pub max_hub_degree: usize,
    /// In the spatial shape, a firm's partners are drawn from this many nearest firms
    #[arg(long, value_name = "N", default_value_t = 30)]
    pub neighbour_count: usize,
    /// In the spatial shape, the number of vortices along each side of the plane
    #[arg(long, value_name = "N", default_value_t = 2)]
    pub vortex_count: u16,
    /// In the spatial shape, the share of debts that run against their vortex
    #[arg(long, value_name = "SHARE", default_value_t = 0.03)]
    pub reverse_fraction: f64,
    /// In the bare-rings shape, the length of each loop, or --firms if that is less
    #[arg(long = "ring-hops", value_name = "N", default_value_t = MAX_RING_HOP_COUNT)]
    pub ring_hop_count: usize,
    /// The sigma of the log-normal debts [default: 1.5; spatial and bare-rings: 0.5]
    #[arg(long, value_name = "SIGMA")]
    pub debt_sigma: Option<f64>,
    /// Scale the amounts of each trustline with the sizes of its two firms, from cents to millions
    #[arg(long = "amounts-by-size")]
    pub are_amounts_by_size: bool,
    /// Make limits bind: each covers the backlog and only this share of the live invoices, but at least the largest
    #[arg(long, value_name = "SHARE")]
    pub limit_share: Option<f64>,
    /// The number of backlog invoices divided by the number of firms
    #[arg(long, value_name = "N", default_value_t = 50.0)]
    pub backlog_per_firm: f64,
    /// Leave out of the backlog what optimal clearing would cancel, which gives the debts of a steady state
    #[arg(long = "cleared-backlog")]
    pub is_backlog_cleared: bool,
    /// Live invoices per second [default: 0; probe-storm and hub-contention: 150; ring: one per firm]
    #[arg(long, value_name = "RATE")]
    pub live_rate: Option<f64>,
    /// The period in which live invoices are sent and faults start
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    pub live_seconds: u32,
    /// The time from the switch to clearing until that period begins
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    pub live_delay_seconds: u16,
    /// The number of trustlines that get a burst of 100 live invoices in one second, every 10 seconds
    #[arg(long = "hot-trustlines", value_name = "N", default_value_t = 0)]
    pub hot_trustline_count: usize,
    /// Give the live period a daily rhythm with days of this length, from 09:00; half of the small firms are off at night
    #[arg(long, value_name = "SECONDS")]
    pub day_seconds: Option<u32>,
    /// With --day-seconds, the share of the firms that are off at night which are also off for an hour at lunch
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, requires = "day_seconds")]
    pub lunch_share: f64,
    /// Switch each firm that is no hub off for this share of the live period, and send invoices while both firms are on
    #[arg(long, value_name = "SHARE", conflicts_with = "day_seconds")]
    pub off_share: Option<f64>,
    /// The sigma of the log-normal traffic of a trustline
    #[arg(long, value_name = "SIGMA", default_value_t = 1.0)]
    pub traffic_sigma: f64,
    /// The number of triangles that share an edge with a cycle of 5 to 20 firms, which closes later in the day
    #[arg(long = "late-cycles", value_name = "N", default_value_t = 0)]
    pub late_cycle_count: u16,
    /// The share of the trustlines whose debtor pays by bank what optimal clearing would leave of its backlog
    #[arg(long, value_name = "SHARE")]
    pub payment_share: Option<f64>,
    /// The number of cycles of 3 to 8 firms that appear in the live period, on trustlines without other invoices
    #[arg(long = "new-cycles", value_name = "N", default_value_t = 0)]
    pub new_cycle_count: u16,
    /// The amount of each invoice of a new cycle
    #[arg(long, value_name = "AMOUNT", default_value = "500.00")]
    pub new_cycle_amount: Amount,
    /// Keep each node down from the switch to clearing until a random time within this period
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    pub start_seconds: u16,
    /// The number of times that a random node is killed; it is back by the end of the live period
    #[arg(long = "outages", value_name = "N", default_value_t = 0)]
    pub outage_count: usize,
    /// The number of further outages in which a group of firms that are no hubs leaves and returns together
    #[arg(long = "group-outages", value_name = "N", default_value_t = 0)]
    pub group_outage_count: usize,
    /// The share of those firms in each group
    #[arg(long, value_name = "SHARE", default_value_t = 0.05)]
    pub group_share: f64,
    /// The longest duration of an outage
    #[arg(long, value_name = "SECONDS", default_value_t = 1800)]
    pub outage_seconds: u32,
    /// The number of faults, each at a random time and another firm
    #[arg(long = "faults", value_name = "N", default_value_t = 0)]
    pub fault_count: usize,
    /// The actions that faults are drawn from
    #[arg(long, value_name = "LIST", value_delimiter = ',', default_value = "pause,kill,isolate,wipe")]
    pub fault_actions: Vec<FaultAction>,
    /// The longest duration of a random fault, and the duration of a pause in the ring shape
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    pub fault_seconds: u32,
}

impl GenerateOptions {
    /// Returns the default options for `shape`.
    pub fn new(shape: Shape, firm_count: usize, seed: u64) -> Self {
        let matches = Self::augment_args(Command::new("generate")).get_matches_from(["generate", "uniform"]);
        Self { shape, firm_count, seed, ..Self::from_arg_matches(&matches).expect("every other option has a default") }
    }

    pub(super) fn get_debt_sigma(&self) -> f64 {
        self.debt_sigma.unwrap_or(if matches!(self.shape, Shape::Spatial | Shape::BareRings) { 0.5 } else { 1.5 })
    }

    pub(super) fn get_live_duration_ms(&self) -> u64 {
        1000 * u64::from(self.live_seconds)
    }

    pub(super) fn get_live_rate(&self) -> f64 {
        self.live_rate.unwrap_or(match self.shape {
            Shape::ProbeStorm | Shape::HubContention => 150.0,
            Shape::Ring => self.firm_count as f64,
            _ => 0.0,
        })
    }

    pub(super) fn validate(&self) -> anyhow::Result<()> {
        ensure!(
            !self.shape.has_own_amounts() || (self.debt_sigma.is_none() && !self.are_amounts_by_size),
            "this shape determines its amounts, so --debt-sigma and --amounts-by-size do not apply"
        );
        check_range("--firms", self.firm_count, self.shape.get_min_firm_count()..=MAX_FIRM_COUNT)?;
        check_range("--neighbour-count", self.neighbour_count, 1..=100)?;
        check_range("--vortex-count", self.vortex_count, 1..=1000)?;
        check_range("--reverse-fraction", self.reverse_fraction, 0.0..=1.0)?;
        check_range("--ring-hops", self.ring_hop_count, 3..=MAX_RING_HOP_COUNT)?;
        check_range("--debt-sigma", self.get_debt_sigma(), 0.0..=3.0)?;
        check_range("--limit-share", self.limit_share.unwrap_or(1.0), 0.0..=1.0)?;
        check_range("--lunch-share", self.lunch_share, 0.0..=1.0)?;
        check_range("--off-share", self.off_share.unwrap_or(0.0), 0.0..=0.9)?;
        check_range("--traffic-sigma", self.traffic_sigma, 0.0..=3.0)?;
        check_range("--payment-share", self.payment_share.unwrap_or(0.0), 0.0..=1.0)?;
        check_range("--live-seconds", self.live_seconds, 1..=7 * DAY_SECONDS)?;
        check_range("--day-seconds", self.day_seconds.unwrap_or(DAY_SECONDS), 1..=DAY_SECONDS)?;
        check_range("--new-cycle-amount", self.new_cycle_amount, Amount(1)..=Amount(100_000_000_000))?;
        check_range("--outage-seconds", self.outage_seconds, 1..=DAY_SECONDS)?;
        check_range("--group-share", self.group_share, 0.0..=1.0)?;
        check_range("--faults", self.fault_count, 0..=self.firm_count)?;
        check_range("--fault-seconds", self.fault_seconds, 1..=DAY_SECONDS)?;
        ensure!(self.trustlines_per_firm >= 1.0, "--trustlines-per-firm must be at least 1");
        let (firm_count, seconds) = (self.firm_count as f64, f64::from(self.live_seconds));
        for (option, row_count) in [
            ("--trustlines-per-firm", self.trustlines_per_firm * firm_count),
            ("--backlog-per-firm", self.backlog_per_firm * firm_count),
            ("--outages", self.outage_count as f64),
            ("--group-outages", self.group_outage_count as f64 * (self.group_share * firm_count).max(1.0)),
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

fn check_range<T: PartialOrd + Display>(option: &str, value: T, range: RangeInclusive<T>) -> anyhow::Result<()> {
    ensure!(range.contains(&value), "{option} {value} is not between {} and {}", range.start(), range.end());
    Ok(())
}
