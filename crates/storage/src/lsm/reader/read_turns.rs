//! The turns of clients' reads of the runs.
//!
//! Only so many reads are in progress at once. The others wait whole, before they have cost a search or a GET, so a read
//! that is refused has cost nearly nothing.
//!
//! The waiting reads are served a *sweep* at a time, and within a sweep shard by shard, as a disk's elevator would. The reads in
//! progress then want the blocks of few shards, which fit in the cache. In their order of arrival they would want
//! all shards' blocks at once.
//!
//! A *late* read goes behind all others. In an overload, each turn would otherwise go to the read that is nearest to its
//! deadline, and be wasted. `journal/decisions/many-cold-reads.md` has the measurements.

use std::time::Duration;

use freshet_admission::{Claim, FairPermit, FairQueue, Flow};
use freshet_core::NameHash;
use freshet_host::{Host, Instant};
use futures::FutureExt;

use crate::timing::{LONGEST_READ_TURN, READ_IS_LATE_AFTER, READ_MEMORY_WAIT, READ_SWEEP};

/// A node has a turn for so many bytes of the memory for blocks that reads wait for. That is less than one read's
/// blocks, so that enough reads queue for the memory to [share blocks](super::read_memory).
const BYTES_PER_TURN: usize = 20 << 10;
/// These keep the store busy, however small the node is.
const FEWEST_TURNS: usize = 2048;
/// Is added to the rank of a late read.
const LATE: u64 = 1 << 63;

pub(super) struct ReadTurns(FairQueue);

/// The right to begin one read.
pub struct ReadTurn<'a> {
    host: &'a Host,
    permit: FairPermit<'a>,
    /// Whether the read has queued, so that its runs may have been replaced meanwhile.
    pub has_queued: bool,
}

impl ReadTurns {
    pub fn new(reading_bytes: usize) -> Self {
        let turns = (reading_bytes / BYTES_PER_TURN).max(FEWEST_TURNS);
        Self(FairQueue::new(turns.try_into().unwrap_or(u32::MAX)))
    }

    /// Waits for the turn of a read in the shard that begins at `shard`, whose call has `waited` so long already.
    pub async fn take<'a>(
        &'a self,
        host: &'a Host,
        flow: Flow,
        shard: NameHash,
        waited: Duration,
    ) -> Option<ReadTurn<'a>> {
        let arrived = Instant(host.now().0.saturating_sub(waited));
        let rank = rank(arrived, shard);
        let claim = |rank| self.0.claim(Claim { flow, rank, cost: 1, remaining_cost: 1 });
        let mut in_order = claim(rank);
        if let Some(permit) = (&mut in_order).now_or_never() {
            return Some(ReadTurn { host, permit, has_queued: false });
        }
        let left = |wait: Duration| arrived + wait - host.now();
        let permit = match host.timeout(left(READ_IS_LATE_AFTER), in_order).await {
            Some(permit) => permit,
            None => host.timeout(left(READ_MEMORY_WAIT), claim(LATE | rank)).await?,
        };
        Some(ReadTurn { host, permit, has_queued: true })
    }

    /// If so, the cache has no room for what nobody has asked for yet.
    pub fn are_all_taken(&self) -> bool {
        self.0.available() <= 0
    }
}

impl ReadTurn<'_> {
    /// Runs the `read`. One that hangs gives up its turn and goes on, since reads of cached records may be waiting.
    pub async fn hold_during<T>(self, mut read: impl Future<Output = T> + Unpin) -> T {
        if let Some(done) = self.host.timeout(LONGEST_READ_TURN, &mut read).await {
            return done;
        }
        drop(self.permit);
        read.await
    }
}

/// Each sweep begins at another shard, so that an overload does not always refuse the same shards' reads.
fn rank(arrived: Instant, shard: NameHash) -> u64 {
    const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
    let sweep = (arrived.0.as_millis() / READ_SWEEP.as_millis()) as u64;
    sweep << 32 | shard.0.wrapping_add(sweep.wrapping_mul(GOLDEN_RATIO)) >> 32
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn reads_are_served_by_sweep_and_then_by_shard_and_no_shard_is_always_last() {
        let shards = [0, 1, 2, 3].map(|number| NameHash(number << 62));
        let mut last_shards = BTreeSet::new();
        for sweep in 0..8 {
            let began = Instant(READ_SWEEP * sweep);
            let ranks = |arrived| shards.map(|shard| rank(arrived, shard));
            assert_eq!(ranks(began), ranks(began + READ_SWEEP / 2));
            assert_eq!(BTreeSet::from(ranks(began)).len(), shards.len());
            assert!(ranks(began).iter().max() < ranks(began + READ_SWEEP).iter().min());
            last_shards.extend(shards.into_iter().max_by_key(|&shard| rank(began, shard)));
        }
        assert_eq!(last_shards.len(), shards.len());
    }
}
