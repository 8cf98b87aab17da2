//! The owner's background jobs.
//!
//! The [`Checkpointer`] flushes the WAL into runs, the [`Compactor`] compacts those runs, and the
//! [`GarbageCollector`] deletes the objects that either has made obsolete. Shards arrive through
//! the [`Adopter`], and split or leave through [`Handoff`]. The [`Purger`] hurries the first three
//! when an operator asks. The [`ProgressReporter`] tells the bucket what the database cannot be told.
//! The [`RefRepairer`] restores the fork references that a loss has taken.

mod adopter;
mod checkpoint_loop;
mod checkpoint_pipeline;
mod checkpointer;
mod compaction;
mod compactor;
mod early_replay;
mod fork_ref_walk;
mod gc;
mod handoff;
mod new_owner_wait;
mod number_skip;
mod order_check;
mod outage_watch;
mod progress_reporter;
mod purger;
mod ref_repairer;
mod refusal;
mod replay;
mod ring_upkeep;
mod shard_progress;
mod stagger;
mod upload_proof;

pub(super) use adopter::Adopter;
pub(super) use checkpoint_loop::run_checkpoint_loop;
pub(super) use checkpointer::Checkpointer;
pub(super) use compactor::Compactor;
pub use fork_ref_walk::ForkRefTask;
pub(super) use fork_ref_walk::{ForkRefWalker, RunForkRefTask};
pub(super) use gc::GarbageCollector;
pub(super) use handoff::Handoff;
pub(super) use outage_watch::OutageWatch;
pub(super) use progress_reporter::ProgressReporter;
pub(super) use purger::Purger;
pub(super) use ref_repairer::RefRepairer;
pub(super) use refusal::ShardRefuser;
pub(super) use ring_upkeep::RingUpkeep;
