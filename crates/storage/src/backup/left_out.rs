//! Keeping the streams that have been erased since a backup, and the tokens that have been revoked, out of a new cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_core::cluster::{Ownership, Shard};
use freshet_core::{Era, NodeEpoch, StreamId, StreamName, Timestamp, erasure_log};
use futures::{StreamExt, TryStreamExt, future};

use super::ancestry::Ancestry;
use super::carried_logs::CarriedLog;
use super::deletions::{UnloggedDeletion, log_in_new_epoch};
use super::erasures::{ErasedStreams, KnownErasures};
use super::error::BackupError;
use super::inherited::InheritedSettings;
use super::original::Original;
use super::reader::{BackupReader, DamagedBackups, SavedStream};
use super::rounds::BackupSource;
use super::store::{Backup, BackupStore};
use super::succession::Succession;
use crate::lsm::TableSizes;
use crate::lsm::checkpoint::Checkpoint;
use crate::markers::MarkedShard;
use crate::wal::{BatchRange, old_log_folders};
use crate::{EpochLiveness, ObjectIdAllocator, RetryingStore};

const PARALLEL_STREAMS: usize = 64;

#[derive(Debug, Default)]
pub struct LeftOut {
    streams: BTreeMap<StreamName, ErasedStream>,
    logs: Vec<CarriedLog>,
    inherited: InheritedSettings,
    /// The last era that the original is known to have reached, as by a move.
    pub latest_era: Era,
    /// The folders in log buckets in which the original may have left records.
    pub log_folders: BTreeSet<String>,
    pub succession: Succession,
}

#[derive(Debug)]
struct ErasedStream {
    id: StreamId,
    changed: Timestamp,
    has_forks: bool,
}

impl LeftOut {
    /// Finds what has been erased or revoked since `backup`, as the latest backup and the `original` tell. That is
    /// the bucket of the cluster that served last. Only an operator can name it, or decide to do without it.
    pub async fn find(
        store: &BackupStore,
        backup: &Backup,
        original: Option<&BackupSource>,
        erased: ErasedStreams,
    ) -> Result<Self, BackupError> {
        let reader = &BackupReader::new(store, backup);
        let mut names = vec![StreamName::new(StreamName::TENANTS).expect("it is a constant")];
        let original = match original {
            Some(source) => Some(Original::open(source, store, backup).await?),
            None => None,
        };
        let damaged = match (&original, erased) {
            (Some(_), _) | (None, ErasedStreams::Include) => DamagedBackups::PassOver,
            (None, ErasedStreams::LeaveOut) => DamagedBackups::Refuse,
        };
        let mut erasures = None;
        if erased == ErasedStreams::LeaveOut {
            names.push(erasure_log::name());
            erasures
                .insert(KnownErasures::read(reader).await?)
                .add_later_backup(store, damaged)
                .await?;
        }
        let mut logs = Vec::new();
        for name in &names {
            let (node, serial) = (NodeEpoch(backup.position.0), store.bucket.host().random());
            let log = &CarriedLog::new(name.clone(), StreamId { node, serial });
            let extend = |later| async move { log.extended(reader, &later).await };
            logs.push(
                reader.read_latest(store, damaged, extend).await?.unwrap_or_else(|| log.clone()),
            );
        }
        let era_of = |later: BackupReader| future::ok(later.latest_era());
        let mut latest_era = reader.read_latest(store, damaged, era_of).await?.unwrap_or_default();
        let mut log_folders = old_log_folders(&store.bucket).await;
        let mut inherited = InheritedSettings::default();
        // The ends of both are noted, since a later restore may find only the backups'. A restored cluster's records are
        // merged in behind them.
        let mut carried_settings = vec![logs[0].clone()];
        let succession = match original {
            None => Succession::read(store, None).await?,
            Some(original) => {
                let (erasures, earlier, is_restored) = (&erasures, &logs, original.is_restored);
                let is_first_restore = original.succession.is_first_restore;
                let (noted, settings) = (&original.inherited_settings().await, &names[0]);
                let learn = |last: BackupReader| async move {
                    let mut inherited = noted.clone();
                    let head = last.head(settings).await.map_err(BackupError::in_backup)?;
                    inherited.note_trim(head.first);
                    if let Some(erasures) = erasures {
                        erasures.add_later(&last).await?;
                    }
                    let mut logs = Vec::new();
                    for log in earlier {
                        logs.push(match is_restored {
                            true => log.merged(reader, &last, &inherited, is_first_restore).await?,
                            false => log.extended(reader, &last).await?,
                        });
                    }
                    Ok((logs, inherited, last.latest_era().max(latest_era)))
                };
                (logs, inherited, latest_era) = original.read(&names, learn).await?;
                if !is_restored {
                    carried_settings.push(logs[0].clone());
                }
                log_folders = original.log_folders().await?;
                original.succession
            }
        };
        // A backup whose settings are damaged fails when it is copied.
        for settings in carried_settings {
            if let Some(last) = settings.records(reader).await.unwrap_or_default().last() {
                inherited.add(last);
            }
        }
        let streams = match erasures.filter(|it| !it.is_empty()) {
            Some(erasures) => Self::find_streams(reader, &erasures).await?,
            None => BTreeMap::new(),
        };
        Ok(Self { streams, logs, inherited, latest_era, log_folders, succession })
    }

    async fn find_streams(
        reader: &BackupReader,
        erasures: &KnownErasures<'_>,
    ) -> Result<BTreeMap<StreamName, ErasedStream>, BackupError> {
        let ancestry =
            &Ancestry::read(reader).await.map_err(BackupError::in_search_for_erasures)?;
        let if_erased = move |saved: SavedStream| async move {
            let ancestors = ancestry.ancestors_of(reader, &saved).await;
            let ancestors = ancestors.map_err(BackupError::in_backup)?;
            if saved.head.settings().is_none() || !erasures.cover(&saved, &ancestors) {
                return Ok(None);
            }
            let head = reader.head(&saved.name).await.map_err(BackupError::in_backup)?;
            let has_forks = head.fork_refs().next().is_some();
            Ok(Some((
                saved.name,
                ErasedStream { id: head.id, changed: head.changed.max(head.touched), has_forks },
            )))
        };
        let found = reader.all_heads("").map_ok(if_erased).try_buffer_unordered(PARALLEL_STREAMS);
        found.try_filter_map(future::ok).boxed().try_collect().await
    }

    pub fn names(&self) -> impl ExactSizeIterator<Item = &StreamName> {
        self.streams.keys()
    }

    /// Deletes the streams, and extends the logs, in one more run of the backup's `shards`.
    pub(super) async fn apply_to(
        &self,
        backup: &Backup,
        bucket: &RetryingStore,
        liveness: Arc<dyn EpochLiveness>,
        shards: &mut [MarkedShard],
    ) {
        self.inherited.save(backup, bucket).await;
        let deletions =
            self.streams.iter().map(|(name, &ErasedStream { id, changed, has_forks })| {
                UnloggedDeletion {
                    name: name.clone(),
                    id,
                    at: changed,
                    stays_for_its_forks: has_forks,
                }
            });
        let BatchRange { mut batches, end } =
            log_in_new_epoch(shards, backup.seed, backup.position, deletions);
        batches[0].extend(self.logs.iter().flat_map(|log| log.entries.clone()));
        let free = |shard: &MarkedShard| Shard::new(shard.range, shard.epoch, Ownership::Free);
        let next = Vec::from_iter(shards.iter().map(free));
        let index_of = |hash| next.partition_point(|shard| shard.range.last < hash);
        let checkpoint = Checkpoint {
            seed: backup.seed,
            sizes: TableSizes { version: backup.version, ..TableSizes::default() },
            stream_object_bytes: usize::MAX,
            shards: &next,
            end,
        };
        let node = NodeEpoch(backup.position.0);
        let lease =
            ObjectIdAllocator::on_behalf_while(node, bucket.host().random(), liveness).lease();
        let written = checkpoint.write(bucket, &lease, batches).await;
        for written in written.expect("the shards cover all hashes") {
            shards[index_of(written.table.hashes.start)].tables.push(written.table);
        }
    }
}
