//! The operators' commands that work on a cluster without being a member of it: they create, adopt, check, rebuild
//! and restore it.

mod adopt;
mod database_witness;
mod init;
mod rebuild;
mod restore;
mod restore_streams;
mod verify;

pub use adopt::{Adoption, CopyConsent, adopt};
pub use database_witness::{NoWitness, witness_for_backup};
pub use init::init;
pub use rebuild::{RebuildConsent, RebuildError, rebuild};
pub use restore::{RestoreError, restore};
pub use restore_streams::{
    ItemOutcome, RESTORED_HEADER, Rejection, StreamOutcome, StreamRestore, StreamSelection,
    StreamSurvey, finish_spooled,
};
pub use verify::{Verification, verify};
