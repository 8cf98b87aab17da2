//! A client's request for a fork.

use super::Lineage;
use crate::stream::{ContentType, Expiry, Info, Meta, Retention, Settings};
use crate::{Bodies, LogicalTime, Offset, Seq, StreamName, StreamTag};

/// A request to create a fork. Settings that it leaves out are inherited from the source.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fork {
    pub source: StreamName,
    /// The fork point: the first record that is not inherited whole. `None` means the source's
    /// tail.
    pub offset: Option<Seq>,
    /// The tag with which the client has given the fork point.
    pub tag: StreamTag,
    /// How much more to inherit past the offset: records of JSON, or bytes of any other record.
    pub sub_offset: u64,
    pub content_type: Option<ContentType>,
    pub expiry: Option<Expiry>,
    pub retention: Option<Retention>,
    /// The fork's first records of its own.
    pub bodies: Bodies,
    pub closed: bool,
    /// A patch to the metadata that the fork takes over from its source.
    pub meta: Option<Meta>,
    /// The settings that the source must have, if the right to inherit them has been checked.
    pub source_settings: Option<Settings>,
    /// A condition: create the fork only if its name has had no later deletion than this.
    pub last_deletion: Option<LogicalTime>,
}

impl Fork {
    /// The most ancestors that a fork may have. Reading all of its records takes a call for each.
    pub const MAX_DEPTH: u8 = 64;
    /// The most forks that a stream may have. Its head holds a reference for each, and anyone who
    /// may read the stream may add one.
    pub const MAX_PER_SOURCE: usize = 10_000;

    /// A fork that inherits all of the source's records and settings, and adds nothing.
    pub fn of(source: StreamName) -> Self {
        Self {
            source,
            offset: None,
            tag: StreamTag::ANY,
            sub_offset: 0,
            content_type: None,
            expiry: None,
            retention: None,
            bodies: Bodies::default(),
            closed: false,
            meta: None,
            source_settings: None,
            last_deletion: None,
        }
    }

    /// The offset that the source must accept, and so must a fork that exists already.
    pub fn required_offset(&self) -> Option<Offset> {
        self.offset.map(|seq| self.tag.at(seq))
    }

    /// Whether an existing fork matches this request, which makes the request a repeat. The source
    /// may have grown or been deleted since.
    pub fn describes(&self, info: &Info, lineage: &Lineage) -> bool {
        self.source == lineage.source
            && self.offset.is_none_or(|offset| offset == lineage.offset)
            && self.sub_offset == lineage.sub_offset
            && self.content_type.as_ref().is_none_or(|own| *own == info.settings.content_type)
            && self.expiry.is_none_or(|own| own == info.settings.expiry)
            && self.retention.is_none_or(|own| Some(own) == info.settings.retention)
            && self.closed == info.closed
    }

    /// The records to store under the fork's name: `part`, the inherited beginning of a record, if
    /// any, and then the fork's own.
    pub fn bodies_after(&self, part: Option<&Bodies>) -> Bodies {
        let Some(part) = part else { return self.bodies.clone() };
        let records = part.records().chain(self.bodies.records());
        Bodies::from_records(records).expect("each was a record, or a part of one")
    }
}
