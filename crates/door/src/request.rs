//! The state of one request at its door.

use std::sync::Arc;
use std::task::Waker;

use bytes::Bytes;
use freshet_admission::{Admission, ClientPool, MemoryPermit, Priority, Tenant};
use futures::future::BoxFuture;
use futures::stream::BoxStream;

use crate::framing::{self, Head};
use crate::mailbox::BodySender;
use crate::{Arrival, EvictableMemory, HandlerResponse, priority};

pub(crate) struct DoorRequest {
    pub generation: u32,
    pub connection: u32,
    pub stream: framing::WireId,
    pub tenant: Tenant,
    pub arrival: Arrival,
    pub stage: Stage,
    pub upload: UploadState,
    /// `None` if nothing of the response waits for the client.
    pub unsent: Option<Box<Unsent>>,
    /// Whether its sender is to hear when nothing waits any more.
    pub wants_room: bool,
    /// Whether it is in its connection's list of blocked responses.
    pub is_listed: bool,
    /// Whether its response is produced over time.
    pub is_live: bool,
}

pub(crate) enum Stage {
    Application,
    /// The handler is taken out while it is polled.
    Handler(Option<Box<Handler>>),
    /// The response is complete, and some of it waits for the client.
    Sending,
    /// The request keeps its index until the application has heard of its end.
    Gone,
}

impl DoorRequest {
    pub fn is_open(&self) -> bool {
        matches!(self.stage, Stage::Application | Stage::Handler(_))
    }

    /// Whether the next move is the node's.
    pub fn awaits_response(&self) -> bool {
        self.is_open() && self.unsent.is_none()
    }
}

pub(crate) struct Handler {
    pub work: HandlerWork,
    pub waker: Waker,
}

pub(crate) enum HandlerWork {
    Responding(BoxFuture<'static, HandlerResponse>),
    Streaming(BoxStream<'static, Bytes>),
}

pub(crate) struct UploadState {
    pub stage: UploadStage,
    pub is_whole: bool,
    /// Whether the client sends nothing until it has got `100 Continue`.
    pub is_withheld: bool,
    /// Where an ordinary handler waits for the body.
    pub sender: Option<BodySender>,
    /// `None` until there are bytes or memory to keep.
    pub partial: Option<Box<PartialBody>>,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum UploadStage {
    Unasked,
    /// It was dropped for lack of memory before it was asked for.
    Dropped,
    Asked {
        limit_bytes: usize,
    },
    Over,
}

#[derive(Default)]
pub(crate) struct PartialBody {
    pub bytes: Vec<u8>,
    pub memory: Option<Arc<EvictableMemory>>,
    /// How much of the body the client has been allowed to send, for which there is memory.
    pub reserved_bytes: usize,
    pub wait: Option<(UploadNeed, BoxFuture<'static, Option<MemoryPermit>>)>,
    /// Whether its connection is not read for its sake.
    pub is_pausing: bool,
}

/// What an upload needs memory for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum UploadNeed {
    Arriving,
    Whole,
}

impl UploadNeed {
    pub fn pool(self, admission: &Admission, bytes: usize) -> (&ClientPool, Priority) {
        match self {
            Self::Arriving => (&admission.uploads, priority::of_body(bytes)),
            Self::Whole => (&admission.requests, priority::MORE_REQUESTS),
        }
    }
}

impl UploadState {
    pub fn new(head: &Head) -> Self {
        let (stage, is_withheld) = (UploadStage::Unasked, head.expects_continue());
        Self { stage, is_whole: false, is_withheld, sender: None, partial: None }
    }

    pub fn held_bytes(&self) -> usize {
        self.partial.as_ref().map_or(0, |it| it.bytes.len())
    }
}

/// The part of a response that waits for its client.
pub(crate) struct Unsent {
    /// All of the pieces that have waited since none did, since a piece is freed only as a whole.
    pub memory: Arc<EvictableMemory>,
    /// How much was left at the last measurement.
    pub queued_bytes: usize,
}
