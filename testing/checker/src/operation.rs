//! What a client sent and got back.

use std::ops::Range;
use std::sync::Arc;

use std::collections::HashMap;

use serde::{Deserialize, Serialize};

/// Microseconds, on a clock that all clients share.
pub type Micros = u64;

/// Stands for a record's body: a number in it, or a hash of it. No two records of a stream's name
/// share one, except that a producer's retry has the marks of its first attempt. Nor do those of
/// a fork and of its ancestors.
pub type Mark = u64;

/// One attempt. A retry is an operation of its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operation {
    pub stream: Arc<str>,
    /// No later than the sending of the request.
    pub start: Micros,
    /// No earlier than the arrival of the reply, or when the client gave up.
    pub end: Micros,
    pub request: Request,
    pub reply: Reply,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Create {
        marks: Vec<Mark>,
        closed: bool,
        expiry: Expiry,
        retention: Option<Retention>,
    },
    /// A create that inherits the records of `source` before `point`, or all that it has. Refusals
    /// that are about the source count as [`Reply::Rejected`].
    Fork {
        source: Arc<str>,
        point: Option<u64>,
        marks: Vec<Mark>,
        closed: bool,
        expiry: Expiry,
        /// Even if it has that from its source.
        retention: Option<Retention>,
    },
    /// What a fork has shown of this stream. The checker writes these, and no client does.
    Inherit,
    Append(Append),
    /// `from` is `None` if the server chooses where to begin.
    Read {
        from: Option<u64>,
    },
    /// A read with an end or a limit, which may rightly give any part of the stream, or none.
    Page,
    /// One delivery to a tailing reader. All of a tail's deliveries have the same `reader` and
    /// `from`. They start when it was opened, though records may count from when it last asked
    /// while behind. A last one with [`Reply::Unknown`] says how long the reader stayed.
    Tail {
        reader: u64,
        from: Option<u64>,
    },
    Inspect,
    Trim {
        before: u64,
    },
    Delete,
    /// Asks about the name's last deletion. Its reply says nothing about the stream.
    LookUp,
    Claim,
    /// Replaces both the expiry and the retention.
    Configure {
        expiry: Expiry,
        retention: Option<Retention>,
        /// The [`View::settings`] of the stream afterwards.
        settings: u64,
    },
}

/// Adds records, closes the stream, or both.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Append {
    pub marks: Vec<Mark>,
    /// A stamp always goes with the same marks, even after the stream is deleted.
    pub stamp: Option<Stamp>,
    pub close: bool,
    pub or_create: Option<Expiry>,
    /// Of the stream that it may create.
    pub retention: Option<Retention>,
    /// The number that its first record must get.
    pub if_next: Option<u64>,
    /// Whether it trims all records before its own.
    pub trim: bool,
    /// Whether all of its attempts name the same last deletion, so that at most one stream can get it.
    pub is_pinned: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub producer: u64,
    pub epoch: u64,
    pub counter: u64,
}

impl Stamp {
    /// The producer as which the holders of claims append.
    pub const HOLDER: u64 = u64::MAX;
}

/// How soon a stream may expire, less whatever the servers' clocks may be off by.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expiry {
    #[default]
    Never,
    At(Micros),
    Idle(Micros),
}

/// How soon a record may be trimmed for its age, less whatever the servers' clocks may be off by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Retention(pub Micros);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Created(View),
    /// To an inspect, a trim, a change of settings, or a create of a stream that was there already.
    Found(View),
    /// `records` is `None` if the reply had no numbers.
    Appended {
        records: Option<Range<u64>>,
        duplicate: bool,
        view: View,
    },
    /// Consecutive records, of which the first has the number `start`.
    Records {
        start: u64,
        marks: Vec<Mark>,
        view: View,
    },
    Deleted,
    Claimed {
        epoch: u64,
        view: View,
    },
    NotFound,
    /// Deleted, and kept for its forks.
    Gone,
    /// Refused because of the state of a stream that exists: closed, trimmed, of other settings.
    Conflict(View),
    /// Refused because the producer's append with this counter must come first.
    ProducerGap {
        expected: u64,
    },
    /// Refused for a reason that says nothing about the stream.
    Rejected,
    /// Not served, and certainly not applied.
    Unavailable,
    /// No reply, or one that leaves the outcome open. The request may take effect at any time.
    Unknown,
}

/// As much of the stream's state as a reply gave away.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// Anything that differs between two creations of one name.
    pub id: Option<u64>,
    /// The oldest record that is kept.
    pub first: Option<u64>,
    /// The stream's tail. The end of a read is that only if the read was up to date.
    pub next: Option<u64>,
    pub closed: Option<bool>,
    pub epoch: Option<u64>,
    /// Anything that differs between two settings of the stream.
    pub settings: Option<u64>,
}

impl Operation {
    /// Whether the reply was an answer at all, even if a refusal.
    pub fn is_served(&self) -> bool {
        !matches!(self.reply, Reply::Unavailable | Reply::Unknown)
    }

    /// Whether it asks once, and changes nothing.
    pub fn is_read(&self) -> bool {
        matches!(self.request, Request::Read { .. } | Request::Page | Request::Inspect)
    }

    pub fn is_tail(&self) -> bool {
        matches!(self.request, Request::Tail { .. })
    }

    /// The records that the request brought.
    pub(crate) fn marks_sent(&self) -> &[Mark] {
        match &self.request {
            Request::Create { marks, .. }
            | Request::Fork { marks, .. }
            | Request::Append(Append { marks, .. }) => marks,
            _ => &[],
        }
    }

    /// The stream that the request would fork.
    pub(crate) fn source(&self) -> Option<&str> {
        match &self.request {
            Request::Fork { source, .. } => Some(source),
            _ => None,
        }
    }

    /// If this very request created a stream: its ID, if that was shown.
    pub(crate) fn created(&self) -> Option<Option<u64>> {
        match self.reply {
            Reply::Created(view) => Some(view.id),
            _ => None,
        }
    }

    /// The number of the first record of its own in the stream that this request created.
    pub(crate) fn fork_point(&self) -> Option<u64> {
        match (&self.request, &self.reply) {
            (Request::Fork { marks, point, .. }, Reply::Created(view)) => {
                view.next.map(|next| next.saturating_sub(marks.len() as u64)).or(*point)
            }
            (_, Reply::Created(_)) => Some(0),
            _ => None,
        }
    }

    pub(crate) fn stamp(&self) -> Option<Stamp> {
        match &self.request {
            Request::Append(append) => append.stamp,
            _ => None,
        }
    }

    /// The expiry of the stream that this operation may have created.
    pub(crate) fn may_create(&self) -> Option<Expiry> {
        match self.request {
            _ if !self.may_apply() => None,
            Request::Create { expiry, .. } | Request::Fork { expiry, .. } => Some(expiry),
            Request::Append(Append { or_create, .. }) => or_create,
            _ => None,
        }
    }

    /// The expiry that this operation may have given a stream.
    pub(crate) fn expiry(&self) -> Option<Expiry> {
        match self.request {
            Request::Configure { expiry, .. } => self.may_apply().then_some(expiry),
            _ => self.may_create(),
        }
    }

    /// The retention that this operation may have given a stream.
    pub(crate) fn retention(&self) -> Option<Retention> {
        match self.request {
            Request::Create { retention, .. }
            | Request::Fork { retention, .. }
            | Request::Append(Append { retention, .. }) => self.may_create().and(retention),
            Request::Configure { retention, .. } => retention.filter(|_| self.may_apply()),
            _ => None,
        }
    }

    /// Even a reply that says "done before" may be about this very request, if a relay repeated it.
    pub(crate) fn may_apply(&self) -> bool {
        use Reply::*;
        !matches!(
            self.reply,
            NotFound | Gone | Conflict(_) | ProducerGap { .. } | Rejected | Unavailable
        )
    }

    /// The last moment at which the request can have taken effect.
    pub(crate) fn settled(&self) -> Micros {
        if self.reply == Reply::Unknown { Micros::MAX } else { self.end }
    }
}

/// Each stream's operations, in the order of their starts and then their ends.
pub fn by_stream<'a>(history: impl IntoIterator<Item = &'a Operation>) -> Vec<Vec<&'a Operation>> {
    let mut streams = HashMap::<&str, Vec<&Operation>>::new();
    for operation in history {
        streams.entry(&operation.stream).or_default().push(operation);
    }
    let mut streams: Vec<_> = streams.into_values().collect();
    streams.sort_unstable_by_key(|operations| &operations[0].stream);
    for operations in &mut streams {
        operations.sort_by_key(|op| (op.start, op.end));
    }
    streams
}
