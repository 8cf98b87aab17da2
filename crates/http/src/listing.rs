//! `GET /v1/streams`: the streams whose names begin alike, a page at a time.

use freshet_core::StreamName;
use freshet_core::listing::MAX_LIMIT;
use freshet_node::Node;
use http::StatusCode;
use http::header::{CACHE_CONTROL, CONTENT_TYPE};
use http::request::Parts;

use crate::auth::Access;
use crate::compression::Coding;
use crate::notation;
use crate::problem::Problem;
use crate::reply::Reply;
use crate::transport::{Exchange, Upload};
use freshet_admission::cost;

pub struct Ask {
    prefix: String,
    after: Option<StreamName>,
    limit: usize,
    coding: Coding,
}

impl Ask {
    pub fn parse(head: &Parts, access: &Access) -> Result<Self, Problem> {
        let coding = Coding::accepted(&head.headers);
        let mut ask = Self { prefix: String::new(), after: None, limit: MAX_LIMIT, coding };
        for pair in head.uri.query().unwrap_or_default().split('&') {
            let (key, value) = pair.split_once('=').unwrap_or((pair, ""));
            // As a form has it, which is how `URLSearchParams` and its like write a space.
            let value = value.replace('+', " ");
            match (key, &*notation::unescape(&value)?) {
                ("prefix", prefix) if prefix.len() <= StreamName::MAX_BYTES => {
                    ask.prefix = prefix.to_owned();
                }
                ("prefix", _) => return Err(Problem::bad("give a prefix no longer than a name")),
                ("after", "") => {}
                ("after", name) => ask.after = Some(StreamName::new(name).map_err(Problem::bad)?),
                ("limit", limit) => match notation::number(key, limit.as_bytes())? {
                    0 => return Err(Problem::bad("give a limit of at least 1")),
                    limit => ask.limit = limit.min(MAX_LIMIT as u64) as usize,
                },
                _ => {}
            }
        }
        access.may_list(&ask.prefix)?;
        Ok(ask)
    }

    pub async fn answer(
        self,
        upload: Upload,
        node: &Node,
        exchange: &Exchange,
    ) -> Result<Reply, Problem> {
        upload.ignore(cost::LISTING, exchange).await;
        let streams = node.streams(exchange.requester());
        let body = loop {
            let page = streams.list(&self.prefix, self.after.clone(), self.limit).await?;
            let body = serde_json::to_vec(&page).expect("a page is plain data");
            let Err(refusal) = exchange.room_for(body.len()) else { break body };
            drop((page, body));
            if !exchange.wait_for_room().await {
                return Err(refusal.into());
            }
        };
        let reply = Reply::new(StatusCode::OK).fixed(CACHE_CONTROL, "no-store");
        let reply = reply.fixed(CONTENT_TYPE, "application/json");
        Ok(self.coding.fill(reply, body.into(), node.host()).await)
    }
}
