//! What clients are told of a stream's relatives, and of an *erasure*: the deletion of streams together
//! with every fork that could still read their records.

use serde::{Deserialize, Serialize};

use crate::stream::Refusal;
use crate::{Seq, StreamId, StreamName};

/// A stream's source, and one page of its forks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(rename = "Forks"))]
pub struct ForksPage {
    /// Whether the stream has been deleted, and is stored only because its forks read its records.
    pub deleted: bool,
    /// The stream that this one is a fork of.
    pub source: Option<Relative>,
    /// The forks of this stream itself. Each may have forks of its own.
    pub forks: Vec<Relative>,
    /// Where the next page begins. `None` at the end.
    pub next_after: Option<String>,
}

/// A source or a fork.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(rename = "Relative"))]
pub struct Relative {
    /// `None` if the token may not read this stream.
    pub name: Option<StreamName>,
    /// The fork has inherited the source's records that have lower numbers than this.
    pub before: Seq,
}

/// One page of the streams that an erasure would delete, not counting their forks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct ErasurePlan {
    pub streams: Vec<ErasureRoot>,
    /// To be sent with the streams' erasure. A page that follows on from an erased one has none.
    #[cfg_attr(feature = "schema", schemars(with = "Option<String>"))]
    pub planned: Option<PlannedErasure>,
    /// The page is complete up to this name. `None` at the end.
    pub next_after: Option<StreamName>,
}

/// The names that a client has asked to erase.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ErasureScope {
    Name(StreamName),
    Prefix(String),
    /// The names within the prefix that sort after a name which begins with it.
    Range {
        prefix: String,
        after: StreamName,
    },
}

/// The scope of a plan, with the end that the [erasure log](crate::erasure_log) had once the plan was made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct PlannedErasure {
    pub scope: ErasureScope,
    pub log_end: Seq,
}

impl From<PlannedErasure> for String {
    fn from(PlannedErasure { scope, log_end: Seq(log_end) }: PlannedErasure) -> Self {
        match scope {
            ErasureScope::Name(name) => format!("{log_end}={name}"),
            ErasureScope::Prefix(prefix) => format!("{log_end}:{prefix}"),
            ErasureScope::Range { prefix, after } => format!("{log_end}>{}>{after}", prefix.len()),
        }
    }
}

impl TryFrom<String> for PlannedErasure {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let advice = "give planned as the plan has it";
        let (log_end, rest) = text.split_at(text.find([':', '=', '>']).ok_or(advice)?);
        let scope = match rest.split_at(1) {
            (_, "") => return Err(advice),
            ("=", name) => ErasureScope::Name(StreamName::new(name).or(Err(advice))?),
            (">", range) => {
                let (length, after) = range.split_once('>').ok_or(advice)?;
                let prefix = length.parse().ok().and_then(|length: usize| after.get(..length));
                let prefix = prefix.filter(|it| !it.is_empty()).ok_or(advice)?.into();
                ErasureScope::Range { prefix, after: StreamName::new(after).or(Err(advice))? }
            }
            (_, prefix) => ErasureScope::Prefix(prefix.into()),
        };
        Ok(Self { scope, log_end: Seq(log_end.parse().or(Err(advice))?) })
    }
}

/// Why a prefix cannot be erased.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PrefixError {
    /// To erase the neighbour may destroy a stranger's records, and to pass over it may keep records
    /// that were meant to go.
    #[error(
        "the prefix {prefix} ends inside a segment of {neighbour}; give whole segments, as in \
         {prefix}/, or erase streams by name"
    )]
    InsideSegment { prefix: String, neighbour: StreamName },
    #[error(transparent)]
    Refused(#[from] Refusal),
}

/// A stream to erase. Its ID tells it from any later stream of the name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct ErasureRoot {
    pub name: StreamName,
    #[serde(with = "id_as_text")]
    #[cfg_attr(feature = "schema", schemars(with = "String"))]
    pub id: StreamId,
}

/// A fork that a restore makes a stream of its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct RestoredFork {
    pub name: StreamName,
    #[serde(with = "id_as_text")]
    #[cfg_attr(feature = "schema", schemars(with = "String"))]
    pub id: StreamId,
    /// A stream from which it has inherited records, and whose erasure must delete it too.
    pub ancestor: StreamName,
}

/// The result of erasing one page of streams.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(rename = "Erased"))]
pub struct ErasedPage {
    /// How many streams this request has deleted, forks included.
    pub deleted: u64,
    /// Streams that are deleted, but whose records can still be read through a fork that the token may
    /// not delete.
    pub kept: Vec<StreamName>,
    /// Some of the forks whose ancestry an accepted loss has destroyed. They are left alone, but may descend from an
    /// erased stream. `_freshet/untraced` stands for those that the token may not delete.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub untraced: Vec<StreamName>,
    /// The erasure is complete up to this name. `None` at the end.
    pub next_after: Option<StreamName>,
}

/// An ID is written as in the results of batch calls.
mod id_as_text {
    use serde::{Deserialize, Deserializer, Serializer, de};

    use crate::StreamId;

    pub fn serialize<S: Serializer>(id: &StreamId, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(id)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<StreamId, D::Error> {
        let id = StreamId::parse(&String::deserialize(deserializer)?);
        id.ok_or_else(|| de::Error::custom("give a stream's id as a node has written it"))
    }
}
