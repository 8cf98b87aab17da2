//! What a relay and an owner say to each other.

use freshet_admission::Tenant;
use freshet_core::cluster::ClusterMap;
use freshet_core::listing::{ListPage, NameRange};
use freshet_core::stream::fork::ForkStep;
use freshet_core::stream::{Op, Outcome, Read, Refusal, Stamp};
use freshet_core::{
    BatchNo, HashRange, LogPosition, LogicalTime, NameHash, Span, StreamEpoch, StreamId, StreamName,
};
use serde::{Deserialize, Serialize};

use crate::admission::TrafficClass;

#[derive(Debug, Serialize, Deserialize)]
pub enum PeerRequest {
    Call(Call),
    Ping,
    /// From a node that cannot reach the database: any map that is newer than this.
    Map(LogPosition),
    List(ListRequest),
}

/// Asks an owner for its part of a page of a listing.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListRequest {
    pub serial: u64,
    pub tenant: Tenant,
    /// In order. Unless the owner serves them all, it answers that it is unavailable.
    pub hashes: Vec<HashRange>,
    pub names: NameRange,
    /// Of the whole page.
    pub limit: usize,
}

impl ListRequest {
    /// Roughly the memory that a page needs while it is put together.
    pub(crate) const BYTES: usize = 512 << 10;
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ListResponse {
    pub page: ListPage,
    /// Those of its streams that seem to have expired, or whose oldest records do.
    pub lapsed: Vec<StreamName>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    /// Unique in the cluster's life, so it also serves as the ID of a stream that the call creates.
    pub id: StreamId,
    pub name: StreamName,
    /// The tenure that the relay means. An owner waits for a later one, and turns away an earlier.
    pub epoch: StreamEpoch,
    /// Set if an earlier sending may have taken effect.
    pub first_sent: Option<LogicalTime>,
    pub class: TrafficClass,
    pub kind: CallKind,
}

impl Call {
    /// One that no client has made, and that creates nothing.
    pub(crate) fn internal(name: StreamName, epoch: StreamEpoch, kind: CallKind) -> Self {
        let (id, first_sent, class) = Default::default();
        Self { id, name, epoch, first_sent, class, kind }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CallKind {
    Do(Op),
    /// Read, and send every later update of the stream over this link.
    Follow(Read),
    /// Has no answer.
    Unfollow,
    Fork(Box<ForkStep>),
}

impl From<ForkStep> for CallKind {
    fn from(step: ForkStep) -> Self {
        Self::Fork(Box::new(step))
    }
}

impl CallKind {
    pub fn is_change(&self) -> bool {
        match self {
            Self::Do(op) => op.is_change(),
            Self::Fork(step) => step.is_change(),
            Self::Follow(_) | Self::Unfollow => false,
        }
    }

    /// Whether a stream can take it twice with the effect and the answer of once.
    pub fn is_repeatable(&self) -> bool {
        !matches!(self, Self::Do(op) if !op.is_repeatable())
    }

    pub fn stamp(&self) -> Option<&Stamp> {
        if let Self::Do(Op::Append(append)) = self { append.stamp.as_ref() } else { None }
    }

    /// Roughly the memory that a call takes while it waits, with the request that it came in.
    pub fn bytes(&self) -> usize {
        1024 + self.record_bytes()
    }

    /// The size of the records that it brings.
    pub fn record_bytes(&self) -> usize {
        match self {
            Self::Do(op) => op.bytes(),
            Self::Fork(step) => step.bytes(),
            Self::Follow(_) | Self::Unfollow => 0,
        }
    }
}

/// Finds a call again in its relay.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CallKey {
    pub hash: NameHash,
    pub serial: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum PeerResponse {
    Answer(CallKey, Outcome),
    /// The call has had no effect, and the tenure that it meant is over or ending.
    NotOwner(CallKey),
    Update(StreamName, Update),
    /// The owner's durable prefix. It ends every packet, and so also answers a ping.
    Durable(BatchNo),
    Map(Box<ClusterMap>),
    /// To a ping. Updates flow without one, and so do not show that the owner can hear.
    Pong,
    /// To the inquiry with this serial.
    List(u64, Result<ListResponse, Refusal>),
}

/// Something durable has happened to a stream that the relay follows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Update {
    Written {
        stream: StreamId,
        span: Span,
        closed: bool,
    },
    /// The stream was deleted or has moved. No more updates follow; a read will tell which.
    Ended,
}
