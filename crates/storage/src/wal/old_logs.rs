//! Notes of the folders in which the original of a copied or restored cluster has left its WALs.
//!
//! The copy must not delete those WALs, since the original may start again. But they hold records that the copy may
//! erase, so it confirms no purge until an operator has deleted either the WALs or the notes.
//!
//! A place for backups has such notes too, and a restore hands them to its new cluster.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::object::BLANK_BYTES;
use crate::{ListedObject, Put, RetryingStore, Store, keys, timing};

fn key_of(url: &str) -> String {
    format!("{}{:016x}", keys::OLD_LOGS, xxhash_rust::xxh3::xxh3_64(url.as_bytes()))
}

pub async fn note_old_log_folders(bucket: &RetryingStore, urls: &BTreeSet<String>) {
    for url in urls {
        bucket.put(&key_of(url), &[url.clone().into()], Put::Overwrite).await;
    }
}

/// Leaves the bucket with notes of just these `urls`.
pub(crate) async fn replace_old_log_folders(bucket: &RetryingStore, urls: &BTreeSet<String>) {
    let noted = old_log_folders(bucket).await;
    note_old_log_folders(bucket, &(urls - &noted)).await;
    for url in noted.difference(urls) {
        bucket.delete(&[key_of(url)]).await;
    }
}

/// The URLs of the noted folders. A torn note is passed over, since its writer has not finished.
pub(crate) async fn old_log_folders(bucket: &RetryingStore) -> BTreeSet<String> {
    let mut urls = BTreeSet::new();
    for note in bucket.list_all(keys::OLD_LOGS).await {
        let body = bucket.get(&note.key, note.bytes).await;
        let url = body.map(|body| String::from_utf8_lossy(&body).into_owned());
        urls.extend(url.filter(|url| key_of(url) == note.key));
    }
    urls
}

/// The URL of a noted folder that has records or cannot be listed, unless that is the cluster's `own` folder.
pub(super) async fn find_filled(
    bucket: &RetryingStore,
    open: impl Fn(&str) -> Arc<dyn Store>,
    own: &str,
) -> Option<String> {
    for url in old_log_folders(bucket).await {
        let url = url.trim_end_matches('/').to_owned();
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
