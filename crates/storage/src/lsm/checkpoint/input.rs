//! What a checkpoint is made from: parts of a log, with what their owner knew as it wrote them.

use std::mem::replace;
use std::ops::Range;
use std::sync::Arc;

use freshet_core::stream::{Entry, StreamHead};
use freshet_core::{HashSeed, NameHash};

use crate::lsm::WholeHead;

/// Some entries of a log. A stream's entries are in the order of the log, within a part and from one to the next.
pub trait LogPart: Send + Sync + 'static {
    fn entries(&self) -> &[Entry];

    /// The hash of the name in the entry with this index.
    fn hash_of(&self, index: usize, seed: HashSeed) -> NameHash {
        seed.hash(&self.entries()[index].name)
    }

    fn head_notes(&self) -> Option<&HeadNotes> {
        None
    }
}

impl LogPart for Vec<Entry> {
    fn entries(&self) -> &[Entry] {
        self
    }
}

impl<Part: LogPart> LogPart for Arc<Part> {
    fn entries(&self) -> &[Entry] {
        Part::entries(self)
    }

    fn hash_of(&self, index: usize, seed: HashSeed) -> NameHash {
        Part::hash_of(self, index, seed)
    }

    fn head_notes(&self) -> Option<&HeadNotes> {
        Part::head_notes(self)
    }
}

/// The whole heads that some of a part's entries have left behind, for their streams' rows in the checkpoint.
/// They are only ever in memory. A note may be left out at any time, at no cost but to later lookups.
#[derive(Default)]
pub struct HeadNotes {
    /// The index of each note's entry, and where the note ends in `bytes`.
    ends: Vec<(u32, u32)>,
    bytes: Vec<u8>,
}

impl HeadNotes {
    /// Notes a stream's whole `head`, to which the entry with this index has just been applied. Entries must
    /// come in order. Returns the memory that the note takes.
    pub fn note(&mut self, index: usize, head: &StreamHead) -> usize {
        let start = self.bytes.len();
        WholeHead::put(head, &mut self.bytes);
        if self.bytes.len() == start {
            return 0;
        }
        self.ends.push((index as u32, self.bytes.len() as u32));
        self.bytes.len() - start + size_of::<(u32, u32)>()
    }

    /// No notes, with room for somewhat more than these.
    pub fn successor(&self) -> Self {
        let (ends, bytes) = (self.ends.len() * 5 / 4, self.bytes.len() * 5 / 4);
        Self { ends: Vec::with_capacity(ends), bytes: Vec::with_capacity(bytes) }
    }

    /// The index of each note's entry, and where the note is.
    fn places(&self) -> impl Iterator<Item = (u32, Range<u32>)> {
        self.ends.iter().scan(0, |start, &(index, end)| Some((index, replace(start, end)..end)))
    }
}

/// Where an entry is among a checkpoint's parts.
pub(super) struct EntryPlace {
    pub hash: NameHash,
    part: u32,
    index: u32,
    /// Empty if the entry has no note.
    note: Range<u32>,
}

impl EntryPlace {
    /// The places of all entries, in order.
    pub fn all(parts: &[impl LogPart], seed: HashSeed) -> impl Iterator<Item = Self> {
        parts.iter().zip(0..).flat_map(move |(own, part)| {
            let mut notes = own.head_notes().into_iter().flat_map(HeadNotes::places).peekable();
            (0..own.entries().len() as u32).map(move |index| {
                let note = notes.next_if(|&(at, _)| at == index).map_or(0..0, |(_, note)| note);
                Self { hash: own.hash_of(index as usize, seed), part, index, note }
            })
        })
    }

    pub fn find<'a>(&self, parts: &'a [impl LogPart]) -> LoggedEntry<'a> {
        let part = &parts[self.part as usize];
        let note = self.note.start as usize..self.note.end as usize;
        LoggedEntry {
            hash: self.hash,
            entry: &part.entries()[self.index as usize],
            note: part.head_notes().map_or(&[], |notes| &notes.bytes[note]),
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct LoggedEntry<'a> {
    pub hash: NameHash,
    pub entry: &'a Entry,
    note: &'a [u8],
}

impl LoggedEntry<'_> {
    /// The stream's whole head just after the entry, if that has been noted.
    pub fn whole_head(&self) -> Option<WholeHead<&[u8]>> {
        (!self.note.is_empty()).then_some(WholeHead(self.note))
    }

    /// Reads a byte from each line of the processor's cache in which the entry's name, records and note begin.
    /// The misses of such reads overlap, where those of the work that follows would come one after another.
    pub fn touch(&self) -> u8 {
        let records = self.entry.change.records().map_or(&[][..], |span| span.bodies.packed());
        let name = self.entry.name.as_str().as_bytes();
        let bytes = [
            name.first(),
            name.last(),
            records.first(),
            records.get(64),
            records.last(),
            self.note.first(),
        ];
        bytes.into_iter().flatten().fold(0, |sum, byte| sum ^ byte)
    }
}
