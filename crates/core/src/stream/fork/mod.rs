//! Forks: streams that begin with another stream's records, and copy none of them.
//!
//! A fork and its source may be in different shards, and nothing commits in two. So the source logs
//! an [`ForkRef`] first, and the fork is born second, with its [`Lineage`]. Whatever is cut short
//! leaves an anchor too many and never one too few, and a [`ForkRefCheck`] drops that.

mod fork_links;
mod rules;
mod step;

use bytes::Bytes;
pub use fork_links::{ForkLinks, ForkRef, ForkRefCheck, KeptRecords, Lineage};
pub use rules::decide_step;
pub use step::{ForkReply, ForkStep, SourceRange};

use super::{ContentType, Expiry, Info, Retention};
use crate::{Bodies, Seq, StreamName};

/// What a client asks for. Whatever it leaves out is as in the source.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fork {
    pub source: StreamName,
    /// The source's tail, if `None`.
    pub offset: Option<Seq>,
    /// How much more to inherit past the offset: records of JSON, or bytes of any other record.
    pub sub_offset: u64,
    pub content_type: Option<ContentType>,
    pub expiry: Option<Expiry>,
    pub retention: Option<Retention>,
    /// The fork's first records of its own.
    pub bodies: Bodies,
    pub closed: bool,
}

impl Fork {
    /// Reading a fork's oldest records takes a call for each of its ancestors, one after another.
    pub const MAX_DEPTH: u8 = 64;
    /// A source's head holds an anchor for each of its forks, and whoever may read it may add one.
    pub const MAX_PER_SOURCE: usize = 10_000;

    /// Everything that the source has, and nothing more.
    pub fn of(source: StreamName) -> Self {
        let (offset, sub_offset, content_type, expiry, retention, bodies, closed) =
            Default::default();
        Self { source, offset, sub_offset, content_type, expiry, retention, bodies, closed }
    }

    /// Whether a fork that exists is what this asks for. Its source may have grown or gone since.
    pub fn describes(&self, info: &Info, lineage: &Lineage) -> bool {
        self.source == lineage.source
            && self.offset.is_none_or(|offset| offset == lineage.offset)
            && self.sub_offset == lineage.sub_offset
            && self.content_type.as_ref().is_none_or(|own| *own == info.settings.content_type)
            && self.expiry.is_none_or(|own| own == info.settings.expiry)
            && self.retention.is_none_or(|own| Some(own) == info.settings.retention)
            && self.closed == info.closed
    }

    /// The fork's own records, behind the part of a record that it inherits, if any.
    pub fn bodies_after(&self, part: Option<&Bytes>) -> Bodies {
        let Some(part) = part else { return self.bodies.clone() };
        let bodies: Vec<_> = [&part[..]].into_iter().chain(self.bodies.iter()).collect();
        Bodies::new(&bodies).expect("each was a record, or a part of one")
    }
}
