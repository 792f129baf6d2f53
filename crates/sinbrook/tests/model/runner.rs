//! Runs a range of seeds in parallel, and reduces the histories that fail.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Mutex;

use crate::generator::{draw_history, is_plain};
use crate::history::{Step, format_history, parse_history};
use crate::nodes::compile_preload;
use crate::run::{Outcome, run_history};

const DEFAULT_SEEDS: &str = "0..100";
/// So many failing histories are printed, also without a reduction.
const MIN_PRINTED_COUNT: usize = 3;
/// A history mostly waits for its nodes.
const THREADS_PER_CORE: usize = 6;
/// Keeps the processes and the open files below the default limits of a machine with many cores.
const MAX_THREAD_COUNT: usize = 48;

pub fn read_variable(name: &str) -> Option<String> {
    std::env::var(format!("SINBROOK_MODEL_{name}")).ok()
}

/// Returns the result of `function` for each of `items`, in any order.
fn map_in_parallel<T: Send, R: Send>(
    items: impl Iterator<Item = T> + Send,
    function: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let (items, results) = (Mutex::new(items), Mutex::new(Vec::new()));
    let take_item = || items.lock().unwrap().next();
    std::thread::scope(|scope| {
        for _ in 0..MAX_THREAD_COUNT.min(THREADS_PER_CORE * std::thread::available_parallelism().unwrap().get()) {
            scope.spawn(|| {
                std::iter::from_fn(take_item).map(&function).for_each(|result| results.lock().unwrap().push(result))
            });
        }
    });
    results.into_inner().unwrap()
}

/// Runs `steps`, and takes a panic, such as a timeout, for a violation.
fn check_history(steps: &[Step], preload_directory: &Path) -> Outcome {
    catch_unwind(AssertUnwindSafe(|| run_history(steps, preload_directory, read_variable("STRICT").is_some())))
        .unwrap_or_else(|panic| {
            let message = panic.downcast_ref::<String>().cloned().unwrap_or_default();
            Outcome { violation: Some(("run has panicked", message)), ..Outcome::default() }
        })
}

/// Removes steps and faults from `steps` for as long as they break the same invariant as in `outcome`.
fn reduce_history(mut steps: Vec<Step>, mut outcome: Outcome, preload_directory: &Path) -> (Vec<Step>, Outcome) {
    let get_name = |outcome: &Outcome| outcome.violation.as_ref().map(|(name, _)| *name);
    let mut try_steps = |steps: &mut Vec<Step>, candidate: Vec<Step>| {
        let result = (*steps != candidate).then(|| check_history(&candidate, preload_directory));
        if let Some(result) = result.filter(|result| get_name(result) == get_name(&outcome)) {
            (*steps, outcome) = (candidate, result);
        }
    };
    let candidate = steps.iter().map(|step| Step { fault: None, ..step.clone() }).collect();
    try_steps(&mut steps, candidate);
    for chunk_length in [8, 3, 1, 1] {
        for start in (0..steps.len()).step_by(chunk_length).rev() {
            let mut candidate = steps.clone();
            candidate.drain(start..steps.len().min(start + chunk_length));
            try_steps(&mut steps, candidate);
        }
    }
    (steps, outcome)
}

fn describe_failure(steps: &[Step], outcome: &Outcome) -> String {
    let (name, values) = outcome.violation.as_ref().unwrap();
    format!("{name}: {values}\n{}--- trace\n{}\n", format_history(steps), outcome.trace.join("\n"))
}

/// Runs the history in `text`. If it fails, the message starts with `label` and the name of the invariant.
pub fn assert_history(label: &str, text: &str) {
    assert_steps(label, &parse_history(text));
}

/// Runs the history of `seed` without its faults, whose timing varies.
pub fn assert_seed(label: &str, seed: u64) {
    assert_steps(label, &Vec::from_iter(draw_history(seed).into_iter().map(|step| Step { fault: None, ..step })));
}

fn assert_steps(label: &str, steps: &[Step]) {
    let outcome = run_history(steps, compile_preload().path(), true);
    assert!(outcome.violation.is_none(), "{label}: {}", describe_failure(steps, &outcome));
}

/// Parses a seed, or a range such as `0..100`.
fn parse_seeds(text: &str) -> std::ops::Range<u64> {
    let parse_seed = |text: &str| text.trim().parse().expect("SINBROOK_MODEL_SEEDS has ranges such as 0..100");
    text.split_once("..")
        .map_or_else(|| parse_seed(text)..parse_seed(text) + 1, |(first, end)| parse_seed(first)..parse_seed(end))
}

pub fn check_seeds() {
    if let Some(path) = read_variable("HISTORY") {
        return assert_history(&path, &std::fs::read_to_string(&path).unwrap());
    }
    let (seeds, preload_directory) = (read_variable("SEEDS").unwrap_or(DEFAULT_SEEDS.into()), compile_preload());
    let mut outcomes = map_in_parallel(seeds.split(',').flat_map(parse_seeds), |seed| {
        let mut outcome = check_history(&draw_history(seed), preload_directory.path());
        if is_plain(seed) && !outcome.questions.is_empty() {
            outcome.violation.get_or_insert(("plain history raises a question", format!("{:?}", outcome.questions)));
        }
        outcome.trace.truncate(if outcome.violation.is_some() { usize::MAX } else { 0 });
        (seed, outcome)
    });
    outcomes.sort_by_key(|(seed, _)| *seed);
    let (seed_count, question_count) =
        (outcomes.len(), outcomes.iter().map(|(_, outcome)| outcome.questions.len()).sum::<usize>());
    outcomes.retain(|(_, outcome)| outcome.violation.is_some());
    let mut seeds_by_name = BTreeMap::<_, Vec<_>>::new();
    for (seed, outcome) in &outcomes {
        seeds_by_name.entry(outcome.violation.as_ref().unwrap().0).or_default().push(*seed);
    }
    println!("{} of {seed_count} seeds fail; they raise {question_count} questions", outcomes.len());
    for (name, seeds) in &seeds_by_name {
        println!("{name}: {} seeds, the first are {:?}", seeds.len(), &seeds[..seeds.len().min(20)]);
    }
    let reduction_count = read_variable("REDUCTIONS").map_or(0, |count| count.parse().unwrap());
    let printed = outcomes.into_iter().take(reduction_count.max(MIN_PRINTED_COUNT));
    map_in_parallel(printed.enumerate(), |(index, (seed, outcome))| {
        // A plain history that lacks a step is no longer plain.
        let steps = draw_history(seed);
        let (steps, outcome) = if is_plain(seed) || index >= reduction_count {
            (steps, outcome)
        } else {
            reduce_history(steps, outcome, preload_directory.path())
        };
        println!("=== seed {seed}: {}", describe_failure(&steps, &outcome));
    });
    assert!(seeds_by_name.is_empty(), "some of the seeds {seeds} fail");
}
