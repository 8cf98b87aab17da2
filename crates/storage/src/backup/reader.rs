//! Reading single streams out of a backup, as an owner reads them out of its runs.

use std::ops::Range;

use freshet_admission::Tenant;
use freshet_core::listing::{MAX_LIMIT, NameRange};
use freshet_core::stream::{Origin, StreamHead};
use freshet_core::{HashRange, HashSeed, NameHash, Seq, Span, StreamName, Timestamp};

use super::error::BackupError;
use super::store::{Backup, BackupStore};
use crate::lsm::{CacheSizes, ListQuery, ListScan, Manifest, RecordReader, RunReader};
use crate::markers::MarkedShard;
use crate::{ReadError, keys};

const CACHES: CacheSizes = CacheSizes {
    index_bytes: 256 << 20,
    block_bytes: 512 << 20,
    fresh_bytes: 0,
    reading_bytes: 1 << 30,
    window_bytes: 1 << 20,
};

pub struct BackupReader {
    run_reader: RunReader,
    seed: HashSeed,
    time: Timestamp,
    earliest_time: Timestamp,
    /// In the order of their ranges.
    manifests: Vec<Manifest>,
}

/// A stream as a backup has it.
pub struct SavedStream {
    pub name: StreamName,
    pub head: StreamHead,
}

impl BackupReader {
    pub fn new(store: &BackupStore, backup: &Backup) -> Self {
        Self {
            run_reader: RunReader::new(store.bucket.clone(), CACHES),
            seed: backup.seed,
            time: backup.time,
            earliest_time: backup.earliest_time(),
            manifests: backup.shards.iter().map(MarkedShard::manifest).collect(),
        }
    }

    /// When the backup was taken, by its machine's clock or a store's, whichever says earlier. So one
    /// clock that was fast makes nothing count as expired.
    pub async fn earliest_time(&self) -> Timestamp {
        let listed = self.run_reader.bucket().written_at(&keys::backup(self.time)).await;
        listed.map_or(self.earliest_time, |listed| listed.min(self.earliest_time))
    }

    pub fn shards(&self) -> Vec<HashRange> {
        self.manifests.iter().map(|manifest| manifest.range).collect()
    }

    /// The first of one shard's streams among `names`, and the name after which more may follow.
    pub async fn page(
        &self,
        shard: HashRange,
        names: &NameRange,
    ) -> Result<(Vec<SavedStream>, Option<StreamName>), BackupError> {
        // The limit counts the streams of all shards.
        let limit = (MAX_LIMIT as f64 / shard.share()) as usize;
        let query =
            ListQuery { tenant: Tenant::DEFAULT, seed: self.seed, hashes: shard, names, limit };
        let scan = query.take(&self.run_reader, self.manifest_of(shard.start)).await;
        let ListScan { heads, through } = scan.map_err(BackupError::in_backup)?;
        let live = heads.into_iter().filter(|(_, head)| head.settings().is_some());
        Ok((live.map(|(name, head)| SavedStream { name, head }).collect(), through))
    }

    /// The first of these records of a stream, of about `bytes`. Those that a fork inherits are read
    /// from the ancestor that stores them. Fails with [`ReadError::Lost`] if the first ones were given up as lost.
    pub async fn read(
        &self,
        SavedStream { name, head }: &SavedStream,
        mut records: Range<Seq>,
        bytes: usize,
    ) -> Result<Vec<Span>, ReadError> {
        let tenant = Tenant::DEFAULT;
        let mut name = name.clone();
        let mut stream = head.id;
        let mut lineage = head.lineage().cloned();
        while let Some(link) = lineage.filter(|link| records.start < link.fork_ref.records.end) {
            records.end = records.end.min(link.fork_ref.records.end);
            let Some((ancestor, oldest)) = link.locate(records, Timestamp::default()).pop() else {
                return Ok(Vec::new());
            };
            name = ancestor;
            stream = oldest.stream;
            records = oldest.records;
            let hash = self.seed.hash(&name);
            let source = self.run_reader.head(tenant, self.manifest_of(hash), &name, hash).await?;
            // A salvage may have lost the source, or the reference that kept its records.
            let exists = source.id == stream && matches!(source.origin, Origin::Created { .. });
            let stored = records.start..records.end.min(source.next);
            match source.kept().within(&stored).next().filter(|_| exists) {
                Some(kept) if kept.start == records.start => records = kept,
                Some(kept) => return Err(ReadError::Lost(records.start..kept.start)),
                None => return Err(ReadError::Lost(records)),
            }
            lineage = source.lineage().cloned();
        }
        let hash = self.seed.hash(&name);
        let end = records.end;
        let reader = RecordReader {
            tenant,
            manifest: self.manifest_of(hash),
            name: &name,
            hash,
            stream,
            records,
            since: Timestamp::default(),
            bytes,
        };
        let spans = reader.read(&self.run_reader).await?;
        Ok(spans.into_iter().filter_map(|span| span.ending_at(end)).collect())
    }

    fn manifest_of(&self, hash: NameHash) -> &Manifest {
        &self.manifests[self.manifests.partition_point(|manifest| manifest.range.last < hash)]
    }
}
