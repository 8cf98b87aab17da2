//! `GET /v1/streams`: lists the streams whose names have a prefix, a page at a time.

use freshet_admission::cost;
use freshet_core::StreamName;
use freshet_core::listing::{MAX_LIMIT, NameRange};
use freshet_core::view::View;
use freshet_door::framing::{Head, Name};
use freshet_node::Node;
use http::StatusCode;

use super::view::{self, JsonViewPage};
use crate::auth::Access;
use crate::compression::ContentCoding;
use crate::error::ApiError;
use crate::handler::{RequestContext, Upload};
use crate::notation;
use crate::response::ResponseBuilder;

pub struct ListStreamsRequest {
    prefix: String,
    after: Option<StreamName>,
    limit: usize,
    view: Option<View>,
    coding: ContentCoding,
}

impl ListStreamsRequest {
    pub fn parse(head: &Head, access: &Access) -> Result<Self, ApiError> {
        let coding = ContentCoding::accepted(head);
        let mut parsed =
            Self { prefix: String::new(), after: None, limit: MAX_LIMIT, view: None, coding };
        for pair in head.query().unwrap_or_default().split('&') {
            let (key, value) = pair.split_once('=').unwrap_or((pair, ""));
            // A `+` is a space in a name, since that is how `URLSearchParams` and its like encode one.
            let value = if key == "since" { value.to_owned() } else { value.replace('+', " ") };
            match (key, &*notation::unescape(&value)?) {
                ("prefix", prefix) if prefix.len() <= StreamName::MAX_BYTES => {
                    parsed.prefix = prefix.to_owned();
                }
                ("prefix", _) => {
                    return Err(ApiError::bad_request("give a prefix no longer than a name"));
                }
                ("after", "") => {}
                ("after", name) => {
                    parsed.after = Some(StreamName::new(name).map_err(ApiError::bad_request)?)
                }
                ("limit", limit) => match notation::number(key, limit.as_bytes())? {
                    0 => return Err(ApiError::bad_request("give a limit of at least 1")),
                    limit => parsed.limit = limit.min(MAX_LIMIT as u64) as usize,
                },
                (key, value) => view::set_option(&mut parsed.view, key, value)?,
            }
        }
        access.may_list(&parsed.prefix)?;
        let View { with_last, is_ordered, .. } = parsed.view.unwrap_or_default();
        if with_last {
            access.may_read_records_under(&parsed.prefix)?;
        }
        if is_ordered && parsed.after.is_some() {
            return Err(ApiError::bad_request("order=changed gives one page, so leave out after"));
        }
        Ok(parsed)
    }

    pub async fn respond(
        self,
        upload: Upload,
        node: &Node,
        context: &RequestContext,
    ) -> Result<ResponseBuilder, ApiError> {
        upload.ignore(cost::LISTING, context).await;
        let streams = node.streams(context.requester());
        let body = loop {
            let (prefix, after) = (self.prefix.clone(), self.after.clone());
            let body = match self.view {
                None => serde_json::to_vec(&streams.list(&prefix, after, self.limit).await?),
                Some(view) => {
                    let page = streams.view(NameRange { prefix, after }, self.limit, view).await?;
                    if view.with_last {
                        context.acquire_cpu(cost::BATCH_ITEM * page.streams.len() as u32).await;
                    }
                    serde_json::to_vec(&JsonViewPage::from(&page))
                }
            };
            let body = body.expect("a page is plain data");
            let Err(refusal) = context.room_for(body.len()) else { break body };
            drop(body);
            if !context.wait_for_room().await {
                return Err(refusal.into());
            }
        };
        let response =
            ResponseBuilder::new(StatusCode::OK).static_header(Name::CacheControl, "no-store");
        let response = response.static_header(Name::ContentType, "application/json");
        Ok(self.coding.fill(response, body.into(), node.host()).await)
    }
}
