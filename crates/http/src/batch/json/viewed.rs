//! A stream in a view, whether that is a page or live.

use std::slice;

use freshet_core::listing::ListedStream;
use freshet_core::stream::Meta;
use freshet_core::view::StreamInView;
use schemars::JsonSchema;
use serde::Serialize;

use super::response::JsonRecordList;

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "Listed")]
pub struct JsonViewedStream<'a> {
    #[serde(flatten)]
    listed: &'a ListedStream,
    /// Only with `include=meta`.
    #[serde(skip_serializing_if = "Option::is_none")]
    meta: Option<&'a Meta>,
    /// Only with `include=last`: the record before `next`, unless there is none, or it is over 16 KiB.
    #[serde(skip_serializing_if = "Option::is_none")]
    last: Option<JsonRecordList<'a>>,
}

impl<'a> From<&'a StreamInView> for JsonViewedStream<'a> {
    fn from(StreamInView { listed, meta, last }: &'a StreamInView) -> Self {
        let records =
            |span| JsonRecordList::of(slice::from_ref(span), listed.content_type.is_json());
        Self { listed, meta: meta.as_ref(), last: last.as_ref().map(records) }
    }
}
