//! The messages between a relay and an owner.

use std::num::NonZeroU64;
use std::time::Duration;

use freshet_admission::{RequestArrival, RequestOrder, Tenant};
use freshet_core::cluster::{ClusterMap, Moment};
use freshet_core::feed::FeedKind;
use freshet_core::listing::{ListPage, NameRange};
use freshet_core::stream::fork::ForkStep;
use freshet_core::stream::{
    Annotations, Answer, LateRule, Meta, Op, Outcome, Read, Refusal, Stamp, Start, Terms, Use,
};
use freshet_core::view::{StreamDetails, View};
use freshet_core::{
    BatchNo, HashRange, LogPosition, LogicalTime, NameHash, NodeEpoch, SaltRange, Salted, Salts,
    Span, StreamEpoch, StreamId, StreamName, StreamTag, Timestamp,
};
use freshet_host::Instant;
use serde::{Deserialize, Serialize};

pub use super::cut_schedule::CutForecast;
pub use super::deadline::OwnerTime;
pub use super::feed_cursor::{FeedPoll, FeedResponse};
use crate::admission::TrafficClass;
pub use crate::waits::CallWaits;
use crate::watched_stems::StemUpdate;

/// A message from a relay to an owner. The relay keeps its calls, so it sends a reference as `C`.
#[derive(Debug, Serialize, Deserialize)]
pub enum PeerRequest<C = Call> {
    Call(C),
    Ping,
    /// Asks for the cluster map, if it is newer than this. Sent when the database is silent.
    Map(LogPosition),
    List(ListRequest),
    Feed(FeedPoll),
    /// Stands for the call with this name and serial, for which the owner had no room. The owner refuses it.
    Withdrawn(StreamName, u64),
    /// A call that changes its stream, and the deadline from which it must not be decided.
    Change(C, OwnerTime),
    /// A [`Self::KeptAway`] with no time left, which no node sends. It keeps the later variants in their places.
    CutOff(NodeEpoch),
    /// Comes just before the last bytes of a call that was sent in slices. That call must not be decided from
    /// this time on.
    Lease(OwnerTime),
    /// Some clients have been kept from the owner whom this names, and will be back after this time. Any other node
    /// passes the report on to that owner.
    KeptAway(NodeEpoch, Duration),
    /// The sender, which has this epoch and can write no heartbeat, can use this link.
    Reaches(NodeEpoch),
    /// A [`Self::List`] for a view.
    View(ListRequest, View),
    /// A [`Self::Feed`] of any kind but the default.
    FeedOfKind(FeedPoll, FeedKind),
    /// Changes the stems under which this link's feeds of hints report.
    Stems(StemUpdate),
    /// A [`Self::Call`] or a [`Self::Change`], with its [arrival](Call::arrival). It needs a link of version 4.
    Dated(C, Option<OwnerTime>, SentArrival),
}

/// A [`CallArrival`], by the owner's clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SentArrival {
    pub earliest: OwnerTime,
    /// How many milliseconds after that the request was [received](RequestArrival::received).
    pub received_after: i32,
    pub order: RequestOrder,
    pub reached: LogicalTime,
    pub batch_from: Option<NonZeroU64>,
}

impl PeerRequest {
    pub fn is_call(&self) -> bool {
        matches!(self, Self::Call(_) | Self::Change(..) | Self::Dated(..))
    }

    /// The call, and its deadline if it is a change. The owner's clock showed `now` when its uptime was `uptime`.
    pub fn into_call(self, now: Instant, uptime: OwnerTime) -> Option<(Call, Option<OwnerTime>)> {
        match self {
            Self::Call(call) => Some((call, None)),
            Self::Change(call, deadline) => Some((call, Some(deadline))),
            Self::Dated(
                mut call,
                deadline,
                SentArrival { earliest, received_after, order, reached, batch_from },
            ) => {
                let [earliest, received] = [earliest, earliest.shifted(received_after)]
                    .map(|at| Instant(now.0.saturating_sub(uptime.since(at))));
                call.arrival = Some(CallArrival {
                    request: RequestArrival { earliest, received, order },
                    reached,
                    batch_from,
                });
                Some((call, deadline))
            }
            _ => None,
        }
    }
}

/// What comes before a packet's whole messages: its signals, and its slice with the number of bytes that follow
/// that in its bulk message.
pub type PacketHeader<S> = (Vec<FlowSignal>, Option<(S, usize)>);

/// What the two ends of a link tell each other for flow control.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum FlowSignal {
    /// The size of the largest message that may be sent to this end without asking.
    Window(usize),
    /// Asks for room for the next bulk message, which has this size.
    AskForRoom(usize),
    RoomGranted,
    /// Only an owner says this.
    RoomDenied,
    /// Shows the owner that the link carries the relay's bytes, while the relay waits for a pong.
    KeepAlive,
    /// The owner has been receiving for a tick without a break, so the relay's pings may be waiting behind calls.
    Receiving,
}

/// Asks an owner for its part of a page of a listing.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListRequest {
    pub serial: u64,
    pub tenant: Tenant,
    /// The name hashes to cover, in order. An owner that does not serve them all refuses the request.
    pub hashes: Vec<HashRange>,
    pub names: NameRange,
    /// The most streams in the whole page, of which this owner's are only a part.
    pub limit: usize,
    /// Whether to list also the streams that are deleted, but stored for their forks or kept.
    pub with_soft_deleted: bool,
}

impl ListRequest {
    /// Roughly the memory that a page needs while it is put together.
    pub const BYTES: usize = 1024 * Self::BYTES_PER_STREAM;
    pub const BYTES_PER_STREAM: usize = 512;
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ListResponse {
    pub page: ListPage,
    /// The streams in the page that seem to have expired, or whose oldest records do.
    pub expired: Vec<StreamName>,
    pub waits: CallWaits,
    /// It is sent beside the rest, in a [`PeerResponse::View`].
    #[serde(skip)]
    pub view: Option<ViewDetails>,
}

/// What an owner's part of a view has beyond its part of the listing.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ViewDetails {
    /// One for each stream in the page, in its order.
    pub streams: Vec<StreamDetails>,
    /// For an ordered view, how many streams have the prefix. The count stops once there are too many.
    pub count: usize,
}

/// One operation on one stream, which a relay asks of the stream's owner.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    /// The call's ID. It is unique in the cluster's life, so a stream that the call creates gets it too.
    pub id: StreamId,
    pub name: StreamName,
    /// The epoch of the stream's shard, according to the relay's map. An owner that has yet to reach
    /// that epoch makes the call wait, and one that is past it turns the call away.
    pub epoch: StreamEpoch,
    /// When the call was first sent, if that attempt may have taken effect.
    pub first_sent: Option<LogicalTime>,
    pub terms: Terms,
    pub class: TrafficClass,
    pub kind: CallKind,
    /// For a client's change: what the [rule for late changes](LateRule) goes by. It is sent beside the rest, in a
    /// [`PeerRequest::Dated`].
    #[serde(skip)]
    pub arrival: Option<CallArrival>,
}

/// When a call's request arrived at its relay.
#[derive(Clone, Copy, Debug)]
pub struct CallArrival {
    /// Its time is by the clock of the node that has this value.
    pub request: RequestArrival,
    /// A logical time that the stream's shard had reached by then. Unlike a clock's time, it holds for any later owner.
    pub reached: LogicalTime,
    /// For an item of a batch call: the serial of the first item that was submitted with it.
    pub batch_from: Option<NonZeroU64>,
}

impl CallArrival {
    /// Whether an earlier item of the `call`'s batch has created the stream with this ID. A stream has the ID of the call
    /// that has created it, so a new owner can tell that too.
    pub fn has_created(&self, stream: StreamId, call: StreamId) -> bool {
        let is_own = |from: NonZeroU64| (from.get()..call.serial).contains(&stream.serial);
        stream.node == call.node && self.batch_from.is_some_and(is_own)
    }
}

impl Call {
    /// Whether the call may need all of its time to cross a slow link. A lease that began with its sending
    /// would then be over before it had arrived.
    pub fn is_large(&self) -> bool {
        self.kind.record_bytes() > 1 << 20
    }

    /// Whether the call keeps its place among its stream's calls. Every change does, and a read does if its
    /// class says so.
    pub fn is_ordered(&self) -> bool {
        self.kind.is_change() || self.class.is_ordered
    }

    /// A call that no client has made. It has no ID of its own, so it must create nothing.
    pub fn internal(name: StreamName, epoch: StreamEpoch, kind: CallKind) -> Self {
        let class = TrafficClass::default();
        Self {
            id: StreamId::default(),
            name,
            epoch,
            first_sent: None,
            terms: Terms::default(),
            class,
            kind,
            arrival: None,
        }
    }

    pub fn late_rule(&self) -> LateRule {
        match &self.kind {
            CallKind::Do(op) => LateRule::of_op(op, &self.terms),
            CallKind::Fork(step) => LateRule::of_step(step),
            CallKind::Subscribe(..) | CallKind::Unsubscribe => LateRule::Exempt,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CallKind {
    Do(Op),
    /// Reads, and subscribes this link to the stream's later updates. A read that looks for the first record
    /// after a [`Moment`] is refused if the owner's timestamps cannot be compared with that.
    Subscribe(Read, Option<Moment>),
    /// Ends this link's subscription. It gets no answer.
    Unsubscribe,
    Fork(Box<ForkStep>),
}

impl From<ForkStep> for CallKind {
    fn from(step: ForkStep) -> Self {
        Self::Fork(Box::new(step))
    }
}

impl CallKind {
    /// How the call uses its stream.
    pub fn stream_use(&self) -> Use {
        match self {
            Self::Subscribe(..) => Use::Tail,
            Self::Do(Op::Inspect | Op::LookUp | Op::LookUpName | Op::LookUpToReplace)
            | Self::Do(Op::Read(Read { from: Start::PeekAt(_), .. }))
            | Self::Fork(_)
            | Self::Unsubscribe => Use::None,
            Self::Do(_) => Use::Once,
        }
    }

    pub fn is_change(&self) -> bool {
        match self {
            Self::Do(op) => op.is_change(),
            Self::Fork(step) => step.is_change(),
            Self::Subscribe(..) | Self::Unsubscribe => false,
        }
    }

    /// Whether the call's answer comes no sooner if the call reaches the owner long before the next
    /// WAL batch is cut.
    pub fn can_wait_for_cut(&self) -> bool {
        matches!(self, Self::Do(Op::Append(_) | Op::Create(_) | Op::Import(_)) | Self::Unsubscribe)
    }

    /// Whether the call is idempotent: making it twice has the effect and the answer of making it once.
    pub fn is_repeatable(&self) -> bool {
        !matches!(self, Self::Do(op) if !op.is_repeatable())
    }

    pub fn stamp(&self) -> Option<&Stamp> {
        if let Self::Do(Op::Append(append) | Op::Import(append)) = self {
            append.stamp.as_ref()
        } else {
            None
        }
    }

    /// Roughly the memory that a call takes while it waits, with the request that it came in.
    pub fn bytes(&self) -> usize {
        1024 + self.record_bytes()
    }

    /// The size of the records in the call.
    pub fn record_bytes(&self) -> usize {
        match self {
            Self::Do(op) => op.bytes(),
            Self::Fork(step) => step.bytes(),
            Self::Subscribe(..) | Self::Unsubscribe => 0,
        }
    }
}

/// Identifies a call in its relay's call table.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CallKey {
    pub hash: NameHash,
    pub serial: u64,
}

/// The contents of a [`PeerResponse::Answer`].
pub type CallAnswer = (CallKey, Outcome, StreamTag, CallWaits);

/// A message from an owner to a relay.
#[derive(Debug, Serialize, Deserialize)]
pub enum PeerResponse {
    /// A call's outcome, the tag of the stream whose numbers are in it, and the call's waits at the owner.
    Answer(CallKey, Outcome, StreamTag, CallWaits),
    /// The call has had no effect, because the shard's epoch that it named is over or ending.
    NotOwner(CallKey),
    Update(StreamName, Update),
    /// The state of the owner's WAL. It ends every packet.
    Wal {
        /// The durable prefix.
        durable: BatchNo,
        /// When the next batches will be cut, if the owner is busy enough to cut each on time.
        cuts: Option<CutForecast>,
        /// When the packet was written.
        stamp: OwnerTime,
    },
    Map(Box<ClusterMap>),
    /// The answer to a ping. Unlike an update, it shows that the owner can still hear the relay.
    Pong,
    /// The answer to the list request with this serial.
    List(u64, Result<ListResponse, Refusal>),
    /// The answer to the feed's poll with this serial.
    Feed(u64, Result<FeedResponse, Refusal>),
    /// The owner is reading the link, but has waited in vain for this many ticks. It is in every packet
    /// for as long as that lasts.
    Unheard(u32),
    /// An [`Answer`](Self::Answer), and the salts that its outcome's bytes leave out.
    SaltedAnswer(CallKey, Outcome, StreamTag, CallWaits, Salts),
    /// A [`Feed`](Self::Feed), the salts of each of its changes with its [turn of life](freshet_core::feed::StreamChange::turn_of_life), and its
    /// [durable prefix](FeedResponse::durable).
    SaltedFeed(u64, FeedResponse, Vec<(Salts, Option<Timestamp>)>, BatchNo),
    /// A [`List`](Self::List) for a view, and its [details](ListResponse::view).
    View(u64, ListResponse, ViewDetails),
    /// A [`SaltedAnswer`](Self::SaltedAnswer) to an inspection, and the annotations that it has found.
    AnnotatedAnswer(CallKey, Outcome, StreamTag, CallWaits, Salts, Box<Annotations>),
    /// A [`SaltedFeed`](Self::SaltedFeed), and the metadata of each of its changes.
    FeedWithMeta(u64, FeedResponse, Vec<(Salts, Option<Timestamp>)>, BatchNo, Vec<Option<Meta>>),
    /// An [`AnnotatedAnswer`](Self::AnnotatedAnswer), and when the stream's deletion was last undone. Only a cluster of
    /// version 4 has any.
    UndeletedAnswer(CallKey, Outcome, StreamTag, CallWaits, Salts, Box<Annotations>, Timestamp),
}

impl PeerResponse {
    pub fn answer((key, outcome, tag, waits): CallAnswer) -> Self {
        let annotations = outcome.as_ref().ok().and_then(Answer::annotations);
        let undeleted =
            if let Ok(Answer::Found(info)) = &outcome { info.undeleted() } else { None };
        if let Some(annotations) = annotations.filter(|it| !it.is_empty() || undeleted.is_some()) {
            let annotations = Box::new(annotations.clone());
            let salts = outcome.salts().cloned().unwrap_or_default();
            return match undeleted {
                Some(at) => Self::UndeletedAnswer(key, outcome, tag, waits, salts, annotations, at),
                None => Self::AnnotatedAnswer(key, outcome, tag, waits, salts, annotations),
            };
        }
        match outcome.salts().filter(|salts| !salts.is_empty()).cloned() {
            Some(salts) => Self::SaltedAnswer(key, outcome, tag, waits, salts),
            None => Self::Answer(key, outcome, tag, waits),
        }
    }

    pub fn feed(serial: u64, result: Result<FeedResponse, Refusal>) -> Self {
        let Ok(response) = result else { return Self::Feed(serial, result) };
        let FeedResponse { ref changes, durable, .. } = response;
        let salts = || changes.iter().map(|it| (it.salts.clone(), it.turn_of_life())).collect();
        if changes.iter().any(|change| change.meta.is_some()) {
            let (salts, metas) = (salts(), changes.iter().map(|it| it.meta.clone()).collect());
            Self::FeedWithMeta(serial, response, salts, durable, metas)
        } else if durable > BatchNo(0)
            || changes.iter().any(|it| !it.salts.is_empty() || it.turn_of_life().is_some())
        {
            let salts = salts();
            Self::SaltedFeed(serial, response, salts, durable)
        } else {
            Self::Feed(serial, Ok(response))
        }
    }

    pub fn list(serial: u64, mut response: ListResponse) -> Self {
        match response.view.take() {
            Some(details) => Self::View(serial, response, details),
            None => Self::List(serial, Ok(response)),
        }
    }

    /// The response with its salts and details back in their places.
    pub fn unpacked(self) -> Self {
        match self {
            Self::SaltedAnswer(key, mut outcome, tag, waits, salts) => {
                outcome.restore_salts(salts);
                Self::Answer(key, outcome, tag, waits)
            }
            Self::AnnotatedAnswer(key, mut outcome, tag, waits, salts, annotations) => {
                if let Some(own) = outcome.as_mut().ok().and_then(Answer::annotations_mut) {
                    *own = *annotations;
                }
                Self::SaltedAnswer(key, outcome, tag, waits, salts).unpacked()
            }
            Self::UndeletedAnswer(key, mut outcome, tag, waits, salts, annotations, at) => {
                if let Ok(Answer::Found(info)) = &mut outcome {
                    info.activity.iter_mut().for_each(|activity| activity.undeleted = Some(at));
                }
                Self::AnnotatedAnswer(key, outcome, tag, waits, salts, annotations).unpacked()
            }
            Self::SaltedFeed(serial, mut response, salts, durable) => {
                response.durable = durable;
                for (change, (salts, turn_of_life)) in response.changes.iter_mut().zip(salts) {
                    change.salts = salts;
                    change.set_turn_of_life(turn_of_life);
                }
                Self::Feed(serial, Ok(response))
            }
            Self::FeedWithMeta(serial, mut response, salts, durable, metas) => {
                response.changes.iter_mut().zip(metas).for_each(|(it, meta)| it.meta = meta);
                Self::SaltedFeed(serial, response, salts, durable).unpacked()
            }
            Self::View(serial, response, details) => {
                Self::List(serial, Ok(ListResponse { view: Some(details), ..response }))
            }
            response => response,
        }
    }

    /// Whether the relay may send the call again that this is the response to.
    pub fn turns_call_away(&self) -> bool {
        matches!(self, Self::NotOwner(_) | Self::Answer(_, Err(Refusal::Overloaded(_)), ..))
    }

    /// The stream, if this is an update.
    pub fn updated_stream(&self) -> Option<&StreamName> {
        if let Self::Update(name, _) = self { Some(name) } else { None }
    }
}

/// Something durable has happened to a stream that the relay subscribes to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Update {
    Written {
        stream: StreamId,
        span: Span,
        closed: bool,
    },
    /// The stream was deleted or has moved, or the link had no room for its records. No more updates
    /// follow until the relay subscribes again, with a read that will tell which.
    Ended,
    /// Like [`Written`](Self::Written), with the salts of the offsets that the write has created.
    WrittenWithSalts {
        stream: StreamId,
        span: Span,
        closed: bool,
        salts: Salts,
    },
}

impl Update {
    pub fn written(stream: StreamId, span: Span, closed: bool, range: Option<SaltRange>) -> Self {
        match range {
            Some(_) => {
                Self::WrittenWithSalts { stream, span, closed, salts: Salts::from_iter(range) }
            }
            None => Self::Written { stream, span, closed },
        }
    }

    pub fn span(&self) -> Option<&Span> {
        match self {
            Self::Written { span, .. } | Self::WrittenWithSalts { span, .. } => Some(span),
            Self::Ended => None,
        }
    }

    /// Roughly the memory that the update takes.
    pub fn bytes(&self) -> usize {
        128 + self.span().map_or(0, Span::bytes)
    }
}
