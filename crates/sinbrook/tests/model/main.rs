//! A seeded model test of imports, payments and set-offs. `journal/statement-model.md` describes its method.
//!
//! Three firms trade in a loop, and give their nodes the files and requests that owners would. After each request, an oracle
//! that knows the true events checks that nothing reported as paid is clearable or set off, and that the balance is exact.
//!
//! `SINBROOK_MODEL_FIRST_SEED` and `SINBROOK_MODEL_SEED_COUNT` choose the seeds. With a count of 1, a test prints its trace.

mod backend;
mod history;
mod memory;
mod mutations;
mod oracle;
mod owner;
mod processes;
#[expect(dead_code, reason = "the tests of nodes use the rest")]
#[path = "../node/support.rs"]
mod support;
mod world;
mod wrong_clocks;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;

use backend::Backend;
use history::{Counts, History, Settings};
use memory::MemoryBackend;
use processes::{ProcessBackend, compile_preload};
use world::Random;

const MEMORY_DAY_COUNT: i32 = 36;
const PROCESS_DAY_COUNT: i32 = 24;

/// The results of some histories.
#[derive(Default)]
struct Results {
    counts: Counts,
    /// By the kind of violation: the seeds and their messages.
    failures: BTreeMap<String, BTreeMap<u64, String>>,
}

fn read_variable(name: &str) -> Option<u64> {
    std::env::var(format!("SINBROOK_MODEL_{name}")).ok().map(|text| text.parse().expect("the variable is a number"))
}

/// Runs one history for each seed, on `threads_per_core` threads per core.
fn run_seeds<B: Backend>(
    default_count: u64,
    threads_per_core: usize,
    create_history: impl Fn(u64, &mut Random) -> (Settings, B) + Sync,
) -> Results {
    let (first_seed, seed_count) =
        (read_variable("FIRST_SEED").unwrap_or(0), read_variable("SEED_COUNT").unwrap_or(default_count));
    let (seeds, results) = (Mutex::new(first_seed..first_seed + seed_count), Mutex::new(Results::default()));
    let run_seed = |seed| {
        let mut random = Random::new(seed);
        let (settings, mut backend) = create_history(seed, &mut random);
        let mut history = History::new(settings, random, &mut backend);
        history.trace = (seed_count == 1 || threads_per_core > 1).then(String::new);
        let result = catch_unwind(AssertUnwindSafe(|| history.run_days()));
        let result = result.unwrap_or_else(|panic| Err(format!("panic: {:?}", panic.downcast_ref::<String>())));
        if let Some(trace) = history.trace.filter(|_| seed_count == 1 || result.is_err()) {
            println!("seed {seed}:\n{trace}{result:?}");
        }
        let results = &mut *results.lock().unwrap();
        history.counts.into_iter().for_each(|(name, count)| *results.counts.entry(name).or_default() += count);
        if let Err(message) = result {
            let kind = message.split(':').next().unwrap_or_default().into();
            results.failures.entry(kind).or_default().insert(seed, format!("day {}: {message}", history.today));
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..threads_per_core * std::thread::available_parallelism().unwrap().get().min(8) {
            scope.spawn(|| std::iter::from_fn(|| seeds.lock().unwrap().next()).for_each(run_seed));
        }
    });
    results.into_inner().unwrap()
}

impl Results {
    fn get_percent(&self, part: &str, total: &str) -> f64 {
        100.0 * self.counts.get(part).copied().unwrap_or(0) as f64 / self.counts[total] as f64
    }

    #[track_caller]
    fn assert_passed(&self) {
        println!("{:?}", self.counts);
        for (kind, seeds) in &self.failures {
            println!("{} seeds with {kind}: {:?}", seeds.len(), Vec::from_iter(seeds.keys().take(20)));
            seeds.iter().take(2).for_each(|(seed, message)| println!("  seed {seed}, {message:.300}"));
        }
        assert!(self.failures.is_empty());
    }

    /// A product that never clears would pass the oracle.
    #[track_caller]
    fn assert_clearing(&self, min_clearable_percent: f64, min_set_off_percent: f64) {
        let [clearable, set_off] = [self.get_percent("clearable", "debt"), self.get_percent("set off", "invoiced")];
        println!("{clearable:.1}% of the debt is clearable, and {set_off:.1}% of the volume is set off");
        assert!(
            read_variable("SEED_COUNT") == Some(1)
                || (clearable > min_clearable_percent && set_off > min_set_off_percent)
        );
    }
}

fn create_memory_history(seed: u64, random: &mut Random) -> (Settings, MemoryBackend) {
    (Settings::draw(random, MEMORY_DAY_COUNT, [100, 5, 15, 30, 5, 35]), MemoryBackend::new(Random::new(!seed), false))
}

#[test]
fn histories_in_memory_satisfy_the_oracle() {
    let results = run_seeds(300, 1, create_memory_history);
    results.assert_passed();
    results.assert_clearing(25.0, 20.0);
}

/// After a change from `books`, recording the question about a reduced row that an export had closed booked its money twice.
#[test]
fn reduced_row_that_an_export_has_closed_is_no_question() {
    let mut random = Random::new(950_004_071);
    let (settings, mut backend) = create_memory_history(950_004_071, &mut random);
    assert_eq!(History::new(settings, random, &mut backend).run_days(), Ok(()));
}

/// The supplier has not entered three reported transfers when it enters a credit note that is dated 20 days later.
#[test]
fn reported_transfer_outlasts_a_later_credit_of_a_typed_supplier() {
    let mut random = Random::new(2_200_087_048);
    let (settings, mut backend) = create_memory_history(2_200_087_048, &mut random);
    assert_eq!(History::new(settings, random, &mut backend).run_days(), Ok(()));
}

#[test]
fn debtor_report_outlasts_other_credits_without_a_posted_day() {
    run_seeds(40, 1, create_unposted_history).assert_passed();
}

fn create_unposted_history(seed: u64, random: &mut Random) -> (Settings, MemoryBackend) {
    let (settings, backend) = create_memory_history(seed, random);
    let settings = Settings { sources: ["typed"; 3], announcement_percent: 100, irregularity: 5, ..settings };
    (Settings { never_posts_days: true, ..settings }, backend)
}

/// Bug 13700: an announcement of several invoices precedes the first posted day. Bug 13701: a credit note names an invoice
/// that an export has raised.
#[test]
fn bounds_of_an_invoice_outlast_a_change_of_the_source() {
    for seed in [4982, 11_475, 22_441, 23_750, 27_185, 23_099] {
        let mut random = Random::new(seed);
        let (settings, mut backend) = create_unposted_history(seed, &mut random);
        assert_eq!(History::new(settings, random, &mut backend).run_days(), Ok(()), "seed {seed}");
    }
}

#[test]
#[should_panic(expected = "clearable exceeds the account's bound")]
fn open_bug_13703_credit_under_a_late_commit_lowers_what_is_clearable() {
    let mut random = Random::new(7_005_198);
    let (settings, mut backend) = create_memory_history(7_005_198, &mut random);
    History::new(settings, random, &mut backend).run_days().unwrap();
}

/// Bug 13702.
#[test]
fn late_commit_pays_no_invoice_that_an_export_has_omitted() {
    let mut random = Random::new(27_396);
    let (settings, mut backend) = create_memory_history(27_396, &mut random);
    assert_eq!(History::new(settings, random, &mut backend).run_days(), Ok(()));
}

#[test]
fn histories_on_processes_satisfy_the_oracle() {
    let preload_directory = compile_preload();
    let results = run_seeds(10, 3, |_, random| {
        (
            Settings::draw(random, PROCESS_DAY_COUNT, [100, 100, 100, 20, 0, 20]),
            ProcessBackend::launch(preload_directory.path()),
        )
    });
    results.assert_passed();
    results.assert_clearing(10.0, 2.0);
    println!("lifts have cancelled {:.1}% of the volume", results.get_percent("lifted", "invoiced"));
    assert!(read_variable("SEED_COUNT") == Some(1) || results.counts["lifted"] > 0);
}

#[test]
fn windows_keep_paid_invoices_out_of_set_offs_and_most_volume_in() {
    let [with_windows, without_windows] = [false, true].map(|has_no_windows| {
        let results = run_seeds(120, 1, |seed, random| {
            (Settings::draw_ordinary(random, has_no_windows), MemoryBackend::new(Random::new(!seed), true))
        });
        results.assert_passed();
        results
    });
    let paid_percents =
        [&with_windows, &without_windows].map(|results| results.get_percent("set off after a transfer", "set off"));
    let volume_percent = 100 * with_windows.counts["set off"] / without_windows.counts["set off"];
    println!(
        "{paid_percents:.2?}% with and without windows follow a transfer, and {volume_percent}% of the volume clears"
    );
    assert!(paid_percents[0] < 1.0 && paid_percents[1] > 2.0 && volume_percent >= 75);
}
