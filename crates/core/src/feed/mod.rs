//! The change feed: every stream under a prefix that has changed since a position.
//!
//! `position` says how far a reader has got, and `group` how workers share a feed. This file has
//! what clients and nodes send each other. `journal/decisions/change-feed.md` explains the design.

mod group;
mod history;
mod parking;
mod position;
mod record_key;
mod signing;
mod status;

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

pub use self::group::{Group, GroupRecord, WorkerCommit};
pub use self::history::{HistoryStatus, SeenHistory};
pub use self::parking::{
    FailedChange, ParkedChange, Parking, ParkingEvent, ParkingRequest, RetryPosition,
};
pub use self::position::{CatchUpScan, FeedPosition, FeedProgress, ScanPoint, Segment, Watermark};
pub use self::record_key::record_keys;
pub use self::signing::{FeedSigner, PositionInHistory};
pub use self::status::{GroupName, GroupStatus, WorkerStatus};
use crate::stream::{Change, Entry, Meta, Refusal, StreamHead};
use crate::{
    Era, Offset, Record, Salted, Salts, Seq, Span, StreamId, StreamName, StreamTag, Timestamp,
};

/// Which streams a feed follows, and what it shows of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedQuery {
    pub prefix: String,
    pub with_records: bool,
}

/// Which changes a feed reports. All kinds but the first need a cluster of version 3.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedKind {
    /// Writes and deletions.
    #[default]
    Writes,
    /// Those, and [changes of metadata](StreamChange::meta).
    WritesAndMeta,
    /// All that can change a listing, under the stems that the relay watches. Only the changes' names have a meaning.
    Hints,
}

impl FeedKind {
    /// The time of the change, if a feed of this kind reports it.
    pub fn time_of(self, change: &Change) -> Option<Timestamp> {
        match (self, change) {
            (Self::Hints, Change::Annotate { at, .. } | Change::Trim { at, .. }) => Some(*at),
            (Self::WritesAndMeta, Change::Annotate { annotations, at }) => {
                annotations.meta.as_ref().map(|_| *at)
            }
            _ => change.reported_at(),
        }
    }
}

/// Where a feed begins. As text it is `start`, `now` or the position.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "String", into = "String")]
pub enum FeedStart {
    /// With every stream that exists.
    #[default]
    Start,
    /// With the changes that are yet to be made.
    Now,
    /// From a position that a feed of the same prefix has given.
    Position(String),
}

impl From<String> for FeedStart {
    fn from(text: String) -> Self {
        match text.as_str() {
            "start" => Self::Start,
            "now" => Self::Now,
            _ => Self::Position(text),
        }
    }
}

impl From<FeedStart> for String {
    fn from(start: FeedStart) -> Self {
        match start {
            FeedStart::Start => "start".to_owned(),
            FeedStart::Now => "now".to_owned(),
            FeedStart::Position(text) => text,
        }
    }
}

/// The state that one or more changes have left a stream in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamChange {
    pub name: StreamName,
    pub id: StreamId,
    /// The number after that of the last record that the changes added.
    pub next: Seq,
    pub closed: bool,
    /// If set, `next` and `closed` mean nothing.
    pub deleted: bool,
    pub is_json: bool,
    /// The records that the changes added, if the feed shows records.
    pub spans: Vec<Span>,
    /// The cluster's. Whoever hands the change to a user sets it, since it is sent only once for a whole feed.
    #[serde(skip)]
    pub era: Era,
    /// Those of the offsets that the changes have created.
    #[serde(skip)]
    pub salts: Salts,
    /// When the stream's deletion was undone, if the change begins with that. Its records then begin anew.
    /// Only JSON tells a client of it.
    #[serde(skip)]
    pub undeleted: Option<Timestamp>,
    /// When the stream was deleted, which tells the deletions of one ID apart. Only JSON tells a client of it, and only in a
    /// cluster of version 4.
    #[serde(skip)]
    pub deleted_at: Option<Timestamp>,
    /// If set, only the metadata has changed, and only `name` and `id` have a meaning. A client gets a [`MetaChange`] instead.
    #[serde(skip)]
    pub meta: Option<Meta>,
}

/// All of a stream's metadata, after one or more changes to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MetaChange {
    pub name: StreamName,
    pub id: StreamId,
    pub meta: Meta,
}

impl StreamChange {
    /// [`Self::next`] as an offset, with which a read or a trim reaches no later stream of the name.
    pub fn next_offset(&self) -> Offset {
        self.offset(self.next)
    }

    /// The position before the stream's record `seq`.
    pub fn offset(&self, seq: Seq) -> Offset {
        StreamTag::in_era(self.id, self.era).salted(self.salts.at(seq)).at(seq)
    }

    /// About the size of a change without its name and its records, in memory or as JSON.
    pub const FIXED_BYTES: usize = 160;
    /// The most that its timestamp and punctuation add to a record in JSON.
    pub const RECORD_BYTES: usize = 24;

    /// A change of which only the stream is told, and any metadata.
    pub fn naming(name: StreamName, id: StreamId, meta: Option<Meta>) -> Self {
        let (next, closed, deleted, is_json, spans, era, salts) = Default::default();
        let (undeleted, deleted_at) = (None, None);
        Self {
            name,
            id,
            next,
            closed,
            deleted,
            is_json,
            spans,
            era,
            salts,
            undeleted,
            deleted_at,
            meta,
        }
    }

    /// The time at which a life of the stream has ended or begun anew, if the change tells of either.
    pub fn turn_of_life(&self) -> Option<Timestamp> {
        if self.deleted { self.deleted_at } else { self.undeleted }
    }

    pub fn set_turn_of_life(&mut self, time: Option<Timestamp>) {
        (self.deleted_at, self.undeleted) = if self.deleted { (time, None) } else { (None, time) };
    }

    /// What a WAL entry shows in a feed. The entry must be [reported](FeedKind::time_of).
    pub fn of_entry(entry: &Entry, kind: FeedKind, with_records: bool) -> Self {
        let naming = |meta| Self::naming(entry.name.clone(), entry.stream, meta);
        match &entry.change {
            _ if kind == FeedKind::Hints => return naming(None),
            Change::Annotate { annotations, .. } => return naming(annotations.meta.clone()),
            Change::Undelete { .. } => {
                let mut head = StreamHead::default();
                head.apply(entry);
                return Self {
                    undeleted: head.undeleted(),
                    ..Self::of_head(entry.name.clone(), &head)
                };
            }
            _ => {}
        }
        let write = if let Change::Write(write) = &entry.change { Some(write) } else { None };
        Self {
            name: entry.name.clone(),
            id: entry.stream,
            era: Era::default(),
            salts: Salts::from_iter(entry.salt_range()),
            next: write.map_or(Seq(0), |write| write.span.end()),
            closed: write.is_some_and(|write| write.close),
            deleted: write.is_none(),
            is_json: write.is_some_and(|write| write.is_json),
            spans: Vec::from_iter(entry.change.records().filter(|_| with_records).cloned()),
            meta: None,
            undeleted: None,
            deleted_at: entry.change.reported_at().filter(|_| write.is_none()),
        }
    }

    /// What a delta shows in a feed, without its records.
    pub fn of_head(name: StreamName, head: &StreamHead) -> Self {
        Self {
            name,
            id: head.id,
            era: Era::default(),
            salts: head.salts.clone(),
            next: head.next,
            closed: head.closed,
            deleted: head.is_deleted(),
            is_json: head.is_json,
            spans: Vec::new(),
            undeleted: None,
            deleted_at: head.is_deleted().then_some(head.changed),
            meta: None,
        }
    }

    /// The number of the first record in `spans`, or `next` if there is none.
    pub fn first(&self) -> Seq {
        self.spans.first().map_or(self.next, |span| span.first)
    }

    pub fn records(&self) -> impl Iterator<Item = Record<'_>> {
        self.spans.iter().flat_map(|span| span.bodies.records())
    }

    pub fn bodies(&self) -> impl Iterator<Item = &[u8]> {
        self.records().map(|record| record.body)
    }

    /// What the change counts against the size of a page.
    pub fn bytes(&self) -> usize {
        let records: usize = self.spans.iter().map(Self::span_bytes).sum();
        let meta = self.meta.as_ref().map_or(0, |meta| meta.as_str().len());
        Self::FIXED_BYTES + self.name.as_str().len() + records + meta
    }

    pub fn span_bytes(span: &Span) -> usize {
        span.bytes() + Self::RECORD_BYTES * span.bodies.count() as usize
    }
}

/// The body of `POST /v1/feed`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct FeedRequest {
    /// Follows the streams whose names begin with this.
    pub prefix: String,
    /// A position, or `start` (the default) for every stream, or `now` for only what changes from here on.
    #[cfg_attr(feature = "schema", schemars(with = "String"))]
    pub from: FeedStart,
    /// Whether changes come with their records.
    pub records: bool,
    /// With `false`, the answer ends once it is up to date.
    pub live: Option<bool>,
    /// The most changes between two positions, unless they are of one stream. It bounds what a slow reader repeats.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit: Option<NonZeroU32>,
}

/// One message of the answer to a [`FeedRequest`]. In the binary encoding each is a frame that holds a
/// `Result<FeedEvent, Refusal>`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedEvent {
    Change(StreamChange),
    /// A feed from this position misses nothing that has not come before this event.
    Position {
        position: String,
        /// Whether every change has come that was acknowledged before the request.
        up_to_date: bool,
    },
    /// The feed began at a position so old that some deletions since are no longer known.
    DeletionsForgotten,
    /// Only a feed that has asked for metadata has any.
    Meta(MetaChange),
}

impl From<StreamChange> for FeedEvent {
    fn from(change: StreamChange) -> Self {
        match change {
            StreamChange { name, id, meta: Some(meta), .. } => {
                Self::Meta(MetaChange { name, id, meta })
            }
            change => Self::Change(change),
        }
    }
}

impl Salted for FeedEvent {
    fn salts(&self) -> Option<&Salts> {
        if let Self::Change(change) = self { Some(&change.salts) } else { None }
    }

    fn salts_mut(&mut self) -> Option<&mut Salts> {
        if let Self::Change(change) = self { Some(&mut change.salts) } else { None }
    }
}

impl FeedEvent {
    /// What to tell a person of [`Self::DeletionsForgotten`].
    pub const FORGOTTEN_ADVICE: &str = "the position is so old that some deletions are no longer known; \
        if they matter, compare what you hold with a listing";
}

/// The body of `POST /v1/feed/commit`, by which a worker joins a group, saves its position, renews its
/// lease and leaves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct CommitRequest {
    /// The stream that holds the group's state.
    pub group: StreamName,
    #[serde(default)]
    pub prefix: String,
    /// A name that no other running worker of the group has.
    pub worker: String,
    /// The generation that the worker was last given.
    #[serde(default)]
    pub generation: Option<u64>,
    /// The last position that the worker has dealt with.
    #[serde(default)]
    pub position: Option<String>,
    /// Where a new group begins: `start` (the default), `now` or a position.
    #[serde(default)]
    #[cfg_attr(feature = "schema", schemars(with = "String"))]
    pub from: FeedStart,
    /// The seconds after which the worker loses its streams, unless it commits again. 15 by default.
    #[serde(default)]
    pub lease: Option<u32>,
    /// Whether the worker is in the middle of a change, and so must keep its streams.
    #[serde(default)]
    pub busy: bool,
    #[serde(default)]
    pub leave: bool,
    /// A number that rises with each of the worker's commits, by which a late copy is recognized.
    #[serde(default)]
    pub counter: Option<u64>,
}

impl CommitRequest {
    /// The request with which a worker joins.
    pub fn join(group: StreamName, prefix: String, worker: String) -> Self {
        Self {
            group,
            prefix,
            worker,
            generation: None,
            position: None,
            from: FeedStart::Start,
            lease: None,
            busy: false,
            leave: false,
            counter: None,
        }
    }
}

/// The answer to a [`CommitRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct Assignment {
    /// It changes whenever the worker's share does, and the worker must then start again from `position`.
    pub generation: u64,
    /// The saved position of the worker's share of the streams, if it has one.
    pub position: Option<String>,
    /// How many workers the group has.
    pub workers: usize,
    /// Whether the worker's share is due to change, which it does at a commit that is not `busy`.
    pub rebalance: bool,
}

/// Why a feed could not begin, or a worker could not commit.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FeedError {
    #[error("give a position that a feed of this prefix has returned, in this cluster")]
    BadPosition,
    #[error(
        "give a worker's name of 1 to {} bytes, and a lease of 1 to {} seconds",
        Group::MAX_NAME_BYTES,
        crate::timing::MAX_WORKER_LEASE_S
    )]
    BadWorker,
    #[error("name another group: this stream is not that of a group which follows this prefix")]
    NotThisGroup,
    #[error("stop a worker first: a group has at most {}", Group::MAX_WORKERS)]
    GroupFull,
    #[error(
        "park a change as a feed of the group's prefix has given it, or name at most {} numbers",
        Parking::MAX_CHANGES
    )]
    BadParking,
    #[error(
        "retry or drop some parked changes first: a group has at most {}, with {} KiB of names and reasons",
        Parking::MAX_CHANGES,
        Parking::MAX_BYTES >> 10
    )]
    ParkingFull,
    #[error(transparent)]
    Refused(#[from] Refusal),
}
