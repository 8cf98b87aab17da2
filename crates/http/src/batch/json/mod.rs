//! The batch calls in JSON, as docs/batch.md describes them.

mod feed;
mod position;
mod request;
mod response;

pub use feed::{JsonFeedLine, write_change_with_keys, write_feed_line};
pub use request::{JsonItem, JsonRead, follows, items};
pub use response::{JsonRecordList, JsonResult, JsonTailLine, write_line, write_results};

pub const MEDIA_TYPE: &str = "application/json";
pub const LINES_MEDIA_TYPE: &str = "application/x-ndjson";
