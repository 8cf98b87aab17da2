//! Empty objects which say that a shard's tables have been found [sorted](crate::lsm::RunOrder).
//!
//! Finding that takes a pass through the shard's directories, for which no later owner should wait. Compactions of sorted
//! runs give sorted runs, in every release, so a note stays true. One that is lost only costs another pass.

use std::collections::BTreeSet;

use freshet_core::{Era, HashRange};
use parking_lot::Mutex;

use crate::{Put, RetryingStore, StorePriority, keys, timing};

/// The notes that a node has seen or left.
#[derive(Default)]
pub struct SortedNotes(Mutex<BTreeSet<String>>);

impl SortedNotes {
    /// Whether there is one for the shard, or for a shard that it has been split from.
    pub fn cover(&self, era: Era, shard: HashRange) -> bool {
        let known = self.0.lock();
        shard.ancestors().chain([shard]).any(|range| known.contains(&keys::sorted_note(era, range)))
    }

    /// Looks for other nodes' notes. A failover may be waiting, so this does without a listing that hangs.
    pub async fn refresh(&self, bucket: &RetryingStore) {
        let bucket = bucket.with_priority(StorePriority::Recovery);
        let listed = bucket
            .host()
            .timeout(timing::SORTED_NOTES_PATIENCE, bucket.list_all(keys::SORTED))
            .await;
        self.0.lock().extend(listed.into_iter().flatten().map(|note| note.key));
    }

    /// Leaves a note, and does not wait for its upload.
    pub fn add(&self, bucket: &RetryingStore, era: Era, shard: HashRange) {
        let (writer, key) = (bucket.clone(), keys::sorted_note(era, shard));
        if self.0.lock().insert(key.clone()) {
            bucket.host().detach(async move { _ = writer.put(&key, &[], Put::Overwrite).await });
        }
    }
}
