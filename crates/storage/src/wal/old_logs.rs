//! Notes of the folders in which the original of a copied cluster has left its WALs.
//!
//! The copy must not delete those WALs, since the original may start again. But they hold records that the copy may
//! erase, so it confirms no purge until an operator has deleted either the WALs or the notes.

use std::sync::Arc;

use super::object::BLANK_BYTES;
use crate::{ListedObject, Put, RetryingStore, Store, keys, timing};

pub async fn note_old_log_folder(bucket: &RetryingStore, url: &str) {
    let key = format!("{}{:016x}", keys::OLD_LOGS, xxhash_rust::xxh3::xxh3_64(url.as_bytes()));
    bucket.put(&key, &[url.to_owned().into()], Put::Overwrite).await;
}

/// The URL of a noted folder that has records or cannot be listed, unless that is the cluster's `own` folder.
pub(super) async fn find_filled(
    bucket: &RetryingStore,
    open: impl Fn(&str) -> Arc<dyn Store>,
    own: &str,
) -> Option<String> {
    for note in bucket.list_all(keys::OLD_LOGS).await {
        let Some(body) = bucket.get(&note.key, note.bytes).await else { continue };
        let url = String::from_utf8_lossy(&body).trim_end_matches('/').to_owned();
        if url.ends_with(own) {
            continue;
        }
        let folder = RetryingStore::new(open(&url), bucket.host().clone());
        let listing = folder.list_all_unless_deleted(keys::LOG);
        let listed = bucket.host().timeout(timing::LOG_BUCKET_SWEEP_TIMEOUT, listing).await;
        if listed.is_none_or(|it| it.iter().any(|&ListedObject { bytes, .. }| bytes > BLANK_BYTES))
        {
            return Some(url);
        }
    }
    None
}
