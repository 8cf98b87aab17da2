//! `--memory` is for the whole process, so what the node does not count comes off the top.

/// Request bodies on their way in may take this fraction of the memory. So may responses, and so
/// may the records that are read for batch calls.
const BODIES_SHARE: usize = 16;
/// Room for the largest append, however little memory there is.
const LEAST_BODY_BYTES: usize = 32 << 20;
/// The program itself, the least room for bodies, and the buffers of some thousand connections.
const FIXED_BYTES: usize = 96 << 20;
/// A connection with full buffers holds about 100 KiB, so all together stay under half the memory.
const BYTES_PER_SEAT: usize = 256 << 10;
const LEAST_SEATS: usize = 512;

pub struct Allotment {
    pub node_bytes: usize,
    pub body_bytes: usize,
    /// The most connections of clients.
    pub seats: usize,
}

pub fn allot(memory_bytes: usize) -> Allotment {
    Allotment {
        node_bytes: memory_bytes - FIXED_BYTES.min(memory_bytes / 2),
        body_bytes: (memory_bytes / BODIES_SHARE).max(LEAST_BODY_BYTES),
        seats: (memory_bytes / BYTES_PER_SEAT).max(LEAST_SEATS),
    }
}
