//! What a relay and an owner tell each other of a change feed. The relay keeps all of the feed's state,
//! so a poll can be abandoned, or sent again to any owner.

use freshet_admission::Tenant;
use freshet_core::feed::{CatchUpScan, FeedKind, FeedProgress, FeedQuery, StreamChange};
use freshet_core::{BatchNo, HashRange, NameHash, StreamEpoch};
use serde::{Deserialize, Serialize};

/// Asks an owner for the changes after some cursors. If there are none, the owner waits a while for one.
#[derive(Debug, Serialize, Deserialize)]
pub struct FeedPoll {
    pub serial: u64,
    pub tenant: Tenant,
    pub query: FeedQuery,
    /// In the order of their hashes. Those of shards that the owner does not serve stay as they are.
    pub cursors: Vec<FeedCursor>,
    /// About the most that the response may hold.
    pub bytes: usize,
    /// How many of the feed's polls the owner has refused since its last answer.
    pub refusals: u32,
    /// It is sent beside the rest, in a [`FeedOfKind`](crate::wire::PeerRequest::FeedOfKind).
    #[serde(skip)]
    pub kind: FeedKind,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct FeedResponse {
    pub changes: Vec<StreamChange>,
    /// The poll's cursors, moved past those changes. They may have been cut in parts.
    pub cursors: Vec<FeedCursor>,
    /// The highest epoch of the shards that were read.
    pub newest_epoch: StreamEpoch,
    pub has_forgotten_deletions: bool,
    /// A durable prefix of the owner's WAL that has all of the changes. It is sent beside the response, like their salts.
    #[serde(skip)]
    pub durable: BatchNo,
}

/// A feed's place in one range of hashes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FeedCursor {
    pub hashes: HashRange,
    /// `None` for a feed that is to begin now, until an owner has said when that is.
    pub progress: Option<FeedProgress>,
    pub wal: Option<WalProgress>,
    /// What the reader has had already of the WAL, if the feed began within a page that came from there.
    pub delivered: Option<Box<CatchUpScan>>,
    /// Whether the cursor has passed every change that was acknowledged before the feed began.
    pub is_up_to_date: bool,
}

/// A cursor's exact place in the WAL of one owner, which is of no use in any other stream epoch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WalProgress {
    pub epoch: StreamEpoch,
    /// Where the feed goes on once any scan is over, if that batch is still in memory.
    pub next: WalPoint,
    /// The end of the durable batches when the cursor came to this owner. It is up to date once it is there.
    pub goal: BatchNo,
}

/// The place of an entry in an owner's WAL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WalPoint {
    pub batch: BatchNo,
    pub entry: usize,
}

impl WalPoint {
    pub fn start_of(batch: BatchNo) -> Self {
        Self { batch, entry: 0 }
    }
}

impl FeedCursor {
    pub fn has_reached_goal(&self) -> bool {
        self.progress.as_ref().is_some_and(|progress| progress.scan.is_none())
            && self.wal.is_some_and(|wal| wal.next.batch >= wal.goal)
    }

    /// Cuts the cursor at the boundaries of shards. `last_hash` gives the last hash of the shard in which
    /// a range begins.
    pub fn cut(self, last_hash: impl Fn(HashRange) -> NameHash) -> impl Iterator<Item = Self> {
        let mut rest = Some(self);
        std::iter::from_fn(move || {
            let cursor = rest.take()?;
            let (hashes, after) = cursor.hashes.cut_after(last_hash(cursor.hashes));
            rest = after.map(|hashes| Self { hashes, ..cursor.clone() });
            Some(Self { hashes, ..cursor })
        })
    }
}
