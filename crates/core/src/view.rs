//! Views: [listings](crate::listing) that filter and order their streams, and say more of each. The cluster must have version 3.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use crate::listing::{ListedStream, MAX_LIMIT, Stem};
use crate::stream::Meta;
use crate::undo::DeletedStream;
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
    /// In place of the streams, the names whose deletions since that time can be [undone](StreamDetails::deleted).
    pub of_deleted: bool,
}

impl View {
    pub fn shows(&self, prefix: &str, stream: &ListedStream) -> bool {
        stream.changed_ms >= self.since && self.covers(prefix, &stream.name)
    }

    fn covers(&self, prefix: &str, name: &StreamName) -> bool {
        let rest = name.as_str().strip_prefix(prefix);
        rest.is_some_and(|rest| !(self.is_shallow && rest.contains('/')))
    }
}

/// What a live view shows: the streams under a prefix that have changed last.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ViewQuery {
    prefix: Box<str>,
    view: View,
    limit: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadViewQuery {
    #[error("give a live view a prefix that ends in / or :, and is no longer than a name")]
    Prefix,
    #[error("give a live view a limit of 1 to {MAX_LIMIT}")]
    Limit,
}

impl ViewQuery {
    pub fn new(prefix: &str, view: View, limit: usize) -> Result<Self, BadViewQuery> {
        if !prefix.ends_with(['/', ':']) || prefix.len() > StreamName::MAX_BYTES {
            return Err(BadViewQuery::Prefix);
        }
        if !(1..=MAX_LIMIT).contains(&limit) {
            return Err(BadViewQuery::Limit);
        }
        Ok(Self { prefix: prefix.into(), view: View { is_ordered: true, ..view }, limit })
    }

    pub fn prefix(&self) -> &str {
        &self.prefix
    }

    pub fn view(&self) -> View {
        self.view
    }

    pub fn limit(&self) -> usize {
        self.limit
    }

    /// The deepest stem that all of its names have.
    pub fn stem(&self) -> Stem<'_> {
        Stem::all_of(&self.prefix).last().expect("the prefix ends in a separator")
    }

    /// Whether the view may show a stream of this name.
    pub fn covers(&self, name: &StreamName) -> bool {
        self.view.covers(&self.prefix, name)
    }
}

/// What brings a copy of a live view up to date.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ViewUpdate<Stream = StreamInView> {
    /// Whether these streams are all of the view. Otherwise each replaces the stream of its name, or joins the view.
    pub is_whole: bool,
    pub streams: Vec<Stream>,
}

impl<Stream: AsRef<ListedStream>> ViewUpdate<Stream> {
    /// Leaves in `copy` its `limit` newest streams, newest first.
    pub fn apply(self, copy: &mut Vec<Stream>, limit: usize) {
        let is_replaced = |old: &Stream| {
            self.is_whole || self.streams.iter().any(|it| it.as_ref().name == old.as_ref().name)
        };
        copy.retain(|old| !is_replaced(old));
        copy.extend(self.streams);
        copy.sort_by(|a, b| rank(a.as_ref()).cmp(&rank(b.as_ref())));
        copy.truncate(limit);
    }
}

fn rank(stream: &ListedStream) -> (Reverse<Timestamp>, &StreamName) {
    (Reverse(stream.changed_ms), &stream.name)
}

/// What an owner says of a stream in a view, beyond what is listed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StreamDetails {
    pub id: StreamId,
    pub meta: Option<Meta>,
    pub deleted: Vec<DeletedStream>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StreamInView {
    pub listed: ListedStream,
    /// `None` unless the view includes it.
    pub meta: Option<Meta>,
    /// The record before [`ListedStream::next`], if the view includes it and it can be shown.
    pub last: Option<Span>,
}

impl AsRef<ListedStream> for StreamInView {
    fn as_ref(&self) -> &ListedStream {
        &self.listed
    }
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
    streams.sort_by(|a, b| rank(a).cmp(&rank(b)));
    let mut room = limit;
    streams.retain(|stream| {
        let is_kept = room > 0;
        room -= usize::from(is_kept && !may_be_gone(&stream.name));
        is_kept
    });
}
