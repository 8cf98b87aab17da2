//! The other streams with whose records a stream begins. It accepts their offsets as far as it has their records.

use serde::{Deserialize, Serialize};

use super::copy_state::CopyState;
use super::lineage::Lineage;
use crate::salt::SaltEnd;
use crate::{Era, Offset, Seq, StreamTag};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedAncestry", into = "EncodedAncestry")]
pub struct StreamAncestry {
    /// The source, if the stream is a fork.
    pub lineage: Option<Lineage>,
    /// The streams that the lineage does not name, nearest first, each as the last offset that it shares
    /// with this one: a restored stream's original, and whatever that or a fork's source began with.
    /// After a whole restore, they are the stream itself and all of its ancestry in the earlier [eras](Era).
    ///
    /// None of those offsets has a salt. The list ends with how far each [salt](crate::Salt) of those streams is valid.
    pub originals: Vec<Offset>,
    /// Only a cluster of version 3 or later has this.
    pub copy: Option<Box<CopyState>>,
}

impl StreamAncestry {
    /// The most originals that an import may bring. Each era adds one for every ancestor, so this is 60 eras of the deepest fork.
    pub const MAX_ORIGINALS: usize = 4096;

    /// The last offset that the stream shares with each of the others, nearest first.
    pub fn shared_ends(&self, era: Era) -> impl Iterator<Item = Offset> {
        // A fork point may lie among the records that the source has itself inherited.
        let ancestors = self.lineage.iter().flat_map(Lineage::ancestors);
        let named = ancestors.scan(Seq(u64::MAX), move |end, ancestor| {
            *end = ancestor.fork_point.min(*end);
            Some(StreamTag::in_era(ancestor.id, era).at(*end))
        });
        named.chain(self.originals.iter().copied().filter(|it| it.as_salt_end().is_none()))
    }

    pub(crate) fn salt_ends(&self) -> impl Iterator<Item = SaltEnd> {
        self.originals.iter().filter_map(|it| it.as_salt_end())
    }

    /// About the memory that it points to, beyond the source's name.
    pub fn bytes(&self) -> usize {
        self.lineage.as_ref().map_or(0, Lineage::distant_bytes)
            + size_of_val(&self.originals[..])
            + self.copy.as_deref().map_or(0, CopyState::bytes)
    }
}

/// The first two alternatives have the bytes of an `Option<Lineage>`, as versions up to 9 store it.
#[derive(Serialize, Deserialize)]
enum EncodedAncestry {
    None,
    Fork(Lineage),
    WithOriginals(Option<Lineage>, Vec<Offset>),
    WithCopy(Option<Lineage>, Vec<Offset>, Box<CopyState>),
}

impl From<StreamAncestry> for EncodedAncestry {
    fn from(StreamAncestry { lineage, originals, copy }: StreamAncestry) -> Self {
        if let Some(copy) = copy {
            Self::WithCopy(lineage, originals, copy)
        } else if originals.is_empty() {
            lineage.map_or(Self::None, Self::Fork)
        } else {
            Self::WithOriginals(lineage, originals)
        }
    }
}

impl From<EncodedAncestry> for StreamAncestry {
    fn from(encoded: EncodedAncestry) -> Self {
        let (lineage, originals, copy) = match encoded {
            EncodedAncestry::None => (None, Vec::new(), None),
            EncodedAncestry::Fork(lineage) => (Some(lineage), Vec::new(), None),
            EncodedAncestry::WithOriginals(lineage, originals) => (lineage, originals, None),
            EncodedAncestry::WithCopy(lineage, originals, copy) => (lineage, originals, Some(copy)),
        };
        Self { lineage, originals, copy }
    }
}
