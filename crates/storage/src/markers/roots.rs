//! The roots: for each range of hashes, the marker of the last node to adopt it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_core::cluster::{ClusterMap, ClusterVersion, DeferredLog, Ownership, Shard};
use freshet_core::codec::DecodeError;
use freshet_core::stream::{OutagesByShard, ShardOutage};
use freshet_core::{BatchNo, HashRange, NameHash, NodeEpoch, ObjectId, StreamEpoch};
use futures::future::join_all;

use super::marker::{MarkedShard, MarkerBody, ProgressMarker};
use super::receipt::MarkerReceipt;
use crate::keys::WalKeys;
use crate::pack_sweep::may_use_packs_of;
use crate::wal::{KnownLog, has_seal_notice};
use crate::{ReadError, RetryingStore, keys};

/// What a rebuild of the database would start from.
#[derive(Default)]
pub struct Roots {
    /// In the order of their ranges. A range that no node has ever adopted has none.
    roots: Vec<Root>,
    /// The objects that the roots' manifests refer to.
    objects: BTreeSet<ObjectId>,
    /// Each node's latest marker, if that has shards.
    markers: BTreeMap<NodeEpoch, (ProgressMarker, Arc<MarkerBody>)>,
    /// The nodes whose marker is the root of some range.
    nodes: BTreeSet<NodeEpoch>,
    /// Markers that cannot be read, and that might be roots.
    damaged: Vec<ReadError>,
}

/// The state of one range of hashes: a manifest, and the WALs that may have later entries.
#[derive(Clone)]
pub struct Root {
    /// It is narrower than the shard's if a part was split off since, and adopted by another node.
    pub range: HashRange,
    pub node: NodeEpoch,
    pub body: Arc<MarkerBody>,
    /// The place of the shard in `body`.
    index: usize,
}

impl Root {
    pub fn shard(&self) -> &MarkedShard {
        &self.body.shards[self.index]
    }

    /// The WALs of earlier owners that follow the manifest, oldest first.
    pub fn deferred(&self) -> &[DeferredLog] {
        let MarkedShard { range, epoch, .. } = *self.shard();
        let deferred = self.body.deferred.iter().find(|it| (it.range, it.epoch) == (range, epoch));
        deferred.map_or(&[], |it| &it.logs)
    }

    /// Its range as a shard without an owner, with those WALs.
    pub fn free_shard(&self) -> Shard {
        let shard = Shard::new(self.range, self.shard().epoch, Ownership::Free);
        Shard { deferred: self.deferred().to_vec(), ..shard }
    }

    /// The outages of some `roots` of one node. The last begins with the node's marker, and has no end.
    ///
    /// A marker of release 0.3.0 or earlier lacks that outage. If its node has been sealed, the bucket only tells that
    /// the node ran until its last table.
    pub async fn outages_of(roots: &[Self], bucket: &RetryingStore) -> OutagesByShard {
        let Self { node, body, .. } = &roots[0];
        let tables = body.shards.iter().flat_map(|shard| &shard.tables);
        let last = ShardOutage::since(tables.map(|table| table.written).max().unwrap_or_default());
        let last = has_seal_notice(bucket, *node).await.then_some(last);
        let mut outages = OutagesByShard::default();
        for Self { range, .. } in roots {
            let marked = body.outages.of(range.start);
            outages.add(*range, marked.as_slice());
            outages.add(*range, last.filter(|_| !marked.is_open_ended()).as_slice());
        }
        outages
    }

    /// The node's own WAL, which follows those.
    pub fn wal(&self) -> KnownLog {
        let MarkerBody { window, trim, ref rings, .. } = *self.body;
        KnownLog {
            log: WalKeys { node: self.node, window },
            trim,
            stated: trim,
            rings: rings.clone(),
        }
    }
}

impl Roots {
    /// Reads each node's latest marker. Every root that is found is at least as recent as this call.
    ///
    /// The markers are not read at one moment. A shard that moves meanwhile could be missed twice: in
    /// its new owner's marker from before the move, and in its old owner's from afterwards. So they are
    /// read until no node has handed a shard over between two readings, as in the double collect of
    /// an atomic snapshot (Afek and others, 1993). Only the markers that have changed are fetched again.
    pub async fn read(bucket: &RetryingStore) -> Self {
        let mut earlier = read_nodes(bucket, &Readings::new()).await;
        loop {
            let later = read_nodes(bucket, &earlier).await;
            if handovers(&later).eq(handovers(&earlier)) {
                return Self::of(later.into_values().map(|reading| reading.found));
            }
            earlier = later;
        }
    }

    /// Reads the latest markers of `nodes` alone. Others may have later roots, so the result is good only
    /// for what it [supersedes](Self::supersede).
    pub async fn read_of(bucket: &RetryingStore, nodes: &BTreeSet<NodeEpoch>) -> Self {
        let listed = ProgressMarker::list(bucket).await;
        let markers_of = |node| listed.iter().filter(|it| it.node == node).copied().collect();
        let latest = nodes.iter().map(|&node| read_latest(bucket, markers_of(node)));
        Self::of(join_all(latest).await.into_iter())
    }

    /// Like [`Self::read`], for a backup or a rebuild, which have no database to say who owned a shard
    /// last. A range whose latest marker is lost gets no root, even if an older marker has it.
    pub async fn read_checked(bucket: &RetryingStore) -> Self {
        loop {
            // A receipt is younger than its marker, so it must be listed before the markers are.
            let receipts = MarkerReceipt::list(bucket).await;
            let mut roots = Self::read(bucket).await;
            let unmatched = receipts.iter().filter(|receipt| !roots.have_read(&receipt.0));
            let mut has_changed = false;
            for found in join_all(unmatched.map(|receipt| receipt.read(bucket))).await {
                match found {
                    Ok(lost) => lost.iter().for_each(|shard| roots.remove_up_to(shard)),
                    Err(ReadError::Gone(_)) => has_changed = true,
                    Err(error) => roots.damaged.push(error),
                }
            }
            if !has_changed {
                return roots;
            }
        }
    }

    /// Removes the roots within the range of `shard` that are of no later adoption.
    fn remove_up_to(&mut self, shard: &MarkedShard) {
        self.roots.retain(|root| {
            root.range.overlap(shard.range).is_none() || root.shard().adoption() > shard.adoption()
        });
    }

    fn of(latest: impl Iterator<Item = Result<LatestMarker, ReadError>>) -> Self {
        let mut this = Self::default();
        let mut candidates = Vec::new();
        for found in latest {
            match found {
                Ok(None) => {}
                Ok(Some((marker, body))) => {
                    let node = marker.node;
                    for (index, shard) in body.shards.iter().enumerate() {
                        candidates.push(Root {
                            range: shard.range,
                            node,
                            body: body.clone(),
                            index,
                        });
                    }
                    this.markers.insert(node, (marker, body));
                }
                Err(error) => this.damaged.push(error),
            }
        }
        choose(HashRange::ALL, candidates.iter().collect(), &mut this.roots);
        this.nodes = this.roots.iter().map(|root| root.node).collect();
        let tables = this.roots.iter().flat_map(|root| &root.shard().tables);
        this.objects = tables.map(|table| table.object).collect();
        this
    }

    /// In the order of their ranges.
    pub fn all(&self) -> &[Root] {
        &self.roots
    }

    pub(super) fn of_hash(&self, hash: NameHash) -> Option<&Root> {
        let index = self.roots.partition_point(|root| root.range.last < hash);
        self.roots.get(index).filter(|root| root.range.contains(hash))
    }

    /// The marker of the latest adoption, which says which cluster this is. There must be a root.
    pub fn latest_body(&self) -> &MarkerBody {
        let latest = self.roots.iter().max_by_key(|root| root.shard().adoption());
        &latest.expect("the caller has checked that no range is uncovered").body
    }

    /// The URLs of the folders in log buckets that may have WALs of the cluster, whose main bucket has this name.
    pub fn log_folders(&self, bucket_name: &str) -> BTreeSet<String> {
        let MarkerBody { seed, life, .. } = *self.latest_body();
        let folder = keys::log_bucket_folder(seed, bucket_name, life);
        let buckets = self.roots.iter().flat_map(|Root { body, .. }| {
            body.log_buckets.iter().map(|it| &it.url).chain(&body.uncleared_log_buckets)
        });
        buckets.map(|url| keys::log_folder_url(url, &folder)).collect()
    }

    /// The cluster's version, as far as the markers know it. Fails if this release is too old for it.
    pub fn version(&self) -> Result<ClusterVersion, DecodeError> {
        for error in &self.damaged {
            if let ReadError::LaterRelease(error) = error {
                return Err(*error);
            }
        }
        Ok(self.markers.values().map(|(_, body)| body.version).max().unwrap_or_default())
    }

    /// The hashes from the first one that has no root, if there is one.
    pub fn uncovered(&self) -> Option<HashRange> {
        let mut uncovered = HashRange::ALL;
        for root in &self.roots {
            if root.range.start != uncovered.start {
                break;
            }
            uncovered = uncovered.cut_after(root.range.last).1?;
        }
        Some(uncovered)
    }

    /// Whether any marker with shards has been read.
    pub fn have_markers(&self) -> bool {
        !self.markers.is_empty()
    }

    pub fn damaged(&self) -> &[ReadError] {
        &self.damaged
    }

    /// Whether a rebuild might need this run object. It must have been unreferenced in a snapshot of
    /// the database that was read before the roots were.
    ///
    /// An object that is newer than its node's marker counts too, since a marker that refers to it
    /// may be on its way to the bucket.
    pub fn need_object(&self, object: ObjectId) -> bool {
        !self.damaged.is_empty()
            || self.objects.contains(&object)
            || self.root_of(object.node).is_some_and(|(_, body)| object.serial >= body.floor)
    }

    /// Whether a rebuild might need the packs of `ancestor`, a shard that has been split.
    pub fn need_packs_of(&self, ancestor: HashRange) -> bool {
        // A root from before the split may be followed by one that is on its way to the bucket, and has more packs.
        let has_let_go = |shard: &MarkedShard| {
            shard.range.count() < ancestor.count()
                && !shard.tables.iter().any(|table| may_use_packs_of(table, ancestor))
        };
        !self.damaged.is_empty() || !self.cover(ancestor, has_let_go)
    }

    /// Whether some root's manifest refers to this run object.
    pub(super) fn name(&self, object: ObjectId) -> bool {
        self.objects.contains(&object)
    }

    /// Whether the marker of `node` is the root of some range.
    pub fn include(&self, node: NodeEpoch) -> bool {
        self.nodes.contains(&node)
    }

    pub fn need_marker(&self, marker: &ProgressMarker) -> bool {
        self.root_of(marker.node).is_some_and(|(root, _)| !root.covers(marker) || root == marker)
    }

    /// Whether `marker`, or a later one of its node, was whole and could be read.
    pub fn have_read(&self, marker: &ProgressMarker) -> bool {
        self.markers.get(&marker.node).is_some_and(|(latest, _)| latest.covers(marker))
    }

    /// The first batch of this node's WAL that a rebuild would replay, if it would replay any.
    pub fn need_wal_from(&self, node: NodeEpoch) -> Option<BatchNo> {
        let deferred =
            self.roots.iter().flat_map(Root::deferred).filter(|log| log.wal.node == node);
        deferred.map(|log| log.trim).chain(self.root_of(node).map(|(_, body)| body.trim)).min()
    }

    /// The trim point in the latest marker of `node`, if that has shards. No later one has less.
    pub fn trim_point_of(&self, node: NodeEpoch) -> Option<BatchNo> {
        Some(self.markers.get(&node)?.1.trim)
    }

    /// Whether all of `shard` has been adopted again since, so that it is the root of nothing.
    pub fn supersede(&self, shard: &MarkedShard) -> bool {
        self.cover(shard.range, |root| root.adoption() > shard.adoption())
    }

    /// Whether the latest adoption of every shard in `map` is among the roots. Until then, a marker
    /// that was unreadable or torn may turn out to be a root.
    pub fn are_up_to(&self, map: &ClusterMap) -> bool {
        map.shards().iter().all(|shard| self.have_reached(shard.range, shard.epoch))
    }

    /// Whether every hash in `range` has a root of this stream epoch, or of a later one.
    pub fn have_reached(&self, range: HashRange, epoch: StreamEpoch) -> bool {
        self.cover(range, |root| root.epoch >= epoch)
    }

    pub(super) fn root_of(&self, node: NodeEpoch) -> Option<&(ProgressMarker, Arc<MarkerBody>)> {
        self.markers.get(&node).filter(|_| self.include(node))
    }

    /// Whether every hash in `range` has a root that `is_wanted`.
    fn cover(&self, range: HashRange, is_wanted: impl Fn(&MarkedShard) -> bool) -> bool {
        let first = self.roots.partition_point(|root| root.range.last < range.start);
        let parts = self.roots[first..].iter().take_while(|it| it.range.start <= range.last);
        let wanted = parts.filter(|root| is_wanted(root.shard()));
        wanted.map(|root| root.range.count()).sum::<u128>() >= range.count()
    }
}

/// A node's latest marker with its body, unless it has no shards.
type LatestMarker = Option<(ProgressMarker, Arc<MarkerBody>)>;

/// What one pass over the markers has found of each node.
type Readings = BTreeMap<NodeEpoch, NodeReading>;

#[derive(Clone)]
struct NodeReading {
    /// The node's markers in the listing.
    listed: Vec<ProgressMarker>,
    found: Result<LatestMarker, ReadError>,
}

/// A value that changes whenever a node drops a shard from its markers, and seldom otherwise.
#[derive(PartialEq)]
enum Handovers<'a> {
    /// Version 3 of the body has no count, but in it the number of shards falls.
    Counted { handed_over: u64, shards: u64 },
    /// Markers without shards are not read, so any new one may follow a handover.
    NoShards(&'a [ProgressMarker]),
    /// The roots are not relied on anyway.
    Unreadable,
}

fn handovers(readings: &Readings) -> impl Iterator<Item = (NodeEpoch, Handovers<'_>)> {
    readings.iter().map(|(&node, reading)| match &reading.found {
        Ok(Some((marker, body))) => {
            (node, Handovers::Counted { handed_over: body.handed_over, shards: marker.shards })
        }
        Ok(None) => (node, Handovers::NoShards(&reading.listed)),
        Err(_) => (node, Handovers::Unreadable),
    })
}

/// Reads a marker of each node that is at least as recent as this call, unless `earlier` has it.
async fn read_nodes(bucket: &RetryingStore, earlier: &Readings) -> Readings {
    let mut readings = Readings::new();
    loop {
        let mut unread = BTreeMap::<NodeEpoch, Vec<ProgressMarker>>::new();
        for marker in ProgressMarker::list(bucket).await {
            unread.entry(marker.node).or_default().push(marker);
        }
        unread.retain(|node, _| !readings.contains_key(node));
        let read = async |(node, listed): (NodeEpoch, Vec<ProgressMarker>)| {
            let found = match earlier.get(&node).filter(|it| it.listed == listed) {
                Some(unchanged) => unchanged.found.clone(),
                None => read_latest(bucket, listed.clone()).await,
            };
            (node, NodeReading { listed, found })
        };
        let read = join_all(unread.into_iter().map(read)).await;
        // A marker that has gone since the listing has been replaced by a later one.
        let is_gone = |(_, it): &(_, NodeReading)| matches!(it.found, Err(ReadError::Gone(_)));
        let is_complete = !read.iter().any(is_gone);
        readings.extend(read.into_iter().filter(|it| !is_gone(it)));
        if is_complete {
            return readings;
        }
    }
}

/// Reads the latest of one node's `markers`. If that is torn, its node has not acted on it, so the
/// one before it still holds. That one is still there if it is a root.
async fn read_latest(
    bucket: &RetryingStore,
    mut markers: Vec<ProgressMarker>,
) -> Result<LatestMarker, ReadError> {
    markers.sort_by_key(|marker| (marker.generation, marker.serial));
    while let Some(marker) = markers.pop().filter(|marker| marker.shards > 0) {
        if let Some(body) = MarkerBody::read(bucket, &marker.to_string()).await? {
            return Ok(Some((marker, Arc::new(body))));
        }
    }
    Ok(None)
}

/// Adds the roots of `range` to `roots`, given the `candidates` that overlap it. Shards are made by
/// halving, so each candidate either covers the range or lies within one of its halves.
fn choose(range: HashRange, candidates: Vec<&Root>, roots: &mut Vec<Root>) {
    let covers = |root: &Root| root.range.contains(range.start) && root.range.contains(range.last);
    let latest = candidates.iter().max_by_key(|root| (root.shard().adoption(), covers(root)));
    match latest {
        None => {}
        Some(&root) if covers(root) => roots.push(Root { range, ..root.clone() }),
        Some(_) => {
            for half in range.halves().into_iter().flatten() {
                let overlaps =
                    |it: &&Root| it.range.start <= half.last && half.start <= it.range.last;
                choose(half, candidates.iter().copied().filter(overlaps).collect(), roots);
            }
        }
    }
}
