//! This node's tailing readers, by stream. An owner sends each update once, however many wait.

use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use freshet_admission::{MemoryPermit, Priority, Tenant};
use freshet_core::{NameHash, StreamName};
use freshet_host::Event;
use hashbrown::HashTable;
use parking_lot::Mutex;
use slab::Slab;
use smallvec::SmallVec;

use super::Relay;
use crate::peer::wire::Update;
use crate::table_hash::StreamKey;

/// A reader that is further behind than this catches up by reading instead.
const INBOX_BYTES: usize = 1 << 20;

pub(super) type Feeds = HashTable<Feed>;

pub(super) struct Feed {
    name: StreamName,
    key: StreamKey,
    readers: Slab<Arc<Inbox>>,
}

/// An update, counted against the budget once for all the readers that have yet to take it.
pub(super) type Letter = Arc<(Update, MemoryPermit)>;
/// A reader that keeps up has one at a time, and leaving it allocates nothing.
pub(super) type Letters = SmallVec<[Letter; 2]>;

#[derive(Default)]
pub(super) struct Inbox(Mutex<Unread>);

#[derive(Default)]
struct Unread {
    letters: Letters,
    bytes: usize,
    /// Updates may have been missed since the last read.
    broken: bool,
    waker: Option<Waker>,
    /// The stream has a TTL, so its owner must always know of this reader.
    has_ttl: bool,
}

impl Inbox {
    /// Leaves a letter, or with none says that updates have been missed. Returns whether it did so.
    fn leave(&self, letter: Option<(&Letter, usize)>) -> bool {
        let mut unread = self.0.lock();
        let kept = letter.filter(|_| !unread.broken && unread.bytes < INBOX_BYTES);
        match kept {
            Some((letter, bytes)) => {
                unread.letters.push(letter.clone());
                unread.bytes += bytes;
            }
            None => (unread.letters, unread.bytes, unread.broken) = (Letters::new(), 0, true),
        }
        let waker = unread.waker.take();
        drop(unread);
        waker.into_iter().for_each(Waker::wake);
        kept.is_some()
    }

    /// To be called before a read, which will cover whatever has been missed.
    pub fn mend(&self) {
        let mut unread = self.0.lock();
        *unread = Unread { has_ttl: unread.has_ttl, ..Unread::default() };
    }

    pub fn note_ttl(&self) {
        self.0.lock().has_ttl = true;
    }

    pub fn is_broken(&self) -> bool {
        self.0.lock().broken
    }

    /// `None` if updates have been missed.
    pub fn poll(&self, context: &Context) -> Poll<Option<Letters>> {
        let mut unread = self.0.lock();
        if unread.letters.is_empty() && !unread.broken {
            unread.waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        unread.bytes = 0;
        Poll::Ready((!unread.broken).then(|| std::mem::take(&mut unread.letters)))
    }
}

impl Relay {
    /// Returns the reader's place among the stream's.
    pub(super) fn join_feed(&self, name: &StreamName, hash: NameHash, inbox: Arc<Inbox>) -> usize {
        let key = self.context.hasher.key(name, hash);
        let mut feeds = self.feeds.lock(hash);
        let found =
            feeds.entry(key.table_hash, |feed| feed.name == *name, |feed| feed.key.table_hash);
        let fresh = || Feed { name: name.clone(), key, readers: Slab::with_capacity(1) };
        found.or_insert_with(fresh).into_mut().readers.insert(inbox)
    }

    pub(super) fn leave_feed(self: &Arc<Self>, name: &StreamName, hash: NameHash, place: usize) {
        let key = self.context.hasher.key(name, hash);
        let mut feeds = self.feeds.lock(hash);
        let Ok(mut entry) = feeds.find_entry(key.table_hash, |feed| feed.name == *name) else {
            unreachable!("a feed lasts as long as its readers");
        };
        entry.get_mut().readers.remove(place);
        if entry.get().readers.is_empty() {
            // Still under the lock, so that the next reader's call to follow comes after this.
            self.unfollow(entry.remove().0.name, hash);
        }
    }

    pub(super) fn deliver(&self, name: &StreamName, update: Update) {
        let bytes = 128 + if let Update::Written { span, .. } = &update { span.bytes() } else { 0 };
        let permit = self.inbox_memory.try_take(Tenant::DEFAULT, bytes, Priority::MAX);
        let letter = permit.map(|permit| Arc::new((update, permit)));
        let hash = self.context.hash(name);
        let key = self.context.hasher.key(name, hash);
        let feeds = self.feeds.lock(hash);
        let readers =
            feeds.find(key.table_hash, |feed| feed.name == *name).map(|feed| &feed.readers);
        for (_, inbox) in readers.into_iter().flatten() {
            if !inbox.leave(letter.as_ref().map(|letter| (letter, bytes))) {
                self.context.host.note(Event::ReaderLagged);
            }
        }
    }

    /// Makes the readers of some streams read again, which also follows those streams anew.
    pub(super) fn reset_readers(&self, affected: impl Fn(NameHash) -> bool) {
        for feeds in self.feeds.each() {
            for feed in feeds.iter().filter(|feed| affected(feed.key.hash)) {
                for (_, inbox) in &feed.readers {
                    inbox.leave(None);
                    if inbox.0.lock().has_ttl {
                        self.stand_ins.add(feed.name.clone(), inbox);
                    }
                }
            }
        }
    }

    /// Takes the budget back from readers that have stalled, whose streams may never stir again.
    pub(super) fn shed_unread(&self) {
        if self.inbox_memory.admits(Tenant::DEFAULT, Priority::MAX) {
            return;
        }
        for feeds in self.feeds.each() {
            let inboxes = feeds.iter().flat_map(|feed| &feed.readers).map(|(_, inbox)| inbox);
            for inbox in inboxes.filter(|inbox| inbox.0.lock().bytes > 0) {
                inbox.leave(None);
            }
        }
    }

    pub fn readers(&self) -> usize {
        self.feeds
            .each()
            .map(|feeds| feeds.iter().map(|feed| feed.readers.len()).sum::<usize>())
            .sum()
    }
}
