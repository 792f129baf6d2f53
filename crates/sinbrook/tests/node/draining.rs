//! A relay stops, or a key is blocked or replaced, in the middle of a lift.

use rustix::process::Signal;
use sinbrook_client::api::Trustline;
use sinbrook_engine::transport::DisconnectionCause;
use sinbrook_protocol::{Amount, TrustlineId};

use crate::invitations::launch_without_listener;
use crate::keys::{replace_key, restart_without_ledger};
use crate::proxy::Proxy;
use crate::relays::{get_relayed_address, join_relay, launch_relay, wait_for_cause};
use crate::support::{TestNode, open_trustline, wait_for_agreement, wait_until};

/// Returns the firms of a triangle, once a lift has reached its relayed trustline. The other two are slow.
fn start_slow_lift(relay: &TestNode) -> ([TestNode; 3], TrustlineId) {
    let ([mill, bakery], mut cafe) = (["Mill", "Bakery"].map(launch_without_listener), TestNode::create("Cafe"));
    let proxy = Proxy::launch_node(&mut cafe);
    join_relay(&mill, relay);
    mill.open_side(&bakery, None);
    let relayed = bakery.open_side(&mill, Some(&get_relayed_address(&mill, relay)));
    wait_for_agreement(&mill, &bakery, relayed);
    let edges = [(&mill, relayed), (&bakery, open_trustline(&cafe, &bakery)), (&cafe, open_trustline(&cafe, &mill))];
    proxy.lock_state().bytes_per_second = Some(600);
    for (creditor, trustline) in edges {
        creditor.post_invoice(trustline, "1", "100.00").unwrap();
    }
    wait_until("the relayed trustline is reserved", || {
        mill.get_trustline(relayed).is_ok_and(|view| view.reserved + view.cleared > Amount::ZERO)
    });
    // No second lift may be in progress when the net positions are read.
    cafe.run_json(&["clearing", "off"]);
    ([mill, bakery, cafe], relayed)
}

fn assert_lift_ends_unsplit(firms: &[TestNode]) {
    wait_until("no reservation is open", || firms.iter().all(|firm| firm.get_status().reservation_count == 0));
    for firm in firms {
        let trustlines = firm.client.list_all::<Trustline>("/v1/trustlines", &[]).unwrap();
        assert_eq!(trustlines.iter().map(|view| view.balance).sum::<Amount>(), Amount::ZERO);
    }
}

#[test]
fn only_relay_is_reported_and_lets_a_lift_finish_before_it_stops() {
    let mut relay = launch_relay("Wholesaler");
    let (firms, _) = start_slow_lift(&relay);
    assert!(relay.stop(Signal::TERM).success());
    assert!(!relay.read_log().contains("have not drained"));
    assert_lift_ends_unsplit(&firms);

    relay.start();
    let is_reported = |firm: &TestNode| firm.run_json(&["attention"]).to_string().contains("single_relay");
    wait_until("both ends are told of the only relay", || firms[..2].iter().all(is_reported));
    let second_relay = launch_relay("Carrier");
    join_relay(&firms[1], &second_relay);
    wait_until("the second relay ends the report", || !firms.iter().any(is_reported));
}

#[test]
fn block_lets_a_lift_finish_and_then_ends_the_connection() {
    let relay = launch_relay("Wholesaler");
    let (firms, trustline) = start_slow_lift(&relay);
    firms[0].run_json(&["block", "Bakery"]);
    wait_for_cause(&firms[0], trustline, DisconnectionCause::Blocked);
    wait_for_cause(&firms[1], trustline, DisconnectionCause::KeyRefused);
    assert_lift_ends_unsplit(&firms);
}

#[test]
fn lift_of_a_replaced_key_ends_after_the_approvals() {
    for is_ledger_lost in [false, true] {
        let relay = launch_relay("Wholesaler");
        let (mut firms, _) = start_slow_lift(&relay);
        let [mill, bakery, cafe] = &mut firms;
        bakery.stop(Signal::KILL);
        let key = replace_key(bakery, &[]);
        bakery.start();
        if is_ledger_lost {
            restart_without_ledger(bakery);
        }
        let approve_key = |partner: &TestNode| partner.run_json(&["approve-key", "Bakery", &key]);
        // A lost ledger needs both of its two holders.
        if is_ledger_lost {
            approve_key(cafe);
        }
        for partner in [mill, cafe] {
            approve_key(partner);
            let trustline = TrustlineId::from_keys(partner.public_key, bakery.public_key);
            wait_until("the trustline has caught up", || bakery.get_trustline(trustline).is_ok_and(|view| view.synced));
        }
        assert_lift_ends_unsplit(&firms);
    }
}
