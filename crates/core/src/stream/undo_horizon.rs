//! What the cluster map has to say about [kept streams](super::kept).

use super::{DeletionPlace, KeptStream};
use crate::version::ClusterVersion;
use crate::{LogPosition, LogicalTime};

/// It is made by [`ClusterMap::undo_horizon`](crate::cluster::ClusterMap::undo_horizon).
#[derive(Clone, Copy, Debug, Default)]
pub struct UndoHorizon {
    pub position: LogPosition,
    pub version: ClusterVersion,
    pub last_loss: Option<LogPosition>,
    /// The position of the latest request for a purge.
    pub purge: Option<LogPosition>,
    pub rebuilt: Option<LogicalTime>,
}

impl UndoHorizon {
    /// Whether no node of release 0.4.0 can serve the shard any more. Such a node makes up for a loss without a release,
    /// loses track of a kept copy's ancestors, and cannot decode [`NotKept`](super::NotKept).
    pub fn is_finalised(&self) -> bool {
        self.version >= ClusterVersion::V4
    }

    pub(super) fn place_of_deletion(&self) -> DeletionPlace {
        match self.is_finalised() {
            true => DeletionPlace::At(self.position),
            false => DeletionPlace::AfterLoss(self.last_loss),
        }
    }

    /// Whether the stream is of the cluster as it is now. A new era has changed only the live streams' offsets, and its
    /// restore has applied erasures to no others. A rebuild has forgotten the erasures and the purge that were under way.
    pub fn lets_return(&self, kept: &KeptStream) -> bool {
        let has_no_unreleased_loss = match kept.place() {
            DeletionPlace::At(_) => true,
            DeletionPlace::AfterLoss(last_loss) => last_loss == self.last_loss,
        };
        kept.cleared.epoch.era() == self.position.era()
            && Some(kept.cleared) >= self.rebuilt
            && has_no_unreleased_loss
    }

    /// Whether the stream's deletion may have been acknowledged before a purge was requested.
    pub fn purges(&self, kept: &KeptStream) -> bool {
        self.purge.is_some_and(|purge| match kept.place() {
            DeletionPlace::At(position) => position < purge,
            DeletionPlace::AfterLoss(_) => true,
        })
    }
}
