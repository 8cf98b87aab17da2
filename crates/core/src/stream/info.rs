//! A stream's state as clients see it.

use serde::{Deserialize, Serialize};

use super::Settings;
use crate::{Seq, StreamEpoch, StreamId};

/// A stream's identity, settings and extent at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Info {
    pub id: StreamId,
    pub settings: Settings,
    /// The oldest record that is kept.
    pub first: Seq,
    /// The tail: the number that the next record will get.
    pub next: Seq,
    pub closed: bool,
    pub epoch: StreamEpoch,
}
