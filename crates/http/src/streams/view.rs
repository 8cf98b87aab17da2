//! The options that turn `GET /v1/streams` into a view, and a view's page in JSON.

use freshet_core::StreamName;
use freshet_core::view::{PageOfView, View};
use schemars::JsonSchema;
use serde::Serialize;

use crate::batch::json::JsonViewedStream;
use crate::error::ApiError;
use crate::notation;

/// Sets the option that a parameter of the query stands for, if any.
pub fn set_option(view: &mut Option<View>, key: &str, value: &str) -> Result<(), ApiError> {
    match (key, value) {
        ("include", parts) => {
            for part in parts.split(',') {
                match part {
                    "meta" => view.get_or_insert_default().with_meta = true,
                    "last" => view.get_or_insert_default().with_last = true,
                    _ => {
                        return Err(ApiError::bad_request(
                            "set include to meta, last or meta,last",
                        ));
                    }
                }
            }
        }
        ("depth", "1") => view.get_or_insert_default().is_shallow = true,
        ("depth", _) => return Err(ApiError::bad_request("set depth to 1, or leave it out")),
        ("order", "changed") => view.get_or_insert_default().is_ordered = true,
        ("order", "name") => {}
        ("order", _) => return Err(ApiError::bad_request("set order to name or changed")),
        ("since", time) => {
            view.get_or_insert_default().since = notation::time(key, time.as_bytes())?
        }
        _ => {}
    }
    Ok(())
}

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "Listing")]
pub struct JsonViewPage<'a> {
    /// In the order that was asked for. In that of their names there may be few, or none, and still more to come.
    streams: Vec<JsonViewedStream<'a>>,
    /// The page is complete up to this name, which need not be a stream's. Null at the end.
    next_after: Option<&'a StreamName>,
}

impl<'a> From<&'a PageOfView> for JsonViewPage<'a> {
    fn from(page: &'a PageOfView) -> Self {
        Self {
            streams: page.streams.iter().map(JsonViewedStream::from).collect(),
            next_after: page.next_after.as_ref(),
        }
    }
}
