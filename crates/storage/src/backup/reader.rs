//! Reading single streams out of a backup, as an owner reads them out of its runs.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::listing::{MAX_LIMIT, NameRange};
use freshet_core::stream::{Origin, ProducerId, ProducerState, StreamHead};
use freshet_core::{Era, HashRange, HashSeed, NameHash, Seq, Span, StreamName, Timestamp};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tokio::sync::OnceCell;

use super::error::BackupError;
use super::store::{Backup, BackupStore};
use crate::lsm::{
    CacheSizes, ListQuery, ListScan, Manifest, RecordReader, RunOrder, RunReader, StreamRef,
};
use crate::markers::MarkedShard;
use crate::{ReadError, keys};

/// The most shards that are worked on at once. They are few, so that each gets enough of the bandwidth
/// to be done before compaction has rewritten it.
pub(super) const PARALLEL_SHARDS: usize = 8;

const CACHES: CacheSizes = CacheSizes {
    index_bytes: 256 << 20,
    block_bytes: 512 << 20,
    fresh_bytes: 0,
    reading_bytes: 1 << 30,
    window_bytes: 1 << 20,
};

pub struct BackupReader {
    run_reader: RunReader,
    pub(super) seed: HashSeed,
    pub(super) time: Timestamp,
    earliest_time: Timestamp,
    /// The most by which the clocks that dated the backup were ahead of the cluster's time.
    clock_lead: Duration,
    /// In the order of their ranges.
    manifests: Vec<Manifest>,
    /// The era in which each shard was last served.
    eras: Vec<Era>,
    /// The order of each manifest's runs, once something has been read of them.
    orders: Vec<OnceCell<RunOrder>>,
}

/// What a restore does about a damaged backup that is later than its own, and may know of erasures and revocations.
#[derive(Clone, Copy, PartialEq)]
pub enum DamagedBackups {
    Refuse,
    /// The one before it counts. That is right if the cluster that served last is asked too.
    PassOver,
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
            clock_lead: backup.time_setting.largest_lead(),
            manifests: backup.shards.iter().map(MarkedShard::manifest).collect(),
            eras: backup.shards.iter().map(|shard| shard.epoch.era()).collect(),
            orders: backup.shards.iter().map(|_| OnceCell::new()).collect(),
        }
    }

    /// The cluster's time when the backup was taken, by its machine's clock or a store's, whichever says
    /// earlier. So one clock that was fast makes nothing count as expired.
    pub async fn earliest_time(&self) -> Timestamp {
        let listed = self.run_reader.bucket().written_at(&keys::backup(self.time)).await;
        let Timestamp(time) = listed.map_or(self.earliest_time, |it| it.min(self.earliest_time));
        Timestamp(time.saturating_sub(self.clock_lead.as_millis() as u64))
    }

    /// Has `learn` read the latest backup in the `store`, if that is later than this one.
    pub(super) async fn read_latest<T, Learn: Future<Output = Result<T, BackupError>>>(
        &self,
        store: &BackupStore,
        damaged: DamagedBackups,
        learn: impl Fn(Self) -> Learn,
    ) -> Result<Option<T>, BackupError> {
        let own = keys::backup(self.time);
        let mut listed = store.keys_in(keys::BACKUPS).await;
        while let Some(key) = listed.pop_if(|key| *key > own) {
            let learnt = match store.read_listed(&key).await {
                Ok(Some(backup)) => learn(Self::new(store, &backup)).await,
                Ok(None) => continue,
                Err(error) => Err(error),
            };
            match learnt {
                Ok(_) | Err(BackupError::Unavailable(_) | BackupError::TrimmedErasures) => {
                    return learnt.map(Some);
                }
                Err(error @ BackupError::OutOfOrder(_)) => {
                    return Err(error.in_search_for_erasures());
                }
                Err(BackupError::Format(error)) if error.needs_later_release() => {
                    return Err(error.into());
                }
                Err(error) if damaged == DamagedBackups::Refuse => {
                    let why = match error {
                        BackupError::UnknownErasures(why) => why,
                        BackupError::DamagedBackup(error) => error.to_string(),
                        BackupError::DamagedMetadata(_) => "it fails its checksum".to_owned(),
                        error => error.to_string(),
                    };
                    return Err(BackupError::DamagedLaterBackup { key, why });
                }
                Err(error) => tracing::warn!(key, %error, "passing over a damaged backup"),
            }
        }
        Ok(None)
    }

    /// The era of the stream's latest offsets. Shards may differ in it while a copy's nodes are starting.
    pub fn era_of(&self, name: &StreamName) -> Era {
        self.eras[self.index_of(self.seed.hash(name))]
    }

    pub(super) fn latest_era(&self) -> Era {
        self.eras.iter().copied().max().unwrap_or_default()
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
        let (heads, through) = self.heads(shard, names).await?;
        let live = heads.into_iter().filter(|(_, head)| head.settings().is_some());
        Ok((live.map(|(name, head)| SavedStream { name, head }).collect(), through))
    }

    /// Like [`Self::page`], with the deleted streams too. These heads may lack their fork references.
    async fn heads(
        &self,
        shard: HashRange,
        names: &NameRange,
    ) -> Result<(BTreeMap<StreamName, StreamHead>, Option<StreamName>), BackupError> {
        // The limit counts the streams of all shards.
        let limit = (MAX_LIMIT as f64 / shard.share()) as usize;
        let query =
            ListQuery { tenant: Tenant::DEFAULT, seed: self.seed, hashes: shard, names, limit };
        let plan = query.plan(&self.run_reader, self.manifest_of(shard.start).await?);
        let scan = query.take(&self.run_reader, &plan).await;
        let ListScan { heads, through } = scan.map_err(BackupError::in_backup)?;
        Ok((heads, through))
    }

    /// The heads of all names that begin with `prefix`, in no order. They include those of deleted streams,
    /// and may lack their fork references.
    pub fn all_heads(&self, prefix: &str) -> BoxStream<'_, Result<SavedStream, BackupError>> {
        let first = NameRange { prefix: prefix.to_owned(), after: None };
        let of_shard = move |shard| {
            let next_page = move |names: Option<NameRange>| async move {
                let Some(names) = names else { return Ok::<_, BackupError>(None) };
                let (heads, after) = self.heads(shard, &names).await?;
                let page = heads.into_iter().map(|(name, head)| Ok(SavedStream { name, head }));
                Ok(Some((
                    stream::iter(page),
                    after.is_some().then_some(NameRange { after, ..names }),
                )))
            };
            stream::try_unfold(Some(first.clone()), next_page).try_flatten().boxed()
        };
        stream::iter(self.shards()).flat_map_unordered(PARALLEL_SHARDS, of_shard).boxed()
    }

    pub(super) async fn head(&self, name: &StreamName) -> Result<StreamHead, ReadError> {
        let hash = self.seed.hash(name);
        match self.manifest_with(name).await.map_err(as_read_error)? {
            Some(manifest) => self.run_reader.head(Tenant::DEFAULT, manifest, name, hash).await,
            None => Ok(StreamHead::default()),
        }
    }

    /// The manifest in which to look the name up, or `None` if its runs are out of order and lack the name. So a backup
    /// without erasures needs no repair to show that.
    pub(super) async fn manifest_with(
        &self,
        name: &StreamName,
    ) -> Result<Option<&Manifest>, BackupError> {
        let hash = self.seed.hash(name);
        match self.manifest_of(hash).await {
            Err(BackupError::OutOfOrder(_))
                if !self.may_have(hash).await.map_err(BackupError::in_backup)? =>
            {
                Ok(None)
            }
            manifest => manifest.map(Some),
        }
    }

    /// Whether any table's filter has the hash. That holds whatever the order of the rows is.
    async fn may_have(&self, hash: NameHash) -> Result<bool, ReadError> {
        for table in Vec::from_iter(self.manifests[self.index_of(hash)].tables()) {
            if self.run_reader.index(Tenant::DEFAULT, table).await?.filter.may_contain(hash) {
                return Ok(true);
            }
        }
        Ok(false)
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
            let source = self.head(&name).await?;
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
            manifest: self.manifest_of(hash).await.map_err(as_read_error)?,
            name: &name,
            hash,
            stream,
            records,
            since: Timestamp::default(),
            bytes,
            is_replay: false,
        };
        let spans = reader.read(&self.run_reader).await?;
        Ok(spans.into_iter().filter_map(|span| span.ending_at(end)).collect())
    }

    /// The stream's first `limit` producers that have rows of their own, and whose IDs come `after` this one.
    pub async fn producer_rows(
        &self,
        SavedStream { name, head }: &SavedStream,
        after: Option<&ProducerId>,
        limit: usize,
    ) -> Result<BTreeMap<ProducerId, ProducerState>, ReadError> {
        let stream = StreamRef { name, hash: self.seed.hash(name), id: head.id };
        let manifest = self.manifest_of(stream.hash).await.map_err(as_read_error)?;
        self.run_reader.producers(Tenant::DEFAULT, manifest, stream, after, limit).await
    }

    /// Fails if the runs of any shard [need a repair](RunOrder::NeedsRepair).
    pub(super) async fn check_order(&self) -> Result<(), BackupError> {
        let checks = stream::iter(self.shards())
            .map(|shard| async move { self.manifest_of(shard.start).await.map(drop) });
        checks.buffer_unordered(PARALLEL_SHARDS).boxed().try_collect().await
    }

    /// The manifest of the shard with this hash, unless a lookup could miss rows in it.
    async fn manifest_of(&self, hash: NameHash) -> Result<&Manifest, BackupError> {
        let index = self.index_of(hash);
        let manifest = &self.manifests[index];
        let find = || Box::pin(RunOrder::of(&self.run_reader, self.seed, manifest));
        match self.orders[index].get_or_try_init(find).await.map_err(BackupError::in_backup)? {
            RunOrder::NeedsRepair => Err(BackupError::OutOfOrder(manifest.range)),
            RunOrder::Sorted | RunOrder::Unknown => Ok(manifest),
        }
    }

    fn index_of(&self, hash: NameHash) -> usize {
        self.manifests.partition_point(|manifest| manifest.range.last < hash)
    }
}

fn as_read_error(error: BackupError) -> ReadError {
    match error {
        BackupError::Unavailable(error) | BackupError::DamagedBackup(error) => error,
        error => ReadError::Damaged(error.to_string()),
    }
}
