//! The memory for the blocks that reads are waiting for.
//!
//! Small streams share blocks, so many small reads at once want the same few blocks. Reads that
//! have to wait are therefore grouped with their neighbours in a shard, and a group takes one turn,
//! in which each of its blocks is charged and fetched once. The longer the queue, the larger the groups,
//! as in group commit. `journal/decisions/many-cold-reads.md` has the measurements.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_admission::{FairQueue, Flow};
use freshet_core::NameHash;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;

use super::BlockAddress;
use super::cache::CacheKey;

/// What a group asks for beyond its first read's blocks, in bytes, so that later reads can add
/// theirs. What they have not used is returned when the group's turn comes.
const GROUP_SPARE_BYTES: u32 = 256 << 10;

pub(super) struct ReadMemory {
    /// Has a permit for each byte.
    queue: FairQueue,
    waiting: Mutex<WaitingGroups>,
}

#[derive(Default)]
struct WaitingGroups {
    groups: BTreeMap<GroupKey, ReadGroup>,
    serial: u64,
}

/// The flow and the shard of a group's reads, the first block of its first read, and a serial number.
type GroupKey = ((Flow, NameHash), CacheKey, u64);

type GroupTurn = BoxFuture<'static, Arc<BlockReservation>>;

/// Reads that wait for one turn together.
struct ReadGroup {
    /// The blocks that any of the reads wants.
    blocks: BTreeSet<CacheKey>,
    /// The part of the group's memory that no block takes yet.
    spare_bytes: u32,
    turn: WeakShared<GroupTurn>,
}

/// Memory for blocks, which is returned when this is dropped.
pub(super) struct BlockReservation {
    memory: Arc<ReadMemory>,
    bytes: u32,
}

/// Keeps a group open to more reads. It is dropped when the group's turn comes, or when all of the
/// group's reads have given up.
struct OpenGroup {
    memory: Arc<ReadMemory>,
    key: GroupKey,
}

impl ReadMemory {
    pub fn new(bytes: usize) -> Arc<Self> {
        let queue = FairQueue::new(bytes.try_into().unwrap_or(u32::MAX));
        Arc::new(Self { queue, waiting: Mutex::default() })
    }

    /// Waits until there is memory for the blocks, of which there must be at least one. They are of the
    /// shard that begins at `shard`.
    pub async fn reserve(
        self: &Arc<Self>,
        flow: Flow,
        shard: NameHash,
        blocks: &[BlockAddress],
    ) -> Arc<BlockReservation> {
        let bytes = raw_bytes(blocks);
        if self.queue.try_spend(bytes) {
            return Arc::new(BlockReservation { memory: self.clone(), bytes });
        }
        self.join_group((flow, shard), blocks).await
    }

    /// Adds a read to a group of its flow and shard whose first block is the nearest to its own, or else
    /// to a new group. Streams whose first blocks differ still share those of the newer, smaller runs.
    fn join_group(
        self: &Arc<Self>,
        kind: (Flow, NameHash),
        blocks: &[BlockAddress],
    ) -> Shared<GroupTurn> {
        let WaitingGroups { groups, serial } = &mut *self.waiting.lock();
        *serial += 1;
        let key = (kind, blocks[0].place(), *serial);
        let try_join = |(other, group): (&GroupKey, &mut ReadGroup)| {
            (other.0 == kind).then(|| group.try_add(blocks))?
        };
        let joined = groups.range_mut(..key).next_back().and_then(try_join);
        if let Some(turn) = joined.or_else(|| groups.range_mut(key..).next().and_then(try_join)) {
            return turn;
        }
        let bytes = raw_bytes(blocks).saturating_add(GROUP_SPARE_BYTES);
        let turn = OpenGroup { memory: self.clone(), key }.take_turn(bytes).boxed().shared();
        let group = ReadGroup {
            blocks: blocks.iter().map(BlockAddress::place).collect(),
            spare_bytes: bytes - raw_bytes(blocks),
            turn: turn.downgrade().expect("the turn has not been polled"),
        };
        groups.insert(key, group);
        turn
    }
}

impl ReadGroup {
    /// Adds a read's blocks if they fit, and returns the turn to wait for.
    fn try_add(&mut self, blocks: &[BlockAddress]) -> Option<Shared<GroupTurn>> {
        let new_blocks = blocks.iter().filter(|it| !self.blocks.contains(&it.place()));
        let spare_bytes = self.spare_bytes.checked_sub(raw_bytes(new_blocks))?;
        let turn = self.turn.upgrade()?;
        self.spare_bytes = spare_bytes;
        self.blocks.extend(blocks.iter().map(BlockAddress::place));
        Some(turn)
    }
}

impl OpenGroup {
    /// Waits for `bytes` of memory, closes the group, and returns the memory that it does not need.
    async fn take_turn(self, bytes: u32) -> Arc<BlockReservation> {
        let ((flow, _), ..) = self.key;
        self.memory.queue.acquire(flow, bytes).await.spend();
        let spare_bytes = self.close().expect("only its turn closes a group").spare_bytes;
        self.memory.queue.release(spare_bytes);
        Arc::new(BlockReservation { memory: self.memory.clone(), bytes: bytes - spare_bytes })
    }

    fn close(&self) -> Option<ReadGroup> {
        self.memory.waiting.lock().groups.remove(&self.key)
    }
}

impl Drop for OpenGroup {
    fn drop(&mut self) {
        self.close();
    }
}

impl Drop for BlockReservation {
    fn drop(&mut self) {
        self.memory.queue.release(self.bytes);
    }
}

fn raw_bytes<'a>(blocks: impl IntoIterator<Item = &'a BlockAddress>) -> u32 {
    blocks.into_iter().map(|address| address.block.raw_bytes).fold(0, u32::saturating_add)
}

#[cfg(test)]
mod tests {
    use freshet_admission::Tenant;
    use freshet_core::ObjectId;
    use futures::future::join_all;

    use super::*;
    use crate::lsm::BlockRef;

    const BLOCK_BYTES: u32 = GROUP_SPARE_BYTES / 4;

    /// A read of the blocks with these numbers, which has taken its place in the queue.
    fn read(memory: &Arc<ReadMemory>, tenant: Tenant, numbers: &[u32]) -> Shared<GroupTurn> {
        let address = |&offset| {
            let block = BlockRef { offset, raw_bytes: BLOCK_BYTES, ..BlockRef::default() };
            let (key, object) = ("runs/1.1".into(), ObjectId::default());
            BlockAddress { key, object, base: 0, block, is_directory: false }
        };
        let blocks = Vec::from_iter(numbers.iter().map(address));
        let memory = memory.clone();
        let read = async move { memory.reserve(tenant.into(), NameHash(0), &blocks).await }
            .boxed()
            .shared();
        read.clone().now_or_never();
        read
    }

    fn blocks_in_use(memory: &ReadMemory) -> i64 {
        (1 - memory.queue.available()) / i64::from(BLOCK_BYTES)
    }

    #[test]
    fn reads_with_the_same_first_block_take_one_turn_and_pay_for_each_block_once() {
        let memory = ReadMemory::new(1);
        let ahead = read(&memory, Tenant::DEFAULT, &[9]);
        let reads = (0..100).map(|number| read(&memory, Tenant::DEFAULT, &[0, 1 + number % 2]));
        let reads = Vec::from_iter(reads);
        drop(ahead);
        let mut reservations = join_all(reads).now_or_never().unwrap();
        reservations.truncate(1);
        assert_eq!(blocks_in_use(&memory), 3);
        drop(reservations);
        assert_eq!(blocks_in_use(&memory), 0);
    }

    #[test]
    fn reads_of_one_shard_share_a_turn_though_their_first_blocks_differ() {
        let memory = ReadMemory::new(1);
        let ahead = read(&memory, Tenant::DEFAULT, &[9]);
        let reads = [1, 2, 0].map(|first| read(&memory, Tenant::DEFAULT, &[first, 5, 6]));
        drop(ahead);
        let _reservations = join_all(reads).now_or_never().unwrap();
        assert_eq!(blocks_in_use(&memory), 5);
    }

    #[test]
    fn a_group_takes_no_more_than_it_asked_for_and_no_read_of_another_tenant() {
        let memory = ReadMemory::new(1);
        let ahead = read(&memory, Tenant::DEFAULT, &[99]);
        let own = (1..50).map(|number| read(&memory, Tenant::DEFAULT, &[0, number]));
        let mut reads = Vec::from_iter(own);
        reads.push(read(&memory, Tenant::from_hash(7), &[0, 1]));
        drop(ahead);
        let served = reads.iter().filter(|&read| read.clone().now_or_never().is_some());
        assert_eq!(served.count(), 5);
        assert_eq!(blocks_in_use(&memory), 6);
    }

    #[test]
    fn a_group_outlasts_its_first_read_and_leaves_nothing_behind_when_all_give_up() {
        let memory = ReadMemory::new(1);
        let ahead = read(&memory, Tenant::DEFAULT, &[9]);
        let [first, second, other] = [0, 0, 1].map(|it| read(&memory, Tenant::DEFAULT, &[it]));
        drop((first, other, ahead));
        assert!(second.now_or_never().is_some());
        assert_eq!(blocks_in_use(&memory), 0);
        assert!(memory.waiting.lock().groups.is_empty());
    }
}
