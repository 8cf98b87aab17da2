//! The owner's write-ahead log (WAL), with group commit.
//!
//! Entries and their answers collect in the open batch, which has a part for each [lane](super::lanes)
//! ([`unsent`]). The [`writer`] cuts that batch and writes it to the bucket. Once it is stored, and one of the
//! [`witnesses`] knows that, the [`acknowledger`] sends the answers. Both share the work that grows with the batch
//! among the node's threads. The batch then waits in the [`backlog`] until a checkpoint has put its entries into the shards' runs.

mod acknowledger;
mod answers;
mod backlog;
mod batch;
mod buffer;
mod carry_budget;
mod clock;
mod cut_rate;
mod encoding;
mod lag_limit;
mod limits;
mod rings;
mod seal_watch;
mod stem_index;
mod unsent;
mod witnesses;
mod writer;

pub(super) use acknowledger::Acknowledger;
pub(super) use backlog::{CheckpointInput, DurableBatches, WalRoom};
pub(super) use batch::WalPart;
pub(super) use buffer::WalBuffer;
pub(super) use limits::CREATE_COST;
pub(super) use rings::WalRings;
pub(super) use seal_watch::SealWatch;
pub(super) use unsent::OpenBatch;
pub(super) use writer::run_writer;
