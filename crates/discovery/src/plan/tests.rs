use std::collections::BTreeMap;

use proptest::prelude::*;

use super::*;

const LINK_DELAY: Duration = Duration::from_millis(10);
/// More events than any test needs. A network that exceeds it does not fall silent.
const MAX_EVENT_COUNT: usize = 1_000_000;

/// Planners on a virtual clock. A node's link to a peer has the peer's index.
struct Network {
    now: Time,
    planners: Vec<Planner>,
    /// By (debtor, creditor).
    debts: BTreeMap<(u32, u32), i64>,
    /// Arrival time, sender, receiver and message.
    in_flight: VecDeque<(Time, u32, u32, PlanMessage)>,
    message_count: usize,
}

impl Network {
    fn new(debts: impl IntoIterator<Item = (u32, u32, i64)>) -> Self {
        let debts: Vec<_> = debts.into_iter().collect();
        let node_count = debts.iter().map(|&(debtor, creditor, _)| debtor.max(creditor) + 1).max().unwrap();
        let mut network = Self {
            now: Time(1_800_000_000_000_000),
            planners: (0..node_count.into()).map(Planner::new).collect(),
            debts: BTreeMap::new(),
            in_flight: VecDeque::new(),
            message_count: 0,
        };
        debts.into_iter().for_each(|(debtor, creditor, amount)| network.connect(debtor, creditor, amount));
        network
    }

    fn update_ends(&mut self, debtor: u32, creditor: u32, amount: i64, update: impl Fn(&mut Planner, LinkId, Debts)) {
        self.debts.insert((debtor, creditor), amount);
        let (amount, zero) = (Amount(amount), Amount::ZERO);
        update(&mut self.planners[debtor as usize], LinkId(creditor), Debts { payable: amount, receivable: zero });
        update(&mut self.planners[creditor as usize], LinkId(debtor), Debts { payable: zero, receivable: amount });
    }

    fn connect(&mut self, debtor: u32, creditor: u32, amount: i64) {
        let now = self.now;
        self.update_ends(debtor, creditor, amount, |planner, link, debts| {
            planner.handle_link_up(now, link, debts, 2 * LINK_DELAY);
        });
    }

    fn disconnect(&mut self, debtor: u32, creditor: u32) {
        self.debts.remove(&(debtor, creditor));
        self.planners[debtor as usize].handle_link_down(LinkId(creditor));
        self.planners[creditor as usize].handle_link_down(LinkId(debtor));
    }

    fn add_invoice(&mut self, debtor: u32, creditor: u32, amount: i64) {
        let (now, total) = (self.now, self.debts[&(debtor, creditor)] + amount);
        self.update_ends(debtor, creditor, total, |planner, link, debts| planner.handle_debts(now, link, debts, None));
    }

    fn get_next_time(&self) -> Option<Time> {
        let arrival = self.in_flight.front().map(|message| message.0);
        self.planners.iter().filter_map(Planner::poll_timeout).chain(arrival).min()
    }

    fn advance_to(&mut self, time: Time) {
        self.now = self.now.max(time);
        while let Some((_, sender, receiver, message)) = self.in_flight.pop_front_if(|message| message.0 <= self.now) {
            self.planners[receiver as usize].handle_message(self.now, LinkId(sender), message);
        }
        for (sender, planner) in (0..).zip(&mut self.planners) {
            planner.advance(self.now);
            while let Some((link, message)) = planner.poll_message() {
                self.in_flight.push_back((self.now + LINK_DELAY, sender, link.0, message));
                self.message_count += 1;
            }
        }
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while let Some(time) = self.get_next_time().filter(|&time| time < end) {
            self.advance_to(time);
        }
        self.advance_to(end);
    }

    /// Runs until no message or timer is left, checks that the plan is an available circulation, and returns its sum.
    fn run_until_converged(&mut self) -> i64 {
        for _ in 0..MAX_EVENT_COUNT {
            let Some(time) = self.get_next_time() else { break };
            self.advance_to(time);
        }
        assert_eq!(self.get_next_time(), None, "the network is not silent");
        assert!(self.planners.iter().all(|planner| planner.excess == 0));
        for &(debtor, creditor) in self.debts.keys() {
            let plan = self.planners[creditor as usize].get_plan(LinkId(debtor), Role::Creditor);
            assert_eq!(self.planners[debtor as usize].get_available(LinkId(creditor), Role::Debtor), plan);
        }
        self.sum_available()
    }

    fn sum_available(&self) -> i64 {
        let get_available = |&(debtor, creditor): &(u32, u32)| {
            self.planners[debtor as usize].get_available(LinkId(creditor), Role::Debtor).0
        };
        self.debts.keys().map(get_available).sum()
    }
}

fn build_path(nodes: &[u32], amount: i64) -> Vec<(u32, u32, i64)> {
    nodes.windows(2).map(|pair| (pair[0], pair[1], amount)).collect()
}

#[test]
fn ring_is_planned_at_its_smallest_debt() {
    for hop_count in [3, 12, 60] {
        let debts = (0..hop_count).map(|node| (node, (node + 1) % hop_count, 100 + i64::from(node * 37 % 50)));
        assert_eq!(Network::new(debts).run_until_converged(), 100 * i64::from(hop_count));
    }
}

#[test]
fn loop_that_is_one_hop_longer_gets_the_shared_edge() {
    let debts = [build_path(&[0, 1, 2, 3, 4, 0], 100), build_path(&[1, 5, 6, 7, 8, 0], 100)].concat();
    assert_eq!(Network::new(debts).run_until_converged(), 600);
}

#[test]
fn labels_prune_a_long_path_until_an_invoice_closes_it() {
    let nodes: Vec<_> = (0..100).collect();
    let mut network = Network::new([build_path(&nodes, 100), vec![(99, 0, 0)]].concat());
    assert_eq!(network.run_until_converged(), 0);
    let edges = network.planners.iter().flat_map(|planner| planner.edges.iter().flatten());
    assert!(edges.filter(|edge| edge.is_pruned).count() > 100);
    network.add_invoice(99, 0, 100);
    assert_eq!(network.run_until_converged(), 10_000);
}

/// Returns a ring of four firms with a chord, and one edge that lacks a debt for each of the two loops.
fn build_open_loops() -> Network {
    let mut network = Network::new([build_path(&[0, 1, 2], 100), vec![(2, 0, 0), (2, 3, 100), (3, 0, 0)]].concat());
    assert_eq!(network.run_until_converged(), 0);
    network
}

#[test]
fn recent_lifts_do_not_suspend_the_excess_of_a_small_network_that_is_planning() {
    // After 256 s of activity, the node is in a lift window.
    for active_seconds in [0, 256] {
        let mut network = build_open_loops();
        for _ in 0..active_seconds {
            network.planners[0].pacer.record_activity(network.now, 0);
            network.run_for(Duration::from_secs(1));
        }
        network.planners[0].lifted.add(network.now, Amount(1_000_000), Duration::from_secs(60));
        network.add_invoice(3, 0, 150);
        network.run_for(Duration::from_secs(5));
        assert_eq!(network.sum_available(), 400, "{active_seconds} s of activity");
    }
}

#[test]
fn lone_invoice_is_liftable_within_two_seconds() {
    let mut network = build_open_loops();
    network.add_invoice(2, 0, 100);
    network.run_for(Duration::from_secs(2));
    assert_eq!(network.sum_available(), 300);
}

#[test]
fn invoices_elsewhere_defer_new_debt_until_they_pause() {
    let mut network = build_open_loops();
    network.add_invoice(2, 0, 100);
    for _ in 0..50 {
        network.run_for(Duration::from_millis(100));
        network.add_invoice(3, 0, 2);
        assert_eq!(network.planners[2].get_plan(LinkId(0), Role::Debtor), Amount::ZERO);
    }
    assert_eq!(network.run_until_converged(), 400);
}

#[test]
fn endless_invoicing_starts_batches() {
    let mut network = build_open_loops();
    network.add_invoice(2, 0, 100);
    for _ in 0..150 {
        network.run_for(Duration::from_millis(100));
        network.add_invoice(2, 0, 1);
    }
    assert_eq!(network.sum_available(), 300);
}

#[test]
fn small_network_waits_two_minutes_for_a_lost_link() {
    let mut network = Network::new([build_path(&[0, 1, 2, 3, 4, 0], 100), vec![(2, 0, 100)]].concat());
    assert_eq!(network.run_until_converged(), 500);
    network.planners[3].handle_outage(network.now, LinkId(4));
    network.disconnect(3, 4);
    network.run_for(Duration::from_secs(119));
    assert_eq!(network.sum_available(), 0);
    assert_eq!(network.run_until_converged(), 300);
}

#[test]
fn claims_on_a_converged_plan_move_no_level() {
    let debts = (0..60).flat_map(|node| [1, 2].map(|hop| (node, (node + hop) % 60, i64::from(node * 37 % 50 + hop))));
    let mut network = Network::new(debts.chain((0..60).map(|node| (node, 60 + node % 2, 100))));
    network.run_until_converged();
    let message_count = network.message_count;
    for sign in [1, -1] {
        for &(debtor, creditor) in network.debts.keys() {
            let planner = &mut network.planners[creditor as usize];
            planner.adjust_claimed(LinkId(debtor), Amount(sign * planner.get_plan(LinkId(debtor), Role::Creditor).0));
        }
        network.run_for(Duration::from_secs(1));
    }
    assert_eq!(network.message_count, message_count);
}

#[test]
fn plan_repairs_itself_after_a_link_goes_down_and_returns() {
    let mut network = Network::new([build_path(&[0, 1, 2, 3, 0], 100), vec![(2, 0, 100)]].concat());
    assert_eq!(network.run_until_converged(), 400);
    network.disconnect(2, 3);
    assert_eq!(network.run_until_converged(), 300);
    network.connect(2, 3, 100);
    assert_eq!(network.run_until_converged(), 400);
}

#[test]
fn claimed_plan_is_not_pushed_back() {
    let mut network = Network::new(build_path(&[0, 1, 2, 0], 100));
    network.run_until_converged();
    network.planners[1].adjust_claimed(LinkId(0), Amount(30));
    network.add_invoice(1, 2, -100);
    network.run_for(Duration::from_secs(5));
    assert_eq!(network.planners[0].get_plan(LinkId(1), Role::Debtor), Amount(30));
    network.planners[1].adjust_claimed(LinkId(0), Amount(-30));
    assert_eq!(network.run_until_converged(), 0);
}

#[test]
fn nothing_is_available_while_a_neighbour_awaits_its_other_links() {
    let mut network = Network::new([build_path(&[0, 1, 2, 0], 100), vec![(1, 3, 100)]].concat());
    network.planners[3].set_link_count(2);
    network.run_for(Duration::from_secs(2));
    assert_eq!(network.planners[1].get_available(LinkId(2), Role::Debtor), Amount::ZERO);
    network.connect(3, 2, 100);
    assert_eq!(network.run_until_converged(), 400);
}

#[test]
fn idle_group_joins_a_much_higher_one_without_climbing_to_it() {
    let count_messages = |level| {
        let paths = [build_path(&[0, 1, 2], 100), build_path(&[3, 4, 5], 100), vec![(2, 3, 0), (5, 0, 0)]];
        let mut network = Network::new(paths.concat());
        network.planners[..3].iter_mut().for_each(|planner| planner.level.raise_to(level));
        network.run_until_converged();
        network.add_invoice(2, 3, 70);
        network.add_invoice(5, 0, 50);
        assert_eq!(network.run_until_converged(), 300);
        network.message_count
    };
    assert!(count_messages(1 << 40) < 3 * count_messages(0));
}

#[test]
fn endless_activity_delays_lifts_only_until_a_lift_window() {
    let mut network = Network::new([build_path(&[0, 1, 2, 0], 100), vec![(3, 0, 0)]].concat());
    let activity = Activity::default().with_amount(Amount::MAX);
    let first_open_tenth = (0..6000).find(|_| {
        let message =
            PlanMessage { push: Amount::ZERO, level: 0, request: None, activity, labels: None, heartbeats: [None; 2] };
        network.planners[0].handle_message(network.now, LinkId(3), message);
        network.run_for(Duration::from_millis(100));
        network.sum_available() == 300
    });
    assert!(first_open_tenth.is_some_and(|tenth| (1800..4400).contains(&tenth)), "{first_open_tenth:?}");
}

#[test]
fn hub_spreads_its_messages_over_several_rounds() {
    let mut network = Network::new((1..=1000).map(|leaf| (0, leaf, 100)));
    network.planners[0].advance(network.now);
    assert!((1..=256).contains(&network.planners[0].messages.len()));
    assert_eq!(network.run_until_converged(), 0);
}

proptest! {
    #[test]
    fn arbitrary_values_cause_no_panic_and_no_lasting_traffic(
        forgeries in prop::collection::vec(any::<(i64, i64, Option<i64>, u16, bool, [u8; 17], (u64, u64, u8))>(), 1..5),
    ) {
        let mut network = Network::new([build_path(&[0, 1, 2, 0], 100), build_path(&[2, 3, 0], 50)].concat());
        network.run_until_converged();
        for (push, level, request, age, is_live, label_bytes, heartbeat) in forgeries {
            let mut activity = Activity::default().with_amount(Amount(push));
            (activity.age, activity.is_live) = (age, is_live);
            // Each byte below 128 is one complete integer.
            let labels = Some(sinbrook_ledger::encoding::decode(&label_bytes.map(|byte| byte & 0x7f)).unwrap());
            let heartbeats = [Some(sinbrook_ledger::encoding::decode(&sinbrook_ledger::encoding::encode(&heartbeat)).unwrap()); 2];
            let message = PlanMessage { push: Amount(push), level, request, activity, labels, heartbeats };
            network.planners[0].handle_message(network.now, LinkId(3), message);
            network.run_for(Duration::from_millis(100));
        }
        // A new epoch ends the disagreement about the plan that the false pushes have caused.
        network.in_flight.retain(|&(_, sender, receiver, _)| ![(0, 3), (3, 0)].contains(&(sender, receiver)));
        network.connect(3, 0, 50);
        prop_assert!(network.run_until_converged() >= 300);
        prop_assert!(network.message_count < 20_000, "{} messages", network.message_count);
    }
}
