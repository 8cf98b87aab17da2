//! Reading a sealed node's log, and fencing it so that its end can never move again.

use std::collections::BTreeMap;
use std::pin::pin;

use bytes::Bytes;
use freshet_core::BatchNo;
use freshet_core::codec::DecodeError;
use freshet_core::stream::Entry;
use freshet_host::{Backoff, Event};
use futures::future::{join, join_all, select};
use futures::{StreamExt, stream};

use super::object::{Contents, decode_batch};
use crate::bucket::READS_BEFORE_DAMAGE;
use crate::keys::{self, Log};
use crate::{Bucket, Put};

const PARALLEL_READS: usize = 512;
/// Sets the time that a slot of unknown size is given at first.
const USUAL_SLOT_BYTES: u64 = 2 << 20;

/// What is known of a log, from its trim point on.
#[derive(Clone)]
pub struct Inquest {
    log: Log,
    trim: BatchNo,
    slots: BTreeMap<BatchNo, Contents>,
}

impl Inquest {
    pub async fn open(bucket: &Bucket, log: Log, trim: BatchNo) -> Self {
        Self::open_near(bucket, log, trim, trim).await
    }

    /// Reads the slots up to a window past `guess` at once, and then any others that a listing
    /// shows. Both only save time: a slot that matters and that they miss is found by
    /// [`fence`](Self::fence).
    pub async fn open_near(bucket: &Bucket, log: Log, trim: BatchNo, guess: BatchNo) -> Self {
        let (bucket, folder) = (&bucket.urgent(), log.folder());
        let after = trim.0.checked_sub(1).map_or(folder.clone(), |slot| log.slot(BatchNo(slot)));
        let likely = trim.0..guess.max(trim).0.saturating_add(log.window.into());
        let likely = likely.take(PARALLEL_READS).map(|slot| (BatchNo(slot), USUAL_SLOT_BYTES));
        let mut this = Self { log, trim, slots: BTreeMap::new() };
        let listing = bucket.list(&folder, after.as_str()..keys::END);
        let (listed, ()) = join(listing, this.read(bucket, likely.collect())).await;

        let listed = listed.iter().filter_map(|o| Some((Log::parse_slot(&o.key)?.1, o.bytes)));
        let unread = listed.filter(|(slot, _)| !this.slots.contains_key(slot)).collect();
        this.read(bucket, unread).await;
        this
    }

    /// The last batches before the `end` of a finished log, newest first: back to `from`, or as
    /// far as collection has left them.
    pub async fn recall(bucket: &Bucket, log: Log, from: BatchNo, end: BatchNo) -> Vec<Vec<Entry>> {
        let mut this = Self { log, trim: from, slots: BTreeMap::new() };
        let slots = from.0..end.0 + u64::from(log.window);
        let slots = slots.map(|slot| (BatchNo(slot), USUAL_SLOT_BYTES));
        this.read(&bucket.urgent(), slots.collect()).await;
        let sound = this.sound_batches();
        (from.0..end.0).rev().map_while(|number| decode_batch(sound.get(&number)?).ok()).collect()
    }

    /// Takes every slot that the writer could still use. Returns whether that turned up more data.
    pub async fn fence(&mut self, bucket: &Bucket) -> bool {
        let (bucket, before) = (&bucket.urgent(), (self.end(), self.first_unreadable()));
        loop {
            let (end, log) = (self.end(), self.log);
            let open = (end.0..end.0 + u64::from(log.window)).map(BatchNo);
            let open: Vec<_> = open.filter(|slot| !self.slots.contains_key(slot)).collect();
            if open.is_empty() {
                break;
            }
            // Everybody waits for the slowest of these, and among so many, one often fails.
            let twice = |slot| async move {
                let (one, another) = (take(bucket, log, slot), take(bucket, log, slot));
                (slot, select(pin!(one), pin!(another)).await.factor_first().0)
            };
            self.slots.extend(join_all(open.into_iter().map(twice)).await);
            if self.end() > end {
                bucket.host().note(Event::FencedAgain);
            }
        }
        // Before calling a batch lost, ask for every object that could hold it.
        let doubtful = self.first_unreadable().0..self.end().0;
        let unread = doubtful.map(BatchNo).filter(|slot| !self.slots.contains_key(slot));
        self.read(bucket, unread.map(|slot| (slot, 0)).collect()).await;
        before != (self.end(), self.first_unreadable())
    }

    async fn read(&mut self, bucket: &Bucket, slots: Vec<(BatchNo, u64)>) {
        let log = self.log;
        let reads = stream::iter(slots).map(|(slot, bytes)| async move {
            Some((slot, read(bucket, log, slot, bytes).await?))
        });
        let found: Vec<_> = reads.buffer_unordered(PARALLEL_READS).collect().await;
        self.slots.extend(found.into_iter().flatten());
    }

    /// The durable prefix at its furthest: the writer cannot have acknowledged this batch.
    pub fn end(&self) -> BatchNo {
        let mut end = self.trim;
        let mut covered = Vec::new();
        for (&slot, contents) in &self.slots {
            match contents {
                Contents::Fence | Contents::Torn => {}
                Contents::Unreadable | Contents::Foreign(_) => end = end.max(slot + 1),
                Contents::Batches { durable, batches } => {
                    end = end.max(*durable);
                    covered.extend(batches.iter().map(|(number, _)| *number));
                }
            }
        }
        covered.sort_unstable();
        covered.into_iter().fold(end, |end, batch| if batch == end { end + 1 } else { end })
    }

    fn sound_batches(&self) -> BTreeMap<u64, &Bytes> {
        let mut sound = BTreeMap::new();
        for contents in self.slots.values() {
            if let Contents::Batches { batches, .. } = contents {
                sound.extend(batches.iter().filter_map(|(n, batch)| Some((n.0, batch.as_ref()?))));
            }
        }
        sound
    }

    /// The sound batches from the trim point on, up to the first that no object can supply.
    fn batches(&self) -> Vec<&Bytes> {
        let sound = self.sound_batches();
        (self.trim.0..).map_while(|number| sound.get(&number).copied()).collect()
    }

    fn first_unreadable(&self) -> BatchNo {
        self.trim + self.batches().len() as u64
    }

    /// Fails if the log is not damaged but merely not for this release to judge.
    pub fn check_format(&self) -> Result<(), DecodeError> {
        self.slots.values().try_for_each(|contents| match contents {
            Contents::Foreign(version) => Err(DecodeError::Version(*version)),
            _ => Ok(()),
        })
    }

    /// The batches that survive, and what is wrong if any that may have been acknowledged do not.
    pub fn verdict(&self) -> (Vec<Vec<Entry>>, Option<String>) {
        let batches: Vec<_> =
            self.batches().into_iter().map_while(|b| decode_batch(b).ok()).collect();
        let next = self.trim + batches.len() as u64;
        let damage = (next < self.end()).then(|| {
            format!("{} is lost or unreadable, and may have been acknowledged", self.log.slot(next))
        });
        (batches, damage)
    }
}

async fn read(bucket: &Bucket, log: Log, slot: BatchNo, bytes: u64) -> Option<Contents> {
    let mut reads = 1;
    loop {
        let contents = Contents::parse(log.node, slot, &bucket.get(&log.slot(slot), bytes).await?);
        if !contents.is_damaged() || reads == READS_BEFORE_DAMAGE {
            return Some(contents);
        }
        bucket.host().note(Event::ChecksumFailed);
        reads += 1;
    }
}

/// Puts a fence into the slot, or else finds what got there first.
async fn take(bucket: &Bucket, log: Log, slot: BatchNo) -> Contents {
    let mut backoff = Backoff::new(bucket.host(), "a fence");
    while !bucket.put(&log.slot(slot), &[], Put::IfAbsent).await {
        match read(bucket, log, slot, 0).await {
            Some(Contents::Fence) => break,
            Some(contents) => {
                bucket.host().note(Event::FenceLost);
                return contents;
            }
            None => backoff.wait("the slot is taken, but does not read back").await,
        }
    }
    Contents::Fence
}
