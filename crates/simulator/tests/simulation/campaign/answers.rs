//! Documents that name each other on a short loop, with faults at single steps: just after an answer, during a
//! catch-up and beside an open lift.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody, HoldReason, ReleaseTarget, Setting};
use sinbrook_simulator::checker::check_history;
use sinbrook_simulator::simulator::{CrashKind, Fault, FaultKind, Options, Reply, Simulation, build_invoice};

use super::faults::{add_fault, may_lose_disk};
use super::losses::{LossInjector, build_fault_history, finish_lost_trustlines};
use super::queued_holds::ProposalRecorder;
use super::recorder::is_tracing;
use super::splits::check_splits;
use super::{Counts, Random, assert_seeds_pass, choose_value, draw_duration, draw_options, get_seeds};
use crate::invariants::{REST_TIMEOUT, check_at_rest, list_ends};
use crate::support::{LIMIT, MINUTE, SECOND};

const ACTION_COUNT: usize = 30;
const REASONS: [HoldReason; 4] =
    [HoldReason::Dispute, HoldReason::Payment, HoldReason::Receivable, HoldReason::Unreconciled];

/// A document that an earlier action has submitted.
struct Issued {
    issuer: u32,
    recipient: u32,
    document: Document,
}

pub struct History {
    random: Random,
    simulation: Simulation,
    recorder: ProposalRecorder,
    issued: Vec<Issued>,
    backups: Vec<usize>,
    losses: Option<LossInjector>,
    counts: Counts,
}

impl History {
    fn new(seed: u64) -> Self {
        Self::create(seed, None)
    }

    pub fn create(seed: u64, losses: Option<LossInjector>) -> Self {
        let mut random = Random::seed_from_u64(seed);
        // The check of queued holds compares booking times with the times of answers.
        let options = Options { max_clock_offset: Duration::ZERO, ..draw_options(&mut random) };
        let options = if losses.is_some() { Options { holder_count: 3, ..options } } else { options };
        let firm_count = random.random_range(3..=4);
        let mut simulation = Simulation::new(firm_count, options);
        let recorder = ProposalRecorder::install(&mut simulation);
        (0..firm_count).for_each(|firm| simulation.open_trustline([firm, (firm + 1) % firm_count], [LIMIT; 2]));
        assert!(simulation.run_until_idle(REST_TIMEOUT));
        simulation.switch_clearing(true);
        let backups = (0..firm_count).map(|firm| simulation.take_backup(firm)).collect();
        Self { random, simulation, recorder, issued: Vec::new(), backups, losses, counts: Counts::new() }
    }

    fn count_event(&mut self, name: &str) {
        *self.counts.entry(name.into()).or_default() += 1;
    }

    /// Returns the number of one of the last documents from `issuer` to `recipient` that `is_selected` accepts.
    fn draw_number(&mut self, issuer: u32, recipient: u32, is_selected: fn(&DocumentBody) -> bool) -> Option<String> {
        let documents = self.issued.iter().rev().filter(|issued| {
            (issued.issuer, issued.recipient) == (issuer, recipient) && is_selected(&issued.document.body)
        });
        Some(Vec::from_iter(documents.take(3)).choose(&mut self.random)?.document.number.clone())
    }

    fn draw_invoices(&mut self, creditor: u32, debtor: u32) -> Vec<String> {
        let number = self.draw_number(creditor, debtor, |body| matches!(body, DocumentBody::Invoice { .. }));
        Vec::from_iter(number.filter(|_| self.random.random_bool(0.8)))
    }

    fn draw_amount(&mut self) -> Amount {
        Amount(1_000 * self.random.random_range(1..=8))
    }

    fn draw_document(&mut self, firm: u32, peer: u32) -> Document {
        let (number, amount) = (self.issued.len().to_string(), self.draw_amount());
        let body = match self.random.random_range(0..12) {
            0..=3 => {
                let reason = choose_value(&mut self.random, &REASONS);
                let [creditor, debtor] = if reason.is_of_creditor() { [firm, peer] } else { [peer, firm] };
                DocumentBody::Hold { amount, reason, invoices: self.draw_invoices(creditor, debtor) }
            }
            4 => {
                let is_announcement = |body: &_| matches!(body, DocumentBody::Hold { reason: HoldReason::Payment, .. });
                let announcement = self.draw_number(peer, firm, is_announcement).filter(|_| self.random.random());
                DocumentBody::Transfer {
                    amount,
                    invoices: self.draw_invoices(firm, peer),
                    announcement,
                    value_date: None,
                }
            }
            5 => DocumentBody::CreditNote { amount, invoice: self.draw_invoices(firm, peer).pop(), issue_date: None },
            6 if let Some(number) = self.draw_number(firm, peer, |body| matches!(body, DocumentBody::Hold { .. })) => {
                let release = Document { number, body: DocumentBody::Release(ReleaseTarget::Hold) };
                if self.issued.iter().all(|issued| issued.document != release) {
                    return release;
                }
                return self.draw_document(firm, peer);
            }
            7 => {
                let limit = Setting::AcceptedLimit(LIMIT - amount);
                DocumentBody::Amend(vec![if self.random.random() {
                    limit
                } else {
                    Setting::Corrections(self.random.random())
                }])
            }
            8 => DocumentBody::Finalize,
            _ => return build_invoice(number, amount),
        };
        Document { number, body }
    }

    /// Submits `document`, and returns the index of its submission.
    fn submit_document(&mut self, issuer: u32, recipient: u32, document: Document) -> usize {
        if is_tracing() {
            println!("{issuer} submits to {recipient} {document:?}");
        }
        self.issued.push(Issued { issuer, recipient, document: document.clone() });
        self.simulation.submit(self.simulation.get_time(), issuer, recipient, document)
    }

    /// Submits random documents at both ends of one trustline.
    fn submit_documents(&mut self, firm: u32, peer: u32) {
        for _ in 0..self.random.random_range(1..=3) {
            let [issuer, recipient] = choose_value(&mut self.random, &[[firm, peer], [peer, firm]]);
            let document = self.draw_document(issuer, recipient);
            self.submit_document(issuer, recipient, document);
            let pause = choose_value(&mut self.random, &[Duration::ZERO, SECOND / 50, 3 * SECOND]);
            self.simulation.run_for(draw_duration(&mut self.random, pause));
        }
    }

    fn start_fault(&mut self, kind: FaultKind, max_duration: Duration) -> Duration {
        let duration = draw_duration(&mut self.random, max_duration);
        let fault = Fault { start: self.simulation.get_time(), duration, kind };
        add_fault(&mut self.simulation, fault);
        duration
    }

    /// Returns the fault that ends the connection of `firm` and `peer` at once.
    fn draw_interruption(&mut self, firm: u32, peer: u32) -> FaultKind {
        let (target, kind) = (choose_value(&mut self.random, &[firm, peer]), self.draw_crash_kind());
        if self.random.random() { FaultKind::ResetConnection(firm, peer) } else { FaultKind::Crash(target, kind) }
    }

    fn draw_crash_kind(&mut self) -> CrashKind {
        choose_value(&mut self.random, &[CrashKind::Kill, CrashKind::PowerLoss])
    }

    /// Runs until `firm` has sent, received or written something for a random number of times, or is idle.
    fn run_steps(&mut self, firm: u32) {
        let count_steps = |simulation: &Simulation| -> u64 {
            simulation
                .get_statistics(firm)
                .map(|run| run.sent_frame_count + run.received_message_count + run.commit_count)
                .sum()
        };
        let step_count = count_steps(&self.simulation) + self.random.random_range(0..16);
        self.simulation.run_until_condition(3 * SECOND, |simulation| count_steps(simulation) >= step_count);
    }

    fn crash_after_answer(&mut self, firm: u32, peer: u32) {
        let document = self.draw_document(firm, peer);
        let index = self.submit_document(firm, peer, document);
        let is_answered =
            |simulation: &Simulation| matches!(simulation.get_submissions(firm)[index].reply, Reply::Answered(_));
        if self.simulation.run_until_condition(10 * SECOND, is_answered) {
            self.count_event("crashes just after an answer");
            let kind = self.draw_crash_kind();
            self.start_fault(FaultKind::Crash(firm, kind), 2 * SECOND);
        }
    }

    fn interrupt_catch_up(&mut self, firm: u32, peer: u32) {
        let backup = self.backups[firm as usize];
        let kind = match self.random.random_range(0..4) {
            0 if may_lose_disk(&self.simulation, firm) => FaultKind::Crash(
                firm,
                choose_value(&mut self.random, &[CrashKind::OldDisk(backup), CrashKind::EmptyDisk]),
            ),
            1 => FaultKind::CutLink(firm, peer),
            _ => self.draw_interruption(firm, peer),
        };
        let end = self.simulation.get_time() + self.start_fault(kind, 20 * SECOND);
        self.submit_documents(firm, peer);
        self.simulation.run_until(end);
        for _ in 0..self.random.random_range(0..=2) {
            self.run_steps(firm);
            let end = self.simulation.get_node(firm).zip(self.simulation.get_link(firm, peer));
            if end.is_some_and(|(node, link)| !node.get_trustline(link).is_synced) {
                self.count_event("interrupted catch-ups");
            }
            let kind = self.draw_interruption(firm, peer);
            self.start_fault(kind, SECOND);
        }
    }

    fn submit_beside_lift(&mut self, firm: u32, peer: u32) {
        let firm_count = self.simulation.get_firm_count();
        for creditor in 0..firm_count {
            let invoice = build_invoice(self.issued.len(), self.draw_amount());
            self.submit_document(creditor, (creditor + 1) % firm_count, invoice);
        }
        let has_open_lift = |simulation: &Simulation| super::count_open_lifts(simulation, firm) > 0;
        if self.simulation.run_until_condition(MINUTE, has_open_lift) {
            self.count_event("documents beside an open lift");
            let other = self.random.random_range(0..firm_count);
            let kind = if self.random.random() { FaultKind::Pause(other) } else { FaultKind::CutLink(firm, peer) };
            self.run_steps(firm);
            self.start_fault(kind, 12 * SECOND);
        }
        self.submit_documents(firm, peer);
    }

    fn run_actions(&mut self) {
        for _ in 0..ACTION_COUNT {
            let (firm, peer) = choose_value(&mut self.random, &list_ends(&self.simulation));
            match self.random.random_range(0..6) {
                0 => self.crash_after_answer(firm, peer),
                1 => self.interrupt_catch_up(firm, peer),
                2 => self.submit_beside_lift(firm, peer),
                3 => self.backups[firm as usize] = self.simulation.take_backup(firm),
                _ => self.submit_documents(firm, peer),
            }
            if let Some(losses) = &mut self.losses
                && self.random.random_bool(0.15)
            {
                let draw_period = |random: &mut Random, now| (now, draw_duration(random, 20 * SECOND));
                losses.inject_faults(&mut self.random, &mut self.simulation, &self.backups, draw_period);
            }
            let pause = choose_value(&mut self.random, &[SECOND / 10, 5 * SECOND, MINUTE]);
            self.simulation.run_for(draw_duration(&mut self.random, pause));
        }
    }

    pub fn run(mut self) -> anyhow::Result<Counts> {
        self.run_actions();
        let Self { simulation, recorder, losses, counts, .. } = &mut self;
        let healed_at = simulation.get_faults().iter().map(Fault::get_end).max().unwrap_or_default();
        simulation.run_until(healed_at);
        simulation.run_until_idle(REST_TIMEOUT);
        finish_lost_trustlines(simulation)?;
        let summaries = simulation.summarize_logs();
        let history = check_history(&summaries, &build_fault_history(simulation, BTreeSet::new(), healed_at));
        check_at_rest(simulation, &history)?;
        check_splits(simulation, &summaries, &history, counts)?;
        losses.iter().try_for_each(|losses| losses.check_outcome(simulation, counts))?;
        for (firm, peer) in
            list_ends(simulation).into_iter().filter(|&(firm, peer)| !simulation.may_lack_entries(firm, peer))
        {
            *counts.entry("queued holds".into()).or_default() += recorder.check_holds(simulation, firm, peer)? as u64;
        }
        counts.insert("committed lifts".into(), history.committed_lift_counts.values().sum());
        Ok(self.counts)
    }
}

#[test]
fn no_set_off_passes_a_hold_behind_a_stalled_first_frame_or_a_stalled_reservation() {
    for seed in [1_014_168, 1_024_592] {
        History::new(seed).run().unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    }
}

#[test]
fn no_lift_passes_a_queued_hold_that_follows_its_reservation_in_one_batch() {
    History::new(7_325_434).run().unwrap();
}

#[test]
fn faults_at_single_steps_falsify_no_answer_and_let_no_set_off_pass_a_hold() {
    let counts = assert_seeds_pass(get_seeds(), |seed| History::new(seed).run());
    let events = ["crashes just after an answer", "interrupted catch-ups", "documents beside an open lift"];
    for name in events.into_iter().chain(["queued holds", "committed lifts"]) {
        assert!(counts.get(name).is_some_and(|count| *count > 0), "no seed has {name}");
    }
}
