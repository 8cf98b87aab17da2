//! jemalloc, which keeps freed pages for some seconds, unless the node is close to its limit.

use std::alloc::{GlobalAlloc, Layout};

use tikv_jemallocator::Jemalloc;

/// The global allocator. Its background threads return memory even when every other thread is
/// asleep.
#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// The largest block that jemalloc cuts from a slab, and so cannot extend where it lies.
const LARGEST_SMALL_BYTES: usize = 14 << 10;

/// jemalloc, except that a small block grows by a copy into a new one. jemalloc's `realloc` does that too, but is not told
/// the block's size. Looking it up misses the processor's cache twice.
struct Allocator;

#[expect(unsafe_code, reason = "an allocator cannot be written without it")]
// SAFETY: every block comes from jemalloc, and goes back to it with its own layout.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { Jemalloc.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { Jemalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { Jemalloc.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        if layout.size() > LARGEST_SMALL_BYTES.min(bytes) {
            return unsafe { Jemalloc.realloc(block, layout, bytes) };
        }
        // SAFETY: the caller promises that `bytes` is valid with this alignment, and it is no less than the old size.
        unsafe {
            let grown = self.alloc(Layout::from_size_align_unchecked(bytes, layout.align()));
            if !grown.is_null() {
                grown.copy_from_nonoverlapping(block, layout.size());
                self.dealloc(block, layout);
            }
            grown
        }
    }
}

#[cfg(target_os = "linux")]
pub use linux::purge_near_memory_limit;

#[cfg(not(target_os = "linux"))]
pub async fn purge_near_memory_limit(_memory_bytes: usize) {}

#[cfg(target_os = "linux")]
mod linux {
    use std::ptr::null_mut;

    use crate::timing;

    /// jemalloc's options. Huge pages are off: returning any part of one splits it, so they soon
    /// save little, while Linux goes on filling in the holes with memory that the allocator does
    /// not count.
    ///
    /// Buffers from 128 KiB come from one arena. Compactions move among threads, and would
    /// otherwise leave their freed buffers in the arena of each.
    #[expect(unsafe_code, reason = "jemalloc finds its options, a C string, under this name")]
    #[unsafe(export_name = "_rjem_malloc_conf")]
    static OPTIONS: &[u8; 36] = b"thp:never,oversize_threshold:131072\0";

    /// Returns freed pages to the system whenever the process holds over three quarters of its
    /// limit. Runs for ever.
    pub async fn purge_near_memory_limit(memory_bytes: usize) {
        loop {
            tokio::time::sleep(timing::CHECK_MEMORY_EVERY).await;
            if resident_bytes().is_some_and(|bytes| bytes > memory_bytes / 4 * 3) {
                give_back_freed_pages();
            }
        }
    }

    fn resident_bytes() -> Option<usize> {
        let sizes = std::fs::read_to_string("/proc/self/statm").ok()?;
        Some(sizes.split(' ').nth(1)?.parse::<usize>().ok()? * rustix::param::page_size())
    }

    #[expect(unsafe_code, reason = "jemalloc takes its commands through a C function")]
    fn give_back_freed_pages() {
        let all_arenas = c"arena.4096.purge".as_ptr();
        // SAFETY: the name is a C string, and this command neither reads nor writes a value.
        unsafe { tikv_jemalloc_sys::mallctl(all_arenas, null_mut(), null_mut(), null_mut(), 0) };
    }
}
