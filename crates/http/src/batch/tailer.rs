//! Reads one of the streams of a batch tail.
//!
//! The door stops polling a response whose client has stalled, so a chunk that arrived for it would
//! sit in memory uncounted. Each read therefore runs in a task of its own, which either charges the
//! chunk to the tenant, or drops it and reads it again when there is memory.
//!
//! Only the reading of records takes turns. Every stream is subscribed to at once, so that none
//! expires or moves its start meanwhile, and no turn is spent on waiting for records or an owner.
//! Each owner's streams take turns among themselves, a bulkhead that keeps a slow owner from delaying others.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use freshet_core::batch::Follow;
use freshet_core::cluster::Moment;
use freshet_core::stream::{Chunk, Refusal};
use freshet_core::{NodeEpoch, StreamName};
use freshet_host::{Task, ThreadPool};
use freshet_node::{Node, Tail};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::handler::{EvictableMemory, RequestContext, SMALL_BODY_BYTES};
use crate::records;

/// The permits of one response, which are divided among the cluster's owners. A stream that is catching
/// up holds at least one until its chunk is in a frame. That bounds both the response's reads and the
/// memory of their chunks.
const READ_PERMITS: usize = 64;
/// The smallest share of [`READ_PERMITS`] that an owner gets.
const MIN_PERMITS_PER_OWNER: usize = 4;
/// The bytes of a chunk that one permit covers.
const BYTES_PER_PERMIT: usize = 128 << 10;

/// A tailer, returned with its stream's next chunk.
pub type TailerResult = (StreamTailer, Result<Chunk, Refusal>);

/// The state that the tailers of one response share.
pub struct TailGroup {
    pub node: Node,
    pub context: Arc<RequestContext>,
    /// The time as of which a start is counted from the end. It is set before the reader can have had a
    /// record, unless every start is fixed by then.
    pub as_of: OnceLock<Moment>,
    /// By owner. `None` stands for the shards that have none.
    shares: Mutex<BTreeMap<Option<NodeEpoch>, PermitShare>>,
    /// The size of all of the response's [`ReadAheadMemory`].
    read_ahead_bytes: AtomicUsize,
}

/// The memory for a chunk that is not yet in a frame.
struct ReadAheadMemory {
    memory: Arc<EvictableMemory>,
    group: Arc<TailGroup>,
}

impl ReadAheadMemory {
    fn new(memory: Arc<EvictableMemory>, group: &Arc<TailGroup>) -> Self {
        group.read_ahead_bytes.fetch_add(memory.bytes(), Relaxed);
        Self { memory, group: group.clone() }
    }
}

impl Drop for ReadAheadMemory {
    fn drop(&mut self) {
        self.group.read_ahead_bytes.fetch_sub(self.memory.bytes(), Relaxed);
    }
}

/// The permits for reading from one owner.
#[derive(Clone)]
struct PermitShare {
    permits: Arc<Semaphore>,
    size: usize,
}

impl TailGroup {
    pub fn new(node: Node, context: Arc<RequestContext>) -> Arc<Self> {
        Arc::new(Self {
            node,
            context,
            as_of: OnceLock::new(),
            shares: Mutex::default(),
            read_ahead_bytes: AtomicUsize::new(0),
        })
    }

    /// The memory that the response holds for chunks that are not yet in a frame.
    pub fn read_ahead_bytes(&self) -> usize {
        self.read_ahead_bytes.load(Relaxed)
    }

    /// The share of the stream's present owner.
    fn share_of(&self, name: &StreamName) -> PermitShare {
        let map = self.node.map();
        let owner = map.shard_of(self.node.seed().hash(name)).owner();
        let mut shares = self.shares.lock();
        if !shares.contains_key(&owner) {
            let owners = map.owners();
            shares.retain(|other, _| other.is_some_and(|other| owners.contains(&other)));
            let size = (READ_PERMITS / owners.len().max(1)).max(MIN_PERMITS_PER_OWNER);
            shares.insert(owner, PermitShare { permits: Semaphore::new(size).into(), size });
        }
        shares[&owner].clone()
    }
}

pub struct StreamTailer {
    /// The stream's position in the request.
    pub index: usize,
    tail: Tail,
    /// The permits that the next read waits for. It is 0 if the stream was up to date, as it is
    /// when it must be read again after a handoff.
    permits: usize,
    /// The permits and memory for the last chunk, which are held until that chunk is in a frame.
    room: Option<Box<(OwnedSemaphorePermit, ReadAheadMemory)>>,
    /// Whether the stream has had its last line.
    pub has_ended: bool,
    group: Arc<TailGroup>,
}

impl AsRef<Tail> for StreamTailer {
    fn as_ref(&self) -> &Tail {
        &self.tail
    }
}

impl AsMut<Tail> for StreamTailer {
    fn as_mut(&mut self) -> &mut Tail {
        &mut self.tail
    }
}

impl StreamTailer {
    /// Subscribes to the stream, and reads its first chunk. That begins without the task being polled.
    pub fn start(index: usize, follow: Follow, group: Arc<TailGroup>) -> Task<TailerResult> {
        let host = group.node.host().clone();
        // The request may have waited long for its tenant's limits, so its arrival sets no deadline.
        let streams = group.node.streams(group.context.requester().tenant);
        let tail = streams.tail(follow.name, follow.from).skipping_early_records();
        let mut tailer = Self { index, tail, permits: 1, room: None, has_ended: false, group };
        host.spawn(ThreadPool::Requests, async move {
            let chunk = tailer.locate_and_read().await;
            (tailer, chunk)
        })
    }

    /// Gives up the permits and memory for the last chunk, and returns the size of that memory.
    pub fn release_room(&mut self) -> usize {
        self.room.take().map_or(0, |room| room.1.memory.bytes())
    }

    /// Waits for the stream's next chunk.
    pub async fn next(mut self) -> TailerResult {
        if let Some(chunk) = self.tail.next_pushed().await {
            return (self, Ok(chunk));
        }
        self.permits = self.permits.max(self.tail.has_lagged().into());
        let host = self.group.node.host().clone();
        let read = async move {
            let chunk = match self.read().await.transpose() {
                Some(chunk) => chunk,
                None => self.locate_and_read().await,
            };
            (self, chunk)
        };
        host.spawn(ThreadPool::Requests, read).await
    }

    /// Makes the next read begin where `chunk` ends, after the chunk has been truncated.
    pub fn resume_after(&mut self, chunk: &Chunk) {
        self.tail.continue_at(chunk.end());
    }

    /// Waits for the stream's owner, without a permit, and then reads a chunk. It retries under
    /// overload, because failing would make the client reconnect with all of its streams.
    async fn locate_and_read(&mut self) -> Result<Chunk, Refusal> {
        loop {
            let open_start = self.tail.open_start();
            match self.tail.locate().await {
                // Counted after the reader has had records, it would skip what was appended in between.
                Ok(_) if let Some((count, &moment)) = open_start.zip(self.group.as_of.get()) => {
                    self.tail.restart_as_of(count, moment);
                }
                Ok(Some(empty)) => {
                    self.permits = usize::from(!empty.is_up_to_date());
                    // A frame for which there is no memory would end the response.
                    self.group.context.read_ahead(records::size(&empty)).await;
                    return Ok(empty);
                }
                Ok(None) => {}
                Err(Refusal::Overloaded(_)) => continue,
                Err(refusal) => return Err(refusal),
            }
            if let Some(chunk) = self.read().await? {
                return Ok(chunk);
            }
        }
    }

    /// Reads a chunk, and takes permits and memory for it. Gives `None` if it would have to keep
    /// its permits while it waits for the stream's owner.
    async fn read(&mut self) -> Result<Option<Chunk>, Refusal> {
        let context = &self.group.context;
        let counted = |memory| ReadAheadMemory::new(memory, &self.group);
        let mut awaited_room = None;
        loop {
            let PermitShare { permits, size } = self.group.share_of(self.tail.name());
            self.permits = self.permits.min(size);
            let mut taken = permits
                .clone()
                .acquire_many_owned(self.permits as u32)
                .await
                .expect("never closed");
            let chunk = match self.permits {
                0 => Some(self.tail.next().await?),
                _ => self.tail.try_read().await?,
            };
            let Some(chunk) = chunk else { return Ok(None) };
            // The spans of a stream with tiny appends take far more memory than their records.
            let bytes = records::size(&chunk) + size_of_val(&chunk.spans[..]);
            let needed =
                bytes.saturating_sub(SMALL_BODY_BYTES).div_ceil(BYTES_PER_PERMIT).min(size);
            let lacking = needed.saturating_sub(self.permits);
            self.permits += lacking;
            if let Ok(more) = permits.clone().try_acquire_many_owned(lacking as u32)
                && let Some(room) = awaited_room
                    .take()
                    .filter(|it: &ReadAheadMemory| it.memory.bytes() >= bytes)
                    .or_else(|| context.try_read_ahead(bytes).map(counted))
            {
                taken.merge(more);
                self.room = Some(Box::new((taken, room)));
                self.permits = if chunk.is_up_to_date() { 0 } else { self.permits.max(1) };
                return Ok(Some(chunk));
            }
            self.tail.continue_at(chunk.start);
            drop((chunk, taken));
            awaited_room = Some(counted(context.read_ahead(bytes).await));
        }
    }
}
