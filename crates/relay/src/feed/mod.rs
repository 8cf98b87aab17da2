//! The relay's side of change feeds: `reader` polls the owners for one feed, and `group` commits for
//! the workers that share one.

mod client;
mod group;
mod lags;
mod page;
mod reader;
mod retries;
mod stems;
mod turns;

pub(crate) use self::client::FeedClient;
pub use self::group::{commit, group_status, parking};
pub use self::page::{FeedPage, PageRest, PageStart};
pub use self::reader::Feed;
pub use self::retries::RetryFeed;
