//! The batch calls in JSON, as docs/batch.md describes them.

mod feed;
mod position;
mod request;
mod response;
mod viewed;
mod watch;

pub use feed::{JsonFeedLine, write_change_with_keys, write_feed_line};
pub use request::{JsonItem, JsonRead, follows, items};
pub use response::{JsonResult, JsonTailLine, write_line, write_results};
pub use viewed::JsonViewedStream;
pub use watch::{JsonWatch, JsonWatchLine, watched, write_view_line};

pub const MEDIA_TYPE: &str = "application/json";
pub const LINES_MEDIA_TYPE: &str = "application/x-ndjson";
