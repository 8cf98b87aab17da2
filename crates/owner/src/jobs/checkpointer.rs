//! Checkpoints, which are the LSM tree's memtable flushes. Each writes durable batches into a run
//! for each shard. It is then *installed*: reads use its runs, and its batches leave memory. Last, its
//! runs are committed together with the WAL's new trim point.
//!
//! Installing needs no database, so appends go on through an outage of it. That is safe because the
//! WAL holds the same entries until the commit.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::Command;
use freshet_core::codec::Versioned;
use freshet_core::{BatchNo, LogPosition};
use freshet_host::{Event, Instant, Task};
use freshet_membership::context::NodeContext;
use freshet_membership::timing::control::DEFAULT_CHECKPOINT_INTERVAL;
use freshet_membership::timing::owner::{HANDOFF_PROOF_TIMEOUT, UPLOAD_PROOF_PATIENCE};
use freshet_meta::{Commit, TableRow};
use freshet_storage::lsm::checkpoint::Checkpoint;
use freshet_storage::lsm::{Run, WrittenTable};
use freshet_storage::wal::UncommittedCheckpoint;
use freshet_storage::{ObjectIdLease, StorePriority};
use futures::FutureExt;
use futures::future::{Shared, join};
use parking_lot::Mutex;

use super::gc::GarbageCollector;
use super::upload_proof::start_proof;
use crate::serve::StreamServer;
use crate::shards::{Committer, OwnedShards, ShardSet};
use crate::wal::{CheckpointInput, WalBuffer, WalRoom};

pub struct Checkpointer {
    context: Arc<NodeContext>,
    wal: Arc<WalBuffer>,
    committer: Arc<Committer>,
    shards: Arc<OwnedShards>,
    server: Arc<StreamServer>,
    gc: Arc<GarbageCollector>,
    /// The installed checkpoints that are not known to be committed, oldest first.
    uncommitted: Mutex<Vec<(UncommittedCheckpoint, Option<LateProof>)>>,
}

type LateProof = Shared<Task<bool>>;

/// A blank that is known to be in the cluster's bucket, and the lease to which it has been offered. A run that replaces it
/// has reached that bucket too, and so needs no proof of its own. `testing/model/tests/last_upload.rs` checks that.
pub(super) struct ProvedBlank {
    key: String,
    lease: Arc<ObjectIdLease>,
}

/// A checkpoint that is in the bucket, and has yet to be installed.
pub(super) struct WrittenCheckpoint {
    input: CheckpointInput,
    tables: Vec<WrittenTable>,
    /// Whether its batches count against the WAL's limit until its commit, to hold back appends.
    pub keeps_room: bool,
    /// The proof that its objects are in the cluster's bucket, if that is still under way.
    late_proof: Option<LateProof>,
    /// Keeps garbage collection away from its objects.
    lease: Arc<ObjectIdLease>,
}

/// A checkpoint whose runs are being read, and have yet to be committed.
pub(super) struct InstalledCheckpoint {
    batches: Range<BatchNo>,
    rows: Vec<TableRow>,
    kept_room: Option<WalRoom>,
    late_proof: Option<LateProof>,
    oldest_durable_at: Option<Instant>,
    lease: Arc<ObjectIdLease>,
}

impl Checkpointer {
    pub fn new(
        context: &Arc<NodeContext>,
        wal: &Arc<WalBuffer>,
        committer: &Arc<Committer>,
        shards: &Arc<OwnedShards>,
        server: &Arc<StreamServer>,
        gc: &Arc<GarbageCollector>,
    ) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            wal: wal.clone(),
            committer: committer.clone(),
            shards: shards.clone(),
            server: server.clone(),
            gc: gc.clone(),
            uncommitted: Mutex::default(),
        })
    }

    /// The checkpoints that a recovery may commit as they are, since their objects are proved to be in the bucket.
    pub(super) fn uncommitted(&self) -> Vec<UncommittedCheckpoint> {
        let uncommitted = self.uncommitted.lock();
        uncommitted.iter().take_while(|it| is_proved(&it.1)).map(|it| it.0.clone()).collect()
    }

    /// The batch after the last one in those checkpoints.
    pub(super) fn uncommitted_end(&self) -> Option<BatchNo> {
        self.uncommitted
            .lock()
            .iter()
            .take_while(|it| is_proved(&it.1))
            .last()
            .map(|it| it.0.batches.end)
    }

    /// The configured interval with jitter, so that nodes which start together drift apart.
    pub(super) fn random_interval(&self) -> Duration {
        let interval = self.context.config.checkpoint_every;
        interval * 3 / 4 + self.context.host.part_of(interval / 2)
    }

    /// Cuts a long `interval` down to the default's longest while a caller or a purge waits for a checkpoint.
    pub(super) fn hurried(&self, interval: Duration) -> Duration {
        let is_awaited = self.shards.current().checkpointed < self.wal.awaited_end()
            || self.context.map_watcher.peek(|map| map.purges().is_deleting());
        if is_awaited { interval.min(DEFAULT_CHECKPOINT_INTERVAL * 5 / 4) } else { interval }
    }

    /// Whether a durable batch has waited for `interval`, or enough bytes are waiting.
    pub(super) fn is_due(&self, interval: Duration) -> bool {
        let NodeContext { host, config, .. } = &*self.context;
        self.wal.backlog().is_some_and(|(since, bytes)| {
            host.now() - since >= interval
                || bytes >= config.tuning.checkpoint_bytes.min(config.log_bytes() / 4)
        })
    }

    /// Whether enough bytes are waiting for a checkpoint of the largest size.
    pub(super) fn has_largest_input(&self) -> bool {
        let largest = self.context.config.largest_checkpoint_bytes();
        self.wal.backlog().is_some_and(|(_, bytes)| bytes >= largest)
    }

    /// Takes the batches for the next checkpoint. A large backlog is taken in parts.
    pub(super) fn next_input(&self) -> CheckpointInput {
        self.wal.take_checkpoint_input(self.context.config.largest_checkpoint_bytes())
    }

    /// Makes checkpoints until one more would reach `end`, and returns the input for that one.
    pub(super) async fn last_input_reaching(&self, end: BatchNo) -> CheckpointInput {
        let mut input = self.next_input();
        while input.end < end {
            self.checkpoint(input).await;
            input = self.next_input();
        }
        input
    }

    /// Writes a checkpoint of `input`, and commits it.
    pub(super) async fn checkpoint(&self, input: CheckpointInput) {
        let installed = self.install(self.write(input, None).await);
        self.commit(vec![installed], None).await;
    }

    /// Prepares the upload of a handoff's last checkpoint. `None` means that the proof has failed or is late, as
    /// that of the checkpoint itself would be.
    pub(super) async fn prove_blank(&self) -> Option<ProvedBlank> {
        let (context, priority) = (&self.context, StorePriority::Recovery);
        let lease = self.committer.object_ids.lease();
        let blank = context.bucket.with_priority(priority).put_run_blank(&lease).await;
        let key = blank.key.clone();
        let proof = start_proof(context, &self.shards, vec![key.clone()], priority);
        if context.host.timeout(HANDOFF_PROOF_TIMEOUT, proof).await != Some(true) {
            self.gc.add_keys([key]);
            context.bucket_check.check().await;
            return None;
        }
        lease.offer_blank(blank);
        Some(ProvedBlank { key, lease })
    }

    pub(super) async fn write(
        &self,
        input: CheckpointInput,
        blank: Option<ProvedBlank>,
    ) -> WrittenCheckpoint {
        let Self { context, committer, .. } = self;
        assert!(input.end <= self.wal.durable(), "a checkpoint may hold only durable batches");
        // A recovery can make up for a missing renewal only while the write is in the WAL.
        self.wal.until_renewed(input.end).await;
        let shards: Vec<_> =
            self.shards.current().shards.iter().map(|it| it.as_shard(committer.epoch)).collect();
        let (mut proved, lease) = match blank {
            Some(ProvedBlank { key, lease }) => (Some(key), lease),
            None => (None, committer.object_ids.lease()),
        };
        lease.note_checkpoint(input.end);
        let is_handoff = self.shards.current().shards.iter().any(|it| it.is_closing);
        // One listing proves all runs, but each stream object may need a listing and a cold read of its own.
        let stream_object_bytes =
            if is_handoff { usize::MAX } else { context.config.stream_object_bytes };
        let checkpoint = Checkpoint {
            seed: context.identity.seed,
            sizes: context.table_sizes(),
            stream_object_bytes,
            shards: &shards,
            end: input.end,
        };
        let priority = if is_handoff { StorePriority::Recovery } else { StorePriority::Checkpoint };
        let write = || checkpoint.write_as(priority, &context.bucket, &lease, input.parts.clone());
        let (written, late_proof) = loop {
            let written = match proved.take() {
                None => context.bucket_check.check_during(write()).await,
                Some(key) => {
                    let written = write().await;
                    if lease.unconfirmed_keys().iter().any(|it| *it != key) {
                        context.bucket_check.check().await;
                    } else if context.bucket.find_missing_upload(&lease).await.is_none() {
                        break (written, None);
                    } else {
                        continue;
                    }
                    written
                }
            };
            let mut proof = start_proof(context, &self.shards, lease.unconfirmed_keys(), priority);
            let in_time = context.host.timeout(UPLOAD_PROOF_PATIENCE, &mut proof);
            match join(context.bucket_check.has_uploads(&lease), in_time).await {
                (true, Some(true)) => break (written, None),
                (true, None) if is_handoff => {
                    if self.await_proof_of_handoff(proof).await {
                        break (written, None);
                    }
                }
                (true, None) => break (written, Some(proof.shared())),
                _ => context.host.sleep(UPLOAD_PROOF_PATIENCE).await,
            }
        };
        if let Some(unused) = lease.take_blank(|_| true) {
            self.gc.add_keys([unused.key]);
        }
        let tables = written.expect("a shard is released only with all of its entries");
        WrittenCheckpoint { input, tables, keeps_room: false, late_proof, lease }
    }

    /// Waits for a late proof while shards are closed. A release would trim the WAL, so it needs the proof. A
    /// failover keeps the WAL and serves the shards without any, so the epoch ends if the proof takes too long.
    async fn await_proof_of_handoff(&self, proof: Task<bool>) -> bool {
        let Some(is_proved) = self.context.host.timeout(HANDOFF_PROOF_TIMEOUT, proof).await else {
            tracing::warn!("the store's listings are too slow for a handoff; failing over instead");
            self.committer.end_epoch_and_hang().await
        };
        is_proved
    }

    /// Adds a checkpoint's runs to the manifests in memory, and frees its batches. All earlier ones
    /// must have been installed.
    pub(super) fn install(
        &self,
        WrittenCheckpoint { input, tables, keeps_room, late_proof, lease }: WrittenCheckpoint,
    ) -> InstalledCheckpoint {
        let Self { context, wal, shards, server, .. } = self;
        let batches = shards.current().checkpointed..input.end;
        let covered_end = batches.start + input.batch_count as u64;
        assert_eq!(covered_end, input.end, "checkpoints must leave out no batch");
        let rows = tables.iter().map(|it| it.table.row(it.table.hashes.start)).collect();
        self.uncommitted.lock().push((
            UncommittedCheckpoint {
                batches: batches.clone(),
                tables: tables.iter().map(|written| written.table.clone()).collect(),
            },
            late_proof.clone(),
        ));
        tables.iter().for_each(|written| context.run_reader.admit(written));
        server.change_shards(|set| {
            set.checkpointed = input.end;
            for table in tables.into_iter().map(|written| written.table) {
                let manifest = &mut set.get_mut(table.hashes.start).manifest;
                *manifest = Arc::new(manifest.with(&[], Run::new(vec![table])));
            }
        });
        let oldest_durable_at = input.oldest_durable_at;
        let (parts, room) = wal.release_checkpointed(input);
        server.streams.free_checkpointed(parts, batches.end);
        let mut kept_room = Some(room);
        if let Some(room) = kept_room.take_if(|_| !keeps_room) {
            wal.give_back(room);
        }
        InstalledCheckpoint { batches, rows, kept_room, late_proof, oldest_durable_at, lease }
    }

    /// Commits `checkpoints` atomically with `command`. All earlier ones must have been committed.
    pub(super) async fn commit(
        &self,
        mut checkpoints: Vec<InstalledCheckpoint>,
        command: Option<Command>,
    ) -> LogPosition {
        let Self { context, wal, committer, server, .. } = self;
        for checkpoint in &mut checkpoints {
            if let Some(proof) = checkpoint.late_proof.take()
                && !proof.await
            {
                // Its batches have left memory, so only a recovery of the WAL can write it again.
                committer.end_epoch_and_hang().await
            }
        }
        self.shards.until_replays_are_committed().await;
        let mut guard = committer.lock().await;
        guard.name_rings(|| wal.rings.current()).await;
        let oldest_durable_at = checkpoints.iter().find_map(|it| it.oldest_durable_at);
        let mut add = Vec::new();
        let mut leases = Vec::new();
        let mut kept_rooms = Vec::new();
        for InstalledCheckpoint { batches, rows, kept_room, lease, .. } in checkpoints {
            assert_eq!(batches.start, *guard.trim_point, "checkpoints must be committed in order");
            *guard.trim_point = batches.end;
            add.extend(rows);
            leases.push(lease);
            kept_rooms.extend(kept_room);
        }
        let trim_point = *guard.trim_point;
        let bytes = command.as_ref().map(Command::to_bytes);
        let mut commit = Commit { add, command: bytes, ..Commit::default() };
        if matches!(command, Some(Command::Release { .. })) {
            for shard in self.shards.current().shards.iter().filter(|it| it.is_closing) {
                shard.outage_log.lock().store_with(&mut commit, shard.range());
            }
            // Once a release is sent, the next owner may be taking appends, so reads must stop
            // here.
            server.change_shards(|set| set.shards.iter_mut().for_each(|it| it.is_closing = false));
        }
        let position = guard.commit(commit).await;
        // Calls are decided without these two fields, so the server's copies need not change.
        let show_commit = |set: &mut ShardSet| {
            set.trim_point = trim_point;
            set.checkpoint_lag =
                oldest_durable_at.map(|at| context.host.now() - at).unwrap_or_default();
        };
        self.shards.change(show_commit, |_| {});
        self.uncommitted.lock().retain(|(checkpoint, _)| checkpoint.batches.end > trim_point);
        drop(guard);
        drop(leases);
        kept_rooms.into_iter().for_each(|room| wal.give_back(room));

        context.host.note(Event::Checkpointed);
        self.gc.add_trim_point(trim_point);
        position
    }
}

fn is_proved(late_proof: &Option<LateProof>) -> bool {
    late_proof.as_ref().is_none_or(|proof| proof.clone().now_or_never() == Some(true))
}
