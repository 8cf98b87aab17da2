//! The write-ahead log: one object per batch, each carrying the earlier batches still in doubt, in
//! rings of keys that are used again and again. `docs/commit-protocol.md` states the whole protocol.
//!
//! The *durable prefix* is the first batch that may not be acknowledged yet. A [writer](WriterProtocol)
//! never starts a slot a whole window past it, so another node can stop the writer by putting fences into
//! that many slots. That is *sealing*, which is BookKeeper's ledger fencing: see [`Sealer`].
//!
//! A log is in the main store, in one log bucket or in three. An object has *landed* once it is in a
//! majority of them, and a slot is fenced once it is in a majority: see [`WalBuckets`].

mod buckets;
mod budget;
mod closing;
mod deferred;
mod earlier;
mod end_copy;
mod gap_report;
mod known_log;
mod listing;
mod log_stores;
mod notice;
mod object;
mod old_logs;
mod oversized;
mod progress;
mod protocol;
mod reader;
mod ring_search;
mod ring_store;
mod sealer;
mod survey;
mod used_epochs;
mod visit;
mod window;

pub use buckets::{WalBucket, WalBuckets};
pub use budget::RecoveryBudget;
pub use closing::{end_copied_wal, fence_all_keys, gap_in_copied_wal, restore_fences};
pub use deferred::{DeferredReader, WantedEntries};
pub(crate) use earlier::parse_receipt;
pub use end_copy::EndCopy;
pub use gap_report::{GapReport, add_stored_witnesses};
pub use known_log::KnownLog;
pub use log_stores::{LogFolder, LogStores, StoreOpener};
pub use notice::{has_seal_notice, post_seal_notice};
pub use object::{
    BLANK_BYTES, BatchPiece, Contents, FENCE_BYTES, PREAMBLE_BYTES, Preamble, SlotObject,
    WalHeader, WalObjectKind, blank_body, decode_batch, encode_batch, fence_body,
};
pub use old_logs::note_old_log_folders;
pub(crate) use old_logs::{old_log_folders, replace_old_log_folders};
pub use progress::{ProgressReport, REPORT_KEYS, UncommittedCheckpoint};
pub use protocol::{CutSlot, WalShape, WriterProtocol};
pub use reader::{BatchRange, WalReader};
pub use ring_store::{Landing, RingStore};
pub use sealer::{Awaited, KeyAction, KeyFinding, KeyRequest, ReadPurpose, Sealer, WalEnding};
pub(crate) use survey::latest_adoptions;
pub use survey::{WalSurvey, audit};
pub use used_epochs::{last_epoch_after, note_epoch};
pub use window::WalWindow;
