//! The batch calls: many streams in one request, in JSON or in the Rust client's binary encoding.

mod follower;
pub mod json;
mod tail;

use std::sync::Arc;

use freshet_core::batch::{self, Bounded, Delivery, Follow, Invalid, Item, Routes};
use freshet_core::stream::{Answer, Op, Outcome, Refusal};
use freshet_node::Node;
use futures::FutureExt;
use futures::future::join_all;
use http::header::{CACHE_CONTROL, CONTENT_TYPE};
use http::request::Parts;
use http::{Method, StatusCode};
use serde::Deserialize;

use crate::auth::{Access, Right};
use crate::compression::Coding;
use crate::problem::Problem;
use crate::records;
use crate::reply::Reply;
use crate::transport::{Content, Line, ReadAhead, Upload};

/// So many items are submitted before other requests get the thread.
const ITEMS_PER_TURN: usize = 256;

pub enum Ask {
    Batch(Encoding, Coding),
    Tail(Encoding),
    Map,
}

impl Ask {
    /// None, if the path is not that of a batch call.
    pub fn parse(head: &Parts) -> Option<Result<Self, Problem>> {
        Some(match (head.uri.path(), &head.method) {
            ("/v1/batch", &Method::POST) => Encoding::of(head)
                .map(|encoding| Self::Batch(encoding, Coding::accepted(&head.headers))),
            ("/v1/tail", &Method::POST) => Encoding::of(head).map(Self::Tail),
            ("/v1/map", &Method::GET) => Ok(Self::Map),
            ("/v1/batch" | "/v1/tail", _) => Err(Problem::OtherMethod { allowed: "POST" }),
            ("/v1/map", _) => Err(Problem::OtherMethod { allowed: "GET" }),
            _ => return None,
        })
    }

    pub async fn answer(
        self,
        upload: Upload,
        access: &Access,
        node: &Node,
        line: &Arc<Line>,
    ) -> Result<Reply, Problem> {
        let body = upload.read(batch::MAX_REQUEST_BYTES, line).await?;
        access.check_unexpired()?;
        let reply = |media_type| {
            let reply = Reply::new(StatusCode::OK).fixed(CACHE_CONTROL, "no-store");
            reply.fixed(CONTENT_TYPE, media_type)
        };
        Ok(match self {
            Self::Batch(encoding, coding) => {
                let items = encoding.items(&body)?;
                drop(body);
                each(&items, |item| access.may_perform(&item.name, &item.op))?;
                each(&items, |item| {
                    records::check_sizes(&item.op, node.config().max_record_bytes)
                })?;
                let outcomes = perform(items, node, line).await;
                freshet_metrics::count_batch(&outcomes);
                let results = encoding.results(&outcomes).into();
                drop(outcomes);
                coding
                    .fill(reply(encoding.media_type(json::MEDIA_TYPE)), results, node.host())
                    .await
            }
            Self::Tail(encoding) => {
                let follows = encoding.follows(&body)?;
                each(&follows, |follow| access.may(Right::Read, &follow.name))?;
                let frames = tail::frames(follows, encoding, node, line)?;
                reply(encoding.media_type(json::LINES_MEDIA_TYPE)).content(Content::Live(frames))
            }
            Self::Map => {
                access.may_see_map()?;
                let routes = serde_json::to_vec(&Routes::new(&node.map(), node.seed()));
                reply(json::MEDIA_TYPE).body(routes.expect("routes are plain data"))
            }
        })
    }
}

async fn perform(items: Vec<Item>, node: &Node, line: &Line) -> Vec<Outcome> {
    let (mut calls, mut reads) = (Vec::with_capacity(items.len()), Vec::new());
    let series = node.series();
    for Item { name, op } in items {
        let is_read = matches!(op, Op::Read(_));
        let call = series.call(name, op);
        if is_read {
            reads.push(call.map(|outcome| with_room(outcome, line)));
            calls.push(None);
        } else {
            calls.push(Some(call));
        }
        if calls.len() % ITEMS_PER_TURN == 0 {
            tokio::task::yield_now().await;
        }
    }
    // Each as it ends, and not in its turn, or chunks would pile up unseen behind an item that waits.
    let (reads, _room): (Vec<_>, Vec<_>) = join_all(reads).await.into_iter().unzip();
    let (mut reads, mut outcomes) = (reads.into_iter(), Vec::with_capacity(calls.len()));
    for call in calls {
        outcomes.extend(match call {
            Some(call) => Some(call.await),
            None => reads.next(),
        });
    }
    // Only a read can still be turned away: a change has happened by now.
    for outcome in &mut outcomes {
        if let Err(refusal) = line.room_for(size(outcome)) {
            *outcome = Err(refusal);
        }
    }
    outcomes
}

fn with_room(read: Outcome, line: &Line) -> (Outcome, Option<ReadAhead>) {
    match line.read_ahead(size(&read)) {
        None => (Err(Refusal::Overloaded), None),
        room => (read, room),
    }
}

fn size(outcome: &Outcome) -> usize {
    if let Ok(Answer::Read(chunk)) = outcome { records::size(chunk) } else { 0 }
}

#[derive(Clone, Copy)]
pub enum Encoding {
    Json,
    Binary,
}

impl Encoding {
    fn of(head: &Parts) -> Result<Self, Problem> {
        let given = head.headers.get(CONTENT_TYPE).and_then(|value| value.to_str().ok());
        let essence = given.and_then(|given| given.split(';').next()).unwrap_or_default().trim();
        if essence.eq_ignore_ascii_case(batch::MEDIA_TYPE) {
            Ok(Self::Binary)
        } else if essence.eq_ignore_ascii_case(json::MEDIA_TYPE) {
            Ok(Self::Json)
        } else {
            let advice = "send Content-Type: application/json";
            Err(Problem::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, advice))
        }
    }

    fn media_type(self, if_json: &'static str) -> &'static str {
        match self {
            Self::Json => if_json,
            Self::Binary => batch::MEDIA_TYPE,
        }
    }

    fn items(self, body: &[u8]) -> Result<Vec<Item>, Problem> {
        let items = match self {
            Self::Json => json::items(body)?,
            Self::Binary => binary_list(body)?,
        };
        batch::check(&items).map_err(|(index, invalid)| at_item(index, invalid.into()))?;
        Ok(items)
    }

    fn follows(self, body: &[u8]) -> Result<Vec<Follow>, Problem> {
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
        bytes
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

fn binary_list<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<Vec<T>, Problem> {
    batch::decode(body).map(|Bounded(list)| list).map_err(|error| {
        Problem::bad(format_args!("send a list of at most {} items: {error}", batch::MAX_ITEMS))
    })
}

/// One item that fails the check fails the call, before any of it is done.
fn each<T>(items: &[T], check: impl Fn(&T) -> Result<(), Problem>) -> Result<(), Problem> {
    let check = |(index, item)| check(item).map_err(|problem| at_item(index, problem));
    items.iter().enumerate().try_for_each(check)
}

fn at_item(index: usize, problem: Problem) -> Problem {
    match problem {
        Problem::Request(status, advice) => {
            Problem::new(status, format_args!("item {index}: {advice}"))
        }
        other => other,
    }
}

impl From<Invalid> for Problem {
    fn from(invalid: Invalid) -> Self {
        match invalid {
            Invalid::RecordTooLarge(_) | Invalid::AppendTooLarge => Self::too_large(invalid),
            _ => Self::bad(invalid),
        }
    }
}
