//! How long the engine's thread waits for a core, and the priority that lets documents skip that queue.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rustix::process::{Pid, getpriority_process, setpriority_process};
use sinbrook_protocol::discovery::RunQueue;

/// The nice levels by which a boost raises a thread, which multiplies its weight by 28.
const BOOST_LEVELS: i32 = 15;

/// Set in a hosted process, in which a flood of requests must not take the cores from the other firms.
static IS_BOOST_DISABLED: AtomicBool = AtomicBool::new(false);

thread_local! {
    static PRIORITY: ThreadPriority = ThreadPriority {
        thread_id: rustix::thread::gettid(),
        state: Arc::default(),
    };
}

/// Raises the priority of one thread while it has a [`PriorityGuard`], if the process may do that.
///
/// Linux runs a thread that has just woken before one that has recently computed. Among many nodes, a document would
/// therefore wait after each of its steps until the host is idle. `journal/invoice-latency.md` has the measurements.
#[derive(Clone)]
pub struct ThreadPriority {
    thread_id: Pid,
    /// The sum of the changes in force, and the nice value without a boost.
    state: Arc<Mutex<(i32, i32)>>,
}

/// Raises a thread's priority, or cancels another boost, until it is dropped.
pub struct PriorityGuard {
    thread: ThreadPriority,
    change: i32,
}

impl ThreadPriority {
    /// Returns the priority of the calling thread.
    pub fn get_current() -> Self {
        PRIORITY.with(Self::clone)
    }

    /// Makes every later boost in this process do nothing.
    pub fn disable_boosts() {
        IS_BOOST_DISABLED.store(true, Ordering::Relaxed);
    }

    /// Raises the priority, from any thread.
    pub fn start_boost(&self) -> PriorityGuard {
        self.apply_change(1);
        PriorityGuard { thread: self.clone(), change: 1 }
    }

    /// Cancels one boost of the calling thread, for work that must not take the core from the engine.
    pub fn suspend_boost() -> PriorityGuard {
        let thread = Self::get_current();
        thread.apply_change(-1);
        PriorityGuard { thread, change: -1 }
    }

    fn apply_change(&self, change: i32) {
        let (count, nice) = &mut *self.state.lock().expect("no holder of the lock panics");
        *count += change;
        match (change, *count) {
            _ if IS_BOOST_DISABLED.load(Ordering::Relaxed) => {}
            (1, 1) => {
                *nice = getpriority_process(Some(self.thread_id)).unwrap_or(*nice);
                setpriority_process(Some(self.thread_id), *nice - BOOST_LEVELS).ok();
            }
            (-1, 0) => _ = setpriority_process(Some(self.thread_id), *nice),
            _ => {}
        }
    }
}

impl Drop for PriorityGuard {
    fn drop(&mut self) {
        self.thread.apply_change(-self.change);
    }
}

/// Reads the kernel's statistics of the run queue, and of the thread that created it. Without them, the queue is empty.
pub struct SchedulingMonitor {
    thread_statistics: Option<File>,
    load_average: Option<File>,
    /// The cores of the kernel, which are more than those of a container.
    core_count: Option<u64>,
    /// The nanoseconds in the run queue and the number of time slices, at the last reading.
    totals: [u64; 2],
    /// The last reading.
    pub run_queue: RunQueue,
}

impl SchedulingMonitor {
    /// Starts to measure the calling thread.
    pub fn new() -> Self {
        let [thread_statistics, load_average] =
            ["/proc/thread-self/schedstat", "/proc/loadavg"].map(|path| File::open(path).ok());
        let cores = std::fs::read_to_string("/sys/devices/system/cpu/present").unwrap_or_default();
        let core_count = cores.trim().rsplit(['-', ',']).next().and_then(|last| Some(last.parse::<u64>().ok()? + 1));
        let totals = read_numbers(&thread_statistics, 1).unwrap_or_default();
        Self { thread_statistics, load_average, core_count, totals, run_queue: RunQueue::default() }
    }

    /// Reads the length of the run queue, and the mean wait of the time slices since the last reading.
    pub fn measure_run_queue(&mut self) {
        if let Some(totals) = read_numbers(&self.thread_statistics, 1).filter(|totals| totals[1] > self.totals[1]) {
            let nanoseconds = totals[0].saturating_sub(self.totals[0]) / (totals[1] - self.totals[1]);
            (self.run_queue.delay, self.totals) = (Duration::from_nanos(nanoseconds), totals);
        }
        if let Some(([runnable_count, _], core_count)) = read_numbers(&self.load_average, 3).zip(self.core_count) {
            self.run_queue.length = runnable_count.saturating_sub(core_count) as f64 / core_count as f64;
        }
    }
}

/// Returns the two numbers from field `index` on in a file of `/proc`.
fn read_numbers(file: &Option<File>, index: usize) -> Option<[u64; 2]> {
    let mut buffer = [0; 64];
    let length = file.as_ref()?.read_at(&mut buffer, 0).ok()?;
    let mut fields = str::from_utf8(&buffer[..length]).ok()?.split([' ', '/', '\n']).skip(index);
    Some([fields.next()?.parse().ok()?, fields.next()?.parse().ok()?])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_priority_returns_after_the_last_boost() {
        let read_nice = || getpriority_process(None).unwrap();
        let initial_nice = read_nice();
        // Without the right to raise priorities, nothing changes.
        setpriority_process(None, initial_nice - BOOST_LEVELS).ok();
        let boosted_nice = read_nice();
        setpriority_process(None, initial_nice).unwrap();
        let boosts = [(); 2].map(|()| ThreadPriority::get_current().start_boost());
        let suspensions = [(); 3].map(|()| ThreadPriority::suspend_boost());
        let nice_values = suspensions.map(|suspension| (drop(suspension), read_nice()).1);
        assert_eq!(nice_values, [initial_nice, boosted_nice, boosted_nice]);
        assert_eq!(boosts.map(|boost| (drop(boost), read_nice()).1), [boosted_nice, initial_nice]);
    }

    #[test]
    fn reads_the_fields_of_both_files() {
        for (text, index, expected) in
            [("2206483 4078975 2\n", 1, [4_078_975, 2]), ("0.52 1.58 9.59 17/943 311\n", 3, [17, 943])]
        {
            let file = tempfile::tempfile().unwrap();
            file.write_all_at(text.as_bytes(), 0).unwrap();
            assert_eq!(read_numbers(&Some(file), index), Some(expected));
        }
    }
}
