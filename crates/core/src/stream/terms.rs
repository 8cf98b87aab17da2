//! What a client adds to an op to say which stream of the name it means, and to annotate that stream.

use serde::{Deserialize, Serialize};

use super::Annotate;
use super::saved_head::{SavedHead, originals};
use crate::{LogicalTime, Offset, StreamTag};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedTerms", into = "EncodedTerms")]
pub struct Terms {
    /// The op is refused if the name has had a later deletion than this.
    pub last_deletion: Option<LogicalTime>,
    /// Boxed, since an ordinary append has none.
    pub offsets: Option<Box<OffsetTerm>>,
    pub annotate: Option<Box<Annotate>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OffsetTerm {
    /// The op's number was given as this offset. The op is refused unless the stream accepts it.
    Requires(Offset),
    /// The op is an import. The stream that it creates has these [originals](super::fork::StreamAncestry::originals).
    CopyOf(#[serde(deserialize_with = "originals")] Vec<Offset>),
    /// The op is an import, and the stream that it creates takes over this head. The cluster must have version 3.
    Restores(SavedHead),
    /// The op is a client's deletion, and its [kept stream](super::KeptStream) is to name the token's subject. Only the node
    /// that has checked the token adds this. The cluster must have version 3.
    DeletedBy(Option<String>),
}

impl OffsetTerm {
    /// The term for an op at this offset. A plain number needs none.
    pub fn requiring(offset: Option<Offset>) -> Option<Box<Self>> {
        offset.filter(|it| it.tag != StreamTag::ANY).map(|it| Box::new(Self::Requires(it)))
    }
}

impl Terms {
    pub fn saved_head(&self) -> Option<&SavedHead> {
        if let Some(OffsetTerm::Restores(saved)) = self.offsets.as_deref() {
            Some(saved)
        } else {
            None
        }
    }

    /// The subject, if any, of a client's deletion.
    pub fn deleted_by(&self) -> Option<Option<&str>> {
        if let Some(OffsetTerm::DeletedBy(subject)) = self.offsets.as_deref() {
            Some(subject.as_deref())
        } else {
            None
        }
    }

    pub fn requiring(offset: Option<Offset>) -> Self {
        Self { offsets: OffsetTerm::requiring(offset), ..Self::default() }
    }
}

impl From<Option<LogicalTime>> for Terms {
    fn from(last_deletion: Option<LogicalTime>) -> Self {
        Self { last_deletion, ..Self::default() }
    }
}

/// One byte says which terms there are, since nearly every call has at most one.
#[derive(Serialize, Deserialize)]
enum EncodedTerms {
    None,
    LastDeletion(LogicalTime),
    WithOffsets(Option<LogicalTime>, Box<OffsetTerm>),
    Annotating(Option<LogicalTime>, Option<Box<OffsetTerm>>, Box<Annotate>),
}

impl From<Terms> for EncodedTerms {
    fn from(Terms { last_deletion, offsets, annotate }: Terms) -> Self {
        match (offsets, annotate) {
            (None, None) => last_deletion.map_or(Self::None, Self::LastDeletion),
            (Some(offsets), None) => Self::WithOffsets(last_deletion, offsets),
            (offsets, Some(annotate)) => Self::Annotating(last_deletion, offsets, annotate),
        }
    }
}

impl From<EncodedTerms> for Terms {
    fn from(encoded: EncodedTerms) -> Self {
        let (last_deletion, offsets, annotate) = match encoded {
            EncodedTerms::None => (None, None, None),
            EncodedTerms::LastDeletion(time) => (Some(time), None, None),
            EncodedTerms::WithOffsets(time, offsets) => (time, Some(offsets), None),
            EncodedTerms::Annotating(time, offsets, annotate) => (time, offsets, Some(annotate)),
        };
        Self { last_deletion, offsets, annotate }
    }
}
