//! The progress of purges, and how that is shown to a person.

use std::fmt;

use serde::Deserialize;

use crate::cli::output::count;

#[derive(Deserialize)]
pub struct PurgesStatus {
    /// How far the answering node has read the command log.
    pub position: u64,
    pub completed: Option<PurgeRequestStatus>,
    pub running: Option<RunningPurgeStatus>,
}

#[derive(Deserialize)]
pub struct PurgeRequestStatus {
    pub id: u64,
    pub requested_at: String,
}

#[derive(Deserialize)]
pub struct RunningPurgeStatus {
    stage: String,
    shards_left: u64,
}

impl RunningPurgeStatus {
    pub fn awaits_old_versions(&self) -> bool {
        self.stage == "old_versions"
    }
}

impl fmt::Display for RunningPurgeStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.awaits_old_versions() {
            return f.write_str(
                "a purge has deleted its objects, but the bucket keeps old versions of them. Turn \
                 off its versioning and soft deletion, and delete the old versions or let them \
                 expire. After a move or a restore, also delete the original's folders in its log buckets, \
                 which the nodes' logs name. `freshet cluster status` confirms the purge once none is left",
            );
        }
        write!(f, "a purge is at its {} stage", self.stage)?;
        match self.shards_left {
            0 => Ok(()),
            left => write!(f, ", with {} left", count(left, "shard")),
        }
    }
}

impl PurgeRequestStatus {
    pub fn confirmation(&self) -> String {
        format!("all records that were deleted before {} have left the bucket", self.requested_at)
    }
}

impl PurgesStatus {
    /// What `freshet cluster status` says of purges.
    pub fn lines(&self) -> impl Iterator<Item = String> {
        let completed = self.completed.iter().map(PurgeRequestStatus::confirmation);
        completed.chain(self.running.iter().map(ToString::to_string))
    }
}
