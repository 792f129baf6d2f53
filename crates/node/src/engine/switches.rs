//! Switches that compare engine designs. `journal/runtime.md` has the results. All are off by default.
#![allow(unsafe_code)]

/// Returns the number in the environment variable `name`, or zero.
pub fn read_switch(name: &str) -> f64 {
    std::env::var(name).ok().and_then(|value| value.parse().ok()).unwrap_or(0.0)
}

/// Sets the calling thread's policy, nice value and time slice from `{prefix}_POLICY`, `_NICE` and `_SLICE_US`.
pub fn set_scheduling(prefix: &str) {
    let read = |suffix| read_switch(&format!("{prefix}_{suffix}"));
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: read("POLICY") as u32,
        sched_flags: 0,
        sched_nice: read("NICE") as i32,
        sched_priority: 0,
        sched_runtime: read("SLICE_US") as u64 * 1000,
        sched_deadline: 0,
        sched_period: 0,
    };
    assert_eq!(unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &attributes, 0) }, 0);
}

/// With `X_HUGE_TEXT`, asks for huge pages for the program's code.
pub fn map_text_huge() {
    if read_switch("X_HUGE_TEXT") == 0.0 {
        return;
    }
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
    let range = maps.lines().find(|line| line.contains("r-xp")).unwrap().split(' ').next().unwrap();
    let [start, end] = [0, 1].map(|index| usize::from_str_radix(range.split('-').nth(index).unwrap(), 16).unwrap());
    let (start, end) = (start.next_multiple_of(2 << 20), end >> 21 << 21);
    let result = unsafe { libc::madvise(start as *mut _, end - start, 25) };
    tracing::info!(result, error = %std::io::Error::last_os_error(), "MADV_COLLAPSE");
}
