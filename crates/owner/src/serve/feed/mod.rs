//! An owner's part of a change feed. Like a listing, it is computed from the runs and the durable WAL,
//! so it adds nothing to an append.
//!
//! A cursor that is behind scans its shard's runs (`scan`), and then reads the WAL's batches that
//! are still in memory (`wal_read`). One that keeps up reads only those. What is not
//! fresh from the WAL may have expired (`expiry`).

mod expiry;
mod scan;
mod seniority;
mod view;
mod wal_read;

use std::sync::Arc;

use freshet_admission::{FairQueue, MemoryPermit, Patience, cost};
use freshet_core::cluster::ClusterVersion;
use freshet_core::feed::{FeedKind, StreamChange};
use freshet_core::stream::{Refusal, Shortage};
use freshet_core::{HashRange, NodeEpoch, StreamEpoch};
use freshet_host::ThreadPool;
use freshet_membership::context::NodeContext;
use freshet_membership::timing::owner::{FEED_POLL_TIMEOUT, FEED_POLL_WAIT};
use freshet_peer::Caller;
use freshet_peer::admission::NORMAL;
use freshet_peer::feed_cursor::{FeedCursor, FeedPoll, FeedResponse};
use freshet_peer::watched_stems::{StemFilter, WatchedStems};
use freshet_peer::wire::PeerResponse;
use futures::future::OptionFuture;
use parking_lot::Mutex;

use self::expiry::ExpiryFilter;
use self::scan::RunScanner;
use self::seniority::PollSeniority;
use self::view::FeedView;
use self::wal_read::read_wal;
use super::read_barrier::ReadBarrier;
use super::server::StreamServer;
use crate::shards::OwnedShards;
use crate::wal::WalBuffer;

/// The number of polls that read runs at once. It is low, to leave the store and the CPUs to streams.
const PARALLEL_SCANS: u32 = 4;
/// The memory of a waiting poll, without its cursors.
const POLL_BYTES: usize = 4 << 10;
const NO_MEMORY: Refusal = Refusal::Overloaded(Shortage::Memory);

pub struct FeedServer {
    context: Arc<NodeContext>,
    epoch: NodeEpoch,
    wal: Arc<WalBuffer>,
    shards: Arc<OwnedShards>,
    barrier: Arc<ReadBarrier>,
    server: Arc<StreamServer>,
    scans: FairQueue,
    seniority: Mutex<PollSeniority>,
}

impl FeedServer {
    pub fn new(
        context: &Arc<NodeContext>,
        epoch: NodeEpoch,
        wal: &Arc<WalBuffer>,
        shards: &Arc<OwnedShards>,
        barrier: &Arc<ReadBarrier>,
        server: &Arc<StreamServer>,
    ) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            epoch,
            wal: wal.clone(),
            shards: shards.clone(),
            barrier: barrier.clone(),
            server: server.clone(),
            scans: FairQueue::new(PARALLEL_SCANS),
            seniority: Mutex::default(),
        })
    }

    /// Starts a poll, whose response is sent to `caller`. `stems` are those of the link that it came over.
    pub fn submit(self: &Arc<Self>, poll: FeedPoll, stems: &WatchedStems, caller: &Caller) {
        let serial = poll.serial;
        if poll.cursors.iter().any(|cursor| cursor.hashes.last < cursor.hashes.start) {
            return caller.send(PeerResponse::Feed(serial, Err(Refusal::Unavailable)));
        }
        let is_due = poll.kind == FeedKind::Hints
            || self.seniority.lock().admits(poll.tenant, poll.refusals, self.context.host.now());
        let Some(mut memory) = is_due.then(|| self.take_memory(&poll, 0)).flatten() else {
            return caller.send(PeerResponse::Feed(serial, Err(NO_MEMORY)));
        };
        let this = self.clone();
        let caller = caller.clone();
        let stems = (poll.kind == FeedKind::Hints).then(|| stems.filter());
        self.context.host.detach(async move {
            let serving = async {
                let behind = count_behind(&poll.cursors);
                let result = this.wait_for_changes(poll, stems, behind, &caller, &mut memory).await;
                // Changes and watermarks are true even if this node has been replaced. That there
                // are no others is not, and a sealed node's runs vanish.
                if result.as_ref().is_ok_and(|it| count_behind(&it.cursors) == behind) {
                    return result;
                }
                this.barrier.wait().await.and(result)
            };
            let result = this.context.host.timeout(FEED_POLL_TIMEOUT, serving).await;
            let response = PeerResponse::feed(serial, result.unwrap_or(Err(Refusal::Unavailable)));
            caller.send_bulk(response, memory);
        });
    }

    /// Moves the cursors on until there is something to tell, or the wait is over. `behind` is the
    /// number of their hashes that are not up to date.
    async fn wait_for_changes(
        self: &Arc<Self>,
        mut poll: FeedPoll,
        mut stems: Option<StemFilter>,
        behind: u128,
        caller: &Caller,
        memory: &mut MemoryPermit,
    ) -> Result<FeedResponse, Refusal> {
        let NodeContext { host, admission, .. } = &*self.context;
        let mut deadline = host.now() + FEED_POLL_WAIT;
        let mut response = FeedResponse::default();
        let mut sets = self.shards.subscribe();
        let (seed, filter) = (self.context.identity.seed, stems.clone());
        let is_wanted = move |name: &str| filter.as_ref().is_none_or(|it| it.covers(seed, name));
        loop {
            admission.scheduler.acquire_cpu(poll.tenant, Patience::Waits, cost::FEED_POLL).await;
            drop(sets.borrow_and_update());
            let view = self.view()?;
            let last_hash = |hashes: HashRange| {
                view.set.find(hashes.start).map_or(hashes.last, |shard| shard.range().last)
            };
            poll.cursors = poll.cursors.into_iter().flat_map(|it| it.cut(last_hash)).collect();
            let epochs = poll.cursors.iter().filter_map(|it| Some(view.shard_of(it)?.epoch));
            response.newest_epoch = epochs.fold(response.newest_epoch, StreamEpoch::max);

            let due = scan::begin(&view, &mut poll.cursors, &mut response);
            let has_scanned = !due.is_empty();
            let scan_permit =
                OptionFuture::from(has_scanned.then(|| self.scans.acquire(poll.tenant.into(), 1)))
                    .await;
            self.reserve(memory, &poll, poll.bytes)?;
            if !caller.has_room_for(memory) {
                return Err(NO_MEMORY);
            }
            if has_scanned {
                let scanner =
                    RunScanner { context: self.context.clone(), shards: self.shards.clone() };
                let scanning = scanner.read_pages(view.set.clone(), poll, is_wanted.clone(), due);
                (poll, response.changes) = host.spawn(ThreadPool::Compute, scanning).await?;
            }
            let points = poll.cursors.iter().filter_map(|cursor| Some(cursor.wal?.next.batch));
            let batches =
                self.wal.durable_batches(points.min().unwrap_or(self.wal.durable())).await;
            read_wal(&self.context, &view, &batches, &mut poll, &is_wanted, &mut response.changes);
            poll.cursors.iter_mut().for_each(|it| it.is_up_to_date |= it.has_reached_goal());
            let end = batches.end();
            drop((view, batches, scan_permit));
            // A change is never split, so the changes can be far larger than the poll has asked for.
            let change_bytes: usize = response.changes.iter().map(StreamChange::bytes).sum();
            let may_have_expired = has_scanned || behind > 0;
            let filter_bytes =
                if may_have_expired { ExpiryFilter::bytes_for(&response.changes) } else { 0 };
            self.reserve(memory, &poll, change_bytes + filter_bytes)?;

            if may_have_expired {
                let filter = ExpiryFilter {
                    server: &self.server,
                    shards: &self.shards,
                    tenant: poll.tenant,
                };
                filter.apply(&mut response.changes).await?;
            }

            let has_news =
                has_scanned || !response.changes.is_empty() || response.has_forgotten_deletions;
            if has_news || count_behind(&poll.cursors) < behind || host.now() >= deadline {
                // Only in version 3 does an owner have a salt, and can every relay read the durable prefix.
                if self.wal.salt().is_some() && !response.changes.is_empty() {
                    response.durable = self.wal.durable();
                }
                if self.context.map_watcher.peek(|map| map.version() < ClusterVersion::V4) {
                    response.changes.iter_mut().for_each(|change| change.deleted_at = None);
                }
                return Ok(FeedResponse { cursors: poll.cursors, ..response });
            }
            tokio::select! {
                biased;
                Some(()) = OptionFuture::from(stems.as_mut().map(StemFilter::until_extended)) => {
                    deadline = host.now()
                }
                () = self.wal.until_in_backlog(end) => {}
                () = sets.changed() => {}
                () = host.sleep(deadline - host.now()) => {}
            }
        }
    }

    /// Takes the memory for a poll and `extra_bytes`, or keeps the poll's place in the queue for that.
    fn take_memory(&self, poll: &FeedPoll, extra_bytes: usize) -> Option<MemoryPermit> {
        let bytes = poll_bytes(poll) + extra_bytes;
        // A relay has one poll for hints at a time, for a small page, and all of its live views wait for that.
        if poll.kind == FeedKind::Hints {
            return Some(self.server.waiting_memory.charge(poll.tenant, bytes));
        }
        let memory = self.server.waiting_memory.try_take(poll.tenant, bytes, NORMAL);
        if memory.is_none() {
            self.seniority.lock().note_shortage(
                poll.tenant,
                poll.refusals,
                self.context.host.now(),
            );
        }
        memory
    }

    /// Sizes a poll's memory to hold `extra_bytes` too, unless it would grow and its tenant has no room.
    fn reserve(
        &self,
        memory: &mut MemoryPermit,
        poll: &FeedPoll,
        extra_bytes: usize,
    ) -> Result<(), Refusal> {
        let bytes = poll_bytes(poll) + extra_bytes;
        if bytes <= memory.bytes() {
            memory.resize(bytes);
            return Ok(());
        }
        // The poll's own memory must not count against it, or a small node would refuse every one.
        memory.resize(0);
        *memory = self.take_memory(poll, extra_bytes).ok_or(NO_MEMORY)?;
        Ok(())
    }

    /// The map is read first. A shard is closed before its release is sent, so one that is open
    /// afterwards had not been released at that position.
    fn view(&self) -> Result<FeedView, Refusal> {
        let position =
            self.context.map_watcher.peek(|map| map.is_live(self.epoch).then_some(map.position));
        let owned_through = StreamEpoch(position.ok_or(Refusal::Unavailable)?.0);
        Ok(FeedView { set: self.shards.current(), owned_through, wal: self.wal.clone() })
    }
}

/// The memory of a poll that has no changes yet. One for hints is always there, and so counts as a part of its link.
fn poll_bytes(poll: &FeedPoll) -> usize {
    match poll.kind {
        FeedKind::Hints => 0,
        FeedKind::Writes | FeedKind::WritesAndMeta => POLL_BYTES + size_of_val(&poll.cursors[..]),
    }
}

/// The number of hashes whose cursors are not up to date.
fn count_behind(cursors: &[FeedCursor]) -> u128 {
    cursors.iter().filter(|cursor| !cursor.is_up_to_date).map(|cursor| cursor.hashes.count()).sum()
}
