//! `--memory` is for the whole process, so what the node does not count comes off the top.

/// Request bodies on their way in may take this fraction of the memory, and so may responses.
const BODIES_SHARE: usize = 16;
/// Room for the largest append, however little memory there is.
const LEAST_BODY_BYTES: usize = 32 << 20;
/// The program itself, the least room for bodies, and the buffers of some thousand connections.
const FIXED_BYTES: usize = 96 << 20;
/// Half-empty huge pages cost some 50 MiB, which only a larger node can spare.
const HUGE_PAGES_FROM_BYTES: usize = 1 << 30;

pub struct Allotment {
    pub node_bytes: usize,
    pub body_bytes: usize,
}

/// Divides the memory, and gives up huge pages if there is little of it.
pub fn allot(memory_bytes: usize) -> Allotment {
    if memory_bytes < HUGE_PAGES_FROM_BYTES {
        #[cfg(target_os = "linux")]
        let _ = rustix::thread::disable_transparent_huge_pages(true);
    }
    Allotment {
        node_bytes: memory_bytes - FIXED_BYTES.min(memory_bytes / 2),
        body_bytes: (memory_bytes / BODIES_SHARE).max(LEAST_BODY_BYTES),
    }
}
