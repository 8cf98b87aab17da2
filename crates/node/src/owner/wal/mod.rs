//! The owner's write-ahead log (WAL), with group commit.
//!
//! Entries and their answers collect in the open batch of the [`WalBuffer`]. The [`writer`] cuts
//! that batch, writes it to the bucket, and sends the answers once it is durable. The batch then
//! waits in the [`backlog`] until a checkpoint has put its entries into the shards' runs.

mod backlog;
mod batch;
mod buffer;
mod carry_budget;
mod clock;
mod lag_limit;
mod rings;
mod writer;

pub(super) use backlog::{CheckpointInput, DurableBatches, WalRoom};
pub(super) use buffer::{CREATE_COST, OpenBatch, WalBuffer};
pub(super) use rings::WalRings;
pub(super) use writer::run_writer;
