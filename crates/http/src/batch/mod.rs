//! The batch calls: many streams in one request, in JSON or in the Rust client's binary encoding.

pub mod json;
mod tail;
mod tailer;

use std::sync::Arc;

use freshet_core::batch::{self, Bounded, Delivery, Follow, Invalid, Item, Routes};
use freshet_core::stream::{Answer, Chunk, Op, Outcome, Refusal, Shortage};
use freshet_node::Node;
use futures::future::join_all;
use futures::{FutureExt, StreamExt};
use http::header::{CACHE_CONTROL, CONTENT_TYPE};
use http::request::Parts;
use http::{Method, StatusCode};
use serde::Deserialize;
use tokio_util::task::AbortOnDropHandle;

use crate::auth::{Access, Right};
use crate::compression::ContentCoding;
use crate::error::ApiError;
use crate::records;
use crate::response::ResponseBuilder;
use crate::transport::{EvictableMemory, ReceivedBody, RequestContext, ResponseBody, Upload};
use freshet_admission::cost;

/// So many items are submitted before other requests get the thread.
const ITEMS_PER_YIELD: usize = 256;
/// The memory for an item's result, but for its records. It is taken before the batch begins, since
/// the results of changes cannot be refused afterwards.
const RESULT_BYTES: usize = 768;
/// The most that a timestamp and punctuation add to a record in JSON.
const JSON_RECORD_BYTES: usize = 24;
/// The most that a span's number, time and length add to its records in the binary encoding.
const BINARY_SPAN_BYTES: usize = 24;

pub enum BatchCall {
    Batch(BatchEncoding, ContentCoding),
    Tail(BatchEncoding),
    Map,
}

impl BatchCall {
    /// None, if the path is not that of a batch call.
    pub fn parse(head: &Parts) -> Option<Result<Self, ApiError>> {
        Some(match (head.uri.path(), &head.method) {
            ("/v1/batch", &Method::POST) => BatchEncoding::of(head)
                .map(|encoding| Self::Batch(encoding, ContentCoding::accepted(&head.headers))),
            ("/v1/tail", &Method::POST) => BatchEncoding::of(head).map(Self::Tail),
            ("/v1/map", &Method::GET) => Ok(Self::Map),
            ("/v1/batch" | "/v1/tail", _) => Err(ApiError::MethodNotAllowed { allowed: "POST" }),
            ("/v1/map", _) => Err(ApiError::MethodNotAllowed { allowed: "GET" }),
            _ => return None,
        })
    }

    pub async fn respond(
        self,
        upload: Upload,
        access: &Access,
        node: &Node,
        context: &Arc<RequestContext>,
    ) -> Result<ResponseBuilder, ApiError> {
        let body = upload.receive(batch::MAX_REQUEST_BYTES, context).await?;
        let (access, node, context) = (access.clone(), node.clone(), context.clone());
        // A batch is enough work for a task of its own, so that one connection can use many cores.
        let respond = async move { self.respond_to(body, &access, &node, &context).await };
        AbortOnDropHandle::new(tokio::spawn(respond)).await.unwrap_or(Err(Refusal::Unknown.into()))
    }

    /// `memory` is that of the body, and then of the items that are decoded from it.
    async fn respond_to(
        self,
        ReceivedBody { bytes: body, mut memory }: ReceivedBody,
        access: &Access,
        node: &Node,
        context: &Arc<RequestContext>,
    ) -> Result<ResponseBuilder, ApiError> {
        access.check_unexpired()?;
        let response = |media_type| {
            let response =
                ResponseBuilder::new(StatusCode::OK).static_header(CACHE_CONTROL, "no-store");
            response.static_header(CONTENT_TYPE, media_type)
        };
        Ok(match self {
            Self::Batch(encoding, coding) => {
                let items = encoding.items(&body)?;
                if let Some(memory) = &mut memory {
                    memory.resize(body.len() + size_of_val(&items[..]));
                }
                drop(body);
                check_each(&items, |item| access.may_perform(&item.name, &item.op))?;
                check_each(&items, |item| {
                    records::check_sizes(&item.op, node.config().max_record_bytes)
                })?;
                let _for_results = context.reserve_response(items.len() * RESULT_BYTES).await?;
                let calls = submit(items, node, context).await?;
                drop(memory);
                let (outcomes, _for_records) = collect(calls, encoding, context).await;
                freshet_metrics::count_batch(&outcomes);
                let results = encoding.results(&outcomes).into();
                drop(outcomes);
                coding
                    .fill(response(encoding.media_type(json::MEDIA_TYPE)), results, node.host())
                    .await
            }
            Self::Tail(encoding) => {
                let follows = encoding.follows(&body)?;
                check_each(&follows, |follow| access.may(Right::Read, &follow.name))?;
                context.reserve_tails(follows.len()).await?;
                context.acquire_cpu(cost::BATCH_ITEM * follows.len() as u32).await;
                let frames = tail::frames(follows, encoding, node, context);
                let frames = frames.take_until(access.invalidated()).boxed();
                response(encoding.media_type(json::LINES_MEDIA_TYPE))
                    .content(ResponseBody::Streaming(frames))
            }
            Self::Map => {
                access.may_see_map()?;
                let routes = serde_json::to_vec(&Routes::new(&node.map(), node.seed()));
                response(json::MEDIA_TYPE).body(routes.expect("routes are plain data"))
            }
        })
    }
}

/// A call that is on its way.
enum SubmittedCall<F> {
    Read(F),
    Other(F),
}

async fn submit(
    items: Vec<Item>,
    node: &Node,
    context: &RequestContext,
) -> Result<Vec<SubmittedCall<impl Future<Output = Outcome> + use<>>>, Refusal> {
    let cost_of = |items: &[Item]| -> u32 {
        items.iter().map(|item| cost::BATCH_ITEM + cost::of_storing(item.op.bytes())).sum()
    };
    let mut work = context.begin_long_work(cost_of(&items))?;
    let series = node.streams(context.requester()).series();
    let (mut calls, mut items) = (Vec::with_capacity(items.len()), items.into_iter());
    while items.len() > 0 {
        let count = items.len().min(ITEMS_PER_YIELD);
        work.acquire_cpu(cost_of(&items.as_slice()[..count])).await;
        calls.extend(items.by_ref().take(count).map(|Item { name, op }| match op {
            Op::Read(_) => SubmittedCall::Read(series.call(name, op)),
            _ => SubmittedCall::Other(series.call(name, op)),
        }));
    }
    Ok(calls)
}

/// The calls' outcomes in order, and the memory for the records in them.
async fn collect(
    mut calls: Vec<SubmittedCall<impl Future<Output = Outcome> + Unpin>>,
    encoding: BatchEncoding,
    context: &RequestContext,
) -> (Vec<Outcome>, Vec<Option<Arc<EvictableMemory>>>) {
    // Only a read can still be refused: a change has happened by the time that it is answered.
    let charge = |mut read: Outcome| match &mut read {
        Ok(Answer::Read(chunk)) => match context.try_read_ahead(encoding.fit(chunk)) {
            None => (Err(Refusal::Overloaded(Shortage::Memory)), None),
            memory => (read, memory),
        },
        _ => (read, None),
    };
    // Each as it ends, and not in its turn, or chunks would pile up unseen behind an item that waits.
    let reads = calls.iter_mut().filter_map(|call| match call {
        SubmittedCall::Read(read) => Some(read.map(charge)),
        SubmittedCall::Other(_) => None,
    });
    let (reads, memory): (Vec<_>, _) =
        join_all(reads.collect::<Vec<_>>()).await.into_iter().unzip();
    let (mut reads, mut outcomes) = (reads.into_iter(), Vec::with_capacity(calls.len()));
    for call in calls {
        outcomes.extend(match call {
            SubmittedCall::Read(_) => reads.next(),
            SubmittedCall::Other(call) => Some(call.await),
        });
    }
    (outcomes, memory)
}

#[derive(Clone, Copy)]
pub enum BatchEncoding {
    Json,
    Binary,
}

impl BatchEncoding {
    fn of(head: &Parts) -> Result<Self, ApiError> {
        let given = head.headers.get(CONTENT_TYPE).and_then(|value| value.to_str().ok());
        let essence = given.and_then(|given| given.split(';').next()).unwrap_or_default().trim();
        if essence.eq_ignore_ascii_case(batch::MEDIA_TYPE) {
            Ok(Self::Binary)
        } else if essence.eq_ignore_ascii_case(json::MEDIA_TYPE) {
            Ok(Self::Json)
        } else {
            let advice = "send Content-Type: application/json";
            Err(ApiError::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, advice))
        }
    }

    fn media_type(self, if_json: &'static str) -> &'static str {
        match self {
            Self::Json => if_json,
            Self::Binary => batch::MEDIA_TYPE,
        }
    }

    fn items(self, body: &[u8]) -> Result<Vec<Item>, ApiError> {
        let items = match self {
            Self::Json => json::items(body)?,
            Self::Binary => binary_list(body)?,
        };
        batch::check(&items).map_err(|(index, invalid)| at_item(index, invalid.into()))?;
        Ok(items)
    }

    fn follows(self, body: &[u8]) -> Result<Vec<Follow>, ApiError> {
        match self {
            Self::Json => json::follows(body),
            Self::Binary => binary_list(body),
        }
    }

    fn results(self, outcomes: &[Outcome]) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(16 * outcomes.len());
        match self {
            Self::Json => json::write_results(outcomes, &mut bytes),
            Self::Binary => batch::encode(outcomes, &mut bytes),
        }
        // A slow client is charged for the length, and must not hold on to more.
        bytes.shrink_to_fit();
        bytes
    }

    /// Cuts the chunk short if it has too many records for one answer, and returns an upper bound
    /// on the size of the rest of them in a response.
    fn fit(self, chunk: &mut Chunk) -> usize {
        match self {
            Self::Json => {
                records::shorten(chunk);
                chunk.bodies().map(|body| records::base64_size(body) + JSON_RECORD_BYTES).sum()
            }
            Self::Binary => records::size(chunk) + chunk.spans.len() * BINARY_SPAN_BYTES,
        }
    }

    fn frame(self, follow: &Follow, delivery: &Delivery, bytes: &mut Vec<u8>) {
        match self {
            Self::Json => json::write_line(&follow.name, &delivery.chunk, bytes),
            Self::Binary => delivery.frame(bytes),
        }
    }

    fn keep_alive(self) -> &'static [u8] {
        match self {
            Self::Json => b"\n",
            Self::Binary => &batch::KEEP_ALIVE,
        }
    }
}

fn binary_list<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<Vec<T>, ApiError> {
    batch::decode(body).map(|Bounded(list)| list).map_err(|error| {
        ApiError::bad_request(format_args!(
            "send a list of at most {} items: {error}",
            batch::MAX_ITEMS
        ))
    })
}

/// One item that fails the check fails the call, before any of it is done.
fn check_each<T>(items: &[T], check: impl Fn(&T) -> Result<(), ApiError>) -> Result<(), ApiError> {
    let check = |(index, item)| check(item).map_err(|error| at_item(index, error));
    items.iter().enumerate().try_for_each(check)
}

fn at_item(index: usize, error: ApiError) -> ApiError {
    match error {
        ApiError::Status(status, advice) => {
            ApiError::new(status, format_args!("item {index}: {advice}"))
        }
        other => other,
    }
}

impl From<Invalid> for ApiError {
    fn from(invalid: Invalid) -> Self {
        match invalid {
            Invalid::RecordTooLarge(_) | Invalid::AppendTooLarge => Self::too_large(invalid),
            _ => Self::bad_request(invalid),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::records::testing::awkward_chunk;

    proptest! {
        #[test]
        fn no_records_add_more_to_a_result_than_they_are_charged(mut chunk in awkward_chunk()) {
            for encoding in [BatchEncoding::Json, BatchEncoding::Binary] {
                let size = |chunk| encoding.results(&[Ok(Answer::Read(chunk))]).len();
                let (charged, bare) = (encoding.fit(&mut chunk), Chunk { spans: vec![], ..chunk.clone() });
                prop_assert!(size(bare.clone()) <= RESULT_BYTES);
                prop_assert!(size(chunk.clone()) <= size(bare) + charged);
            }
        }
    }
}
