//! Networks of [`Discovery`] on a virtual clock, in which a lift reserves its whole loop at once.

use std::collections::BTreeMap;

use super::*;

const LINK_DELAY: Duration = Duration::from_millis(10);

/// A trustline. Its index is its [`LinkId`] at both ends.
struct Edge {
    debtor: usize,
    creditor: usize,
    debt: Amount,
}

struct Network {
    now: Time,
    nodes: Vec<Discovery>,
    edges: Vec<Edge>,
    /// By arrival time and order of sending.
    messages: BTreeMap<(Time, usize), (usize, LinkId, DiscoveryMessage)>,
    message_count: usize,
    /// The amount of each committed lift.
    lifts: Vec<Amount>,
    /// How many of the next lifts are refused on their first edge.
    refusal_count: usize,
    /// How many of the next lifts are neither reserved nor refused.
    loss_count: usize,
}

impl Network {
    /// Takes (debtor, creditor, amount) for each trustline.
    fn new(debts: impl IntoIterator<Item = (usize, usize, i64)>) -> Self {
        let edges: Vec<_> =
            debts.into_iter().map(|(debtor, creditor, debt)| Edge { debtor, creditor, debt: Amount(debt) }).collect();
        let node_count = edges.iter().map(|edge| edge.debtor.max(edge.creditor) + 1).max().unwrap_or(0);
        let mut nodes: Vec<_> = (0..node_count as u64).map(Discovery::new).collect();
        for (edge, link) in edges.iter().zip((0..).map(LinkId)) {
            for (node, role) in [(edge.debtor, Role::Debtor), (edge.creditor, Role::Creditor)] {
                nodes[node].handle_link_up(Time(0), link, get_debts(edge, role), 2 * LINK_DELAY);
            }
        }
        let (messages, lifts) = Default::default();
        Self { now: Time(0), nodes, edges, messages, message_count: 0, lifts, refusal_count: 0, loss_count: 0 }
    }

    fn create_ring(length: usize, amount: i64) -> Self {
        Self::new((0..length).map(|node| (node, (node + 1) % length, amount)))
    }

    fn get_total_debt(&self) -> Amount {
        self.edges.iter().map(|edge| edge.debt).sum()
    }

    /// Runs until no message is in flight and no node has a timer, which must happen within an hour.
    fn run_until_silent(&mut self) {
        loop {
            let arrival = self.messages.keys().next().map(|key| key.0);
            let Some(next) = self.nodes.iter().filter_map(Discovery::poll_timeout).chain(arrival).min() else { return };
            // Steps of one link delay keep the number of scans over all nodes low.
            self.now = next.max(self.now + LINK_DELAY);
            assert!(self.now - Time(0) < Duration::from_secs(3600), "the network does not fall silent");
            while let Some(entry) = self.messages.first_entry().filter(|entry| entry.key().0 <= self.now) {
                let (node, link, message) = entry.remove();
                self.nodes[node].handle_message(self.now, link, message);
                self.advance(node);
            }
            for node in 0..self.nodes.len() {
                if self.nodes[node].poll_timeout().is_some_and(|timeout| timeout <= self.now) {
                    self.advance(node);
                }
            }
        }
    }

    fn advance(&mut self, node: usize) {
        self.nodes[node].advance(self.now);
        while let Some(output) = self.nodes[node].poll_output() {
            match output {
                DiscoveryOutput::Send(link, message) => {
                    let Edge { debtor, creditor, .. } = self.edges[link.get_index()];
                    let receiver = if node == debtor { creditor } else { debtor };
                    self.message_count += 1;
                    self.messages.insert((self.now + LINK_DELAY, self.message_count), (receiver, link, message));
                }
                DiscoveryOutput::StartLift { .. } if self.loss_count > 0 => self.loss_count -= 1,
                DiscoveryOutput::StartLift { claim_id, .. } if self.refusal_count > 0 => {
                    self.refusal_count -= 1;
                    self.nodes[node].handle_lift_refused(claim_id);
                }
                DiscoveryOutput::StartLift { claim_id, downstream, amount, hop_count, .. } => {
                    self.commit_lift(claim_id, downstream, amount, hop_count);
                }
            }
        }
    }

    /// Follows the routes of a claim, checks that they form a simple loop of `hop_count` edges, and commits it.
    fn commit_lift(&mut self, claim_id: ClaimId, first_link: LinkId, amount: Amount, hop_count: u16) {
        let (mut links, mut debtors) = (vec![first_link], Vec::new());
        for index in 0..usize::from(hop_count) {
            let (link, edge) = (links[index], &mut self.edges[links[index].get_index()]);
            assert!(amount <= edge.debt && !debtors.contains(&edge.debtor));
            edge.debt -= amount;
            debtors.push(edge.debtor);
            self.report_reservation(link, claim_id, amount, ReservationStage::Reserved);
            links.extend(self.nodes[debtors[index]].take_route(claim_id, link, amount));
        }
        assert_eq!(links.len(), usize::from(hop_count));
        assert_eq!(debtors.last(), Some(&self.edges[first_link.get_index()].creditor));
        links.into_iter().for_each(|link| self.report_reservation(link, claim_id, amount, ReservationStage::Committed));
        debtors.into_iter().for_each(|node| self.advance(node));
        self.lifts.push(amount);
    }

    fn report_reservation(&mut self, link: LinkId, claim_id: ClaimId, amount: Amount, stage: ReservationStage) {
        let edge = &self.edges[link.get_index()];
        for (node, role) in [(edge.debtor, Role::Debtor), (edge.creditor, Role::Creditor)] {
            let event = ReservationEvent { claim_id, role, amount, stage };
            self.nodes[node].handle_debts(self.now, link, get_debts(edge, role), Some(event));
        }
    }
}

fn get_debts(edge: &Edge, role: Role) -> Debts {
    match role {
        Role::Debtor => Debts { payable: edge.debt, receivable: Amount::ZERO },
        Role::Creditor => Debts { payable: Amount::ZERO, receivable: edge.debt },
    }
}

#[test]
fn clears_a_ring_with_one_lift() {
    for (length, amount) in [(3, 1), (12, Amount::MAX.0), (200, 500), (255, 7)] {
        let mut network = Network::create_ring(length, amount);
        network.run_until_silent();
        assert_eq!(network.lifts, [Amount(amount)], "ring of {length}");
    }
}

#[test]
fn gives_up_on_a_ring_that_is_too_long() {
    let mut network = Network::create_ring(256, 1);
    network.run_until_silent();
    assert_eq!(network.lifts, []);
}

#[test]
fn dead_end_does_not_stop_a_later_search() {
    let mut network = Network::create_ring(256, 2);
    network.run_until_silent();
    let (now, node, role) = (network.now, &mut network.nodes[1], Role::Debtor);
    let build_probe = |search_id, floor| {
        let terms = SearchTerms { search_id, floor: Amount(floor), budget: 64, branch_budget: 6 };
        DiscoveryMessage::Probe(Probe {
            terms,
            role,
            width: Amount(2),
            budget: 8,
            branch: 0,
            hop_count: 1,
            path_load: 0,
        })
    };
    let dead_end = DiscoveryMessage::DeadEnd(DeadEnd { search_id: 1, role, budget: 4 });
    let (parent, child) = (LinkId(0), LinkId(1));
    for (link, message, expected_link) in [
        (parent, build_probe(1, 2), child),
        (child, dead_end, parent),
        (parent, build_probe(2, 2), child),
        (parent, build_probe(3, 1), child),
    ] {
        node.handle_message(now, link, message);
        assert!(matches!(node.poll_output(), Some(DiscoveryOutput::Send(link, _)) if link == expected_link));
    }
}

#[test]
fn clears_a_dense_graph_of_equal_amounts() {
    let mut network = Network::new((0..21).flat_map(|node| (1..=10).map(move |step| (node, (node + step) % 21, 100))));
    network.run_until_silent();
    assert_eq!(network.get_total_debt(), Amount::ZERO);
}

#[test]
fn clears_long_loops_through_wide_layers_of_equal_amounts() {
    // 40 layers of 4 nodes. A tree that branches wherever it can has spent its budget after a few of them.
    let debts = (0..160).flat_map(|node| (0..4).map(move |index| (node, (node / 4 + 1) % 40 * 4 + index, 100)));
    let mut network = Network::new(debts);
    network.run_until_silent();
    assert_eq!(network.get_total_debt(), Amount::ZERO);
}

#[test]
fn clears_loops_that_all_pass_one_hub() {
    let build_loop = |index: usize| {
        let (first, amount) = (2 * index + 1, 1000 + index as i64);
        [(0, first, amount), (first, first + 1, amount), (first + 1, 0, amount)]
    };
    let mut network = Network::new((0..200).flat_map(build_loop));
    network.run_until_silent();
    assert_eq!((network.get_total_debt(), network.lifts.len()), (Amount::ZERO, 200));
}

#[test]
fn frees_the_claims_of_refused_and_lost_lifts() {
    for (refusal_count, loss_count) in [(3, 0), (0, 3)] {
        let mut network = Network { refusal_count, loss_count, ..Network::create_ring(5, 100) };
        network.run_until_silent();
        assert_eq!((network.refusal_count, network.loss_count, network.lifts), (0, 0, vec![Amount(100)]));
    }
}

#[test]
fn probes_carry_the_load_of_a_node_beyond_its_neighbours() {
    let measure_distant_delay = |queueing_delay| {
        let mut network = Network::create_ring(6, 100);
        network.nodes[0].handle_queueing_delay(Time(60_000_000), queueing_delay);
        network.run_until_silent();
        assert_eq!(network.lifts, [Amount(100)]);
        [2, 4].map(|node| network.nodes[node].clock.get_load_delay()).into_iter().max().unwrap()
    };
    assert!(measure_distant_delay(Duration::ZERO) < Duration::from_millis(10));
    assert!(measure_distant_delay(Duration::from_millis(300)) > Duration::from_millis(50));
}

#[test]
fn overloaded_node_reports_its_delay_instead_of_forwarding_a_probe() {
    let (now, link, delay) = (Time(60_000_000), LinkId(0), Duration::from_millis(400));
    let mut node = Discovery::new(1);
    node.handle_link_up(now, link, Debts::default(), LINK_DELAY);
    node.handle_queueing_delay(now, delay);
    let terms = SearchTerms { search_id: u64::MAX / 5 * 4, floor: Amount(1), budget: 64, branch_budget: 6 };
    let probe = Probe { terms, role: Role::Debtor, width: Amount(1), budget: 8, branch: 0, hop_count: 1, path_load: 0 };
    node.handle_message(now, link, DiscoveryMessage::Probe(probe));
    assert_eq!(node.poll_output(), None, "the first search in an interval is admitted");
    node.handle_message(now, link, DiscoveryMessage::Probe(probe));
    assert_eq!(
        node.poll_output(),
        Some(DiscoveryOutput::Send(link, DiscoveryMessage::Congestion { delay, is_large_hub: false }))
    );
}
