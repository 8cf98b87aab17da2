//! Serving calls.

pub(super) mod append;
pub(super) mod cold_load;
pub(super) mod eviction;
pub(super) mod fork_refs;
pub(super) mod lister;
pub(super) mod presence;
pub(super) mod producer_cache;
pub(super) mod read;
pub(super) mod read_barrier;
pub(super) mod reorder;
pub(super) mod stream;
