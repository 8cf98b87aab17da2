//! The request and the lines of `POST /v1/watch`, as docs/views.md describes them.

use freshet_core::batch::{Bounded, Follow};
use freshet_core::listing::MAX_LIMIT;
use freshet_core::view::{View, ViewError, ViewQuery, ViewUpdate};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::request::{JsonRead, convert_each};
use super::response::{JsonTailLine, error, write};
use super::viewed::JsonViewedStream;
use crate::error::ApiError;
use crate::notation;

/// The most views in one response. Each of its frames looks at all of them.
const MAX_VIEWS: usize = 100;

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(rename = "Watch")]
pub struct JsonWatch {
    #[schemars(with = "Option<Vec<JsonLiveView>>")]
    views: Option<Bounded<JsonLiveView>>,
    /// As in `POST /v1/tail`.
    #[schemars(with = "Option<Vec<JsonRead>>")]
    tails: Option<Bounded<JsonRead>>,
}

/// The streams under a prefix that have changed last.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(rename = "LiveView")]
struct JsonLiveView {
    /// It must end in `/` or `:`.
    prefix: String,
    /// Whether streams come with their metadata.
    #[serde(default)]
    meta: bool,
    /// Whether streams come with their last records.
    #[serde(default)]
    last: bool,
    /// With 1, only the names that have no `/` after the prefix.
    depth: Option<u8>,
    /// Only the streams that have changed at this time or later.
    since: Option<String>,
    /// Up to 1,000, which is the default.
    limit: Option<usize>,
}

/// One line of a watch.
#[derive(Serialize, JsonSchema)]
#[serde(untagged)]
#[schemars(rename = "WatchLine")]
pub enum JsonWatchLine<'a> {
    Update {
        /// The view's place in the request.
        view: usize,
        /// Whether these streams are all of the view. Otherwise each replaces the stream of its name, or joins the view.
        whole: bool,
        streams: Vec<JsonViewedStream<'a>>,
    },
    /// It has a `code` and a `message`, and is the view's last line.
    Error { view: usize, error: Value },
    #[expect(dead_code, reason = "it is here for the schema, and the tails write their own lines")]
    Tail(Box<JsonTailLine<'a>>),
}

pub fn watched(body: &[u8]) -> Result<(Vec<ViewQuery>, Vec<Follow>), ApiError> {
    let body = crate::json_text::unmarked(body)?;
    let JsonWatch { views, tails } = serde_json::from_slice(body).map_err(ApiError::bad_request)?;
    let views = views.map_or(Vec::new(), |Bounded(views)| views);
    if !(1..=MAX_VIEWS).contains(&views.len()) {
        let advice = format_args!("give 1 to {MAX_VIEWS} views; tails alone go to /v1/tail");
        return Err(ApiError::bad_request(advice));
    }
    let tails = tails.map_or(Vec::new(), |Bounded(tails)| tails);
    Ok((convert_each(views, JsonLiveView::query)?, convert_each(tails, JsonRead::follow)?))
}

impl JsonLiveView {
    fn query(self) -> Result<ViewQuery, ApiError> {
        if self.depth.is_some_and(|depth| depth != 1) {
            return Err(ApiError::bad_request("set depth to 1, or leave it out"));
        }
        let since = self.since.map(|time| notation::time("since", time.as_bytes())).transpose()?;
        let view = View {
            with_meta: self.meta,
            with_last: self.last,
            is_shallow: self.depth.is_some(),
            is_ordered: true,
            of_deleted: false,
            since: since.unwrap_or_default(),
        };
        let query = ViewQuery::new(&self.prefix, view, self.limit.unwrap_or(MAX_LIMIT));
        query.map_err(ApiError::bad_request)
    }
}

pub fn write_view_line(view: usize, update: &Result<ViewUpdate, ViewError>, bytes: &mut Vec<u8>) {
    let line = match update {
        Ok(ViewUpdate { is_whole, streams }) => {
            let streams = streams.iter().map(JsonViewedStream::from).collect();
            JsonWatchLine::Update { view, whole: *is_whole, streams }
        }
        Err(ViewError::Refused(refusal)) => JsonWatchLine::Error { view, error: error(refusal) },
        Err(too_many @ ViewError::TooManyToOrder) => {
            let error = json!({"code": "too_many_streams", "message": too_many.to_string()});
            JsonWatchLine::Error { view, error }
        }
    };
    write(bytes, |json| line.serialize(json));
}
