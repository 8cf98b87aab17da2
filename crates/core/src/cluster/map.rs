//! The cluster map: the state machine that the command log replicates.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::command::{Command, FencedLog, RecoveryOutcome, ReplayOutcome};
use super::fingerprint::{Fingerprint, Fingerprints};
use super::member::{self, FinishedLog, LogBucket, Member, Members, UnversionedMember};
use super::prefix_fences::PrefixFences;
use super::purge::{PurgeRequest, Purges};
use super::quarantine::{Job, JobEvent, JobStatus, JobTable};
use super::ref_repair::RefRepair;
use super::rings::Rings;
use super::shard::{Damage, DeferredLog, NewOwner, Ownership, Plan, Shard};
use super::shard_table::ShardTable;
use super::time::TimeSetting;
use super::wal_audit::{FailedAudit, WalAudits};
use crate::codec::{self, DecodeError, Versioned};
use crate::stream::UndoHorizon;
use crate::version::ClusterVersion;
use crate::{
    BatchNo, Era, HashRange, LogPosition, LogicalTime, NameHash, NodeEpoch, StreamEpoch, Timestamp,
};

/// How many finished nodes' WAL ends the map keeps. A relay needs a WAL's end only for a moment, to
/// resolve its in-doubt writes, so the list need only cover the nodes that fail together.
const REMEMBERED_LOGS: usize = 256;

/// The cluster's nodes and shards, and which node owns which shard. Its size does not depend on the
/// number of streams.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// The position of the last command that has been applied.
    pub position: LogPosition,
    pub members: Members,
    shards: ShardTable,
    fingerprints: Fingerprints,
    /// The WALs of the latest nodes to be finished, newest first.
    finished: VecDeque<FinishedLog>,
    jobs: JobTable,
    audits: WalAudits,
    /// Until this time a change feed may be resumed, so compaction keeps recent tombstones.
    pub keeps_tombstones_until: Timestamp,
    purges: Purges,
    /// The URLs of the log buckets that no member uses, and in which a WAL may be left. Each has the
    /// position at which it went out of use.
    retired_log_buckets: BTreeMap<String, LogPosition>,
    /// The ranges whose shards [must skip numbers](Self::must_skip_numbers).
    unskipped: Vec<HashRange>,
    pub time: TimeSetting,
    ref_repair: Option<RefRepair>,
    /// The position at which the latest repair began.
    last_loss: Option<LogPosition>,
    /// Whether a repair of all references has begun, such as an upgrade needs.
    has_repaired_all_refs: bool,
    version: ClusterVersion,
    /// The rings of the WALs that may still be read.
    rings: BTreeMap<NodeEpoch, Rings>,
    prefix_fences: PrefixFences,
    /// For each shard with an [unended era](Self::unended_era), the position at which the log has left that era.
    unended_eras: BTreeMap<NameHash, LogPosition>,
}

impl Versioned for ClusterMap {
    const VERSION: u8 = 14;

    fn cluster_version(&self) -> ClusterVersion {
        self.version
    }

    fn from_earlier_version(version: u8, mut bytes: &[u8]) -> Result<Self, DecodeError> {
        if !matches!(version, 8 | 13) {
            return Err(DecodeError::Version(version));
        }
        let (position, members): (LogPosition, BTreeMap<NodeEpoch, UnversionedMember>) =
            codec::take(&mut bytes)?;
        let members = members.into_iter().map(|(node, member)| (node, Arc::new(member.into())));
        let mut map = Self { position, members: Members::from_iter(members), ..Self::default() };
        map.shards = ShardTable::take_earlier(&mut bytes)?;
        (map.fingerprints, map.finished, map.jobs) = codec::take(&mut bytes)?;
        (map.audits, map.keeps_tombstones_until, map.purges) = codec::take(&mut bytes)?;
        if version == 8 {
            codec::decode::<()>(bytes)?;
            map.retire_log_buckets(&Vec::from_iter(map.log_buckets().map(|it| it.url.clone())));
            // Its release repaired no references, and kept no record of its losses.
            map.require_ref_repair(HashRange::ALL);
        } else {
            (map.retired_log_buckets, map.unskipped) = codec::take(&mut bytes)?;
            map.time = TimeSetting::take_version_1(&mut bytes)?;
            (map.ref_repair, map.last_loss, map.has_repaired_all_refs) = codec::decode(bytes)?;
        }
        Ok(map)
    }
}

/// The damage to a WAL for which a shard is *stopped*: not served, because records may be missing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StopReason<'a> {
    /// The writer of the damaged WAL.
    pub node: NodeEpoch,
    pub reason: &'a str,
    /// Whether restoring the WAL's objects would put the shard back in service. It would not after
    /// a failed audit, since the streams have gone on without the lost records.
    pub is_retried: bool,
}

impl ClusterMap {
    /// The map with which a rebuilt database begins: no nodes, and these `shards`, which must be in
    /// order and cover every hash.
    pub fn rebuilt(position: LogPosition, shards: Vec<Shard>, version: ClusterVersion) -> Self {
        let mut map =
            Self { position, shards: ShardTable::new(shards), version, ..Self::default() };
        let now = LogicalTime { epoch: StreamEpoch(position.0), batch: BatchNo(0) };
        map.prefix_fences = PrefixFences::lost_before(now);
        // The rebuild may have accepted a loss, and only the lost database knew of an unfinished repair.
        map.require_ref_repair(HashRange::ALL);
        map
    }

    /// The map with which a copy of the cluster goes on, in an era of its own. None of its members may be running.
    pub fn in_later_era(&self, random: u64) -> Self {
        let mut map = Self { position: self.position.era().start_of_later(random), ..self.clone() };
        for shard in self.shards() {
            map.unended_eras.entry(shard.id()).or_insert(self.position);
        }
        map
    }

    /// Begins a [repair](RefRepair), because the streams in `range` may have lost changes.
    fn require_ref_repair(&mut self, range: HashRange) {
        self.ref_repair.get_or_insert_default().add_loss(self.position, range);
        self.last_loss = Some(self.position);
        self.has_repaired_all_refs |= range == HashRange::ALL;
    }

    /// Makes the shards in these ranges [skip numbers](Self::must_skip_numbers).
    pub fn require_skip(&mut self, ranges: Vec<HashRange>) {
        self.unskipped.extend(ranges);
    }

    /// Remembers those log buckets at `urls` that no member uses, until a sweep has found them cleared.
    pub fn retire_log_buckets<'a>(&mut self, urls: impl IntoIterator<Item = &'a String>) {
        for url in urls {
            if !self.log_buckets_in_use().any(|in_use| in_use == url) {
                self.retired_log_buckets.insert(url.clone(), self.position);
            }
        }
    }
}

/// Queries.
impl ClusterMap {
    /// The version whose formats the nodes write.
    pub fn version(&self) -> ClusterVersion {
        self.version
    }

    /// All shards, in the order of their ranges.
    pub fn shards(&self) -> &[Shard] {
        &self.shards
    }

    pub fn shard_of(&self, hash: NameHash) -> &Shard {
        self.shards.containing(hash)
    }

    pub fn shards_of(&self, node: NodeEpoch) -> impl Iterator<Item = &Shard> {
        self.shards.iter().filter(move |shard| shard.owner() == Some(node))
    }

    pub fn free_shards(&self) -> impl Iterator<Item = &Shard> + Clone {
        self.shards.iter().filter(|shard| shard.ownership == Ownership::Free)
    }

    /// Whether `node` has joined and has not been sealed.
    pub fn is_live(&self, node: NodeEpoch) -> bool {
        member::is_live(&self.members, node)
    }

    /// Whether `node` is live and does more than relay.
    pub fn takes_shards(&self, node: NodeEpoch) -> bool {
        self.is_live(node) && self.members[&node].weight > 0
    }

    /// The live nodes, oldest first.
    pub fn live(&self) -> impl Iterator<Item = (NodeEpoch, &Member)> + Clone {
        self.members
            .iter()
            .filter(|(_, member)| !member.sealed)
            .map(|(&node, member)| (node, &**member))
    }

    /// The nodes, live or sealed, that own shards.
    pub fn owners(&self) -> BTreeSet<NodeEpoch> {
        self.shards.iter().filter_map(Shard::owner).collect()
    }

    /// The oldest live node, which runs the cluster-wide tasks, such as balancing. There is no
    /// election: two nodes may both act as coordinator for a moment, and that is safe.
    pub fn coordinator(&self) -> Option<NodeEpoch> {
        self.live().next().map(|(node, _)| node)
    }

    /// The state of recoveries, adoptions and compactions.
    pub fn jobs(&self) -> JobStatus<'_> {
        self.jobs.status(&self.members, &self.shards)
    }

    pub fn prefix_fences(&self) -> &PrefixFences {
        &self.prefix_fences
    }

    pub fn purges(&self) -> &Purges {
        &self.purges
    }

    /// The repair of fork references, while one is unfinished.
    pub fn ref_repair(&self) -> Option<&RefRepair> {
        self.ref_repair.as_ref()
    }

    /// The position from which on no loss has undone any change, if one may have before.
    pub fn last_loss(&self) -> Option<LogPosition> {
        self.last_loss
    }

    pub fn undo_horizon(&self) -> UndoHorizon {
        UndoHorizon {
            position: self.position,
            version: self.version,
            last_loss: self.last_loss,
            purge: self.purges.latest_request(),
            rebuilt: self.prefix_fences.time_of_rebuild(),
        }
    }

    pub fn has_repaired_all_refs(&self) -> bool {
        self.has_repaired_all_refs
    }

    /// The sealed nodes that await recovery, except where that is suspended or has found a gap.
    pub fn to_recover(&self) -> impl Iterator<Item = NodeEpoch> {
        let jobs = self.jobs();
        let sealed = self.members.iter().filter(|(_, member)| member.sealed);
        let can_succeed = move |job| !jobs.is_suspended(job) && jobs.unaccepted_gap(job).is_none();
        sealed.map(|(&node, _)| node).filter(move |&node| can_succeed(Job::Recovery(node)))
    }

    /// Whether a sealed node awaits its recovery, or a shard an owner.
    pub fn is_failing_over(&self) -> bool {
        self.to_recover().next().is_some() || self.free_shards().next().is_some()
    }

    /// Where the WAL of `node` ends, if the node was recovered recently.
    pub fn finished_log(&self, node: NodeEpoch) -> Option<&FinishedLog> {
        self.finished.iter().find(|log| log.node == node)
    }

    /// The rings of the WAL of `node`. `None` if it has named none, or the map has forgotten the WAL.
    pub fn named_rings(&self, node: NodeEpoch) -> Option<&Rings> {
        self.rings.get(&node)
    }

    /// The rings in which to read the WAL of `node`. A node that has named none is of an earlier
    /// release, or has cut no slot.
    pub fn rings(&self, node: NodeEpoch) -> Rings {
        self.named_rings(node).cloned().unwrap_or_default()
    }

    pub fn unaudited_logs(&self) -> impl Iterator<Item = &FinishedLog> {
        self.audits.pending()
    }

    /// The ranges of the shards that the writer of an unaudited WAL owned.
    pub fn unaudited_ranges(&self, writer: NodeEpoch) -> &[HashRange] {
        self.audits.pending_ranges(writer)
    }

    pub fn failed_audits(&self) -> impl Iterator<Item = FailedAudit<'_>> {
        self.audits.failed()
    }

    /// The log buckets of every WAL that the map knows of, those of the newest members first. A bucket
    /// appears once for each WAL.
    pub fn log_buckets(&self) -> impl Iterator<Item = &LogBucket> {
        let of_members = self.members.values().rev().map(|member| &member.log_buckets);
        let of_finished = self.finished.iter().map(|log| &log.log_buckets);
        of_members.chain(of_finished).flat_map(|buckets| buckets.iter())
    }

    /// The URLs of the log buckets that no member uses, and in which a WAL may be left.
    pub fn retired_log_buckets(&self) -> impl Iterator<Item = &str> {
        self.retired_log_buckets.keys().map(String::as_str)
    }

    /// The URLs of all log buckets that may hold a WAL.
    pub fn uncleared_log_buckets(&self) -> BTreeSet<&str> {
        self.log_buckets_in_use().chain(self.retired_log_buckets()).collect()
    }

    fn log_buckets_in_use(&self) -> impl Iterator<Item = &str> {
        let buckets = self.members.values().flat_map(|member| member.log_buckets.iter());
        buckets.map(|bucket| bucket.url.as_str())
    }

    /// The finished nodes whose WALs the garbage collector must not delete yet.
    pub fn kept_logs(&self) -> BTreeSet<NodeEpoch> {
        let deferred = self.shards.iter().flat_map(|shard| &shard.deferred).map(|log| log.wal.node);
        self.audits.writers().chain(deferred).collect()
    }

    pub fn stop_reason(&self, shard: &Shard) -> Option<StopReason<'_>> {
        let gap = |job, node| {
            let reason = &self.jobs().unaccepted_gap(job)?.reason;
            Some(StopReason { node, reason, is_retried: true })
        };
        let failed_audit = || {
            let (node, reason) = self.audits.failure_covering(shard.id())?;
            Some(StopReason { node, reason, is_retried: false })
        };
        (shard.owner().and_then(|owner| gap(Job::Recovery(owner), owner)))
            .or_else(|| gap(Job::Adoption(shard.id()), shard.deferred.first()?.wal.node))
            .or_else(failed_audit)
    }

    /// Whether damage to the WAL of `node` has stopped any shard.
    pub fn has_stopped(&self, node: NodeEpoch) -> bool {
        let mut stops = self.shards.iter().filter_map(|shard| self.stop_reason(shard));
        stops.any(|stop| stop.node == node)
    }

    /// Whether the shard's streams must skip the numbers that lost records may have had, before they are
    /// served again. That is so from when an operator accepts a loss which an audit has found.
    pub fn must_skip_numbers(&self, shard: &Shard) -> bool {
        self.unskipped.iter().any(|range| range.contains(shard.id()))
    }

    /// The era in which a copy's shard was last served, until an owner has noted how far each stream had got by then.
    /// The shard is served only after that.
    pub fn unended_era(&self, shard: &Shard) -> Option<Era> {
        self.unended_eras.get(&shard.id()).map(|left_at| left_at.era())
    }

    /// The positions that the log of a copy has skipped, while some shard has an [unended era](Self::unended_era).
    /// Only the original can have used those.
    pub fn skipped_positions(&self) -> Option<Range<LogPosition>> {
        Some(*self.unended_eras.values().max()? + 1..self.position.era().start())
    }

    /// Whether any shard [must skip numbers](Self::must_skip_numbers).
    pub fn is_skipping_numbers(&self) -> bool {
        !self.unskipped.is_empty()
    }

    /// A message for the shard's clients, if damage or a quarantine keeps it from being served.
    pub fn outage(&self, shard: &Shard) -> Option<String> {
        if let Some(stop) = self.stop_reason(shard) {
            return Some(stop.reason.to_owned());
        }
        let job = match &shard.ownership {
            Ownership::Suspended => Job::Adoption(shard.id()),
            Ownership::Owned(node) => Job::Recovery(*node),
            Ownership::Free => return None,
        };
        self.jobs().is_quarantined(job).then(|| self.jobs().explain_quarantine(job))
    }

    /// The fingerprint of the commands that have been applied.
    pub fn fingerprint(&self) -> Fingerprint {
        self.fingerprints.latest()
    }

    /// The fingerprint at `position`, unless the map has not got there or no longer remembers it.
    pub fn fingerprint_at(&self, position: LogPosition) -> Option<Fingerprint> {
        self.fingerprints.ago(self.position.0.checked_sub(position.0)?)
    }

    /// Whether this map is known to have had a different fingerprint at `position`.
    pub fn has_diverged_from(&self, position: LogPosition, fingerprint: Fingerprint) -> bool {
        self.fingerprint_at(position).is_some_and(|own| own != fingerprint)
    }
}

/// The state machine's transitions.
impl ClusterMap {
    /// Applies the next command of the log, given its stored bytes. The fingerprint is of those bytes,
    /// which may be in an earlier format than this release would give the command.
    pub fn apply_stored(&mut self, stored: &[u8]) -> Result<(), DecodeError> {
        self.step(Command::from_bytes(stored)?, stored);
        Ok(())
    }

    /// Applies the next command of the log, as this release stores it.
    pub fn apply(&mut self, command: Command) {
        let stored = command.to_bytes();
        self.step(command, &stored);
    }

    /// The result depends only on the map and the command.
    fn step(&mut self, command: Command, stored: &[u8]) {
        self.position = self.position + 1;
        self.fingerprints.extend(stored);
        match command {
            Command::Join(member) => {
                for bucket in member.log_buckets.iter() {
                    self.retired_log_buckets.remove(&bucket.url);
                }
                let versions = member.versions;
                self.members.insert(NodeEpoch(self.position.0), member.into());
                if self.version < versions.oldest {
                    self.raise_version(versions.newest);
                }
            }
            Command::RaiseVersion(version) => self.raise_version(version),
            Command::NameRings { node, rings } => self.name_rings(node, rings),
            Command::FencePrefix(fence) => self.prefix_fences.add(fence),
            Command::EraEnded(shards) => self.unended_eras.retain(|id, _| !shards.contains(id)),
            Command::Branch(_) => {}
            Command::SetWeight { node, weight } => self.set_weight(node, weight),
            Command::Drain(node) => {
                if self.live().any(|(other, member)| other != node && member.weight > 0) {
                    self.set_weight(node, 0);
                }
            }
            Command::Seal(node) => self.seal(node),
            Command::Finish { node, new_owners, outcome, .. } => {
                self.finish(node, outcome, &new_owners);
                self.forget_rings();
            }
            Command::Release { node, shards, new_owners } => {
                self.release(node, &shards, &new_owners);
            }
            Command::Split { node, shards } => self.shards.split(node, &shards, &self.members),
            Command::Assign(new_owners) => {
                self.shards.assign(&new_owners, &self.members, self.position)
            }
            Command::ChangePlans(changes) => {
                for change in changes {
                    self.shards.change_plan(change, &self.members);
                }
            }
            Command::FormerResume(node) => {
                self.audits.accept_loss(node);
                self.accept_gaps(node);
            }
            Command::Pin { shard, node } => {
                if node.is_none_or(|node| self.takes_shards(node)) {
                    self.shards.containing_mut(shard).pin = node;
                }
            }
            Command::Jobs(event, jobs) => {
                for job in jobs {
                    self.jobs.record(&event, job, &self.members, &mut self.shards);
                }
            }
            Command::FormerReplayed { node, shard, gap } => {
                let writer = self.shard_of(shard).deferred.first().map(|log| log.wal.node);
                let stopped = gap.map(|gap| ReplayOutcome::Stopped(writer.unwrap_or(node), gap));
                self.replayed(node, shard, &stopped.unwrap_or(ReplayOutcome::Whole));
            }
            Command::Replayed { node, shards, outcome } => {
                shards.into_iter().for_each(|shard| self.replayed(node, shard, &outcome));
            }
            Command::ReportDamage { node, shard, damage } => {
                if let Some(shard) = self.shards.owned_mut(node, shard, &self.members)
                    && shard.loss_accepted_in().is_none()
                {
                    shard.damage = damage.map(|reason| Damage::Found(reason).into());
                }
            }
            Command::AcceptLoss(hash) => {
                let shard = self.shards.containing_mut(hash);
                let epoch = shard.loss_accepted_in().unwrap_or(shard.epoch);
                shard.damage = Some(Damage::Accepted(epoch).into());
            }
            Command::Salvaged(hash) => {
                self.shards.containing_mut(hash).damage = None;
                self.require_ref_repair(self.shard_of(hash).range);
            }
            Command::Audited(logs) => {
                for (node, damage) in logs {
                    self.audits.record_result(node, damage);
                }
            }
            Command::KeepTombstones { until } => {
                self.keeps_tombstones_until = self.keeps_tombstones_until.max(until);
            }
            Command::RequestPurge(at) => {
                self.purges.request(PurgeRequest { id: self.position, at })
            }
            Command::PurgeProgress { node, id, stage, shards } if self.is_live(node) => {
                let ranges = self.still_owned(node, &shards);
                self.purges.advance(id, stage, &ranges, &self.shards);
            }
            Command::PurgeProgress { .. } => {}
            Command::LogBucketCleared { url, seen } => {
                self.retired_log_buckets.retain(|other, since| *other != url || *since > seen);
            }
            Command::RefsRepaired { node, seen, shards } => {
                let ranges = self.still_owned(node, &shards);
                if let Some(repair) = &mut self.ref_repair {
                    repair.advance(seen, &ranges);
                }
                self.ref_repair.take_if(|repair| !self.shards.iter().any(|it| repair.awaits(it)));
            }
            Command::Upgraded if self.has_repaired_all_refs => {}
            Command::Upgraded => self.require_ref_repair(HashRange::ALL),
            Command::Resume(node) => {
                let stopped = self.shards.iter().filter(|shard| self.stop_reason(shard).is_some());
                for range in Vec::from_iter(stopped.map(|shard| shard.range)) {
                    self.require_ref_repair(range);
                }
                let ranges = self.audits.accept_loss(node);
                self.require_skip(ranges);
                self.accept_gaps(node);
            }
            Command::NumbersSkipped(ranges) => {
                let unskipped = self.shards.iter().filter(|shard| self.must_skip_numbers(shard));
                let unskipped = unskipped.map(|shard| shard.range);
                self.unskipped = unskipped.filter(|range| !ranges.contains(range)).collect();
            }
            Command::SetTime { node, setting } => {
                // A sealed node may have been frozen, clocks and all.
                let is_live = node.is_none_or(|node| self.is_live(node));
                if is_live && setting.version.checked_sub(1) == Some(self.time.version) {
                    self.time = setting;
                }
            }
            Command::TimeReached(time) => self.time.reached = self.time.reached.max(time),
        }
    }

    /// The ranges of those `shards` that `node` still owns, unsplit and in the same epochs.
    fn still_owned(&self, node: NodeEpoch, shards: &[(HashRange, StreamEpoch)]) -> Vec<HashRange> {
        let is_unchanged = |&&(range, epoch): &&(HashRange, StreamEpoch)| {
            let shard = self.shard_of(range.start);
            (shard.range, shard.epoch, shard.owner()) == (range, epoch, Some(node))
        };
        shards.iter().filter(is_unchanged).map(|&(range, _)| range).collect()
    }

    fn raise_version(&mut self, version: ClusterVersion) {
        let is_supported = self.live().all(|(_, member)| member.versions.contains(version));
        // Without a live member, nothing shows that any release supports the version.
        if is_supported && self.live().next().is_some() {
            self.version = self.version.max(version);
        }
    }

    /// A live node's own commits are in order, and leave out the rings that it has deleted.
    fn name_rings(&mut self, node: NodeEpoch, rings: Rings) {
        if self.is_live(node) {
            self.rings.insert(node, rings);
        }
    }

    fn forget_rings(&mut self) {
        let mut known = self.kept_logs();
        known.extend(self.finished.iter().map(|log| log.node));
        self.rings.retain(|node, _| known.contains(node) || self.members.contains_key(node));
    }

    fn set_weight(&mut self, node: NodeEpoch, weight: u16) {
        self.members.entry(node).and_modify(|member| Arc::make_mut(member).weight = weight);
        if weight == 0 {
            self.shards.unpin(node);
        }
    }

    fn seal(&mut self, node: NodeEpoch) {
        self.members.entry(node).and_modify(|member| Arc::make_mut(member).sealed = true);
        for shard in self.shards.iter_mut() {
            shard.plan.take_if(|plan| *plan == Plan::Move(node));
        }
        self.shards.unpin(node);
    }

    fn finish(&mut self, node: NodeEpoch, outcome: RecoveryOutcome, new_owners: &[NewOwner]) {
        if self.is_live(node) {
            return;
        }
        let Some(member) = self.members.remove(&node) else { return };
        let Member { window, ref log_buckets, .. } = *member;
        self.retire_log_buckets(log_buckets.iter().map(|bucket| &bucket.url));
        let ending_at = |end| FinishedLog { node, window, log_buckets: log_buckets.clone(), end };
        match outcome {
            RecoveryOutcome::Unread => {}
            RecoveryOutcome::Ends(end) => self.note_end(ending_at(end)),
            RecoveryOutcome::Deferred { trim, end } => {
                self.schedule_audit(ending_at(end));
                // That release served no shard that still awaited a WAL, so such a shard is not in this one.
                for shard in self.shards.iter_mut().filter(|it| it.owner() == Some(node)) {
                    if shard.deferred.is_empty() {
                        shard.deferred.push(DeferredLog::after_crashes(
                            ending_at(end),
                            trim,
                            shard.epoch,
                        ));
                    }
                }
            }
            RecoveryOutcome::Fenced(fenced) => self.defer(ending_at(fenced.end), fenced),
        }
        self.jobs.remove(Job::Recovery(node));
        for id in Vec::from_iter(self.shards_of(node).map(Shard::id)) {
            let ownership = self.jobs().ownerless_state(id);
            let shard = self.shards.containing_mut(id);
            shard.ownership = ownership;
            shard.plan = None;
            shard.inherited = true;
        }
        self.shards.assign(new_owners, &self.members, self.position);
    }

    /// Leaves a fenced WAL to the next owners of its writer's shards.
    fn defer(&mut self, wal: FinishedLog, fenced: FencedLog) {
        let FencedLog { trim, copied, end, rings, is_cut_short } = fenced;
        for shard in self.shards.iter_mut().filter(|shard| shard.owner() == Some(wal.node)) {
            if trim < end {
                let (wal, rings, epoch) = (wal.clone(), rings.clone(), shard.epoch);
                shard.deferred.push(DeferredLog {
                    wal,
                    rings,
                    trim,
                    copied,
                    epoch,
                    has_crashed_nodes: false,
                });
            }
            self.unskipped.extend(is_cut_short.then_some(shard.range));
        }
        if !rings.is_earlier() {
            self.rings.insert(wal.node, rings);
        }
        self.note_end(wal);
    }

    fn note_end(&mut self, wal: FinishedLog) {
        self.finished.truncate(REMEMBERED_LOGS - 1);
        self.finished.push_front(wal.clone());
        self.schedule_audit(wal);
    }

    fn schedule_audit(&mut self, wal: FinishedLog) {
        // If an operator has accepted a loss, an audit would only report that loss again.
        if self.jobs().accepted_end(Job::Recovery(wal.node)).is_none() {
            let ranges = self.shards_of(wal.node).map(|shard| shard.range).collect();
            self.audits.schedule(wal, ranges);
        }
    }

    fn release(&mut self, node: NodeEpoch, ids: &[NameHash], new_owners: &[NewOwner]) {
        for &id in ids {
            if let Some(shard) = self.shards.owned_mut(node, id, &self.members) {
                shard.ownership = Ownership::Free;
                shard.plan = None;
                shard.inherited = false;
            }
        }
        self.shards.assign(new_owners, &self.members, self.position);
    }

    fn replayed(&mut self, node: NodeEpoch, id: NameHash, outcome: &ReplayOutcome) {
        let Some(shard) = self.shards.owned_mut(node, id, &self.members) else { return };
        let job = Job::Adoption(id);
        let left = match outcome {
            ReplayOutcome::Stopped(writer, _) => {
                shard.deferred.iter().position(|log| log.wal.node == *writer)
            }
            ReplayOutcome::Whole | ReplayOutcome::CutShort => None,
        };
        // A gap and its acceptance are about the first of the WALs.
        if left != Some(0) {
            shard.deferred.drain(..left.unwrap_or(shard.deferred.len()));
            self.jobs.forget_gap(job);
        }
        match outcome {
            ReplayOutcome::Whole => {}
            ReplayOutcome::CutShort => self.unskipped.push(shard.range),
            ReplayOutcome::Stopped(_, gap) => {
                shard.ownership = Ownership::Suspended;
                shard.plan = None;
                let stopped = JobEvent::Stopped(node, gap.clone());
                self.jobs.record(&stopped, job, &self.members, &mut self.shards);
            }
        }
    }

    /// Accepts the gaps that have been reported so far in the WAL of `node`, and no others.
    fn accept_gaps(&mut self, node: NodeEpoch) {
        let awaits_log =
            |shard: &&Shard| shard.deferred.first().is_some_and(|it| it.wal.node == node);
        let replays = self.shards.iter().filter(awaits_log).map(|it| Job::Adoption(it.id()));
        for job in Vec::from_iter(replays.chain([Job::Recovery(node)])) {
            self.jobs.accept_gap(job, &self.members, &mut self.shards);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(sealed: &[u64]) -> ClusterMap {
        let mut map = ClusterMap::default();
        sealed.iter().for_each(|&node| map.apply(Command::Seal(NodeEpoch(node))));
        map
    }

    #[test]
    fn maps_of_earlier_releases_are_read_and_the_first_has_its_fork_refs_repaired() {
        let mut map = after(&[1, 2]);
        let bytes = map.to_bytes();
        let without = |version, missing| [&[version], &bytes[1..bytes.len() - missing]].concat();
        assert_eq!(ClusterMap::from_bytes(&without(13, 10)).as_ref(), Ok(&map));
        map.require_ref_repair(HashRange::ALL);
        // The time takes eight bytes, the prefix fences six, and each other field one.
        assert_eq!(ClusterMap::from_bytes(&without(8, 22)), Ok(map));
    }

    #[test]
    fn an_upgrade_has_all_fork_refs_repaired_once_though_the_log_has_a_salvage() {
        let mut map = after(&[1]);
        map.require_ref_repair(HashRange { start: NameHash(0), last: NameHash(1) });
        map.apply(Command::Upgraded);
        let repair = map.ref_repair().unwrap().clone();
        assert!(repair.is_affected(NameHash(2)));
        map.apply(Command::Upgraded);
        assert_eq!(map.ref_repair(), Some(&repair));
    }

    #[test]
    fn a_log_that_grew_back_by_other_commands_has_diverged() {
        let lost = after(&[1, 2, 3]);
        assert!(!after(&[1, 2, 3, 4]).has_diverged_from(lost.position, lost.fingerprint()));
        assert!(after(&[1, 9, 3, 4]).has_diverged_from(lost.position, lost.fingerprint()));
    }
}
