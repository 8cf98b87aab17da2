//! Finding the forks that a backup has caught without their sources.
//!
//! A source holds its fork's reference from before the fork is created until after it is deleted. So if
//! the cut of the source's shard lacks the reference, the fork did not exist at the moment of that cut,
//! and neither did any fork of it. The backup then takes the fork as of that moment: absent.

use std::collections::{BTreeMap, BTreeSet};

use freshet_core::stream::StreamHead;
use freshet_core::{StreamId, StreamName};

#[derive(Default)]
pub(super) struct ForkGraph {
    forks: BTreeMap<StreamId, ScannedFork>,
    /// The forks for which some stream holds a reference.
    referenced: BTreeSet<StreamId>,
}

pub(super) struct ScannedFork {
    pub name: StreamName,
    pub id: StreamId,
    source: StreamId,
    /// Whether clients can see it, which they cannot once it is soft-deleted.
    pub is_visible: bool,
}

impl ForkGraph {
    pub fn add_stream(&mut self, name: &StreamName, head: &StreamHead) {
        if let Some(lineage) = head.lineage() {
            let fork = ScannedFork {
                name: name.clone(),
                id: head.id,
                source: lineage.stream,
                is_visible: !head.is_soft_deleted(),
            };
            self.forks.insert(head.id, fork);
        }
        self.referenced.extend(head.fork_refs().map(|(fork, _)| fork));
    }

    pub fn add(&mut self, other: Self) {
        self.forks.extend(other.forks);
        self.referenced.extend(other.referenced);
    }

    /// The forks that lack a reference, or descend from one that does. Ask once all shards are added.
    pub fn dangling(&self) -> impl Iterator<Item = &ScannedFork> {
        self.forks.values().filter(|&fork| {
            let mut lineage = std::iter::successors(Some(fork), |it| self.forks.get(&it.source));
            lineage.any(|ancestor| !self.referenced.contains(&ancestor.id))
        })
    }
}
