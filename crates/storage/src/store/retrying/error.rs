//! The ways in which a read of stored data can fail.

use std::ops::Range;

use freshet_core::Seq;
use freshet_core::codec::DecodeError;

/// Why a read failed, after its retries.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// The object is absent: the reader's manifest is out of date, or else the object has been
    /// lost.
    #[error("{0} is missing from the bucket")]
    Gone(String),
    #[error("{0}")]
    Damaged(String),
    #[error(transparent)]
    Unreadable(#[from] Unreadable),
    /// The object is sound, but only a later release can read it.
    #[error(transparent)]
    LaterRelease(DecodeError),
    #[error("the store does not answer: {0}")]
    Unavailable(String),
    /// An operator has accepted the loss of these records.
    #[error("records {} to {} are lost", .0.start, .0.end)]
    Lost(Range<Seq>),
}

impl ReadError {
    /// Whether the stored object itself is corrupt, missing or forbidden, so that a retry cannot
    /// help until somebody has repaired it.
    pub fn is_damage(&self) -> bool {
        self.is_loss() || matches!(self, Self::Unreadable(_))
    }

    /// Whether the object is known to be corrupt or missing. Only then may its records be given up: a
    /// forbidden object may be sound, and another node may be allowed to read it.
    pub fn is_loss(&self) -> bool {
        matches!(self, Self::Gone(_) | Self::Damaged(_))
    }
}

impl From<DecodeError> for ReadError {
    fn from(error: DecodeError) -> Self {
        if error.needs_later_release() {
            return Self::LaterRelease(error);
        }
        Self::Damaged(format!("a block passes its checksum, but {error}"))
    }
}

/// An object that the store refuses to serve, though it serves others. Its bytes may be intact.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{key} cannot be read: {error}")]
pub struct Unreadable {
    pub key: String,
    /// The store's latest answer.
    pub error: String,
}
