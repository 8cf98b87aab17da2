//! The write-ahead log: one object per batch, each carrying the earlier batches still in doubt, in
//! rings of keys that are used again and again. `docs/commit-protocol.md` states the whole protocol.
//!
//! The *durable prefix* is the first batch that may not be acknowledged yet. A [writer](WriterProtocol)
//! never starts a slot a whole window past it, so another node can stop the writer by putting fences into
//! that many slots. That is *sealing*, which is BookKeeper's ledger fencing: see [`WalRecovery`].
//!
//! A log is in the main store, in one log bucket or in three. An object has *landed* once it is in a
//! majority of them, and a slot is fenced once it is in a majority: see [`WalBuckets`].

mod audit;
mod buckets;
mod budget;
mod gap_report;
mod live;
mod log_stores;
mod notice;
mod object;
mod progress;
mod protocol;
mod reader;
mod receipt;
mod ring_store;
mod seal;
mod used_epochs;
mod visit;
mod window;

pub use audit::audit;
pub(crate) use audit::latest_adoptions;
pub use buckets::{WalBucket, WalBuckets};
pub use budget::RecoveryBudget;
pub use gap_report::{GapReport, reported_end};
pub use live::{LiveWalReader, written_end};
pub use log_stores::{LogFolder, LogStores, StoreOpener};
pub use notice::{has_seal_notice, post_seal_notice};
pub use object::{
    BLANK_BYTES, Contents, FENCE_BYTES, PREAMBLE_BYTES, Preamble, SlotObject, WalHeader,
    WalObjectKind, blank_body, decode_batch, encode_batch, fence_body,
};
pub use progress::{ProgressReport, REPORT_KEYS, UncommittedCheckpoint};
pub use protocol::{CutSlot, PendingBatch, WalShape, WriterProtocol};
pub use receipt::{WalReceipts, confirm_end, delete_receipts, receipts_end, write_receipt};
pub(crate) use receipt::{latest_receipts, parse_receipt};
pub use ring_store::{Landing, RingStore};
pub use seal::{BatchRange, SealedLog, WalRecovery, read_finished};
pub use used_epochs::{last_epoch_after, note_epoch};
pub use window::WalWindow;
