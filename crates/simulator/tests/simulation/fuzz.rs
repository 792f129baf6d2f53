//! Property tests of the wire decoder and of the node's frame handling. `PROPTEST_CASES` sets their length.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use sinbrook_protocol::ledger::Head;
use sinbrook_protocol::lift::Schedule;
use sinbrook_protocol::wire::{self, Frame, LedgerMessage, Message};
use sinbrook_protocol::{Signer, Time, TrustlineId};
use sinbrook_simulator::checker::{FaultHistory, Promise, check_history};
use sinbrook_simulator::simulator::{CrashKind, Direction, FaultKind, Interceptor, Options, Simulation, build_invoice};

use crate::support::{DAY, DEBT, HOUR, SECOND, SimulationExt, add_loop};

const ATTACKER: u32 = 0;
const FIRM_COUNT: u32 = 4;
/// About the number of frames that the attacker sends in [`run_network`].
const FRAME_COUNT: usize = 100;

/// Replaces one variable-length integer of an encoded frame. Tags, lengths and most fields are such integers.
#[derive(Clone, Debug)]
struct Mutation {
    offset: Index,
    value: u64,
}

impl Mutation {
    fn apply(&self, bytes: &mut Vec<u8>) {
        let offset = self.offset.index(bytes.len());
        let is_last_byte = |byte: &u8| byte & 0x80 == 0;
        let start = bytes[..offset].iter().rposition(is_last_byte).map_or(0, |index| index + 1);
        let end = bytes[offset..].iter().position(is_last_byte).map_or(bytes.len(), |index| offset + index + 1);
        bytes.splice(start..end, wire::encode(&self.value));
    }
}

fn draw_mutation() -> impl Strategy<Value = Mutation> {
    let near_power_of_two = (0..=64u32, 0..3u64).prop_map(|(bits, less)| ((1u128 << bits) as u64).wrapping_sub(less));
    let value = prop_oneof![0..12u64, 0..128u64, near_power_of_two, u64::MAX - 2..=u64::MAX, any::<u64>()];
    (any::<Index>(), value).prop_map(|(offset, value)| Mutation { offset, value })
}

/// Opens a loop, clears it, restores a lost disk and clears it again, so that every kind of message passes.
fn run_network(seed: u64, create_interceptor: impl FnOnce(&Simulation) -> Interceptor) -> Simulation {
    let mut simulation = Simulation::new(FIRM_COUNT, Options { seed, ..Options::default() });
    add_loop(&mut simulation, &Vec::from_iter(0..FIRM_COUNT));
    simulation.set_interceptor(ATTACKER, Some(create_interceptor(&simulation)));
    simulation.switch_clearing(true);
    simulation.run_for(5 * SECOND);
    simulation.start_fault(FaultKind::Crash(1, CrashKind::EmptyDisk), SECOND);
    for firm in 0..FIRM_COUNT {
        simulation.submit(simulation.get_time(), firm, (firm + 1) % FIRM_COUNT, build_invoice("again", DEBT));
    }
    simulation.run_for(20 * SECOND);
    simulation
}

/// Returns an interceptor that mutates the attacker's frames by index, and signs the entries in them anew.
fn create_mutator(simulation: &Simulation, mutations: Vec<(usize, Vec<Mutation>)>) -> Interceptor {
    let signer = simulation.get_signer(ATTACKER);
    let trustlines: HashMap<u32, TrustlineId> =
        simulation.get_peers(ATTACKER).into_iter().map(|peer| (peer, simulation.get_view(ATTACKER, peer).id)).collect();
    let mut heads: HashMap<(u32, u64), Head> =
        trustlines.iter().map(|(&peer, &trustline)| ((peer, 1), Head::from_trustline(trustline))).collect();
    let mut frame_index = 0;
    Box::new(move |_, direction, peer, frame: &mut Frame| {
        if direction == Direction::Incoming {
            return;
        }
        frame_index += 1;
        let own_mutations = mutations.iter().filter(|(index, _)| *index == frame_index).flat_map(|(_, list)| list);
        let mut is_mutated = false;
        for mutation in own_mutations {
            let mut bytes = wire::encode(frame);
            mutation.apply(&mut bytes);
            is_mutated |= wire::decode(&bytes).map(|mutated| *frame = mutated).is_ok();
        }
        for message in &mut frame.messages {
            let Message::Ledger(LedgerMessage::Entries { first_sequence, entries, signature }) = message else {
                continue;
            };
            let Some(mut head) = heads.get(&(peer, *first_sequence)).copied() else { continue };
            for entry in entries {
                head = head.chain_entry(entry);
                heads.insert((peer, head.entry_count + 1), head);
            }
            if is_mutated {
                *signature = signer.sign(&head.get_signed_message(trustlines[&peer]));
            }
        }
    })
}

/// Returns the longest deadline period of the reservations between honest firms. A mutated `hop_count` extends it.
fn compute_last_deadline(simulation: &Simulation) -> Duration {
    (1..FIRM_COUNT - 1)
        .flat_map(|firm| &simulation.get_view(firm, firm + 1).record.state.reservations)
        .map(|reservation| Schedule { position: 0, ..Schedule::for_upstream_end(&reservation.reserve) }.get_deadline())
        .fold(Duration::ZERO, Duration::max)
}

static ENCODED_FRAMES: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let frames = Arc::new(Mutex::new(Vec::new()));
    let recorded = Arc::clone(&frames);
    let record = move |_: Time, _, _, frame: &mut Frame| recorded.lock().unwrap().push(wire::encode(frame));
    run_network(0, |_| Box::new(record));
    frames.lock().unwrap().clone()
});

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn decoder_accepts_or_refuses_any_bytes(
        frame in any::<Index>(),
        mutations in vec(draw_mutation(), 0..4),
        random_bytes in vec(any::<u8>(), 0..64),
    ) {
        let mut bytes = frame.get(&ENCODED_FRAMES).clone();
        mutations.iter().for_each(|mutation| mutation.apply(&mut bytes));
        for bytes in [&bytes, &bytes[..random_bytes.len().min(bytes.len())], &random_bytes] {
            if let Ok(frame) = wire::decode::<Frame>(bytes) {
                prop_assert_eq!(wire::decode(&wire::encode(&frame)), Ok(frame));
            }
        }
    }

    #[test]
    fn mutated_frames_cause_no_panic_and_harm_no_other_trustline(
        seed in 0..32u64,
        mutations in vec((1..FRAME_COUNT, vec(draw_mutation(), 1..4)), 1..40),
    ) {
        let mut simulation = run_network(seed, |simulation| create_mutator(simulation, mutations));
        // The attacker leaves permanently. The others must settle their own edges, and keep all of their logs valid.
        simulation.start_fault(FaultKind::Crash(ATTACKER, CrashKind::Kill), 100 * DAY);
        let is_free = |simulation: &Simulation| {
            (1..FIRM_COUNT - 1).all(|firm| simulation.get_view(firm, firm + 1).record.state.reservations.is_empty())
        };
        simulation.run_for(5 * SECOND);
        prop_assert!(simulation.run_until_condition(compute_last_deadline(&simulation) + HOUR, is_free));
        simulation.run_for(SECOND);
        let mut summaries = simulation.summarize_logs();
        prop_assert!(summaries.iter().flat_map(|summary| &summary.violations).all(|found| found.promise != Promise::P2));
        summaries.retain(|summary| summary.firm != ATTACKER && summary.peer != ATTACKER);
        summaries.iter_mut().for_each(|summary| summary.lift_edges.clear());
        prop_assert_eq!(check_history(&summaries, &FaultHistory::default()).violations, []);
    }
}

#[test]
fn decoder_refuses_a_frame_whose_messages_would_take_far_more_memory_than_its_bytes() {
    let frame = wire::decode::<Frame>(&ENCODED_FRAMES[0]).unwrap();
    for (message_count, is_accepted) in [(wire::MAX_FRAME_MESSAGES, true), (wire::MAX_FRAME_MESSAGES + 1, false)] {
        let bytes = wire::encode(&Frame { messages: vec![Message::Ping; message_count], ..frame.clone() });
        assert_eq!(wire::decode::<Frame>(&bytes).is_ok(), is_accepted);
    }
}
