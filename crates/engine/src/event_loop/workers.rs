//! Spreads the independent steps of a large turn over several cores.
//!
//! Signatures and socket writes are two thirds of a hub's work for an invoice, and those of different links share no
//! state. `journal/hub-throughput.md` has the measurements.

use std::cell::Cell;
use std::sync::LazyLock;
use std::thread;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// Fewer items do not pay for waking a worker. An ordinary node never has as many, so it starts no thread.
pub const MIN_ITEM_COUNT: usize = 64;
/// The same for started workers during a pipelined batch, whose turns are small and follow each other without a gap.
const MIN_PIPELINED_ITEM_COUNT: usize = 16;
const MAX_THREAD_COUNT: usize = 8;

/// The engine thread is a member, so it does the items that no worker has started, and waits only for started ones.
static POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let thread_count = thread::available_parallelism().ok()?.get().min(MAX_THREAD_COUNT);
    let builder = ThreadPoolBuilder::new().num_threads(thread_count).thread_name(|_| "worker".into());
    (thread_count > 1).then(|| builder.use_current_thread().build().ok())?
});

thread_local! {
    static IS_PIPELINED: Cell<bool> = const { Cell::new(false) };
}

/// Records whether the turns of this thread belong to a pipelined batch.
pub fn set_pipelined(is_pipelined: bool) {
    IS_PIPELINED.set(is_pipelined);
}

/// Returns whether `item_count` items are enough to use the workers.
pub fn is_parallel(item_count: usize) -> bool {
    let is_eager = IS_PIPELINED.get() && LazyLock::get(&POOL).is_some();
    item_count >= if is_eager { MIN_PIPELINED_ITEM_COUNT } else { MIN_ITEM_COUNT }
}

/// Returns the results of `function` in the order of `items`, without those that are `None`.
pub fn filter_map_in_parallel<T: Send, R: Send>(
    items: Vec<T>,
    function: impl Fn(T) -> Option<R> + Send + Sync,
) -> Vec<R> {
    if is_parallel(items.len())
        && let Some(pool) = &*POOL
    {
        return pool.install(|| items.into_par_iter().filter_map(function).collect());
    }
    items.into_iter().filter_map(function).collect()
}
