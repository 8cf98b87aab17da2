//! What the database, the markers and the witnesses tell of a WAL.

use freshet_core::BatchNo;
use freshet_core::cluster::{FinishedLog, Rings};

use crate::keys::WalKeys;

/// What is known of a WAL before it is read.
#[derive(Clone, Debug, PartialEq)]
pub struct KnownLog {
    pub log: WalKeys,
    /// The batch to begin with. Every one before it is in a checkpoint, or is not wanted.
    pub trim: BatchNo,
    /// The highest prefix that the writer has told a witness. The WAL cannot end before it.
    pub stated: BatchNo,
    /// Those that the writer has named with either.
    pub rings: Rings,
}

impl KnownLog {
    /// A recovered WAL, `from` one of its batches on, with the `rings` that the cluster map names.
    pub fn finished(finished: &FinishedLog, rings: Rings, from: BatchNo) -> Self {
        let FinishedLog { node, window, ref log_buckets, end } = *finished;
        let rings = rings.with_committed(end, window, log_buckets.len());
        Self { log: WalKeys { node, window }, trim: from, stated: end, rings }
    }

    /// Adds what one more witness tells.
    pub fn witnessed(mut self, stated: BatchNo, rings: &Rings) -> Self {
        self.stated = self.stated.max(stated);
        self.rings.merge(rings);
        self
    }
}
