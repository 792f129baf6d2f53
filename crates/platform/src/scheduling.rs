//! How long the engine's thread waits for a core, and the priority that lets documents skip that queue.
//!
//! Only Linux has either. Elsewhere the queue is empty, and priorities do not change.

#![cfg_attr(not(target_os = "linux"), expect(unused, reason = "the calls of Linux use the arguments"))]

use std::fs::File;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

#[cfg(target_os = "linux")]
use rustix::process::{Pid, getpriority_process, setpriority_process};

/// The nice levels by which a boost raises a thread, which multiplies its weight by 28.
const BOOST_LEVELS: i32 = 15;

/// Set in a hosted process, in which a flood of requests must not take the cores from the other firms.
static IS_BOOST_DISABLED: AtomicBool = AtomicBool::new(false);

thread_local! {
    static PRIORITY: ThreadPriority = ThreadPriority {
        thread_id: cfg_select! { target_os = "linux" => rustix::thread::gettid().as_raw_nonzero().get(), _ => 0, },
        state: Arc::default(),
    };
}

/// Raises the priority of one thread while it has a [`PriorityGuard`], if the process may do that.
///
/// Linux runs a thread that has just woken before one that has recently computed. Among many nodes, a document would
/// therefore wait after each of its steps until the host is idle. `journal/invoice-latency.md` has the measurements.
#[derive(Clone)]
pub struct ThreadPriority {
    thread_id: i32,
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

    /// Returns the thread's nice value.
    pub fn read_nice(&self) -> i32 {
        cfg_select! { target_os = "linux" => { getpriority_process(Pid::from_raw(self.thread_id)).unwrap_or(0) } _ => { 0 } }
    }

    /// Sets the thread's nice value, if the process may do that.
    pub fn set_nice(&self, nice: i32) {
        #[cfg(target_os = "linux")]
        setpriority_process(Pid::from_raw(self.thread_id), nice).ok();
    }

    fn apply_change(&self, change: i32) {
        let (count, nice) = &mut *self.state.lock().expect("no holder of the lock panics");
        *count += change;
        match (change, *count) {
            _ if IS_BOOST_DISABLED.load(Ordering::Relaxed) => {}
            (1, 1) => {
                *nice = self.read_nice();
                self.set_nice(*nice - BOOST_LEVELS);
            }
            (-1, 0) => self.set_nice(*nice),
            _ => {}
        }
    }
}

impl Drop for PriorityGuard {
    fn drop(&mut self) {
        self.thread.apply_change(-self.change);
    }
}

/// Lets the kernel delay the timers of the calling thread by up to `slack`, so that it wakes less often.
pub fn set_timer_slack(slack: Duration) {
    #[cfg(target_os = "linux")]
    rustix::thread::set_current_timer_slack(std::num::NonZeroU64::new(slack.as_nanos() as u64)).ok();
}

/// Reads the kernel's statistics of the run queue, and of the thread that created it. Without them, the queue is empty.
pub struct SchedulingMonitor {
    thread_statistics: Option<File>,
    load_average: Option<File>,
    /// The cores of the kernel, which are more than those of a container.
    core_count: Option<u64>,
    /// The nanoseconds in the run queue and the number of time slices, at the last reading.
    totals: [u64; 2],
    /// The mean wait of a time slice, at the last reading.
    pub queue_delay: Duration,
    /// The waiting threads for each core, at the last reading.
    pub queue_length: f64,
}

impl SchedulingMonitor {
    /// Starts to measure the calling thread.
    pub fn start() -> Self {
        let [thread_statistics, load_average] =
            ["/proc/thread-self/schedstat", "/proc/loadavg"].map(|path| File::open(path).ok());
        let cores = std::fs::read_to_string("/sys/devices/system/cpu/present").unwrap_or_default();
        let core_count = cores.trim().rsplit(['-', ',']).next().and_then(|last| Some(last.parse::<u64>().ok()? + 1));
        let totals = read_numbers(&thread_statistics, 1).unwrap_or_default();
        Self { thread_statistics, load_average, core_count, totals, queue_delay: Duration::ZERO, queue_length: 0.0 }
    }

    /// Reads the length of the run queue, and the mean wait of the time slices since the last reading.
    pub fn measure_run_queue(&mut self) {
        if let Some(totals) = read_numbers(&self.thread_statistics, 1).filter(|totals| totals[1] > self.totals[1]) {
            let nanoseconds = totals[0].saturating_sub(self.totals[0]) / (totals[1] - self.totals[1]);
            (self.queue_delay, self.totals) = (Duration::from_nanos(nanoseconds), totals);
        }
        if let Some(([runnable_count, _], core_count)) = read_numbers(&self.load_average, 3).zip(self.core_count) {
            self.queue_length = runnable_count.saturating_sub(core_count) as f64 / core_count as f64;
        }
    }
}

/// Returns the two numbers from field `index` on in a file of `/proc`.
fn read_numbers(file: &Option<File>, index: usize) -> Option<[u64; 2]> {
    let mut buffer = [0; 64];
    let length = cfg_select! { unix => rustix::io::pread(file.as_ref()?, &mut buffer, 0).ok()?, windows => 0, };
    let mut fields = str::from_utf8(&buffer[..length]).ok()?.split([' ', '/', '\n']).skip(index);
    Some([fields.next()?.parse().ok()?, fields.next()?.parse().ok()?])
}

#[cfg(all(test, target_os = "linux"))]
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
            crate::disk::write_all_at(&file, text.as_bytes(), 0).unwrap();
            assert_eq!(read_numbers(&Some(file), index), Some(expected));
        }
    }
}
