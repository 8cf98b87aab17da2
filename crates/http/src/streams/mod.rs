//! The Durable Streams protocol. A request becomes an [`Ask`] of validated parts, or a problem.

mod bookmark;
mod change;
mod cursor;
mod event;
mod fields;
mod fork;
pub mod format;
mod query;
mod read;
mod sse;

use std::sync::Arc;

use freshet_core::stream::{Answer, Op};
use freshet_core::{Bodies, Seq, StreamName};
use freshet_node::Node;
use http::request::Parts;
use http::{Method, StatusCode};

use self::fields::Fields;
use crate::auth::{Access, Right};
use crate::notation;
use crate::problem::Problem;
use crate::reply::Reply;
use crate::transport::{Exchange, Received, Upload};
use freshet_admission::cost;

pub const METHODS: &str = "GET, HEAD, POST, PUT, DELETE, OPTIONS";

pub struct Ask {
    name: StreamName,
    verb: Verb,
}

enum Verb {
    Create(change::Creation),
    Append(change::Addition),
    Read(read::Reading),
    Inspect,
    Trim { before: Seq },
    Delete,
}

impl Ask {
    /// `name` is as it stands in the path.
    pub fn parse(
        name: &str,
        head: &Parts,
        access: &Access,
        is_encrypted: bool,
    ) -> Result<Self, Problem> {
        let name = StreamName::new(&notation::unescape(name)?).map_err(Problem::bad)?;
        access.may(if head.method.is_safe() { Right::Read } else { Right::Write }, &name)?;
        let verb = match head.method {
            Method::POST => Verb::Append(change::Addition::parse(&Fields::of(&head.headers)?)?),
            Method::GET => Verb::Read(read::Reading::parse(head)?),
            Method::PUT => Verb::Create(change::Creation::parse(head, access, is_encrypted)?),
            Method::HEAD => Verb::Inspect,
            Method::DELETE => match head.uri.query() {
                Some(query) => Verb::Trim { before: query::trim_point(query)? },
                None => Verb::Delete,
            },
            _ => return Err(Problem::OtherMethod { allowed: METHODS }),
        };
        Ok(Self { name, verb })
    }

    pub async fn answer(
        self,
        upload: Upload,
        access: &Access,
        node: &Node,
        exchange: &Arc<Exchange>,
    ) -> Result<Reply, Problem> {
        let op = match self.verb {
            Verb::Create(creation) => {
                return creation.answer(self.name, upload, access, node, exchange).await;
            }
            Verb::Append(addition) => {
                return addition.answer(self.name, upload, access, node, exchange).await;
            }
            Verb::Read(reading) => {
                upload.ignore(cost::REQUEST, exchange).await;
                return reading.answer(self.name, access, node, exchange).await;
            }
            Verb::Inspect => Op::Inspect,
            Verb::Trim { before } => Op::Trim { before },
            Verb::Delete => Op::Delete,
        };
        let status = if op.is_change() { StatusCode::NO_CONTENT } else { StatusCode::OK };
        upload.ignore(cost::REQUEST, exchange).await;
        match node.streams(exchange.requester()).call(self.name, op).await? {
            Answer::Found(info) => Ok(change::describe(status, &info)),
            Answer::Deleted => Ok(Reply::new(status)),
            _ => Err(mismatch()),
        }
    }
}

/// The body of a create or an append, if its token has lasted until it has all arrived.
async fn receive(
    upload: Upload,
    access: &Access,
    exchange: &Exchange,
) -> Result<Received, Problem> {
    let body = upload.read(Bodies::MAX_APPEND_BYTES, exchange).await?;
    access.check_unexpired()?;
    Ok(body)
}

/// Answers come from peers too, so one of the wrong kind is not a reason to crash.
fn mismatch() -> Problem {
    Problem::new(StatusCode::INTERNAL_SERVER_ERROR, "the stream's owner answered another question")
}
