//! The results of operations on a stream.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::fork::{Fork, ForkReply};
use super::{Annotations, BadMeta, ContentType, Info, Meta, NotKept};
use crate::{
    LogicalTime, Offset, Record, Salted, Salts, Seq, Span, StreamEpoch, StreamId, StreamTag,
    Timestamp,
};

/// The result of an [`Op`](super::Op).
pub type Outcome = Result<Answer, Refusal>;

/// The result of an op that succeeded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// A create made the stream.
    Created(Info),
    /// The stream's state after an inspect, a trim, a change of settings, or a create that found the same stream there.
    Found(Info),
    Appended(Ack),
    Read(Chunk),
    Deleted,
    /// The reply to a [`ForkStep`](super::fork::ForkStep). It passes only between nodes.
    Fork(Box<ForkReply>),
    LookedUp {
        last_deletion: LogicalTime,
    },
    /// The answer to a read with [`Paging`](super::Paging).
    Page(Box<Page>),
    /// The claim's holder appends with this epoch, as [the stream's producer of
    /// claims](super::ProducerId::of_claims). No earlier holder has a record from `info.next` on.
    Claimed {
        epoch: u64,
        info: Info,
    },
    /// Like `Deleted`, for a [`Delete`](super::Op::Delete) that cannot be undone, or that ends [another's
    /// undo](NotKept::Oldest). Before the cluster's version 4, and to a client that does not [ask for it](crate::batch::UNKEPT_MEDIA_TYPE),
    /// the answer is `Deleted` all the same.
    DeletedForGood(NotKept),
}

impl Answer {
    /// Whether a stream has been deleted, kept or not.
    pub fn is_deletion(&self) -> bool {
        matches!(self, Self::Deleted | Self::DeletedForGood(_))
    }

    /// The records of a read, with or without paging.
    pub fn chunk(&self) -> Option<&Chunk> {
        match self {
            Self::Read(chunk) => Some(chunk),
            Self::Page(page) => Some(&page.chunk),
            _ => None,
        }
    }

    /// What an inspection, or a new fork reference, has found of the stream's annotations.
    pub fn annotations(&self) -> Option<&Annotations> {
        match self {
            Self::Found(info) => Some(&info.activity.as_ref()?.annotations),
            Self::Fork(reply) if let ForkReply::RefAdded { annotations, .. } = &**reply => {
                Some(annotations)
            }
            _ => None,
        }
    }

    pub fn annotations_mut(&mut self) -> Option<&mut Annotations> {
        match self {
            Self::Found(info) => Some(&mut info.activity.as_mut()?.annotations),
            Self::Fork(reply) => match &mut **reply {
                ForkReply::RefAdded { annotations, .. } => Some(annotations),
                _ => None,
            },
            _ => None,
        }
    }

    /// Completes a decoded answer with the tag that came beside it.
    pub fn restore_tag(&mut self, tag: StreamTag) {
        if let Self::Appended(ack) = self {
            ack.tag = tag;
        }
    }
}

/// The salts in an answer, by a reference of either kind.
macro_rules! salts_in {
    ($answer:expr, $($reference:tt)+) => {
        match $answer {
            Answer::Appended(ack) => Some($($reference)+ ack.salts),
            Answer::Created(info)
            | Answer::Found(info)
            | Answer::Claimed { info, .. }
            | Answer::Read(Chunk { info, .. }) => Some($($reference)+ info.salts),
            Answer::Page(page) => Some($($reference)+ page.chunk.info.salts),
            Answer::Fork(reply) => match $($reference)+ **reply {
                ForkReply::Taken(info, _) | ForkReply::Inherited { info, .. } => {
                    Some($($reference)+ info.salts)
                }
                _ => None,
            },
            Answer::Deleted | Answer::DeletedForGood(_) | Answer::LookedUp { .. } => None,
        }
    };
}

impl Salted for Answer {
    fn salts(&self) -> Option<&Salts> {
        salts_in!(self, &)
    }

    fn salts_mut(&mut self) -> Option<&mut Salts> {
        salts_in!(self, &mut)
    }
}

/// Gives an outcome the `salts` of the stream with this `tag`, as they are after the op. Returns the tag that goes beside
/// the outcome: the stream's own for an acknowledgement, and otherwise one that makes offsets of a refusal's numbers.
pub fn add_salts(outcome: &mut Outcome, tag: StreamTag, salts: &Salts) -> StreamTag {
    let number = match outcome {
        Ok(Answer::Appended(ack)) => {
            let numbers = ack.records.clone().unwrap_or_default();
            ack.salts = salts.within(numbers.start, ack.closed_at.unwrap_or(numbers.end));
            return tag;
        }
        Ok(answer) => {
            answer.restore_salts(salts.clone());
            None
        }
        Err(
            Refusal::Closed { next: number }
            | Refusal::NotNext { next: number }
            | Refusal::BeyondTail { next: number }
            | Refusal::Lost { next: number, .. }
            | Refusal::Trimmed { first: number },
        ) => Some(*number),
        Err(_) => None,
    };
    tag.salted(number.map_or(salts.latest(), |number| salts.at(number)))
}

impl From<ForkReply> for Answer {
    fn from(reply: ForkReply) -> Self {
        Self::Fork(Box::new(reply))
    }
}

/// The acknowledgement of an append.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ack {
    /// The sequence numbers of the append's records. `None` for a duplicate whose original is too
    /// old to be remembered.
    pub records: Option<Range<Seq>>,
    /// The append had been stored before, and this one changed nothing.
    pub duplicate: bool,
    /// The producer's highest accepted counter, if the append named a producer.
    pub highest_counter: Option<u64>,
    /// The stream's final tail, if it is closed.
    pub closed_at: Option<Seq>,
    pub epoch: StreamEpoch,
    /// The stream that has the records. Peers and clients get this beside the acknowledgement's bytes, and
    /// [put it back](Answer::restore_tag).
    #[serde(skip, default = "StreamTag::unknown")]
    pub tag: StreamTag,
    #[serde(skip)]
    pub salts: Salts,
}

impl Ack {
    /// [`Self::records`], in the form to save: no later stream of the name accepts them.
    pub fn offsets(&self) -> Option<Range<Offset>> {
        self.records.as_ref().map(|records| self.offset(records.start)..self.offset(records.end))
    }

    /// One of the acknowledgement's numbers as an offset.
    pub fn offset(&self, seq: Seq) -> Offset {
        self.tag.salted(self.salts.at(seq)).at(seq)
    }
}

/// Consecutive records, and the state of the stream when they were read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    pub info: Info,
    /// Where the read began.
    pub start: Seq,
    pub spans: Vec<Span>,
}

impl Chunk {
    /// Drops the records that were stored before `time`. They come first, since timestamps never go back.
    pub fn skip_before(&mut self, time: Timestamp) {
        let early = self.spans.partition_point(|span| span.timestamp < time);
        self.start = self.spans.drain(..early).next_back().map_or(self.start, |span| span.end());
    }

    /// Where the next read should begin.
    pub fn end(&self) -> Seq {
        self.spans.last().map_or(self.start, Span::end)
    }

    /// [`Self::end`], in the form to save: no later stream of the name accepts it.
    pub fn next_offset(&self) -> Offset {
        self.info.offset(self.end())
    }

    pub fn is_up_to_date(&self) -> bool {
        self.end() >= self.info.next
    }

    /// Whether no record will ever follow.
    pub fn is_final(&self) -> bool {
        self.info.closed && self.is_up_to_date()
    }

    pub fn bodies(&self) -> impl Iterator<Item = &[u8]> {
        self.spans.iter().flat_map(|span| span.bodies.iter())
    }

    /// The bodies with their headers.
    pub fn records(&self) -> impl Iterator<Item = Record<'_>> {
        self.spans.iter().flat_map(|span| span.bodies.records())
    }
}

/// The answer to a read with [`Paging`](super::Paging).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    pub chunk: Chunk,
    pub backwards: bool,
    /// Whether the range goes on beyond the page. If its far end is a time, the next page may be empty.
    pub more: bool,
}

impl Page {
    /// The position of the first record: the `before` of the next page backwards.
    pub fn first_offset(&self) -> Offset {
        self.chunk.info.offset(self.chunk.start)
    }

    /// Keeps the records at the near end that are within both limits, and at least one.
    pub fn shorten(&mut self, records: u64, bytes: u64) {
        let Chunk { start, spans, .. } = &mut self.chunk;
        let sizes = spans.iter().flat_map(|span| span.bodies.records()).map(|it| it.size() as u64);
        let (count, mut total) = sizes.clone().fold((0, 0), |(n, sum), size| (n + 1, sum + size));
        let fitting = if self.backwards {
            // Packed records can only be walked forwards, so this counts those that must go.
            let is_excess = |size: &u64| {
                total -= size;
                total + size > bytes
            };
            count - sizes.take_while(is_excess).count() as u64
        } else {
            let sums = sizes.scan(0, |sum, size| {
                *sum += size;
                Some(*sum)
            });
            sums.take_while(|&sum| sum <= bytes).count() as u64
        };
        let kept = fitting.min(records).max(1);
        if kept >= count {
            return;
        }
        if self.backwards {
            *start = *start + (count - kept);
        }
        let kept = *start..*start + kept;
        *spans = spans.drain(..).filter_map(|span| span.within(&kept)).collect();
        self.more = true;
    }
}

/// Why an op failed. Every refusal but `Unknown` is definite: the op has had no effect and never
/// will.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("no stream has this name; create it first")]
    NotFound,
    #[error(
        "the stream exists with another content type, expiry, retention, closed state or source"
    )]
    Exists,
    #[error("the stream is closed and takes no more records")]
    Closed { next: Seq },
    #[error("send the stream's own content type, {expected}")]
    WrongContentType { expected: ContentType },
    #[error("send a Stream-Seq that sorts after the last one accepted")]
    WriterSeqRegressed,
    #[error("the stream's next sequence number is {next}; read up to there and try again")]
    NotNext { next: Seq },
    #[error("this producer has moved on to epoch {epoch}; stop, or claim a later one")]
    StaleProducer { epoch: u64 },
    #[error("a producer's new epoch must start at counter 0")]
    EpochStartsLate,
    #[error("send the producer's append {expected} before {received}")]
    ProducerGap { expected: u64, received: u64 },
    #[error("records before {first} have been trimmed; read from there")]
    Trimmed { first: Seq },
    #[error("the stream ends at {next}; use an offset that it has returned")]
    BeyondTail { next: Seq },
    #[error("the node is overloaded: {0}; try again shortly")]
    Overloaded(Shortage),
    #[error("the stream is not available just now; try again shortly")]
    Unavailable,
    #[error("the change may or may not have been stored; retry with the same producer counter")]
    Unknown,
    #[error("stored data is damaged, and an operator must act: {0}")]
    Damaged(String),
    #[error("the stream has been deleted, and keeps its name until its forks are deleted too")]
    Gone,
    #[error("use a sub-offset that lies within the record at the fork offset")]
    BeyondRecord,
    #[error("fork an earlier stream: a fork has at most {} ancestors", Fork::MAX_DEPTH)]
    ForkTooDeep,
    #[error("delete a fork, or fork one: a stream has at most {} forks", Fork::MAX_PER_SOURCE)]
    TooManyForks,
    #[error("the disk is nearly full; delete or trim streams, or free some space")]
    StoreFull,
    #[error("records from {first} up to {next} were lost to damage in storage; read from {next}")]
    Lost { first: Seq, next: Seq },
    /// Only a request that has named a last deletion gets this, so a client that names none need not
    /// know it.
    #[error(
        "a stream of this name may have been deleted since; its last deletion is {last_deletion}"
    )]
    DeletedSince { last_deletion: LogicalTime },
    /// Only a tail whose start is counted late gets this.
    #[error("the cluster's time was corrected around the tail's beginning; begin a new tail")]
    TimeStepped,
    /// Only a request with an offset that names its stream gets this.
    #[error(
        "the offset is from another stream, such as a deleted one of this name; forget it, and read \
         this one from its start"
    )]
    OtherStream,
    #[error("a change that shortens must say which stream it is for; this one has the ID {id}")]
    Unpinned { id: StreamId },
    #[error("give the stream a retention too, since without one it keeps all of its records")]
    NoRetention,
    /// Only a request with metadata gets this.
    #[error("remove a key: with this change, the metadata would be over {} bytes", Meta::MAX_BYTES)]
    MetaTooLarge,
    /// Only a request for something that release 0.3.0 lacks gets this.
    #[error("this works once the cluster's upgrade is finalised")]
    NotFinalised,
    /// Only an append with a key gets this.
    #[error(
        "another append to this stream has used the key; repeat that one exactly, or use a new key"
    )]
    KeyReused,
}

/// Only its size can fail a merge.
impl From<BadMeta> for Refusal {
    fn from(_: BadMeta) -> Self {
        Self::MetaTooLarge
    }
}

/// The resource that an overloaded node is short of.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error,
)]
pub enum Shortage {
    #[error("its processors are busy")]
    Cpu,
    #[error("this tenant's share of its memory is in use")]
    Memory,
    #[error("its write-ahead log is waiting for the store or the database")]
    Log,
    #[error("its link to another node is backlogged")]
    Link,
}

impl Shortage {
    pub const ALL: [Self; 4] = [Self::Cpu, Self::Memory, Self::Log, Self::Link];

    /// The shortage's name in responses and metrics.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Cpu => "cpu",
            Self::Memory => "memory",
            Self::Log => "log",
            Self::Link => "link",
        }
    }
}
