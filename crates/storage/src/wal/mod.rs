//! The write-ahead log: one object per batch, each carrying the earlier batches still in doubt.
//!
//! The *durable prefix* is the first batch that no landed object covers. A writer never starts a
//! slot a whole window past it, so another node can stop the writer by filling that many slots with
//! empty objects. That is *sealing*, which is BookKeeper's ledger fencing: see [`WalRecovery`].

mod audit;
mod budget;
mod object;
mod reader;
mod seal;
mod slot;
mod window;

pub use audit::audit;
pub use budget::RecoveryBudget;
pub use object::{Contents, SlotObject, encode_batch};
pub use seal::{BatchRange, SealedLog, WalRecovery, read_finished};
pub use slot::{Landing, write_slot};
pub use window::WalWindow;
