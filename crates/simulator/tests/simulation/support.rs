//! Small networks for directed tests, and ways to step through them.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use sinbrook_protocol::ledger::{Document, Reservation, Side};
use sinbrook_protocol::lift::Schedule;
use sinbrook_protocol::node::{DocumentState, SubmitError, TrustlineView};
use sinbrook_protocol::wire::{Frame, Message};
use sinbrook_protocol::{Amount, Time};
use sinbrook_simulator::checker::{FaultHistory, HistoryReport, LogSummary, check_history};
use sinbrook_simulator::simulator::{Direction, Fault, FaultKind, Options, Reply, Simulation, build_invoice};

use crate::invariants::{REST_TIMEOUT, check_at_rest};

pub const SECOND: Duration = Duration::from_secs(1);
pub const MINUTE: Duration = Duration::from_mins(1);
pub const HOUR: Duration = Duration::from_hours(1);
pub const DAY: Duration = Duration::from_hours(24);
/// Longer than every deadline of a small loop.
pub const LONG_OUTAGE: Duration = Duration::from_hours(8 * 24);
/// The debt on each edge of a ring.
pub const DEBT: Amount = Amount(10_000);
/// The limit of each direction of every trustline.
pub const LIMIT: Amount = Amount(15_000);
pub const SAVED: Reply = Reply::Answered(Ok(DocumentState::Saved));
pub const QUEUED: Reply = Reply::Answered(Ok(DocumentState::Queued));

/// Shorthands for a test's actions, which all begin at the current time.
pub trait SimulationExt {
    /// Returns the view that the running node of `firm` has of its trustline with `peer`.
    fn get_view(&self, firm: u32, peer: u32) -> TrustlineView<'_>;
    fn start_fault(&mut self, kind: FaultKind, duration: Duration);
    /// Submits `document` and waits for the first answer.
    fn post_document(&mut self, firm: u32, peer: u32, document: Document) -> Reply;
    /// Runs until one of `firms` has sent a frame, received a message or started a write. Returns false if none does.
    fn run_step(&mut self, firms: impl IntoIterator<Item = u32> + Clone) -> bool;
    /// Makes `firm` withhold the outgoing messages that `is_withheld` selects by recipient, and collects them.
    fn withhold_messages(
        &mut self,
        firm: u32,
        is_withheld: impl Fn(u32, &Message) -> bool + Send + 'static,
    ) -> Withheld;
    /// Runs until silence, and asserts every invariant. Only `unreachable_firms` may be split.
    fn assert_promises(&mut self, unreachable_firms: &[u32]) -> HistoryReport;
}

/// Messages with their recipients.
pub type Withheld = Arc<Mutex<Vec<(u32, Message)>>>;

impl SimulationExt for Simulation {
    fn get_view(&self, firm: u32, peer: u32) -> TrustlineView<'_> {
        self.get_node(firm).unwrap().get_trustline(self.get_link(firm, peer).unwrap())
    }

    fn start_fault(&mut self, kind: FaultKind, duration: Duration) {
        self.add_fault(Fault { start: self.get_time(), duration, kind });
    }

    fn post_document(&mut self, firm: u32, peer: u32, document: Document) -> Reply {
        let index = self.submit(self.get_time(), firm, peer, document);
        let get_reply = |simulation: &Self| simulation.get_submissions(firm)[index].reply.clone();
        self.run_until_condition(REST_TIMEOUT, |simulation| matches!(get_reply(simulation), Reply::Answered(_)));
        get_reply(self)
    }

    fn run_step(&mut self, firms: impl IntoIterator<Item = u32> + Clone) -> bool {
        let count_steps = |simulation: &Self| -> u64 {
            let runs = firms.clone().into_iter().flat_map(|firm| simulation.get_statistics(firm));
            runs.map(|run| run.sent_frame_count + run.received_message_count + run.commit_count).sum()
        };
        let earlier_count = count_steps(self);
        self.run_until_condition(REST_TIMEOUT, |simulation| count_steps(simulation) > earlier_count)
    }

    fn withhold_messages(
        &mut self,
        firm: u32,
        is_withheld: impl Fn(u32, &Message) -> bool + Send + 'static,
    ) -> Withheld {
        let withheld = Withheld::default();
        let collected = Arc::clone(&withheld);
        let intercept = move |_, direction, peer, frame: &mut Frame| {
            let is_selected = |message: &mut Message| direction == Direction::Outgoing && is_withheld(peer, message);
            collected.lock().unwrap().extend(frame.messages.extract_if(.., is_selected).map(|message| (peer, message)));
        };
        self.set_interceptor(firm, Some(Box::new(intercept)));
        withheld
    }

    #[track_caller]
    fn assert_promises(&mut self, unreachable_firms: &[u32]) -> HistoryReport {
        let healed_at = self.get_faults().iter().map(Fault::get_end).max().unwrap_or_default();
        self.run_until(healed_at);
        self.run_until_idle(REST_TIMEOUT);
        let faults = FaultHistory {
            unreachable_firms: unreachable_firms.iter().copied().collect(),
            healed_at,
            ..FaultHistory::default()
        };
        let mut summaries = self.summarize_logs();
        self.get_faults().iter().for_each(|fault| subtract_clock_step(self, &mut summaries, fault));
        let history = check_history(&summaries, &faults);
        if let Err(error) = check_at_rest(self, &history) {
            panic!("{error}, with {:?}", self.get_faults());
        }
        history
    }
}

/// Returns whether `reply` refuses a document.
pub fn is_refusal(reply: &Reply) -> bool {
    matches!(reply, Reply::Answered(Err(SubmitError::Rejected(_))))
}

/// Returns two firms with an open trustline, and the firm that has `side` followed by its peer.
pub fn build_pair(side: Side) -> (Simulation, u32, u32) {
    let mut simulation = Simulation::new(2, Options { repeats_queued_documents: false, ..Options::default() });
    simulation.open_trustline([0, 1], [LIMIT; 2]);
    assert!(simulation.run_until_idle(REST_TIMEOUT));
    let firm = u32::from(simulation.get_view(0, 1).side != side);
    (simulation, firm, 1 - firm)
}

/// Opens a trustline from each of `firms` to the next, and back to the first, on which the next firm owes [`DEBT`].
pub fn add_loop(simulation: &mut Simulation, firms: &[u32]) {
    for (&creditor, &debtor) in firms.iter().zip(firms.iter().cycle().skip(1)) {
        simulation.open_trustline([creditor, debtor], [LIMIT; 2]);
        simulation.submit(simulation.get_time(), creditor, debtor, build_invoice("loop", DEBT));
    }
}

/// The number of firms without trustlines that follow those of a [`Ring`].
pub const SPARE_FIRM_COUNT: u32 = 3;

/// A loop of firms whose first lift has just been started.
pub struct Ring {
    pub simulation: Simulation,
    pub hop_count: u16,
    /// When the lift was started.
    pub start: Time,
    initiator: u32,
}

impl Ring {
    pub fn start(hop_count: u16, options: Options) -> Self {
        let firms: Vec<u32> = (0..hop_count.into()).collect();
        let firm_count = u32::from(hop_count) + SPARE_FIRM_COUNT;
        let mut simulation = Simulation::new(firm_count, Options { repeats_queued_documents: false, ..options });
        add_loop(&mut simulation, &firms);
        assert!(simulation.run_until_idle(REST_TIMEOUT));
        simulation.switch_clearing(true);
        let find_initiator = |simulation: &Simulation| {
            firms.iter().copied().find(|&firm| simulation.get_statistics(firm).any(|run| run.started_lift_count > 0))
        };
        simulation.run_until_condition(REST_TIMEOUT, |simulation| find_initiator(simulation).is_some());
        Self {
            initiator: find_initiator(&simulation).expect("a lift starts"),
            start: simulation.get_time(),
            simulation,
            hop_count,
        }
    }

    /// Returns the firm at `position` of the first lift, counted around the loop.
    pub fn get_firm(&self, position: u16) -> u32 {
        (self.initiator + u32::from(position)) % u32::from(self.hop_count)
    }

    /// Returns the open reservation on the downstream edge of `position`, as its creditor has it.
    pub fn find_reservation(&self, position: u16) -> Option<Reservation> {
        let view = self.simulation.get_view(self.get_firm(position), self.get_firm(position + 1));
        view.record.state.reservations.first().copied()
    }

    /// Returns whether the downstream edge of `position` has a reservation that is not unlocked.
    pub fn is_locked(&self, position: u16) -> bool {
        self.find_reservation(position).is_some_and(|reservation| !reservation.is_unlocked)
    }

    /// Runs until the downstream edge of `position` is reserved, and returns that firm's schedule.
    pub fn run_until_reserved(&mut self, position: u16) -> Schedule {
        let (firm, peer) = (self.get_firm(position), self.get_firm(position + 1));
        let is_reserved =
            |simulation: &Simulation| !simulation.get_view(firm, peer).record.state.reservations.is_empty();
        assert!(self.simulation.run_until_condition(REST_TIMEOUT, is_reserved));
        Schedule::for_upstream_end(&self.find_reservation(position).unwrap().reserve)
    }

    /// Runs until the intermediary at `position` has its upstream reservation, and returns that time.
    pub fn run_until_received(&mut self, position: u16) -> Time {
        let firm = self.get_firm(position);
        let has_lift = |simulation: &Simulation| simulation.get_statistics(firm).any(|run| run.open_lift_count > 0);
        assert!(!has_lift(&self.simulation) && self.simulation.run_until_condition(REST_TIMEOUT, has_lift));
        self.simulation.get_time().shift(-1)
    }

    /// Gives every firm on the loop a peer outside it, so that its lifts age while its neighbours are away.
    pub fn add_common_peer(&mut self) {
        let peer = u32::from(self.hop_count);
        (0..peer).for_each(|firm| self.simulation.open_trustline([firm, peer], [LIMIT; 2]));
    }

    /// Stops withholding signals, and makes every firm repeat its own.
    pub fn restore_signals(&mut self) {
        for position in 0..self.hop_count {
            let (firm, peer) = (self.get_firm(position), self.get_firm(position + 1));
            self.simulation.set_interceptor(firm, None);
            self.simulation.start_fault(FaultKind::ResetConnection(firm, peer), Duration::ZERO);
        }
    }

    /// Withholds the lift signals from the firm at position `sender` to those at `receivers`.
    pub fn withhold_signals(&mut self, sender: u16, receivers: &[u16]) -> Withheld {
        let receivers: Vec<u32> = receivers.iter().map(|&position| self.get_firm(position)).collect();
        let is_withheld =
            move |peer, message: &Message| receivers.contains(&peer) && matches!(message, Message::Lift(..));
        self.simulation.withhold_messages(self.get_firm(sender), is_withheld)
    }

    /// Makes the node at `position` neither send nor receive lift signals.
    pub fn drop_signals(&mut self, position: u16) {
        let drop_signals = |_, _: Direction, _, frame: &mut Frame| {
            frame.messages.retain(|message| !matches!(message, Message::Lift(..)));
        };
        self.simulation.set_interceptor(self.get_firm(position), Some(Box::new(drop_signals)));
    }

    /// Returns whether the debt on the downstream edge of `position` is cancelled.
    pub fn is_cancelled(&self, position: u16) -> bool {
        self.simulation.get_debt(self.get_firm(position + 1), self.get_firm(position)) == Amount::ZERO
    }
}

/// Takes a forward step of a clock out of the reservations that this clock has booked across it.
fn subtract_clock_step(simulation: &Simulation, summaries: &mut [LogSummary], fault: &Fault) {
    let FaultKind::ClockStep(firm, step @ 1..) = fault.kind else { return };
    let is_sequencer = |peer| simulation.get_view(firm, peer).side == Side::Sequencer;
    let ends = summaries
        .iter_mut()
        .filter(|end| (end.firm == firm && is_sequencer(end.peer)) || (end.peer == firm && is_sequencer(end.firm)));
    for edge in ends.flat_map(|end| &mut end.lift_edges).filter(|edge| edge.reserved_at <= fault.start) {
        if let Some(settlement) = edge.settlement.as_mut().filter(|end| end.settled_at >= fault.start.shift(step)) {
            settlement.settled_at = settlement.settled_at.shift(-step);
        }
    }
}
