//! Returns memory that a large task has freed to the system. Only the allocator of glibc keeps it otherwise: for the
//! thread that has used it, and up to twice the largest block.

#![cfg_attr(all(target_os = "linux", target_env = "gnu"), expect(unsafe_code, reason = "only libc has these calls"))]

/// Makes each later block of at least 1 MiB a mapping of its own, which ends when the block is freed.
pub fn map_large_blocks() {
    // SAFETY: The call takes no pointer, and locks the allocator itself.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 1 << 20);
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
