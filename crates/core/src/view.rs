//! Views: [listings](crate::listing) that filter and order their streams, and say more of each. The cluster must have version 3.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use crate::listing::ListedStream;
use crate::stream::Meta;
use crate::{Span, StreamId, StreamName, Timestamp};

/// The most streams under a prefix that can be ordered by their last change. Each is read for that.
pub const MAX_ORDERED: usize = 20_000;
/// The largest last record that a view includes.
pub const MAX_LAST_BYTES: usize = 16 << 10;

/// What a view adds to a listing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    pub with_meta: bool,
    pub with_last: bool,
    /// Only the names that have no `/` after the prefix.
    pub is_shallow: bool,
    /// The one page has the streams that have changed last, newest first.
    pub is_ordered: bool,
    /// Only the streams that have changed at this time or later.
    pub since: Timestamp,
}

impl View {
    pub fn shows(&self, prefix: &str, stream: &ListedStream) -> bool {
        let is_nested = || stream.name.as_str()[prefix.len()..].contains('/');
        stream.changed_ms >= self.since && !(self.is_shallow && is_nested())
    }
}

/// What an owner says of a stream in a view, beyond what is listed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StreamDetails {
    pub id: StreamId,
    pub meta: Option<Meta>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StreamInView {
    pub listed: ListedStream,
    /// `None` unless the view includes it.
    pub meta: Option<Meta>,
    /// The record before [`ListedStream::next`], if the view includes it and it can be shown.
    pub last: Option<Span>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PageOfView {
    pub streams: Vec<StreamInView>,
    /// As in [a listing](crate::listing::ListPage::next_after). An ordered view has none.
    pub next_after: Option<StreamName>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ViewError {
    #[error(
        "give a longer prefix: at most {MAX_ORDERED} streams can be ordered by their last change"
    )]
    TooManyToOrder,
    #[error(transparent)]
    Refused(#[from] crate::stream::Refusal),
}

/// Sorts the streams, newest first, and keeps `limit` of them. Those that `may_be_gone` do not count towards that.
pub fn keep_newest(
    streams: &mut Vec<ListedStream>,
    limit: usize,
    may_be_gone: impl Fn(&StreamName) -> bool,
) {
    streams.sort_by(|a, b| (Reverse(a.changed_ms), &a.name).cmp(&(Reverse(b.changed_ms), &b.name)));
    let mut room = limit;
    streams.retain(|stream| {
        let is_kept = room > 0;
        room -= usize::from(is_kept && !may_be_gone(&stream.name));
        is_kept
    });
}
