//! Lanes, the division of an owner's work among its threads.
//!
//! A stream's name decides its lane. Each lane has a lock for its streams, and its own part of the
//! WAL's open batch. A thread that holds many calls visits each lane once, and takes whichever is free
//! first. So threads share nothing for each append, and none waits for another while it has other work.

use freshet_core::NameHash;
use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;

/// The most lanes. With more, a visit would have too few calls to pay for its locks.
const MAX_LANES: usize = 64;
/// The fewest lanes, so that a background job's visit to one holds up only some of the calls.
const MIN_LANES: usize = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lane(u8);

impl Lane {
    pub fn number(self) -> usize {
        self.0.into()
    }
}

/// The bits of a hash whose remainder is its lane. The highest bits would be alike within a shard.
pub fn lane_bits(hash: NameHash) -> usize {
    (hash.0 >> 24) as usize
}

/// A locked value for each lane.
pub(crate) struct Lanes<T>(Box<[OwnCacheLines<Mutex<T>>]>);

/// A value that shares no cache line with its neighbours, which other cores change.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct OwnCacheLines<T>(pub T);

impl<T> Lanes<T> {
    /// Makes twice as many lanes as `threads`, so that most are free. `make` is given their number.
    pub fn new(threads: usize, make: impl Fn(usize) -> T) -> Self {
        let count = (2 * threads).next_power_of_two().clamp(MIN_LANES, MAX_LANES);
        Self((0..count).map(|_| OwnCacheLines(Mutex::new(make(count)))).collect())
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// The lane of the names with this hash. A client can aim many names at one lane, which loads its
    /// lock no more than one busy stream does.
    pub fn lane_of(&self, hash: NameHash) -> Lane {
        self.nth(lane_bits(hash))
    }

    /// The lane with this number, counting round and round.
    pub fn nth(&self, number: usize) -> Lane {
        Lane((number & (self.count() - 1)) as u8)
    }

    pub fn lock(&self, lane: Lane) -> MutexGuard<'_, T> {
        self.0[usize::from(lane.0)].0.lock()
    }

    /// Locks each lane that any of the `hashes` are in, one at a time, and gives `visit` the indexes of those
    /// hashes in order.
    ///
    /// It begins with the first hash's lane, so that no lane is always last at a limit that all share.
    /// It waits for a lane only when none that is left is free.
    pub fn visit(
        &self,
        hashes: impl Iterator<Item = NameHash>,
        mut visit: impl FnMut(&mut T, &[usize]),
    ) {
        let lanes = SmallVec::<[Lane; 8]>::from_iter(hashes.map(|hash| self.lane_of(hash)));
        let mut order = SmallVec::<[usize; 8]>::from_iter(0..lanes.len());
        order.sort_by_key(|&index| lanes[index].0.wrapping_sub(lanes[0].0));
        let mut left =
            SmallVec::<[&[usize]; 8]>::from_iter(order.chunk_by(|&a, &b| lanes[a] == lanes[b]));
        while !left.is_empty() {
            let mutex = |indexes: &[usize]| &self.0[usize::from(lanes[indexes[0]].0)].0;
            let free =
                left.iter().enumerate().find_map(|(at, it)| Some((at, mutex(it).try_lock()?)));
            let (at, mut lane) = free.unwrap_or_else(|| (0, mutex(left[0]).lock()));
            visit(&mut lane, left.remove(at));
        }
    }

    /// Locks all lanes at once, in their order.
    pub fn lock_all(&self) -> Vec<MutexGuard<'_, T>> {
        self.0.iter().map(|lane| lane.0.lock()).collect()
    }
}
