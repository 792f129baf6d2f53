//! The pages of the process. The allocator of glibc keeps the memory that a large task has freed, for the thread that
//! has used it and up to twice the largest block, unless it is told otherwise.

#![cfg_attr(all(target_os = "linux", target_env = "gnu"), expect(unsafe_code, reason = "only libc has these calls"))]

/// Makes each later block of at least 1 MiB a mapping of its own, which ends when the block is freed.
pub fn map_large_blocks() {
    // SAFETY: The call takes no pointer, and locks the allocator itself.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 1 << 20);
    }
}

/// Returns how many bytes the process may allocate, which a host limits.
pub fn get_memory_limit() -> usize {
    cfg_select! {
        unix => {
            let limit = rustix::process::getrlimit(rustix::process::Resource::Data).current;
            limit.and_then(|bytes| bytes.try_into().ok()).unwrap_or(usize::MAX)
        }
        windows => { usize::MAX }
    }
}

/// Returns the free pages between the smaller blocks. It visits all free blocks of the process.
pub fn release_free_pages() {
    // SAFETY: The call takes no pointer, and locks the allocator itself.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    unsafe {
        libc::malloc_trim(0);
    }
}

/// Asks the kernel to map the program's code in pages of 2 MiB, which all of its processes share. After a wakeup the
/// TLB is empty, so each page of code costs a walk of the page tables. A kernel that cannot do this changes nothing.
pub fn map_code_in_huge_pages() {
    #[cfg(all(target_os = "linux", target_env = "gnu", target_arch = "x86_64"))]
    {
        const HUGE_PAGE_BYTES: usize = 2 << 20;
        let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
        let parse_range = |line: &str| {
            let (start, end) = line.split(' ').next()?.split_once('-')?;
            Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
        };
        let address = map_code_in_huge_pages as fn() as usize;
        let Some(code) = maps.lines().filter_map(parse_range).find(|range| range.contains(&address)) else { return };
        let start = code.start.next_multiple_of(HUGE_PAGE_BYTES);
        let length = code.end.saturating_sub(start) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
        // SAFETY: The advice changes neither the content nor the addresses of the mapping.
        unsafe { libc::madvise(start as *mut libc::c_void, length, libc::MADV_COLLAPSE) };
    }
}
