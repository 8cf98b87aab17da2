//! A page of a feed, and the positions within one.
//!
//! A page can hold thousands of changes, which may be minutes of work for its reader. Smaller polls would
//! slow every other reader down. So the relay sorts a page by its cursors, and each cursor's changes by name.
//! Any beginning of that order is a position: the earlier cursors have moved, the later ones have not, and
//! one is [partway](freshet_core::feed::FeedProgress::partway) through its names.

use std::collections::VecDeque;

use freshet_admission::MemoryPermit;
use freshet_core::feed::{FeedProgress, StreamChange};
use freshet_core::{HashSeed, NameHash, StreamName};
use freshet_peer::feed_cursor::FeedCursor;

/// Some changes of a feed, or none if only its position has moved.
pub struct FeedPage {
    pub changes: Vec<StreamChange>,
    /// Whether the feed is so far behind that some deletions are no longer known.
    pub has_forgotten_deletions: bool,
    /// The cursors of the page's poll, as they were before it, in the order of their hashes.
    pub(super) before: Vec<FeedCursor>,
    pub(super) seed: HashSeed,
    pub(super) memory: MemoryPermit,
}

/// The changes of a page that its reader has not had yet.
pub struct PageRest {
    changes: VecDeque<StreamChange>,
    pub(super) start: PageStart,
    _memory: MemoryPermit,
}

/// Where a page began. With it, the name of any change of the page stands for a position.
pub struct PageStart {
    before: Vec<FeedCursor>,
    seed: HashSeed,
}

impl From<FeedPage> for PageRest {
    fn from(FeedPage { mut changes, before, seed, memory, .. }: FeedPage) -> Self {
        // The sort is stable, so each name's changes keep their order.
        changes.sort_by_cached_key(|it| (index_of(&before, seed.hash(&it.name)), it.name.clone()));
        Self { changes: changes.into(), start: PageStart { before, seed }, _memory: memory }
    }
}

impl PageRest {
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    /// The changes in the order that positions follow.
    pub fn changes(&self) -> impl Iterator<Item = &StreamChange> {
        self.changes.iter()
    }

    /// Drops the changes, and frees their memory.
    pub fn into_start(self) -> PageStart {
        self.start
    }

    /// Takes the next `count` changes, and any further ones under the name of the last.
    pub fn take(&mut self, count: usize) -> Vec<StreamChange> {
        let mut taken = Vec::from_iter(self.changes.drain(..count.min(self.changes.len())));
        let name = taken.last().map(|last| last.name.clone());
        while let Some(change) = self.changes.pop_front_if(|it| Some(&it.name) == name.as_ref()) {
            taken.push(change);
        }
        taken
    }
}

impl PageStart {
    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.before[..])
    }

    /// Takes the changes from the name `next` on out of a progress from `after` the page, in a range of hashes that
    /// begins at `start`. Returns `None` if none of them is in that range.
    pub(super) fn take_back(
        &self,
        next: &StreamName,
        start: NameHash,
        after: &FeedProgress,
    ) -> Option<FeedProgress> {
        let index = index_of(&self.before, start);
        let before =
            self.before.get(index).filter(|it| it.hashes.contains(start))?.progress.as_ref()?;
        match index.checked_sub(index_of(&self.before, self.seed.hash(next)))? {
            0 => Some(before.partway(after, next)),
            _ => Some(before.clone()),
        }
    }
}

fn index_of(cursors: &[FeedCursor], hash: NameHash) -> usize {
    cursors.partition_point(|cursor| cursor.hashes.last < hash)
}
