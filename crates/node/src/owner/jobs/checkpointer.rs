//! The loop that folds the log into runs. Splits and releases happen in it too, so that a
//! checkpoint's shards stay as they are between its writing and its commit.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::Command;
use freshet_core::codec::Versioned;
use freshet_core::{BatchNo, LogPosition};
use freshet_host::Event;
use freshet_meta::Commit;
use freshet_storage::lsm::Run;
use freshet_storage::lsm::checkpoint::Checkpoint;

use crate::owner::Owner;
use crate::owner::jobs::new_owner_wait::NewOwnerWait;
use crate::owner::wal::buffer::CheckpointInput;
use crate::table_hash::StreamKey;

const LOOK_EVERY: Duration = Duration::from_millis(100);

impl Owner {
    pub(crate) async fn keep_checkpoints(self: Arc<Self>) {
        let (host, config) = (&self.context.host, &self.context.config);
        // Each interval is drawn afresh, so that nodes which start together drift apart.
        let draw = || config.checkpoint_every * 3 / 4 + host.part_of(config.checkpoint_every / 2);
        let mut interval = draw();
        let (mut maps, mut departures) = (self.context.map_watcher.maps(), NewOwnerWait::default());
        loop {
            self.commit_graces(&[]).await;
            self.split_as_planned().await;
            self.release_as_planned(&mut departures).await;
            let is_due = |(since, bytes)| {
                host.now() - since >= interval
                    || bytes >= config.tuning.checkpoint_bytes.min(config.log_bytes() / 4)
            };
            if self.log.backlog().is_some_and(is_due) {
                self.checkpoint(self.next_range(), None).await;
                interval = draw();
            } else {
                host.timeout(LOOK_EVERY, maps.changed()).await;
            }
        }
    }

    /// After an outage of the database, the backlog is worked off in parts.
    fn next_range(&self) -> CheckpointInput {
        self.log.take_stretch(self.context.config.largest_checkpoint_bytes())
    }

    /// Returns the stretch that reaches `end`, having committed any that come before it.
    pub(crate) async fn work_up_to(self: &Arc<Self>, end: BatchNo) -> CheckpointInput {
        let mut stretch = self.next_range();
        while stretch.end < end {
            self.checkpoint(stretch, None).await;
            stretch = self.next_range();
        }
        stretch
    }

    /// Commits the stretch, together with `command`.
    pub(crate) async fn checkpoint(
        self: &Arc<Self>,
        mut stretch: CheckpointInput,
        command: Option<Command>,
    ) -> LogPosition {
        let context = &self.context;
        let shards: Vec<_> =
            self.holdings().shards.iter().map(|h| h.as_shard(self.epoch)).collect();
        let (seed, sizes, end) = (context.identity.seed, context.config.sizes(), stretch.end);
        let lease = self.object_ids.lease();
        let checkpoint = Checkpoint { seed, sizes, shards: &shards, end };
        let written = checkpoint.write(&context.bucket, &lease, &stretch.batches);
        let written = context.bucket_check.check_during(written).await;
        let written = written.expect("a shard is released only with all of its entries");

        let mut turn = self.take_turn().await;
        let trimmed = std::mem::replace(&mut *turn.trim, end)..end;
        let add =
            written.iter().map(|written| written.table.row(written.table.hashes.start)).collect();
        if matches!(command, Some(Command::Release { .. })) {
            // Once a release is sent, the next owner may be taking appends.
            self.change_holdings(|it| it.shards.iter_mut().for_each(|it| it.is_closing = false));
        }
        let command = command.as_ref().map(Command::to_bytes);
        let position = turn.commit(Commit { add, command, ..Commit::default() }).await;
        written.iter().for_each(|written| context.run_reader.admit(written));
        self.change_holdings(|holdings| {
            holdings.checkpointed = end;
            holdings.checkpoint_lag =
                stretch.since.map(|at| context.host.now() - at).unwrap_or_default();
            for table in written.into_iter().map(|written| written.table) {
                let manifest = &mut holdings.get_mut(table.hashes.start).manifest;
                *manifest = Arc::new(manifest.with(&[], Run::new(vec![table])));
            }
        });
        drop(turn);

        context.host.note(Event::Checkpointed);
        let slots = (trimmed.start.0..trimmed.end.0).map(|slot| self.log_id().slot(BatchNo(slot)));
        self.litter.add_keys(slots);
        self.forget_records(&mut stretch.keys, end);
        self.log.retire(stretch);
        position
    }

    fn forget_records(&self, keys: &mut [StreamKey], end: BatchNo) {
        let cached_producers = self.context.config.tuning.cached_producers;
        keys.sort_unstable();
        for key in keys.chunk_by(StreamKey::eq).map(|alike| alike[0]) {
            let evicted = self.streams.lock(key.hash).forget_before(key, end, cached_producers);
            evicted.into_iter().for_each(|_| self.context.host.note(Event::ProducersEvicted));
        }
    }
}
