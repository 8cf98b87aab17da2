//! This node epoch's [progress markers](freshet_storage::markers).
//!
//! A marker is also the bucket's last sign that its shards were served. So it gives each an outage that begins with
//! the marker and has no end, and a restore judges TTLs as of that time.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use freshet_core::Timestamp;
use freshet_core::cluster::{ClusterVersion, LogBuckets};
use freshet_core::stream::ShardOutage;
use freshet_membership::context::NodeContext;
use freshet_membership::timing::owner::LAPSE_MARKER_INTERVAL;
use freshet_meta::{MetadataSnapshot, Pairing};
use freshet_storage::markers::{Adoptions, MarkerBody, MarkerReceipt, ProgressMarker};
use futures::future::join3;
use parking_lot::Mutex;

use super::committer::Committer;
use super::owned::OwnedShards;
use super::shard_set::{OwnedShard, ShardSet};
use crate::wal::WalRings;

pub struct Markers {
    context: Arc<NodeContext>,
    committer: Arc<Committer>,
    shards: Arc<OwnedShards>,
    log_buckets: LogBuckets,
    pub rings: Arc<WalRings>,
    /// The latest marker whose saving has begun.
    begun: Mutex<ProgressMarker>,
    /// The latest marker that is known to be in the bucket.
    latest: Mutex<Option<SavedMarker>>,
}

struct SavedMarker {
    marker: ProgressMarker,
    floor: u64,
    version: ClusterVersion,
    adoptions: Bytes,
    /// When its saving began.
    time: Timestamp,
    /// The set of shards that the marker shows.
    set: Weak<ShardSet>,
}

impl Markers {
    pub fn new(
        context: &Arc<NodeContext>,
        committer: &Arc<Committer>,
        shards: &Arc<OwnedShards>,
        log_buckets: &LogBuckets,
        rings: &Arc<WalRings>,
    ) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            committer: committer.clone(),
            shards: shards.clone(),
            log_buckets: log_buckets.clone(),
            rings: rings.clone(),
            begun: Mutex::default(),
            latest: Mutex::default(),
        })
    }

    /// Saves a marker with the current manifests, and its receipt, and then deletes those that they
    /// supersede. The marker belongs to the bucket claim in `decided_on`, the snapshot on which the node
    /// will act.
    pub async fn save(&self, decided_on: &MetadataSnapshot) {
        self.save_and_then(decided_on, || async {}).await;
    }

    /// Like [`Self::save`], and runs `check` once the marker is in the bucket. That takes no more time,
    /// since the receipt is being saved and the marker read back meanwhile.
    pub async fn save_and_then<F: Future>(
        &self,
        decided_on: &MetadataSnapshot,
        check: impl Fn() -> F,
    ) -> F::Output {
        let NodeContext { bucket, bucket_check, .. } = &*self.context;
        let mut failed = Vec::new();
        loop {
            let (marker, floor, set) = self.next(decided_on);
            let is_saved = self.latest.lock().as_ref().is_some_and(|latest| {
                (ProgressMarker { serial: latest.marker.serial, ..marker }) == latest.marker
                    && latest.floor == floor
                    && latest.set.as_ptr() == Arc::as_ptr(&set)
            });
            if is_saved && failed.is_empty() && !self.lacks_lapses() {
                return check().await;
            }
            let time = self.context.host.wall();
            let body = self.body(floor, &set, time);
            if marker.save(bucket, &body).await {
                let adoptions = Adoptions::encode(&body.shards);
                let saved = SavedMarker {
                    marker,
                    floor,
                    version: body.version,
                    adoptions,
                    time,
                    set: Arc::downgrade(&set),
                };
                let receipt = async {
                    if let Some(receipt) = MarkerReceipt::of(marker) {
                        receipt.save(bucket, body.shards.clone()).await;
                    }
                };
                let read_back = async {
                    bucket_check.check().await;
                    marker.reads_back(bucket, &body).await
                };
                if let ((), true, checked) = join3(receipt, read_back, check()).await {
                    self.replace_latest(saved, failed);
                    return checked;
                }
            }
            failed.push(marker);
        }
    }

    /// Notes that a marker is saved, and deletes the `superseded` ones with the latest so far.
    fn replace_latest(&self, saved: SavedMarker, mut superseded: Vec<ProgressMarker>) {
        // Concurrent saves can end in any order, so this marker may be the superseded one.
        let marker = saved.marker;
        let mut latest = self.latest.lock();
        superseded.extend(match &*latest {
            Some(other) if other.marker.covers(&marker) => Some(marker),
            _ => {
                *self.rings.adoptions.lock() = saved.adoptions.clone();
                latest.replace(saved).map(|earlier| earlier.marker)
            }
        });
        if !superseded.is_empty() {
            let bucket = self.context.bucket.clone();
            let mut keys = Vec::from_iter(superseded.iter().map(ProgressMarker::to_string));
            keys.extend(
                superseded.into_iter().filter_map(MarkerReceipt::of).map(|it| it.to_string()),
            );
            self.context.host.detach(async move { bucket.delete(&keys).await });
        }
    }

    fn body(&self, floor: u64, set: &ShardSet, time: Timestamp) -> MarkerBody {
        let Pairing { bucket_name, life, .. } = self.context.claims.pairing();
        let owned = set.shards.iter().map(OwnedShard::as_marked);
        let map = self.context.map();
        let uncleared = map.uncleared_log_buckets().into_iter().map(str::to_owned);
        let mut outages = set.marked_outages.clone();
        // After a pause, the logs may not have that outage yet.
        let afterwards = ShardOutage::since(time - self.shards.unstored_outage());
        for shard in &set.shards {
            outages.add(shard.range(), shard.outage_log.lock().as_slice());
            outages.add(shard.range(), &[afterwards]);
        }
        MarkerBody {
            version: map.version(),
            seed: self.context.identity.seed,
            window: self.context.config.tuning.window,
            log_buckets: self.log_buckets.clone(),
            trim: set.checkpointed,
            floor,
            shards: owned.chain(set.also_marked.iter().cloned()).collect(),
            handed_over: set.handed_over,
            bucket_name: Some(bucket_name),
            bucket_lineage: self.context.claims.bucket_lineage.get().copied(),
            life,
            uncleared_log_buckets: uncleared.collect(),
            rings: self.rings.current(),
            deferred: set.deferred.clone(),
            outages,
        }
    }

    /// The latest marker that is known to be in the bucket.
    pub fn latest(&self) -> Option<ProgressMarker> {
        self.latest.lock().as_ref().map(|saved| saved.marker)
    }

    /// Whether a stream in the tables may have lapsed since the latest marker, so that a restore would bring it back. A
    /// table has only its first deadline. Once that has passed, any stream may lapse at any time until it is compacted.
    pub fn lacks_lapses(&self) -> bool {
        let Some(saved_at) = self.latest.lock().as_ref().map(|saved| saved.time) else {
            return false;
        };
        let (now, set) = (self.context.host.wall(), self.shards.current());
        let is_old = saved_at + LAPSE_MARKER_INTERVAL <= now;
        let tables = set.open_shards().flat_map(|shard| shard.manifest.tables());
        tables.filter_map(|table| table.expires).any(|it| it <= now && (is_old || saved_at < it))
    }

    /// Whether the latest marker lacks a commit or has a lower floor, and so holds on to more objects
    /// than a new one would, or lacks the cluster's version.
    pub fn is_behind(&self) -> bool {
        let now = (
            self.committer.commits(),
            self.committer.object_ids.floor(),
            self.context.map().version(),
        );
        self.latest
            .lock()
            .as_ref()
            .is_some_and(|it| (it.marker.commits, it.floor, it.version) != now)
    }

    /// The next marker, with the floor and the shards for its body. They are read under one lock, so
    /// that a later serial never has an earlier state.
    fn next(&self, decided_on: &MetadataSnapshot) -> (ProgressMarker, u64, Arc<ShardSet>) {
        let mut begun = self.begun.lock();
        // The floor is read first, so that the set shows every commit of an object below it.
        let floor = self.committer.object_ids.floor();
        let set = self.shards.current().committed();
        let map = self.context.map();
        *begun = ProgressMarker {
            generation: decided_on.generation().max(begun.generation),
            node: self.committer.epoch,
            serial: begun.serial + 1,
            shards: (set.shards.len() + set.also_marked.len()) as u64,
            commits: self.committer.commits(),
            position: map.position,
            fingerprint: map.fingerprint(),
        };
        (*begun, floor, set)
    }
}
