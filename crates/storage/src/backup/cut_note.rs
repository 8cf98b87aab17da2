//! The note in which a backup says what it is about to copy, so that a [prune](mod@super::prune) spares just that.

use std::ops::Range;

use freshet_core::codec::Versioned;
use serde::{Deserialize, Serialize};

use super::store::BackupStore;
use crate::markers::MarkedShard;
use crate::{Put, keys};

/// The notes of release 0.3.0 are empty, and so may stand for any object.
#[derive(Serialize, Deserialize)]
pub struct CutNote {
    /// The roots that have just been read. A shard's runs are copied and checked before its other objects.
    pub(super) shards: Vec<MarkedShard>,
    /// The serials of the runs that the backup makes by itself, from WALs.
    pub(super) own_serials: Range<u64>,
}

impl Versioned for CutNote {
    const VERSION: u8 = 1;
}

impl CutNote {
    /// Stores the note under a new key, and returns that.
    pub(super) async fn leave(&self, store: &BackupStore) -> String {
        let key = format!("{}{:016x}", keys::BACKUP_CUTS, store.bucket.host().random());
        store.write(&key, self, Put::Overwrite).await;
        key
    }
}
