//! Background jobs.

pub(super) mod adopter;
pub(super) mod arrivals;
pub(super) mod checkpointer;
pub(super) mod compaction;
pub(super) mod compactor;
pub(super) mod deferred_replay;
pub(super) mod gc;
pub(super) mod handoff;
pub(super) mod new_owner_wait;
pub(super) mod stagger;
