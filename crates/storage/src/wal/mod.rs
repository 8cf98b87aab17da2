//! The write-ahead log: one object per batch, each carrying the earlier batches still in doubt.
//!
//! The *durable prefix* is the first batch that no landed object covers. A writer never starts a
//! slot a whole window past it, which is what lets a sealer stop the writer with that many fences.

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
