//! The part of a node that owns shards, for the length of one node epoch.
//!
//! Each shard is an LSM tree, and all of a node's shards share one write-ahead log (WAL).
//!
//! - [`serve`] decides each call under its stream's lock. An append is decided in
//!   `serve/append.rs`.
//! - [`wal`] groups the resulting entries into batches, writes those to the bucket, and sends each
//!   answer once its batch is durable.
//! - [`shards`] knows which shards are owned and what their runs are, and commits changes to that.
//! - [`jobs`] runs in the background: checkpoints, compaction, garbage collection, and the handoff
//!   and adoption of shards.
//!
//! Locks are taken in this order: the commit lock, the set of shards, a [lane's](lanes) streams, and
//! that lane's part of the open batch.

#![allow(rustdoc::private_intra_doc_links, reason = "only maintainers read these pages")]

mod jobs;
mod lanes;
mod responder;
mod serve;
mod shards;
pub mod third_bucket;
mod wal;

use std::sync::Arc;
use std::time::Duration;

use freshet_admission::MemoryPool;
use freshet_core::cluster::ClusterMap;
use freshet_core::cluster::LogBuckets;
use freshet_core::view::View;
use freshet_core::{BatchNo, NodeEpoch};
use freshet_host::Host;
use freshet_host::ThreadPool::{Background, Compute, Helpers, Requests};
use freshet_membership::context::NodeContext;
use freshet_membership::timing::owner::BEHIND_AFTER_LAG;
use freshet_peer::watched_stems::WatchedStems;
use freshet_peer::wire::{Call, FeedPoll, ListRequest, OwnerTime};
use freshet_peer::{Caller, LocalOwner};
use futures::FutureExt;
use futures::future::select_all;

pub use self::jobs::ForkRefTask;
use self::jobs::{
    Adopter, Checkpointer, Compactor, ForkRefWalker, GarbageCollector, Handoff, OutageWatch,
    ProgressReporter, Purger, RefRepairer, RingUpkeep, RunForkRefTask, ShardRefuser,
};
pub use self::lanes::lane_bits;
use self::serve::{FeedServer, Lister, ReadBarrier, StreamServer};
use self::shards::{Committer, Markers, OwnedShards};
use self::wal::{Acknowledger, SealWatch, WalBuffer};

/// The number of concurrent cold loads above which they queue for the store.
const BEHIND_ABOVE_COLD_LOADS: usize = 256;

/// Builds the parts of one node epoch, and runs their tasks. Each part uses only parts above it.
pub struct Owner {
    pub context: Arc<NodeContext>,
    pub epoch: NodeEpoch,
    /// The memory for responses that are queued on the links from other nodes.
    pub send_buffer_memory: Arc<MemoryPool>,
    pub wal: Arc<WalBuffer>,
    barrier: Arc<ReadBarrier>,
    committer: Arc<Committer>,
    pub shards: Arc<OwnedShards>,
    pub server: Arc<StreamServer>,
    pub lister: Arc<Lister>,
    pub feeds: Arc<FeedServer>,
    pub markers: Arc<Markers>,
    gc: Arc<GarbageCollector>,
    checkpointer: Arc<Checkpointer>,
    pub compactor: Arc<Compactor>,
    pub handoff: Arc<Handoff>,
    pub refuser: Arc<ShardRefuser>,
    pub adopter: Arc<Adopter>,
}

impl Owner {
    pub fn new(context: Arc<NodeContext>, epoch: NodeEpoch, log_buckets: &LogBuckets) -> Arc<Self> {
        let wal = WalBuffer::new(&context, epoch, log_buckets);
        let barrier = ReadBarrier::new(&context, epoch, &wal);
        let committer = Committer::new(&context, epoch, barrier.clone());
        let shards = OwnedShards::new(&context, &committer);
        let server = StreamServer::new(&context, epoch, &wal, &shards, &barrier);
        let lister = Lister::new(&context, &wal, &shards, &barrier, &server.waiting_memory);
        let feeds = FeedServer::new(&context, epoch, &wal, &shards, &barrier, &server);
        let markers = Markers::new(&context, &committer, &shards, log_buckets, &wal.rings);
        let gc = GarbageCollector::new(&context, &wal.rings, &committer, &shards, &markers);
        let checkpointer = Checkpointer::new(&context, &wal, &committer, &shards, &server, &gc);
        let compactor = Compactor::new(&context, &committer, &shards, &server, &gc);
        let handoff =
            Handoff::new(&context, &wal, &committer, &shards, &server, &gc, &checkpointer);
        let refuser = ShardRefuser::new(&context, &wal, &committer, &server, &handoff);
        let adopter = Adopter::new(&context, &committer, &shards, &server, &markers, &gc, &refuser);
        Arc::new(Self {
            send_buffer_memory: MemoryPool::new(context.config.send_buffer_bytes()),
            context,
            epoch,
            wal,
            committer,
            shards,
            barrier,
            server,
            lister,
            feeds,
            markers,
            gc,
            checkpointer,
            compactor,
            handoff,
            refuser,
            adopter,
        })
    }

    /// Runs the owner's tasks until the epoch is over: it has been sealed, or can write no more.
    pub async fn run(&self, run_task: RunForkRefTask) {
        let Self { context, wal, server, adopter, gc, checkpointer, handoff, .. } = self;
        let host = &context.host;
        let on_durable = {
            let server = server.clone();
            move |part: &_| serve::finish_durable(&server, part)
        };
        let checkpoints =
            jobs::run_checkpoint_loop(context.clone(), checkpointer.clone(), handoff.clone());
        let walker = Arc::new(ForkRefWalker {
            context: context.clone(),
            wal: wal.clone(),
            shards: self.shards.clone(),
            run_task,
        });
        let settle = {
            let walker = walker.clone();
            move |check| (walker.run_task)(ForkRefTask::Settle(check))
        };
        let ref_repairer = RefRepairer { epoch: self.epoch, walker: walker.clone() };
        let purger = Purger {
            context: context.clone(),
            committer: self.committer.clone(),
            shards: self.shards.clone(),
            gc: gc.clone(),
            walker,
        };
        let ring_upkeep = RingUpkeep {
            context: context.clone(),
            rings: wal.rings.clone(),
            committer: self.committer.clone(),
            shards: self.shards.clone(),
            gc: gc.clone(),
        };
        let outage_watch = OutageWatch {
            context: context.clone(),
            wal: wal.clone(),
            committer: self.committer.clone(),
            shards: self.shards.clone(),
        };
        let seal_watch = SealWatch::new(context, wal);
        // The writer's end shows as the acknowledger's, which first sends the answers that are due.
        let (acknowledger, stored) = Acknowledger::new(context, wal);
        let _writer = host.spawn(Helpers, wal::run_writer(context.clone(), wal.clone(), stored));
        let tasks = [
            host.spawn(Helpers, acknowledger.run(seal_watch.clone(), on_durable)),
            host.spawn(Requests, wal.rings.clone().make_keys_forever()),
            host.spawn(Requests, ring_upkeep.run()),
            host.spawn(Requests, outage_watch.run()),
            host.spawn(Requests, ProgressReporter::new(context, wal, checkpointer).run()),
            host.spawn(Requests, self.barrier.clone().run()),
            host.spawn(Requests, serve::run_reorder_timeouts(server.clone())),
            host.spawn(Requests, server.fork_searches.clone().run(settle)),
            host.spawn(Requests, adopter.clone().run_prefetching()),
            host.spawn(Requests, adopter.clone().run()),
            host.spawn(Requests, self.refuser.clone().until_retired()),
            host.spawn(Requests, run_bucket_checks(context.clone(), self.epoch, wal.clone())),
            host.spawn(Compute, checkpoints),
            host.spawn(Compute, server.streams.clone().run_eviction()),
            host.spawn(Compute, serve::run_presence_checks(server.clone())),
            host.spawn(Requests, self.compactor.clone().run()),
            host.spawn(Requests, gc.clone().run()),
            host.spawn(Background, gc.clone().run_sweeps()),
            host.spawn(Background, gc.clone().run_pack_sweeps()),
            host.spawn(Background, gc.clone().run_handovers()),
            host.spawn(Background, wal.rings.clone().clear_trimmed_forever()),
            host.spawn(Background, purger.run()),
            host.spawn(Background, ref_repairer.run()),
            host.spawn(Background, seal_watch.until_replaced()),
            host.spawn(
                Background,
                third_bucket::wait_until_needed(context.clone(), wal.buckets.clone()),
            ),
        ];
        tokio::select! {
            biased;
            _ = context.map_watcher.wait_for(|map| !map.is_live(self.epoch)) => {}
            () = self.committer.epoch_ended() => {}
            () = select_all(tasks).map(drop) => {}
        }
    }

    /// For how long the main store, or a majority of the WAL's buckets, has answered no request. GETs or
    /// PUTs alone count once the WAL is in use. Its keys last for some seconds without GETs, but its
    /// checkpoints and the loads of cold streams do not.
    pub fn store_silence(&self) -> Duration {
        let bucket = &self.context.bucket;
        let is_writing = self.wal.rings.is_used() || !self.wal.store_lag().is_zero();
        let half = if is_writing { bucket.half_stalled() } else { Duration::ZERO };
        let silence = self.silence_of_all().max(half);
        // On a slow store every request is silent for a while, each probe too. While no append waits,
        // that is no sign of a stall, or the probes would never end.
        let is_usual = self.wal.store_lag().is_zero() && silence < bucket.last_latency() * 2;
        if is_usual { Duration::ZERO } else { silence }
    }

    /// A 503 is an answer, since a writer that gets only those is sealed for its stuck WAL. A coordinator without
    /// shards has no WAL to show that, and yet every sweep and purge waits for it.
    fn silence_of_all(&self) -> Duration {
        let (bucket, of_wal) = (&self.context.bucket, &self.wal.buckets);
        let only_coordinates = |map: &ClusterMap| {
            map.coordinator() == Some(self.epoch) && map.shards_of(self.epoch).next().is_none()
        };
        if self.context.map_watcher.peek(only_coordinates) {
            bucket.unserved().max(of_wal.unserved())
        } else {
            bucket.stalled().max(of_wal.stalled())
        }
    }

    /// Whether work is queueing for the node's threads, its WAL, or its loads of cold streams.
    pub fn is_behind(&self) -> bool {
        let cold_loads = self.server.cold_loads();
        let lag = self.wal.lag().max(self.context.admission.scheduler.saturated_for());
        self.context.pause_detector.is_busy()
            || lag > BEHIND_AFTER_LAG
            || cold_loads > BEHIND_ABOVE_COLD_LOADS
    }
}

impl LocalOwner for Owner {
    fn epoch(&self) -> NodeEpoch {
        self.epoch
    }

    fn host(&self) -> &Host {
        &self.context.host
    }

    fn submit_calls(
        &self,
        calls: &mut dyn Iterator<Item = (Call, Option<OwnerTime>)>,
        caller: &Caller,
    ) {
        self.server.submit(calls, caller);
    }

    fn submit_list(&self, request: ListRequest, view: Option<View>, caller: &Caller) {
        self.lister.submit(request, view, caller);
    }

    fn submit_feed_poll(&self, poll: FeedPoll, stems: &WatchedStems, caller: &Caller) {
        self.feeds.submit(poll, stems, caller);
    }

    fn note_clients_kept_away(&self, left: Duration) {
        self.server.note_clients_kept_away(left);
    }

    fn durable_prefix(&self) -> BatchNo {
        self.wal.durable()
    }
}

/// Notices a store that begins to overwrite, or a log bucket that is emptied, while the WAL is written.
async fn run_bucket_checks(context: Arc<NodeContext>, epoch: NodeEpoch, wal: Arc<WalBuffer>) {
    context.bucket_check.check_forever(epoch, &wal.buckets, || wal.written()).await
}
