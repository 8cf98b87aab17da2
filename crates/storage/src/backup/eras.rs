//! Gives each restore from one place an era of its own, so that none accepts another's offsets.

use freshet_core::Era;

use super::store::BackupStore;
use crate::{Put, keys};

const ATTEMPTS: usize = 8;

/// Draws an era after `latest`, and notes in the `store` that it is taken. A restore may have only the right to read
/// there. Its era then differs from those that are noted, and from the others only by chance.
pub async fn reserve_era(store: &BackupStore, latest: Era) -> Era {
    let taken = store.bucket.list_all(keys::BACKUP_ERAS).await;
    let draw = || {
        let mut era = latest.start_of_later(store.bucket.host().random()).era();
        while taken.iter().any(|it| it.key == keys::backup_era(era)) {
            era = era.start_of_later(store.bucket.host().random()).era();
        }
        era
    };
    for _ in 0..ATTEMPTS {
        let era = draw();
        let key = keys::backup_era(era);
        if store.without_retries.put(&key, Vec::new(), Put::IfAbsent).await.is_ok() {
            return era;
        }
    }
    tracing::warn!(
        "cannot write under {} of the backups; if you restore them again, discard the offsets of this cluster",
        keys::BACKUP_ERAS
    );
    draw()
}
