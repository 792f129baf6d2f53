//! A [`Participant`] at one position of a loop, on a virtual clock. It is the sequencer of all of its trustlines.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sinbrook_ledger::{Direction, *};
use sinbrook_lift::*;

pub const UPSTREAM: LinkId = LinkId(0);
pub const DOWNSTREAM: LinkId = LinkId(1);
/// A trustline that is not on the loop.
pub const OTHER: LinkId = LinkId(2);
pub const ALL_LINKS: [LinkId; 3] = [UPSTREAM, DOWNSTREAM, OTHER];
pub const HOP_COUNT: u16 = 5;
pub const LAST: u16 = HOP_COUNT - 1;
pub const AMOUNT: Amount = Amount(100);
pub const MICROSECOND: Duration = Duration::from_micros(1);
pub const SECOND: Duration = Duration::from_secs(1);
pub const MINUTE: Duration = Duration::from_mins(1);
pub const DAY: Duration = Duration::from_hours(24);
pub const WEEK: Duration = Duration::from_hours(7 * 24);
pub const REVEAL_TIMEOUT: Duration = Duration::from_millis(5500);
pub const ABORT: Signal = Signal::Decided(Verdict::Abort, None);
pub const FINAL_ABORT: Signal = Signal::Decided(Verdict::FinalAbort, None);

pub struct Fixture {
    pub participant: Participant,
    pub now: Time,
    /// The secret of the lift. At the initiator it is right only once that has revealed it.
    pub secret: Secret,
    pub verdict: Option<Outcome>,
    /// The latest signal on each current connection.
    pub signals: BTreeMap<LinkId, Signal>,
    pub settlements: BTreeMap<LinkId, Outcome>,
    pub unlocked_links: BTreeSet<LinkId>,
    pub stored_record: Option<LiftRecord>,
    /// The record is durable, because the node has asked for a sync or has restarted with it.
    has_synced: bool,
    /// The `reserve` entry of the downstream edge.
    reserve: Reserve,
    upstream_direction: Direction,
    /// The open reservations in the neighbours' logs.
    pub reservations: BTreeMap<LinkId, Reservation>,
}

/// Returns a node whose trustline ids consist of `id_bytes`, one for each link.
pub fn create_participant(records: Vec<(LiftId, LiftRecord)>, id_bytes: [u8; 3]) -> Participant {
    let mut participant = Participant::new([1; 32], &Identity::from_seed([2; 32]), records);
    id_bytes.into_iter().for_each(|byte| participant.add_link(TrustlineId([byte; 16]), Side::Sequencer));
    participant
}

impl Fixture {
    /// Returns a connected node that knows nothing of the lift yet.
    pub fn new(position: u16) -> Self {
        let secret = Secret([3; 32]);
        let mut fixture = Self {
            participant: create_participant(Vec::new(), [0, 1, 2]),
            now: Time(0) + 20_000 * DAY,
            secret,
            verdict: None,
            signals: BTreeMap::new(),
            settlements: BTreeMap::new(),
            unlocked_links: BTreeSet::new(),
            stored_record: None,
            has_synced: false,
            reserve: Reserve::new(secret.get_lift_id(), AMOUNT, position, HOP_COUNT),
            upstream_direction: Direction::Cancel,
            reservations: BTreeMap::new(),
        };
        fixture.connect_links(&ALL_LINKS);
        fixture
    }

    /// Returns an intermediary with both edges reserved, or an initiator whose reservation has not returned.
    pub fn start_lift(position: u16) -> Self {
        Self::start_directed_lift(position, [Direction::Cancel; 2])
    }

    /// Does the same with these directions on the upstream and the downstream edge.
    pub fn start_directed_lift(position: u16, [upstream_direction, direction]: [Direction; 2]) -> Self {
        let (mut fixture, route) = (
            Self { upstream_direction, ..Self::new(position) },
            NextHop { link: DOWNSTREAM, direction, token: RouteToken::default() },
        );
        if position == 0 {
            let (upstream, min_reveal_timeout) = (UPSTREAM, Duration::ZERO);
            let request = LiftRequest { route, upstream, amount: AMOUNT, hop_count: HOP_COUNT, min_reveal_timeout };
            fixture.participant.start_lift(fixture.now, request);
        } else {
            assert!(fixture.append_reservation(UPSTREAM));
            fixture.participant.forward_lift(fixture.reserve.lift_id, route);
        }
        fixture.advance_participant();
        fixture.reserve_edge(DOWNSTREAM);
        fixture
    }

    /// Reserves the downstream edge on [`DOWNSTREAM`], or the upstream edge on another link.
    pub fn reserve_edge(&mut self, link: LinkId) {
        self.append_reservation(link);
        self.advance_participant();
    }

    fn append_reservation(&mut self, link: LinkId) -> bool {
        let upstream =
            Reserve::new(self.reserve.lift_id, AMOUNT, (self.reserve.position + LAST) % HOP_COUNT, HOP_COUNT);
        let upstream = Reserve { direction: self.upstream_direction, ..upstream };
        let (author, reserve) =
            if link == DOWNSTREAM { (Side::Sequencer, self.reserve) } else { (Side::Follower, upstream) };
        self.reservations.insert(link, Reservation::new(1, self.now, author, reserve));
        self.participant.handle_reserved(self.now, link, &self.reservations[&link])
    }

    pub fn build_commit(&self) -> Signal {
        Signal::Decided(Verdict::Commit(self.secret), None)
    }

    pub fn has_committed(&self) -> bool {
        self.verdict == Some(Outcome::Committed(self.secret))
    }

    pub fn has_aborted(&self) -> bool {
        self.verdict == Some(Outcome::Aborted)
    }

    /// Returns the latest signals upstream and downstream.
    pub fn get_signals(&self) -> [Option<Signal>; 2] {
        [UPSTREAM, DOWNSTREAM].map(|link| self.signals.get(&link).copied())
    }

    pub fn receive_signal(&mut self, link: LinkId, mut signal: Signal) {
        if let Signal::Decided(_, consent) = &mut signal {
            *consent = Some(Authenticator([0; 16]));
        }
        self.participant.handle_signal(link, self.reserve.lift_id, signal).unwrap();
        self.advance_participant();
    }

    /// Connects and syncs `link`. The neighbour's repeated signals have not ended yet.
    pub fn sync_link(&mut self, link: LinkId) {
        self.participant.handle_peer_clock(self.now, self.now);
        let reservation = self.reservations.get(&link).copied();
        reservation.iter().for_each(|found| _ = self.participant.handle_reserved(self.now, link, found));
        self.participant.handle_synced(link, reservation.as_slice());
        self.advance_participant();
    }

    pub fn connect_links(&mut self, links: &[LinkId]) {
        for &link in links {
            self.sync_link(link);
            self.participant.handle_caught_up(self.now, link);
            self.advance_participant();
        }
    }

    pub fn disconnect_links(&mut self, links: &[LinkId]) {
        links.iter().for_each(|&link| self.participant.handle_disconnected(link));
        self.signals.retain(|link, _| !links.contains(link));
        self.advance_participant();
    }

    /// Starts a new run with `stored_record` after `downtime`. It has no connection yet.
    pub fn restart_node(&mut self, downtime: Duration) {
        let records = self.stored_record.iter().map(|record| (self.reserve.lift_id, record.clone()));
        (self.participant, self.now) = (create_participant(records.collect(), [0, 1, 2]), self.now + downtime);
        self.signals.clear();
        self.has_synced = self.stored_record.is_some();
        self.advance_participant();
    }

    /// Runs for `duration`, and returns the number of timers that fired.
    pub fn run_for(&mut self, duration: Duration) -> usize {
        let (end, mut timer_count) = (self.now + duration, 0);
        while let Some(timeout) = self.participant.poll_timeout().filter(|&timeout| timeout <= end) {
            self.pause_for(timeout - self.now);
            timer_count += 1;
        }
        self.now = end;
        timer_count
    }

    pub fn pause_for(&mut self, duration: Duration) {
        self.now = self.now + duration;
        self.advance_participant();
    }

    /// Advances the node, and stores its record. Returns whether a drain has ended.
    pub fn advance_participant(&mut self) -> bool {
        self.participant.advance(self.now);
        let outputs: Vec<LiftOutput> = std::iter::from_fn(|| self.participant.poll_output()).collect();
        for output in &outputs {
            match *output {
                LiftOutput::Sync(_) => self.has_synced = true,
                LiftOutput::Offer(_, reserve) => self.reserve = reserve,
                LiftOutput::Signal(link, _, signal) => {
                    assert!(self.has_synced || signal.get_secret().is_none(), "{signal:?} precedes its sync");
                    self.secret = signal.get_secret().unwrap_or(self.secret);
                    self.signals.insert(link, signal);
                }
                LiftOutput::Settle(link, settle) => _ = self.settlements.insert(link, settle.outcome),
                LiftOutput::Unlock(link, _) => {
                    self.unlocked_links.insert(link);
                    self.reservations.entry(link).and_modify(|reservation| reservation.is_unlocked = true);
                }
                LiftOutput::Decided(outcome) => self.verdict = Some(outcome),
                _ => {}
            }
        }
        while let Some((_, record)) = self.participant.poll_record() {
            self.stored_record = record;
        }
        outputs.contains(&LiftOutput::Drained)
    }
}
