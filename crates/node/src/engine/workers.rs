//! Spreads the independent steps of a large turn over several cores.
//!
//! Signatures and socket writes are two thirds of a hub's work for an invoice, and those of different links share no
//! state. `journal/hub-throughput.md` has the measurements.

use std::sync::LazyLock;
use std::thread;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// Fewer items do not pay for waking a worker.
pub const MIN_PARALLEL_ITEM_COUNT: usize = 16;
/// The workers start at this many items. An ordinary node never has as many, so it starts no thread.
pub const START_ITEM_COUNT: usize = 64;
const MAX_THREAD_COUNT: usize = 8;

/// The engine thread is a member, so it does the items that no worker has started, and waits only for started ones.
static POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    // The storage thread needs one core.
    let thread_count = (thread::available_parallelism().ok()?.get() - 1).min(MAX_THREAD_COUNT);
    let builder = ThreadPoolBuilder::new().num_threads(thread_count).thread_name(|_| "worker".into());
    (thread_count > 1).then(|| builder.use_current_thread().build().ok())?
});

/// Returns the results of `function` in the order of `items`, without those that are `None`.
pub fn filter_map_in_parallel<T: Send, R: Send>(
    items: Vec<T>,
    function: impl Fn(T) -> Option<R> + Send + Sync,
) -> Vec<R> {
    let min_count = if LazyLock::get(&POOL).is_some() { MIN_PARALLEL_ITEM_COUNT } else { START_ITEM_COUNT };
    if items.len() >= min_count
        && let Some(pool) = &*POOL
    {
        return pool.install(|| items.into_par_iter().filter_map(function).collect());
    }
    items.into_iter().filter_map(function).collect()
}
