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
/// The same for started workers at a node whose turns follow each other without a gap: during a pipelined batch, or with
/// more links than [`MAX_ORDINARY_LINK_COUNT`]. Smaller hubs would only take the cores of their host's other nodes.
const MIN_EAGER_ITEM_COUNT: usize = 4;
const MAX_ORDINARY_LINK_COUNT: usize = 1000;
const MAX_THREAD_COUNT: usize = 8;

/// The engine thread is a member, so it does the items that no worker has started, and waits only for started ones.
static POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let thread_count = thread::available_parallelism().ok()?.get().min(MAX_THREAD_COUNT);
    let builder = ThreadPoolBuilder::new().num_threads(thread_count).thread_name(|_| "worker".into());
    (thread_count > 1).then(|| builder.use_current_thread().build().ok())?
});

thread_local! {
    static IS_EAGER: Cell<bool> = const { Cell::new(false) };
}

/// Records the `link_count` of this thread's node, and whether its turns belong to a pipelined batch.
pub fn set_load(link_count: usize, is_pipelined: bool) {
    IS_EAGER.set(is_pipelined || link_count > MAX_ORDINARY_LINK_COUNT);
}

/// Returns whether `item_count` items are enough to use the workers.
pub fn is_parallel(item_count: usize) -> bool {
    let is_eager = IS_EAGER.get() && LazyLock::get(&POOL).is_some();
    item_count >= if is_eager { MIN_EAGER_ITEM_COUNT } else { MIN_ITEM_COUNT }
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

/// Starts `task` on up to `max_count` workers, and does not wait for it. With one core it never runs.
pub fn spawn_on_workers(max_count: usize, task: impl Fn() + Clone + Send + 'static) {
    if let Some(pool) = &*POOL {
        (0..max_count.min(pool.current_num_threads() - 1)).for_each(|_| pool.spawn(task.clone()));
    }
}
