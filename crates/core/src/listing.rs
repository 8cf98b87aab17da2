//! Listing streams by prefix. Names are hashed across shards, so a listing is scatter-gather: every
//! owner returns a page, and the pages are combined.

use serde::{Deserialize, Deserializer, Serialize, de};
use smallvec::SmallVec;

use crate::stream::{Activity, ContentType, Info};
use crate::{HashSeed, NameHash, Seq, StreamName, Timestamp};

/// The most streams in one page.
pub const MAX_LIMIT: usize = 1000;

/// The names that begin with `prefix` and sort after `after`, as bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameRange {
    pub prefix: String,
    pub after: Option<StreamName>,
}

impl NameRange {
    /// A lower bound: no name in the range sorts before it.
    pub fn start(&self) -> &str {
        self.after.as_ref().map_or("", StreamName::as_str).max(&self.prefix)
    }

    pub fn contains(&self, name: &str) -> bool {
        name.starts_with(&self.prefix) && self.after.as_ref().is_none_or(|it| it.as_str() < name)
    }

    /// The hashes of the stems that every name in the range has, shortest first.
    pub fn stem_hashes(&self) -> SmallVec<[NameHash; Stem::MAX_DEPTH]> {
        Stem::all_of(&self.prefix).map(Stem::hash).collect()
    }

    /// Whether every name in the range sorts before `name`.
    pub fn end_before(&self, name: &str) -> bool {
        name > self.prefix.as_str() && !name.starts_with(&self.prefix)
    }
}

/// A prefix of a name that ends in `/` or `:`. Filters hold stems beside names, so that a listing can pass over
/// whatever has no name with its prefix. The first stem of a name has a *depth* of 1.
#[derive(Clone, Copy, Debug)]
pub struct Stem<'a>(pub &'a [u8]);

impl<'a> Stem<'a> {
    pub const MAX_DEPTH: usize = 12;

    /// The stems of a name, shortest first. Those of a prefix are the first of every name with that prefix.
    pub fn all_of(name: &'a str) -> impl Iterator<Item = Self> {
        let name = name.as_bytes();
        memchr::memchr2_iter(b'/', b':', name).take(Self::MAX_DEPTH).map(|at| Self(&name[..=at]))
    }

    /// It needs no seed, since a collision costs only a read.
    pub fn hash(self) -> NameHash {
        HashSeed(0).hash_bytes(self.0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct ListedStream {
    pub name: StreamName,
    #[serde(deserialize_with = "escaped")]
    pub content_type: ContentType,
    /// The oldest record that is kept.
    pub first: Seq,
    /// The number that the next record will get.
    pub next: Seq,
    pub closed: bool,
    /// The size of all records that have been appended to the stream, even if they are trimmed.
    pub bytes: u64,
    /// The time of a client's latest write, trim or change of the metadata.
    pub changed_ms: Timestamp,
}

/// Decodes through an owned string, since a content type with quotes in it cannot be borrowed from
/// JSON.
fn escaped<'de, D: Deserializer<'de>>(deserializer: D) -> Result<ContentType, D::Error> {
    ContentType::new(&String::deserialize(deserializer)?).map_err(de::Error::custom)
}

impl ListedStream {
    pub fn new(name: StreamName, info: Info, Activity { bytes, changed, .. }: Activity) -> Self {
        let Info { settings, first, next, closed, .. } = info;
        let content_type = settings.content_type;
        Self { name, content_type, first, next, closed, bytes, changed_ms: changed }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListPage {
    /// In the order of their names. There may be few, or none, and still more to come.
    pub streams: Vec<ListedStream>,
    /// The page is complete up to this name, which need not be a stream's. `None` at the end.
    pub next_after: Option<StreamName>,
}

impl ListPage {
    /// Combines this page with the one that other shards returned for the same request. The result
    /// is complete only as far as both pages are.
    pub fn absorb(&mut self, other: Self, limit: usize) {
        self.streams.extend(other.streams);
        self.streams.sort_by(|a, b| a.name.cmp(&b.name));
        self.next_after = self.next_after.take().into_iter().chain(other.next_after).min();
        if let Some(last) = &self.next_after {
            self.streams.retain(|stream| stream.name <= *last);
        }
        if self.streams.len() > limit {
            self.streams.truncate(limit);
            self.next_after = self.streams.last().map(|stream| stream.name.clone());
        }
    }
}
