//! Finding the links of the restored streams that a backup has caught without them.
//!
//! A restore by prefix gives the [stand-ins](stand_in) of a stream's ancestors a reference, and then imports the stream.
//! If a stand-in's shard is cut before the first step, and the stream's after the second, no erasure would find that copy.
//! Unlike a fork, a copy does not name its ancestors. So a later round must show its links, which the backup then adds.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_core::stream::fork::{ForkRef, ForkStep};
use freshet_core::stream::{Context, Decision, Entry, StreamHead, decide_fork_step};
use freshet_core::{LogicalTime, Seq, StreamName, StreamTag, Timestamp, stand_in};
use futures::{StreamExt, TryStreamExt, stream};

use super::ancestry::Ancestry;
use super::deletions::UnloggedDeletion;
use super::error::BackupError;
use super::reader::BackupReader;
use crate::timing;

const PARALLEL_READS: usize = 64;

/// The restored streams that may have been imported during a round.
#[derive(Default)]
pub(super) struct RecentCopies {
    /// Each with the time of its last change.
    copies: Vec<(StreamName, Timestamp)>,
    /// The last change of any stream.
    latest: Timestamp,
}

/// What a later round has shown of those streams.
#[derive(Default)]
pub(super) struct CopyRepairs {
    /// The copies that have been deleted since, and whose links may have gone with them.
    pub deleted: Vec<UnloggedDeletion>,
    /// For each stand-in that lacks links, its head in the backup, and the steps that add them.
    unlinked: BTreeMap<StreamName, (StreamHead, Vec<ForkStep>)>,
}

impl RecentCopies {
    pub fn add_stream(&mut self, name: &StreamName, head: &StreamHead) {
        self.latest = self.latest.max(head.last_event());
        let originals = head.ancestry().map_or(&[][..], |it| &it.originals);
        // A stream from an earlier era is among its own originals.
        let is_of_this_era = originals.iter().all(|end| end.tag != StreamTag::of(head.id));
        if !originals.is_empty() && is_of_this_era && head.lineage().is_none() {
            self.copies.push((name.clone(), head.last_event()));
        }
    }

    /// Adds those of another shard, of a round whose cuts so far lie within this `window`.
    pub fn add(&mut self, mut other: Self, window: Duration) {
        self.latest = self.latest.max(other.latest);
        self.copies.append(&mut other.copies);
        let earliest = self.latest - (window + timing::RECENT_COPY_MARGIN);
        self.copies.retain(|&(_, changed)| changed >= earliest);
    }

    pub fn is_empty(&self) -> bool {
        self.copies.is_empty()
    }

    /// Compares the `backup` with a round that began `later` than its last cut.
    pub async fn compare(
        self,
        backup: &BackupReader,
        later: &BackupReader,
    ) -> Result<CopyRepairs, BackupError> {
        let ancestry = Ancestry::read(later).await?;
        let mut repairs = CopyRepairs::default();
        let read = |(name, _): (StreamName, Timestamp)| async move {
            let heads = futures::try_join!(backup.head(&name), later.head(&name));
            heads.map(|heads| (name, heads)).map_err(BackupError::in_backup)
        };
        let mut copies = stream::iter(self.copies).map(read).buffered(PARALLEL_READS).boxed();
        let known = Ancestry::read(backup).await?;
        while let Some((name, (head, later_head))) = copies.try_next().await? {
            let links = ancestry.links_to(&name).iter().filter(|link| head.is_fork(link.0));
            for (id, ancestor, source) in links.filter(|it| !known.links_to(&name).contains(it)) {
                let stand_in = stand_in::name_for(ancestor, backup.seed);
                if !repairs.unlinked.contains_key(&stand_in) {
                    let head = backup.head(&stand_in).await.map_err(BackupError::in_backup)?;
                    repairs.unlinked.insert(stand_in.clone(), (head, Vec::new()));
                }
                repairs.unlinked.entry(stand_in).or_default().1.push(
                    ForkStep::RestoreRefInStandIn {
                        source: *source,
                        content_type: stand_in::content_type_for(ancestor),
                        id: *id,
                        fork_ref: ForkRef::new(
                            name.clone(),
                            Seq(0)..Seq(0),
                            LogicalTime::default(),
                        ),
                        loss: None,
                    },
                );
            }
            if later_head.is_free() && head.settings().is_some() {
                let (id, at, stays_for_its_forks) =
                    (head.id, head.last_event(), head.fork_refs().next().is_some());
                repairs.deleted.push(UnloggedDeletion { name, id, at, stays_for_its_forks });
            }
        }
        Ok(repairs)
    }
}

impl CopyRepairs {
    /// The entries that add the links, in a batch that has ended at the `time_of` each stream's shard.
    pub fn into_entries(
        self,
        now: Timestamp,
        time_of: impl Fn(&StreamName) -> LogicalTime,
    ) -> Vec<Entry> {
        let mut entries = Vec::new();
        for (name, (mut head, steps)) in self.unlinked {
            let context = Context { now, after: time_of(&name), ..Context::default() };
            for step in steps {
                while let Decision::Log(id, change, _) =
                    decide_fork_step(&head, step.clone(), &context)
                {
                    head.apply(entries.push_mut(Entry::new(name.clone(), id, change)));
                }
            }
        }
        entries
    }
}
