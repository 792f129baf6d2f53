//! A neighbour forges loop detection messages. That may cost time while it lasts, but no money and no lasting traffic.

use serde_json::Value;
use sinbrook_protocol::Amount;
use sinbrook_protocol::discovery::{ClaimId, DiscoveryMessage, Loop, Probe, Role, SearchTerms};
use sinbrook_protocol::wire::{Frame, Message};
use sinbrook_testnet::simulator::{Direction, Options, Simulation, build_invoice};

use crate::invariants::REST_TIMEOUT;
use crate::support::{DEBT, SAVED, SECOND, SimulationExt, add_loop};

const ATTACKER: u32 = 0;
/// The attacker's only loop shares firm 2 with this one.
const HONEST_LOOP: [u32; 4] = [2, 3, 4, 5];

/// Returns two loops with clearing on, in which `rewrite` replaces each discovery message of the attacker.
fn start_lying(mut rewrite: impl FnMut(DiscoveryMessage) -> Vec<DiscoveryMessage> + Send + 'static) -> Simulation {
    let mut simulation = Simulation::new(6, Options::default());
    add_loop(&mut simulation, &[ATTACKER, 1, 2]);
    add_loop(&mut simulation, &HONEST_LOOP);
    simulation.run_until_idle(REST_TIMEOUT);
    let intercept = move |_, direction, _, frame: &mut Frame| {
        let rewrite_message = |message| match message {
            Message::Discovery(message) if direction == Direction::Outgoing => {
                rewrite(message).into_iter().map(Message::Discovery).collect()
            }
            message => vec![message],
        };
        frame.messages = std::mem::take(&mut frame.messages).into_iter().flat_map(rewrite_message).collect();
    };
    simulation.set_interceptor(ATTACKER, Some(Box::new(intercept)));
    simulation.switch_clearing(true);
    simulation
}

/// Returns `message` with `new_value` in every field called `name`, if it has such a field.
fn replace_field(message: &DiscoveryMessage, name: &str, new_value: Value) -> Option<DiscoveryMessage> {
    fn replace_value(value: &mut Value, name: &str, new_value: &Value) -> bool {
        let Value::Object(fields) = value else { return false };
        if let Some(field) = fields.get_mut(name) {
            *field = new_value.clone();
            return true;
        }
        fields.values_mut().any(|field| replace_value(field, name, new_value))
    }
    let mut value = serde_json::to_value(message).unwrap();
    replace_value(&mut value, name, &new_value).then(|| serde_json::from_value(value).unwrap())
}

fn count_honest_messages(simulation: &Simulation) -> u64 {
    let runs = (1..simulation.get_firm_count()).flat_map(|firm| simulation.get_statistics(firm));
    runs.flat_map(|run| run.sent_messages.values()).sum()
}

#[test]
fn false_levels_cause_no_lasting_traffic() {
    for level in [i64::MIN, -1_000_000, 1_000_000, 1 << 40, i64::MAX] {
        let mut simulation = start_lying(move |message| {
            let forged = replace_field(&message, "level", level.into());
            assert!(forged.is_some() || message.get_kind() != "push", "a push has no field called level");
            vec![forged.unwrap_or(message)]
        });
        simulation.run_for(60 * SECOND);
        assert_eq!(simulation.get_debt(3, 2), Amount::ZERO, "level {level} stops the honest loop");
        simulation.set_interceptor(ATTACKER, None);
        for (&creditor, &debtor) in HONEST_LOOP.iter().zip(HONEST_LOOP.iter().cycle().skip(1)) {
            simulation.submit(simulation.get_time(), creditor, debtor, build_invoice("later", DEBT));
        }
        simulation.run_for(60 * SECOND);
        assert_eq!(simulation.get_debt(3, 2), Amount::ZERO, "level {level} stops the honest loop later");
        simulation.assert_promises(&[]);
        assert!(count_honest_messages(&simulation) < 20_000, "level {level}: {}", count_honest_messages(&simulation));
    }
}

#[test]
fn false_send_times_do_not_stop_other_loops() {
    let mut simulation = start_lying(|message| vec![message]);
    let backdate = |_, direction, _, frame: &mut Frame| {
        if direction == Direction::Outgoing {
            frame.sent_at = frame.sent_at - 3600 * SECOND;
        }
    };
    simulation.set_interceptor(ATTACKER, Some(Box::new(backdate)));
    simulation.run_for(REST_TIMEOUT);
    assert_eq!(simulation.get_debt(3, 2), Amount::ZERO);
}

#[test]
fn probe_flood_stays_within_a_quota() {
    const PROBES_PER_MESSAGE: u64 = 1000;
    let (mut template, mut search_id) = (None, 0u64);
    let mut simulation = start_lying(move |message| {
        if message.is_droppable() {
            template = Some(message.clone());
        }
        let build_probe = |_| {
            search_id += 1;
            Some(replace_field(template.as_ref()?, "search_id", search_id.into()).expect("a probe has an id"))
        };
        // The attacker takes no part in claims, so that its loop and its searches stay.
        let is_sent = message.get_kind() != "claim";
        (0..PROBES_PER_MESSAGE).filter_map(build_probe).chain(is_sent.then_some(message)).collect()
    });
    simulation.run_for(30 * SECOND);
    assert_eq!(simulation.get_debt(3, 2), Amount::ZERO);
    assert_eq!(simulation.post_document(2, 1, build_invoice("during the flood", Amount(1))), SAVED);
    let received_count: u64 =
        [1, 2].iter().flat_map(|&firm| simulation.get_statistics(firm)).map(|run| run.received_message_count).sum();
    let sent_count = count_honest_messages(&simulation);
    assert!(
        received_count > 10 * PROBES_PER_MESSAGE && sent_count < received_count / 4,
        "{sent_count} for {received_count}"
    );
    simulation.set_interceptor(ATTACKER, None);
    simulation.assert_promises(&[]);
}

#[test]
fn claim_flood_stays_within_a_quota() {
    // The attacker's node only plans. Its probe goes to firm 2 and on to firm 1, where its claims then start.
    let mut simulation =
        start_lying(|message| Vec::from_iter(matches!(message, DiscoveryMessage::Plan(_)).then_some(message)));
    simulation.run_for(60 * SECOND);
    let terms = SearchTerms { search_id: 1, floor: Amount(1), budget: 8, branch_budget: 1 };
    let probe = Probe { terms, role: Role::Debtor, width: DEBT, budget: 4, branch: 0, hop_count: 1, path_load: 0 };
    simulation.inject_messages(
        simulation.get_time(),
        ATTACKER,
        2,
        vec![Message::Discovery(DiscoveryMessage::Probe(probe))],
    );
    simulation.run_for(SECOND / 20);

    let count_claims = |simulation: &Simulation| -> u64 {
        simulation.get_statistics(1).filter_map(|run| run.sent_messages.get("claim")).sum()
    };
    let build_claim = |id| {
        let found =
            Loop { search_id: 1, claim_id: ClaimId(id), amount: Amount(1), needed_budget: 1, branch: 0, hop_count: 3 };
        Message::Discovery(DiscoveryMessage::Claim(found))
    };
    let earlier_count = count_claims(&simulation);
    simulation.inject_messages(simulation.get_time(), ATTACKER, 1, (0..1000).map(build_claim).collect());
    simulation.run_for(SECOND / 100);
    assert_eq!(count_claims(&simulation) - earlier_count, 48);
    assert_eq!(simulation.post_document(1, 2, build_invoice("during the flood", Amount(1))), SAVED);
}
