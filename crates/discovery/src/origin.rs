//! When a node starts a search, and with which floor and budget.
//!
//! Each hop of a lift costs the same whatever its amount, so the network should lift its widest loops first. No node
//! knows which those are. Instead each keeps a *threshold* that halves at a fixed rate and follows the floors of the
//! probes that pass, and searches at a rate that grows with the square of its capacity over that threshold.
//! `journal/search.md` has the measurements behind the constants.

use std::f64::consts::LN_2;

use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;
use sinbrook_ledger::Amount;

use super::edges::Edges;
use super::message::{DEEP_BRANCH_BUDGET, MAX_BUDGET, Probe, SearchTerms};

/// The ticks in which the threshold halves. About five halvings clear 90% of a backlog.
const THRESHOLD_HALF_LIFE: f64 = 100.0;
/// After this many halvings only small amounts are left. On slow links they would take many minutes at that half-life.
const BULK_HALVINGS: f64 = 7.0;
const TAIL_HALF_LIFE: f64 = 25.0;
/// The halvings by which the threshold starts below newly available plan.
const THRESHOLD_OFFSET: f64 = 1.5;
/// How far one probe moves the threshold toward its floor.
const PROBE_WEIGHT: f64 = 0.2;
/// A probe counts as this many halvings above its floor, divided by its search's budget. So frequent searches hold the
/// threshold up, which limits their rate.
const PROBE_BIAS: f64 = 30.0;
/// A node whose capacity is this many halvings above its threshold searches once in each half-life.
const BASE_HEADROOM: f64 = 5.0;
/// The search rate grows with this power of the capacity over the threshold.
const RATE_EXPONENT: f64 = 2.0;
/// Keeps the rate finite after a long time without an update.
const MAX_EXPONENT: f64 = 20.0;
/// The search rate stops growing when the capacity is this many halvings above the threshold.
const MAX_HEADROOM: f64 = 5.5;
/// How far one claim moves the learned budget and loop length toward its own.
const CLAIM_WEIGHT: f64 = 0.3;
/// The budget before a node has seen a claim, and the least that it learns.
const INITIAL_BUDGET: f64 = 256.0;
const MIN_BUDGET: f64 = 32.0;
/// A branch gets a budget of at least the learned loop length less this, so that trees are deep enough to close a loop.
const BRANCH_BUDGET_OFFSET: f64 = 16.0;
/// The factor by which the branch budget grows after a failure.
const BRANCH_BUDGET_GROWTH: f64 = 2.0;
/// The doublings of the budget after a failure.
const BUDGET_GROWTH: f64 = 0.5;
const MIN_BRANCH_BUDGET: f64 = 6.0;
/// The ticks after which a search without a lift has failed. Each consecutive failure adds a longer pause.
const SEARCH_TIMEOUT: f64 = 80.0;
const MAX_BACKOFF_DOUBLINGS: f64 = 6.0;
/// After this many consecutive failures, at least the last with the lowest floor, a node waits for its plan to change.
const MAX_FAILURES: u32 = 10;
/// Where a probe has come this far and has only one way on, concurrent claims would block each other.
const LONG_PATH_HOPS: u8 = 32;

/// The schedule of a node's own searches.
#[derive(Debug)]
pub struct Origin {
    /// The tick of the last update.
    tick: f64,
    /// The binary logarithm of the threshold in minor units. Below zero it still raises the search rate.
    log_threshold: f64,
    /// `log_threshold` when new plan last raised it.
    log_start: f64,
    pub has_slow_links: bool,
    /// The binary logarithm of the budget that recent loops through this node needed.
    log_budget: f64,
    /// The mean length of those loops.
    hop_count: f64,
    /// The next search starts when the integral of the search rate has used this up.
    credit: f64,
    /// Searches per tick.
    rate: f64,
    /// No search starts before this tick.
    resume_tick: f64,
    /// The searches since the last progress. A search counts as failed until it starts a lift.
    failure_count: u32,
    /// The highest id of the searches that have passed on a long chain, and the tick until which it preempts lower ids.
    competing_search: (u64, f64),
    /// The node stops searching until its plan changes or a loop is found.
    is_exhausted: bool,
}

fn get_log(amount: Amount) -> f64 {
    (amount.0 as f64).log2()
}

/// Draws from the exponential distribution with mean 1.
pub fn draw_exponential(random: &mut Xoshiro256PlusPlus) -> f64 {
    -(1.0 - random.random::<f64>()).ln()
}

impl Origin {
    pub fn new(random: &mut Xoshiro256PlusPlus) -> Self {
        Self {
            tick: 0.0,
            log_threshold: 0.0,
            log_start: 0.0,
            has_slow_links: false,
            log_budget: INITIAL_BUDGET.log2(),
            hop_count: 0.0,
            credit: draw_exponential(random),
            rate: 0.0,
            resume_tick: 0.0,
            failure_count: 0,
            competing_search: (0, 0.0),
            is_exhausted: false,
        }
    }

    /// Lowers the threshold and uses up credit for the ticks that have passed.
    pub fn set_tick(&mut self, tick: f64) {
        let (halvings, rate_growth) = ((tick - self.tick) / self.get_half_life(), self.get_rate_growth());
        let active_ticks = (tick - self.tick.max(self.resume_tick)).max(0.0);
        self.credit -= self.rate * (active_ticks * rate_growth).min(MAX_EXPONENT).exp_m1() / rate_growth;
        self.rate *= (RATE_EXPONENT * halvings).min(MAX_EXPONENT).exp2();
        self.log_threshold = (self.log_threshold - halvings).max(-MAX_HEADROOM);
        self.tick = tick;
    }

    /// Follows the first probe of a search. Returns `false` if another search preempts it on a long chain.
    pub fn handle_probe(&mut self, edges: &Edges, probe: &Probe) -> bool {
        let target = get_log(probe.terms.floor) + PROBE_BIAS / f64::from(probe.terms.budget).max(MIN_BUDGET);
        self.log_threshold += (target - self.log_threshold).clamp(-2.0, 2.0) * PROBE_WEIGHT;
        if probe.hop_count < LONG_PATH_HOPS || !edges.is_chain() {
            return true;
        }
        let has_priority = !self.is_preempted(probe.terms.search_id);
        if has_priority {
            self.competing_search = (probe.terms.search_id, self.tick + 2.0 * f64::from(probe.hop_count));
            self.delay_search(4.0 * f64::from(probe.hop_count));
            // The search counts as this node's own, so that all nodes on too long a cycle stop together.
            self.count_attempt(probe.terms.floor);
        }
        has_priority
    }

    /// Learns from a claim that passes this node.
    pub fn handle_claim(&mut self, needed_budget: u16, hop_count: u8) {
        let log_budget = f64::from(needed_budget).clamp(MIN_BUDGET, MAX_BUDGET.into()).log2();
        self.log_budget += (log_budget - self.log_budget) * CLAIM_WEIGHT;
        self.hop_count += (f64::from(hop_count) - self.hop_count) * CLAIM_WEIGHT;
        self.is_exhausted = false;
    }

    /// Returns whether this node claims a loop that its search `search_id` found, and if so waits for that claim.
    pub fn accept_match(&mut self, search_id: u64, hop_count: u8) -> bool {
        let is_accepted = !self.is_preempted(search_id);
        if is_accepted {
            self.delay_search(1.5 * f64::from(hop_count));
            self.is_exhausted = false;
        }
        is_accepted
    }

    /// Ends the backoff after a search of this node has started a lift.
    pub fn handle_lift(&mut self) {
        (self.failure_count, self.resume_tick, self.is_exhausted) = (0, self.tick, false);
    }

    /// Returns the terms of a search that is due.
    pub fn poll_search(&mut self, edges: &mut Edges, random: &mut Xoshiro256PlusPlus) -> Option<SearchTerms> {
        let width = edges.get_width();
        if let Some(growth) = edges.take_growth() {
            let log_start = get_log(growth.min(width)) - THRESHOLD_OFFSET;
            if log_start > self.log_threshold {
                (self.log_threshold, self.log_start) = (log_start, log_start);
            }
            self.is_exhausted = false;
            if growth + growth >= width {
                self.resume_tick = self.resume_tick.min(self.tick + SEARCH_TIMEOUT);
                self.failure_count = 0;
            }
        }
        let headroom = get_log(edges.get_capacity()) - self.log_threshold;
        self.rate = if self.is_exhausted {
            0.0
        } else {
            (RATE_EXPONENT * (headroom.min(MAX_HEADROOM) - BASE_HEADROOM)).exp2() / THRESHOLD_HALF_LIFE
        };
        if self.rate == 0.0 || self.credit > 0.0 || self.tick < self.resume_tick {
            return None;
        }
        self.credit = draw_exponential(random);
        Some(self.start_search(width, random))
    }

    /// Returns the tick at which the next search is due, if the plan does not change.
    pub fn get_due_tick(&self) -> Option<f64> {
        let rate_growth = self.get_rate_growth();
        let wait = (self.credit.max(0.0) * rate_growth / self.rate).ln_1p() / rate_growth;
        (self.rate > 0.0).then(|| self.tick.max(self.resume_tick) + wait)
    }

    fn get_half_life(&self) -> f64 {
        let is_tail = self.log_start - self.log_threshold >= BULK_HALVINGS;
        if is_tail && self.has_slow_links { TAIL_HALF_LIFE } else { THRESHOLD_HALF_LIFE }
    }

    /// Returns the logarithm of the factor by which the search rate grows in one tick, as the threshold falls.
    fn get_rate_growth(&self) -> f64 {
        RATE_EXPONENT * LN_2 / self.get_half_life()
    }

    fn start_search(&mut self, width: Amount, random: &mut Xoshiro256PlusPlus) -> SearchTerms {
        let failures = f64::from(self.failure_count.min(MAX_FAILURES));
        let floor = Amount(self.log_threshold.exp2() as i64).clamp(Amount(1), width);
        let budget = ((self.log_budget + failures * BUDGET_GROWTH).exp2() as u16).min(MAX_BUDGET);
        let learned = (self.hop_count - BRANCH_BUDGET_OFFSET).max(MIN_BRANCH_BUDGET);
        let branch_budget = match self.failure_count % 4 {
            3 => DEEP_BRANCH_BUDGET,
            step => ((learned * BRANCH_BUDGET_GROWTH.powi(step as i32)) as u8).min(DEEP_BRANCH_BUDGET),
        };
        self.delay_search(
            SEARCH_TIMEOUT * (1.0 + random.random::<f64>() * (failures.min(MAX_BACKOFF_DOUBLINGS).exp2() - 1.0)),
        );
        self.count_attempt(floor);
        SearchTerms { search_id: random.random(), floor, budget, branch_budget }
    }

    fn count_attempt(&mut self, floor: Amount) {
        self.failure_count = self.failure_count.saturating_add(1);
        self.is_exhausted = self.failure_count > MAX_FAILURES && floor == Amount(1);
    }

    fn is_preempted(&self, search_id: u64) -> bool {
        search_id < self.competing_search.0 && self.tick < self.competing_search.1
    }

    fn delay_search(&mut self, ticks: f64) {
        self.resume_tick = self.resume_tick.max(self.tick + ticks);
    }
}
