//! What a stream answers.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::fork::{Fork, ForkReply};
use super::{ContentType, Settings};
use crate::{Seq, Span, StreamEpoch, StreamId};

pub type Outcome = Result<Answer, Refusal>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// To a create that made the stream.
    Created(Info),
    /// To an inspect, a trim, or a create of a stream that already existed just so.
    Found(Info),
    Appended(Ack),
    Read(Chunk),
    Deleted,
    /// From one node to another.
    Fork(Box<ForkReply>),
}

impl From<ForkReply> for Answer {
    fn from(word: ForkReply) -> Self {
        Self::Fork(Box::new(word))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Info {
    pub id: StreamId,
    pub settings: Settings,
    /// The oldest record that is kept.
    pub first: Seq,
    /// The tail: the number that the next record will get.
    pub next: Seq,
    pub closed: bool,
    pub epoch: StreamEpoch,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ack {
    /// The numbers of the append's records. Unknown only for a duplicate from long ago.
    pub records: Option<Range<Seq>>,
    /// The append had been stored before, and this one changed nothing.
    pub duplicate: bool,
    /// The producer's highest accepted counter, if the append named a producer.
    pub highest_counter: Option<u64>,
    /// The stream's final tail, if it is closed.
    pub closed_at: Option<Seq>,
    pub epoch: StreamEpoch,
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
    /// Where the next read should begin.
    pub fn end(&self) -> Seq {
        self.spans.last().map_or(self.start, Span::end)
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
}

/// Why an op was not done. After any of these but `Unknown`, it has had no effect and will have
/// none.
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
}

/// What an overloaded node has too little of.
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

    /// The reason that responses and metrics give for the refusal.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Cpu => "cpu",
            Self::Memory => "memory",
            Self::Log => "log",
            Self::Link => "link",
        }
    }
}
