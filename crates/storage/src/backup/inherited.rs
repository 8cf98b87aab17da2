//! Notes of how much of its forerunners' settings a restored cluster has inherited.
//!
//! A compaction of the tenants' settings writes no record for a subject that has none left. So a later restore must leave
//! out what its original has inherited from the backups and then compacted, and keep what the backups have got since.
//! Each restore notes the last record that it has carried from the backups and from their cluster, and passes its original's notes on.

use std::collections::BTreeMap;

use freshet_core::cluster::ClusterVersion;
use freshet_core::{Seq, Span};

use super::store::Backup;
use crate::{Put, RetryingStore, keys};

const COMPACTED: &str = "-compacted";

/// By the number and the digest of each restore's last record, whether a compaction has covered that since.
#[derive(Clone, Debug, Default)]
pub(super) struct InheritedSettings(BTreeMap<(Seq, u64), bool>);

fn identify(record: &Span) -> (Seq, u64) {
    (record.first, xxhash_rust::xxh3::xxh3_64_with_seed(record.bodies.packed(), record.timestamp.0))
}

impl InheritedSettings {
    pub async fn read(bucket: &RetryingStore) -> Self {
        let parse = |key: &str| {
            let note = key.strip_prefix(keys::INHERITED)?;
            let (seq, digest) = note.trim_end_matches(COMPACTED).split_once('-')?;
            Some(((Seq(seq.parse().ok()?), digest.parse().ok()?), note.ends_with(COMPACTED)))
        };
        Self(
            bucket.list_all(keys::INHERITED).await.iter().filter_map(|it| parse(&it.key)).collect(),
        )
    }

    /// Gives the notes to the cluster that is being restored from the `backup` into the `bucket`.
    pub async fn save(&self, backup: &Backup, bucket: &RetryingStore) {
        if backup.version < ClusterVersion::V4 {
            return;
        }
        for (&(Seq(seq), digest), &is_compacted) in &self.0 {
            let suffix = if is_compacted { COMPACTED } else { "" };
            let key = format!("{}{seq}-{digest}{suffix}", keys::INHERITED);
            bucket.put(&key, &[], Put::Overwrite).await;
        }
    }

    /// Notes that the new cluster inherits a log up to this `record`.
    pub fn add(&mut self, record: &Span) {
        self.0.entry(identify(record)).or_default();
    }

    /// Notes that the log of the cluster with these notes begins at `first` by now.
    pub fn note_trim(&mut self, first: Seq) {
        for (&(seq, _), is_compacted) in &mut self.0 {
            *is_compacted |= seq < first;
        }
    }

    /// Whether a compaction has covered this `record`, and so all before it.
    pub fn is_compacted(&self, record: &Span) -> bool {
        self.0.get(&identify(record)) == Some(&true)
    }
}
