//! The write-ahead log: one object per batch, each carrying the earlier batches still in doubt.
//!
//! The *durable prefix* is the first batch that no landed object covers. A writer never starts a
//! slot a whole window past it, so another node can stop the writer by filling that many slots with
//! empty objects. That is *sealing*, which is BookKeeper's ledger fencing: see [`WalRecovery`].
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
mod reader;
mod receipt;
mod seal;
mod slot;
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
pub use object::{Contents, SlotObject, decode_batch, encode_batch};
pub use progress::{ProgressReport, REPORT_KEYS, UncommittedCheckpoint};
pub use receipt::{WalReceipts, confirm_end, delete_receipts, receipts_end, write_receipt};
pub(crate) use receipt::{latest_receipts, parse_receipt};
pub use seal::{BatchRange, SealedLog, WalRecovery, read_finished};
pub use slot::{Landing, write_slot};
pub use used_epochs::{last_epoch_after, note_epoch};
pub use window::WalWindow;
