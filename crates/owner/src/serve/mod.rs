//! Serving calls to streams.
//!
//! [`StreamServer`] finds a call's stream in memory, or has it loaded ([`cold_load`]). The call is
//! then decided under the stream's lock ([`append`]), against a head that includes changes that are
//! not durable yet. If the answer depends on such a change, it waits in the WAL until that is
//! durable. Otherwise it waits at the [`ReadBarrier`] for proof that this node is still the owner.

mod append;
mod cold_load;
mod durable;
mod eviction;
mod feed;
mod fork_ref_memory;
mod fork_refs;
mod fork_search;
mod last_records;
mod late_check;
mod list_page;
mod lister;
mod name_events;
mod pending_call;
mod presence;
mod producer_cache;
mod read;
mod read_barrier;
mod recent_meta;
mod recent_records;
mod record_ages;
mod reorder;
mod resident;
mod server;
mod stream;
mod timers;
mod turn;

pub(super) use durable::finish_durable;
pub(super) use feed::FeedServer;
pub(super) use lister::Lister;
pub(super) use read_barrier::ReadBarrier;
pub(super) use server::StreamServer;
pub(super) use timers::{log_departed_readers, run_presence_checks, run_reorder_timeouts};
