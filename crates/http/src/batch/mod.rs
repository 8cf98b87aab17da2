//! The batch calls: many streams in one request, in JSON or in the Rust client's binary encoding.

mod encoding;
mod execute;
mod feed;
mod feed_keys;
mod feed_retries;
pub mod json;
mod tail;
mod tailer;
mod watch;

use std::sync::Arc;

use freshet_admission::cost;
use freshet_core::StreamName;
use freshet_core::batch::{self, Follow, Item, Routes};
use freshet_core::cluster::Moment;
use freshet_core::feed::{GroupName, ParkingRequest};
use freshet_core::stream::{Op, Refusal};
use freshet_core::view::ViewQuery;
use freshet_door::framing::{Head, Name};
use freshet_node::{Node, RefusedStreams, Timeline};
use futures::StreamExt;
use http::{Method, StatusCode};
use tokio_util::task::AbortOnDropHandle;

use self::encoding::{BatchEncoding, RESULT_BYTES};
use self::execute::{collect, submit, withhold_records};
use self::feed::FeedExtras;
use self::tail::TailBeginning;
use crate::auth::{Access, Right};
use crate::cluster_id;
use crate::compression::ContentCoding;
use crate::error::ApiError;
use crate::handler::{ReceivedBody, RequestContext, SMALL_BODY_BYTES, Upload};
use crate::notation;
use crate::records;
use crate::response::{ResponseBody, ResponseBuilder};

/// The largest request about a feed. It holds a position that has a stream's name in each of its parts.
const MAX_FEED_REQUEST_BYTES: usize = 1 << 20;

/// A request to one of the batch routes, without its body.
pub enum BatchCall {
    /// `POST /v1/batch`: many operations on many streams.
    Batch { encoding: BatchEncoding, coding: ContentCoding, has_key_header: bool },
    /// `POST /v1/tail`: a live read of many streams, with its `Freshet-As-Of`.
    Tail(BatchEncoding, Option<Moment>),
    /// `POST /v1/watch`: live views, and tails beside them. It is always in JSON.
    LiveViews(Option<Moment>),
    /// `POST /v1/feed`: the changes to every stream under a prefix.
    Feed(BatchEncoding, FeedExtras),
    /// `POST /v1/feed/commit`: the commit of a worker that shares a feed. The answer is always JSON.
    FeedCommit(BatchEncoding),
    /// `POST /v1/feed/status`: the lag of the workers that share a feed. The answer is always JSON.
    GroupStatus(BatchEncoding),
    /// `POST /v1/feed/parked`: the changes that those workers have set aside. The answer is always JSON.
    Parking(BatchEncoding),
    /// `GET /v1/map`: the owners of the shards, for a client that goes straight to them.
    Map,
}

impl BatchCall {
    /// Parses a request. Returns `None` if its path is not that of a batch call.
    pub fn parse(head: &Head) -> Option<Result<Self, ApiError>> {
        Some(match (head.path(), head.method()) {
            ("/v1/batch", &Method::POST) => BatchEncoding::of(head).map(|encoding| Self::Batch {
                encoding,
                coding: ContentCoding::accepted(head),
                has_key_header: head.contains(Name::IdempotencyKey),
            }),
            ("/v1/tail", &Method::POST) => Self::parse_tail(head),
            ("/v1/watch", &Method::POST) => Self::parse_watch(head),
            ("/v1/feed", &Method::POST) => Self::parse_feed(head),
            ("/v1/feed/commit", &Method::POST) => BatchEncoding::of(head).map(Self::FeedCommit),
            ("/v1/feed/status", &Method::POST) => BatchEncoding::of(head).map(Self::GroupStatus),
            ("/v1/feed/parked", &Method::POST) => BatchEncoding::of(head).map(Self::Parking),
            ("/v1/feed/parked", _) => Err(ApiError::MethodNotAllowed { allowed: "POST" }),
            ("/v1/map", &Method::GET) => Ok(Self::Map),
            (
                "/v1/batch" | "/v1/tail" | "/v1/watch" | "/v1/feed" | "/v1/feed/commit"
                | "/v1/feed/status",
                _,
            ) => Err(ApiError::MethodNotAllowed { allowed: "POST" }),
            ("/v1/map", _) => Err(ApiError::MethodNotAllowed { allowed: "GET" }),
            _ => return None,
        })
    }

    fn parse_feed(head: &Head) -> Result<Self, ApiError> {
        let is_set = |name: &str| {
            let mut parameters = head.query().unwrap_or_default().split('&');
            match parameters.find_map(|it| it.strip_prefix(name)?.strip_prefix('=')) {
                None | Some("false") => Ok(false),
                Some("true") => Ok(true),
                Some(_) => Err(ApiError::bad_request(format_args!("give {name} as true or false"))),
            }
        };
        let extras = FeedExtras {
            with_keys: is_set("keys")?,
            with_meta: is_set("meta")?,
            leaves_round: is_set("leave_round")?,
        };
        Ok(Self::Feed(BatchEncoding::of(head)?, extras))
    }

    fn parse_tail(head: &Head) -> Result<Self, ApiError> {
        Ok(Self::Tail(BatchEncoding::of(head)?, as_of(head)?))
    }

    fn parse_watch(head: &Head) -> Result<Self, ApiError> {
        match BatchEncoding::of(head)? {
            BatchEncoding::Json => Ok(Self::LiveViews(as_of(head)?)),
            BatchEncoding::Binary { .. } => Err(BatchEncoding::not_json()),
        }
    }

    /// Whether the call can renew TTLs.
    pub fn uses_streams(&self) -> bool {
        matches!(self, Self::Batch { .. } | Self::Tail(..) | Self::LiveViews(_))
    }

    /// If the call is refused once its body has been read, `used` gets its streams.
    pub async fn respond(
        self,
        upload: Upload,
        access: &Access,
        node: &Node,
        context: &Arc<RequestContext>,
        used: &mut RefusedStreams,
    ) -> Result<ResponseBuilder, ApiError> {
        let limit = match self {
            Self::Feed(..) | Self::FeedCommit(_) | Self::GroupStatus(_) | Self::Parking(_) => {
                MAX_FEED_REQUEST_BYTES
            }
            _ => batch::MAX_REQUEST_BYTES,
        };
        let body = upload.receive(limit, context).await?;
        let access = access.clone();
        let node = node.clone();
        let context = context.clone();
        // A batch is enough work for a task of its own, so that one connection can use many cores.
        let respond = Timeline::record(async move {
            let mut names = None;
            let response = self.respond_to(body, &access, &node, &context, &mut names).await;
            (response, names, Timeline::take())
        });
        let (response, names, timeline) =
            AbortOnDropHandle::new(tokio::spawn(respond)).await.or(Err(Refusal::Unknown))?;
        timeline.resume();
        if let Some(names) = names {
            *used = RefusedStreams::Many(names);
        }
        response
    }

    /// The streams whose TTLs the call would have renewed, had a limit not refused it.
    pub async fn used_streams(
        self,
        upload: Upload,
        access: &Access,
        context: &RequestContext,
    ) -> RefusedStreams {
        let Some(body) = upload.receive_refused(context).await else {
            return RefusedStreams::Unknown;
        };
        context.acquire_cpu(cost::REQUEST + cost::of_storing(body.len())).await;
        let names = match self {
            Self::Batch { encoding, .. } => {
                let (mut items, _) = encoding.items(&body.bytes).unwrap_or_default();
                items.retain(|item| access.may_perform(&item.name, &item.op).is_ok());
                Vec::from_iter(used_by(&items))
            }
            Self::Tail(..) | Self::LiveViews(_) => {
                let follows = self.live_parts(&body.bytes).unwrap_or_default().1.into_iter();
                follows.map(|it| it.name).filter(|it| access.may(Right::Read, it).is_ok()).collect()
            }
            Self::Feed(..)
            | Self::FeedCommit(_)
            | Self::GroupStatus(_)
            | Self::Parking(_)
            | Self::Map => Vec::new(),
        };
        context.acquire_cpu(cost::BATCH_ITEM * names.len() as u32).await;
        RefusedStreams::Many(names)
    }

    /// The views and the tails of a live call.
    fn live_parts(&self, body: &[u8]) -> Result<(Vec<ViewQuery>, Vec<Follow>), ApiError> {
        match self {
            Self::Tail(encoding, _) => Ok((Vec::new(), encoding.follows(body)?)),
            _ => json::watched(body),
        }
    }

    /// Decodes the body, checks every item, and carries out the call. `memory` accounts for the
    /// body, and then for the items that are decoded from it. A refusal for a limit or for memory sets `refused`.
    async fn respond_to(
        self,
        ReceivedBody { bytes: body, mut memory }: ReceivedBody,
        access: &Access,
        node: &Node,
        context: &Arc<RequestContext>,
        refused: &mut Option<Vec<StreamName>>,
    ) -> Result<ResponseBuilder, ApiError> {
        access.check_current().await?;
        let response = |media_type| {
            let response =
                ResponseBuilder::new(StatusCode::OK).static_header(Name::CacheControl, "no-store");
            response.static_header(Name::ContentType, media_type)
        };
        Ok(match self {
            Self::Batch { encoding, coding, has_key_header } => {
                // A call waits for its turn before it is decoded, and so takes a third of the memory meanwhile.
                let mut work = context.begin_long_work(cost::of_batch(body.len()))?;
                work.acquire_cpu(cost::of_reading(body.len())).await;
                let (mut items, terms) = encoding.items(&body)?;
                if let Some(memory) = &mut memory {
                    memory.resize(body.len() + size_of_val(&items[..]) + size_of_val(&terms[..]));
                }
                drop(body);
                check_each(&items, |item| access.may_perform(&item.name, &item.op))?;
                if has_key_header {
                    check_each(&items, check_is_stored_once)?;
                }
                for (index, (item, terms)) in items.iter().zip(&terms).enumerate() {
                    if let Some(annotate) = &terms.annotate {
                        access
                            .may_annotate(&item.name, annotate)
                            .map_err(|it| it.at_item(index))?;
                    }
                    if terms.saved_head().is_some_and(|saved| saved.annotations.snapshot.is_some())
                    {
                        access.may(Right::Trim, &item.name)?;
                    }
                    if terms.saved_head().is_some_and(|saved| !saved.fences.is_empty()) {
                        access.may_fence_saved_producers(&item.name)?;
                    }
                }
                check_each(&items, |item| {
                    records::check_sizes(&item.op, node.config().max_record_bytes)
                })?;
                for (index, Item { name, op }) in items.iter_mut().enumerate() {
                    let annotate = terms.get(index).and_then(|it| it.annotate.as_deref());
                    access.confine_producer(name, op, annotate);
                }
                let has_reads = items.iter().any(|item| matches!(item.op, Op::Read(_)));
                let count = items.len();
                let paying = context.pay_for_items(count, has_reads, &mut memory);
                let mut note = || *refused = Some(used_by(&items).collect());
                access.while_valid(paying).await.inspect_err(|_| note())?;
                let _for_results =
                    context.reserve_response(count * RESULT_BYTES).await.inspect_err(|_| note())?;
                let calls = submit(items, terms, work, access, node, context).await?;
                drop(memory);
                let (mut outcomes, _for_records) = collect(calls, encoding, context).await;
                if has_reads && access.check_current().await.is_err() {
                    withhold_records(&mut outcomes);
                }
                // The token ended before the last items were submitted.
                outcomes.resize(count, Err(Refusal::Unavailable));
                let refusal = freshet_metrics::count_batch(&outcomes);
                let results = encoding.results(&outcomes).into();
                drop(outcomes);
                let response = response(encoding.media_type(json::MEDIA_TYPE)).refused_for(refusal);
                coding.fill(response, results, node.host()).await
            }
            Self::Tail(_, as_of) | Self::LiveViews(as_of) => {
                let encoding = if let Self::Tail(it, _) = self { it } else { BatchEncoding::Json };
                let (views, follows) = self.live_parts(&body)?;
                check_each(&views, |it| match it.view().with_last {
                    true => access.may_read_records_under(it.prefix()),
                    false => access.may_list(it.prefix()),
                })?;
                check_each(&follows, |follow| access.may(Right::Read, &follow.name))?;
                let count = views.len() + follows.len();
                let paying = context.pay_for_items(count, false, &mut memory);
                let mut note =
                    || *refused = Some(follows.iter().map(|it| it.name.clone()).collect());
                access.while_valid(paying).await.inspect_err(|_| note())?;
                context.reserve_tails(count).await.inspect_err(|_| note())?;
                context.acquire_cpu(cost::BATCH_ITEM * count as u32).await;
                let now = TailBeginning::Now(node.moment());
                let beginning = as_of.map_or(now, TailBeginning::Earlier);
                let has_views = !views.is_empty();
                let mut response = response(encoding.media_type(json::LINES_MEDIA_TYPE));
                if has_views && follows.is_empty() {
                    response = response.kept_alive_by(node);
                }
                let tails = |it| tail::frames(it, has_views, beginning, encoding, node, context);
                let frames = if has_views {
                    let open = |view| node.streams(context.requester()).live_view(view);
                    let views = views.into_iter().map(open).collect();
                    let tails = (!follows.is_empty()).then(|| tails(follows));
                    watch::frames(views, tails, node, context)
                } else {
                    tails(follows)
                };
                let frames = frames.take_until(access.invalidated()).boxed();
                // The tail's end may close its connection, and only the head can announce that.
                if !context.is_multiplexed() {
                    response = response.static_header(Name::Connection, "close");
                }
                response
                    .text(Name::FreshetAsOf, notation::write_moment(beginning.moment()))
                    .content(ResponseBody::Streaming(frames))
            }
            Self::Feed(encoding, extras) => {
                let frames =
                    feed::frames(encoding.feed(&body)?, encoding, extras, access, node, context);
                response(encoding.media_type(json::LINES_MEDIA_TYPE))
                    .text(Name::FreshetEra, node.era().0.to_string())
                    .content(ResponseBody::Streaming(frames.await?))
            }
            Self::FeedCommit(encoding) => {
                let request = encoding.commit(&body)?;
                feed::check_prefix(&request.prefix, access)?;
                access.may(Right::Read, &request.group)?;
                access.may(Right::Write, &request.group)?;
                context.acquire_cpu(cost::LISTING).await;
                access.check_unexpired()?;
                let assignment = node.streams(context.requester()).commit_feed(&request).await?;
                let assignment = serde_json::to_vec(&assignment).expect("it is plain data");
                response(json::MEDIA_TYPE).body(assignment)
            }
            Self::GroupStatus(encoding) => {
                let name: GroupName = encoding.about_group(&body)?;
                feed::check_prefix(&name.prefix, access)?;
                access.may(Right::Read, &name.group)?;
                context.acquire_cpu(cost::LISTING).await;
                let status = node.streams(context.requester()).group_status(&name).await?;
                access.check_unexpired()?;
                let status = serde_json::to_vec(&status).expect("it is plain data");
                context.room_for(status.len())?;
                response(json::MEDIA_TYPE).body(status)
            }
            Self::Parking(encoding) => {
                let request: ParkingRequest = encoding.about_group(&body)?;
                feed::check_prefix(&request.prefix, access)?;
                access.may(Right::Read, &request.group)?;
                if request.is_change() {
                    access.may(Right::Write, &request.group)?;
                    context.reserve_answer(SMALL_BODY_BYTES).await?;
                }
                context.acquire_cpu(cost::LISTING).await;
                access.check_unexpired()?;
                let parked = node.streams(context.requester()).parking(request).await?;
                access.check_unexpired()?;
                let parked = serde_json::to_vec(&parked).expect("it is plain data");
                context.room_for(parked.len())?;
                response(json::MEDIA_TYPE).body(parked)
            }
            Self::Map => {
                access.may_see_map()?;
                let cluster = cluster_id::of(node);
                let routes = serde_json::to_vec(&Routes::new(cluster, &node.map(), node.seed()));
                response(json::MEDIA_TYPE).body(routes.expect("routes are plain data"))
            }
        })
    }
}

fn as_of(head: &Head) -> Result<Option<Moment>, ApiError> {
    head.get(Name::FreshetAsOf).map(|it| notation::moment("Freshet-As-Of", it)).transpose()
}

/// The streams whose TTLs these items renew.
fn used_by(items: &[Item]) -> impl Iterator<Item = StreamName> {
    let uses = items.iter().filter(|item| item.op.is_change() || matches!(item.op, Op::Read(_)));
    uses.map(|item| item.name.clone())
}

/// Checks every item. One that fails makes the whole call fail, before any item is carried out.
fn check_each<T>(items: &[T], check: impl Fn(&T) -> Result<(), ApiError>) -> Result<(), ApiError> {
    let check = |(index, item)| check(item).map_err(|error| error.at_item(index));
    items.iter().enumerate().try_for_each(check)
}

/// A batch call ignores `Idempotency-Key`, which a browser may add to every POST. So each of its appends must be one that no
/// repeat stores again.
fn check_is_stored_once(item: &Item) -> Result<(), ApiError> {
    match &item.op {
        Op::Append(it) if it.stamp.is_none() && it.if_next.is_none() && !it.bodies.is_empty() => {
            Err(ApiError::bad_request("Idempotency-Key covers no batch; give each append a `key`"))
        }
        _ => Ok(()),
    }
}
