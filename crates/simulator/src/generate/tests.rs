use clap::ValueEnum;

use super::*;
use crate::workload::compute_total_debt;

#[test]
fn every_shape_is_deterministic_at_small_sizes() {
    for (&shape, firm_count) in
        Shape::value_variants().iter().flat_map(|shape| (3..60).map(move |count| (shape, count)))
    {
        let options = GenerateOptions { live_seconds: 1, fault_count: 2, ..GenerateOptions::new(shape, firm_count, 7) };
        if firm_count >= shape.get_min_firm_count() {
            assert_eq!(generate_workload(&options).unwrap(), generate_workload(&options).unwrap());
        }
    }
}

#[test]
fn a_day_with_absences_sends_each_invoice_between_online_firms() {
    let options = GenerateOptions {
        live_rate: Some(1.0),
        live_seconds: 3600,
        off_share: Some(0.4),
        ..GenerateOptions::new(Shape::Uniform, 200, 1)
    };
    let workload = generate_workload(&options).unwrap();
    assert_eq!(workload.get_live_invoices().len(), 3600);
    assert_eq!(workload.faults.iter().map(|fault| fault.duration_ms).sum::<u64>(), 200 * 1_440_000);
    for invoice in workload.get_live_invoices() {
        let absent_firms = workload.find_absent(invoice.time_ms.unwrap());
        assert!(workload.trustlines[invoice.trustline].firms.iter().all(|firm| !absent_firms.contains(firm)));
    }
}

#[test]
fn late_cycles_beat_their_triangles_and_payments_leave_the_optimum() {
    let options =
        GenerateOptions { late_cycle_count: 1, backlog_per_firm: 0.0, ..GenerateOptions::new(Shape::Uniform, 200, 1) };
    let workload = generate_workload(&options).unwrap();
    let compute_optimum =
        |workload: &Workload, count| workload.compute_optimum(&workload.compute_balances(&workload.invoices[..count]));
    let (amount, count) = (workload.invoices[0].amount.0, workload.invoices.len());
    assert_eq!([3, count].map(|count| compute_optimum(&workload, count).0), [3 * amount, (count as i64 - 2) * amount]);

    let [unpaid, paid] = [0.0, 1.0].map(|share| {
        let options = GenerateOptions { payment_share: Some(share), ..GenerateOptions::new(Shape::Uniform, 200, 1) };
        let workload = generate_workload(&options).unwrap();
        (
            compute_optimum(&workload, workload.invoices.len()),
            compute_total_debt(&workload.compute_balances(&workload.invoices)),
        )
    });
    assert_eq!(paid, (unpaid.0, unpaid.0));
}

#[test]
fn hubs_have_the_documented_sizes() {
    let workload = generate_workload(&GenerateOptions::new(Shape::Hubs, 2000, 1)).unwrap();
    assert_eq!((workload.trustlines.len(), workload.get_backlog().len()), (15_000, 100_000));
    assert_eq!(workload.list_trustlines_by_firm().iter().map(Vec::len).max(), Some(500));
}

#[test]
fn max_hub_trustlines_bounds_the_largest_hub() {
    let options = GenerateOptions { max_hub_degree: 200, ..GenerateOptions::new(Shape::Hubs, 2000, 1) };
    assert_eq!(generate_workload(&options).unwrap().list_trustlines_by_firm().iter().map(Vec::len).max(), Some(200));
}

#[test]
fn every_loop_of_narrow_rivers_passes_a_shipper() {
    let workload = generate_workload(&GenerateOptions::new(Shape::NarrowRivers, 400, 1)).unwrap();
    let is_local = |invoice: &&Invoice| workload.trustlines[invoice.trustline].firms.iter().all(|firm| firm % 20 != 0);
    let local_balances = workload.compute_balances(workload.invoices.iter().filter(is_local));
    assert_eq!(workload.compute_optimum(&local_balances), Amount::ZERO);
    assert!(workload.compute_optimum(&workload.compute_balances(&workload.invoices)) > Amount::ZERO);
}

#[test]
fn nested_markets_have_loops_within_and_between_markets() {
    let workload = generate_workload(&GenerateOptions::new(Shape::NestedMarkets, 36 * 20, 1)).unwrap();
    let is_local = |invoice: &&Invoice| {
        let [first, second] = workload.trustlines[invoice.trustline].firms;
        first / 20 == second / 20
    };
    let local_optimum = workload.compute_optimum(&workload.compute_balances(workload.invoices.iter().filter(is_local)));
    let optimum = workload.compute_optimum(&workload.compute_balances(&workload.invoices));
    assert!(Amount::ZERO < local_optimum && local_optimum < optimum, "{local_optimum} and {optimum}");
}

#[test]
fn a_steady_state_starts_without_cycles_and_delays_live_invoices() {
    let options = GenerateOptions {
        is_backlog_cleared: true,
        live_rate: Some(10.0),
        live_delay_seconds: 100,
        ..GenerateOptions::new(Shape::Uniform, 200, 1)
    };
    let workload = generate_workload(&options).unwrap();
    let balances = workload.compute_balances(workload.get_backlog());
    assert!(compute_total_debt(&balances) > Amount(100_000_000));
    assert_eq!(workload.compute_optimum(&balances), Amount::ZERO);
    assert!(workload.get_live_invoices()[0].time_ms >= Some(100_000));
}

#[test]
fn deep_shape_is_almost_acyclic() {
    let workload = generate_workload(&GenerateOptions::new(Shape::Deep, 2000, 1)).unwrap();
    let balances = workload.compute_balances(&workload.invoices);
    let share = workload.compute_optimum(&balances).0 as f64 / compute_total_debt(&balances).0 as f64;
    assert!(0.0 < share && share < 0.01, "{share}");
}

#[test]
fn a_bare_ring_is_one_loop_of_all_its_firms() {
    let workload = generate_workload(&GenerateOptions::new(Shape::BareRings, 2047, 1)).unwrap();
    let balances = workload.compute_balances(&workload.invoices);
    let min_debt = balances.iter().map(|balance| balance.abs()).min().unwrap();
    assert_eq!((balances.len(), workload.compute_optimum(&balances)), (2047, Amount(2047 * min_debt.0)));
}

#[test]
fn spatial_shape_has_a_high_diameter() {
    let options = GenerateOptions { neighbour_count: 6, ..GenerateOptions::new(Shape::Spatial, 2000, 1) };
    let trustlines = generate_workload(&options).unwrap().trustlines;
    let mut is_reached: Vec<_> = (0..2000).map(|firm| firm == 0).collect();
    for _ in 0..10 {
        let touched: Vec<_> =
            trustlines.iter().filter(|trustline| trustline.firms.iter().any(|&firm| is_reached[firm])).collect();
        touched.iter().flat_map(|trustline| trustline.firms).for_each(|firm| is_reached[firm] = true);
    }
    let reached_count = is_reached.iter().filter(|&&is_reached| is_reached).count();
    assert!((50..700).contains(&reached_count), "{reached_count} firms are within 10 hops");
}

#[test]
fn amounts_by_size_range_from_cents_to_millions() {
    let options = GenerateOptions {
        are_amounts_by_size: true,
        backlog_per_firm: 8.0,
        ..GenerateOptions::new(Shape::Hubs, 20_000, 1)
    };
    let amounts: Vec<_> = generate_workload(&options).unwrap().invoices.iter().map(|invoice| invoice.amount).collect();
    assert!(amounts.iter().min() < Some(&Amount(10)) && amounts.iter().max() > Some(&Amount(100_000_000)));
}

#[test]
fn binding_limits_admit_each_invoice_but_not_their_sum() {
    let options = GenerateOptions {
        limit_share: Some(0.3),
        live_rate: Some(100.0),
        backlog_per_firm: 0.0,
        ..GenerateOptions::new(Shape::LongLoops, 100, 1)
    };
    let workload = generate_workload(&options).unwrap();
    let get_limit = |invoice: &Invoice| workload.trustlines[invoice.trustline].limits[invoice.debtor_end];
    let balances = workload.compute_balances(&workload.invoices);
    assert!(workload.invoices.iter().all(|invoice| invoice.amount <= get_limit(invoice)));
    assert!(workload.invoices.iter().any(|invoice| balances[invoice.trustline].abs() > get_limit(invoice)));
}

#[test]
fn half_of_the_firms_are_off_at_night_and_then_send_no_invoice() {
    let options = GenerateOptions {
        day_seconds: Some(2400),
        live_seconds: 4800,
        live_rate: Some(1.0),
        ..GenerateOptions::new(Shape::Uniform, 200, 1)
    };
    let workload = generate_workload(&options).unwrap();
    let list_off_firms = |time_ms: u64| {
        let faults = workload.faults.iter();
        faults
            .filter(move |fault| (fault.time_ms..fault.time_ms + fault.duration_ms).contains(&time_ms))
            .map(|fault| fault.firm)
    };
    let [noon_count, midnight_count] = [27, 39].map(|hour| list_off_firms(hour * 100_000).count());
    assert!(noon_count == 0 && (80..120).contains(&midnight_count), "{noon_count} and {midnight_count}");
    let mut hourly_counts = [0; 24];
    for invoice in workload.get_live_invoices() {
        assert!(list_off_firms(invoice.time_ms.unwrap()).all(|firm| firm != workload.get_creditor(invoice)));
        hourly_counts[invoice.time_ms.unwrap() as usize / 100_000 % 24] += 1;
    }
    assert!(hourly_counts[1] > 1200 && hourly_counts[15] < 40, "{hourly_counts:?}");
}

#[test]
fn starts_and_outages_end_within_their_periods() {
    let defaults = GenerateOptions::new(Shape::Uniform, 50, 1);
    for (options, expected_count, end_ms) in [
        (GenerateOptions { start_seconds: 300, live_delay_seconds: 400, ..defaults.clone() }, 50, 300_000),
        (GenerateOptions { group_outage_count: 3, group_share: 0.5, ..defaults.clone() }, 75, 60_000),
        (GenerateOptions { outage_count: 200, ..defaults }, 200, 60_000),
    ] {
        let faults = generate_workload(&options).unwrap().faults;
        assert_eq!(faults.iter().filter(|fault| fault.time_ms + fault.duration_ms <= end_ms).count(), expected_count);
    }
}

#[test]
fn new_cycles_are_fully_clearable_and_share_no_trustline() {
    let options =
        GenerateOptions { new_cycle_count: 20, live_rate: Some(10.0), ..GenerateOptions::new(Shape::Hubs, 100, 1) };
    let workload = generate_workload(&options).unwrap();
    let (cycles, others): (Vec<_>, Vec<_>) = workload.invoices.iter().partition(|invoice| invoice.is_in_new_cycle());
    let balances = workload.compute_balances(cycles.iter().copied());
    assert!(cycles.len() >= 60 && others.iter().all(|invoice| balances[invoice.trustline] == Amount::ZERO));
    assert_eq!(workload.compute_optimum(&balances), Amount(50_000 * cycles.len() as i64));
    let error = generate_workload(&GenerateOptions { firm_count: 4, ..options }).unwrap_err();
    assert!(error.to_string().contains("--new-cycles"));
}
