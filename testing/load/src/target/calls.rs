//! The batch calls in their binary encoding.

use bytes::Bytes;
use freshet_core::batch::{self, Item};
use freshet_core::stream::{ContentType, Create, Expiry, Op, Outcome, Refusal, Settings};
use http::Request;
use http::header::CONTENT_TYPE;
use serde::Serialize;

use super::context::{Caller, Context};
use crate::check::Wrong;
use crate::protocol::Failure;

pub fn create(expiry: Expiry, closed: bool) -> Op {
    let settings = Settings { content_type: ContentType::JSON, expiry, retention: None };
    Op::Create(Create { settings, closed, ..Create::default() })
}

pub fn request(path: &'static str, message: &(impl Serialize + ?Sized)) -> Request<Bytes> {
    let mut body = Vec::new();
    batch::encode(message, &mut body);
    let request = Request::post(path).header(CONTENT_TYPE, batch::MEDIA_TYPE);
    request.header("prefer", "wait=15").body(body.into()).expect("a fixed request")
}

/// Makes one attempt at a batch call, and returns an outcome for each item.
pub async fn call(
    context: &Context,
    caller: Caller,
    owner: usize,
    items: Vec<Item>,
) -> Result<Vec<Outcome>, Failure> {
    let (request, count) = (request("/v1/batch", &items), items.len());
    drop(items);
    let body = context.fetch(caller, context.node_for(owner), request).await?;
    match batch::decode::<Vec<Outcome>>(&body) {
        Ok(outcomes) if outcomes.len() == count => Ok(outcomes),
        other => Err(unexpected("a batch call", other).into()),
    }
}

/// Whether an item that got this refusal is to be sent again.
pub fn is_passing(refusal: &Refusal) -> bool {
    use Refusal::{Overloaded, ProducerGap, Unavailable, Unknown};
    matches!(refusal, Overloaded(_) | Unavailable | Unknown | ProducerGap { .. })
}

pub fn unexpected(what: &str, answer: impl std::fmt::Debug) -> Wrong {
    Wrong::Protocol(format!("{what} was answered with {answer:?}"))
}
