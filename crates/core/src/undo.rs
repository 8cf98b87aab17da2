//! What clients and nodes say of deleted streams that can be [brought back](crate::stream::KeptStream).

use serde::{Deserialize, Serialize};

use crate::{Seq, StreamName, Timestamp};

/// One deletion of one stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct Deletion {
    pub name: StreamName,
    pub id: String,
    pub deleted_ms: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct DeletedStream {
    pub name: StreamName,
    pub id: String,
    pub deleted_ms: Timestamp,
    /// It can be brought back before this time.
    pub kept_until_ms: Timestamp,
    /// The subject of the token that has deleted it. Only an admin is told.
    pub by: Option<String>,
    pub first: Seq,
    pub next: Seq,
    /// Whether another stream has the name.
    pub in_use: bool,
    /// When that other stream was brought back, if it has been.
    pub other_undeleted_ms: Option<Timestamp>,
}

impl DeletedStream {
    pub fn deletion(&self) -> Deletion {
        Deletion { name: self.name.clone(), id: self.id.clone(), deleted_ms: self.deleted_ms }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct DeletedPage {
    /// In the order of their names, and then oldest first. Given a `since`, a stream that has been brought back and
    /// deleted again counts by its first deletion since then.
    pub streams: Vec<DeletedStream>,
    /// The free names whose last stream has gone since that time, and cannot be brought back. Such a name is
    /// remembered for five minutes at least, by default, or until a purge.
    #[serde(default)]
    pub not_kept: Vec<StreamName>,
    /// The page is complete up to this name. It is null at the end.
    pub next_after: Option<StreamName>,
}

/// What has become of the deletions that were to be undone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct UndeletedPage {
    /// How many of the streams are back.
    pub undeleted: u64,
    /// The names that other streams have. Both streams are left alone.
    pub in_use: Vec<StreamName>,
    /// The names of the streams that are no longer kept.
    pub gone: Vec<StreamName>,
}
