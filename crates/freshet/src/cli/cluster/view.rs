//! The cluster as one node sees it, and how that is shown to a person.

use std::collections::BTreeSet;
use std::fmt;

use freshet_core::cluster::{ClusterVersion, SupportedVersions};
use serde::Deserialize;

use super::purge::PurgesStatus;
use crate::cli::failure::{CommandFailure, FailureCode};
use crate::cli::output::{count, table};

#[derive(Deserialize)]
pub struct ClusterStatus {
    balanced: bool,
    /// Release 0.1.0 gives none, and 0 stands for it. The same goes for a member's versions and release.
    #[serde(default)]
    pub version: ClusterVersion,
    pub nodes: Vec<MemberStatus>,
    /// In the order of their hashes.
    pub shards: Vec<ShardStatus>,
    quarantined: Vec<QuarantineStatus>,
    overdue: Vec<OverdueStatus>,
    purges: PurgesStatus,
}

#[derive(Deserialize)]
struct OverdueStatus {
    job: String,
    node_epoch: u64,
    reason: String,
}

#[derive(Deserialize)]
struct QuarantineStatus {
    job: String,
    crashes: u64,
}

#[derive(Deserialize)]
pub struct MemberStatus {
    pub epoch: u64,
    pub url: String,
    zone: String,
    pub weight: u16,
    pub shards: u64,
    sealed: bool,
    #[serde(default)]
    release: String,
    #[serde(default)]
    versions: SupportedVersions,
    failing_requests: Vec<FailingRequestStatus>,
}

#[derive(Deserialize)]
struct FailingRequestStatus {
    key: String,
    error: String,
    seconds: u64,
}

#[derive(Deserialize)]
pub struct ShardStatus {
    /// The shard's first hash, as 16 hexadecimal digits, so that the text sorts as the hashes do.
    pub start: String,
    pub owner: Option<u64>,
    pub pin: Option<u64>,
    moving: bool,
    pub stopped: Option<StopStatus>,
    damage: Option<String>,
    #[serde(default)]
    salvaging: bool,
    /// The sealed nodes whose WALs hold records of this shard that no checkpoint has yet.
    #[serde(default)]
    needs_logs_of: Vec<u64>,
}

#[derive(Deserialize, PartialEq, Eq, PartialOrd, Ord)]
pub struct StopStatus {
    pub node_epoch: u64,
    reason: String,
    retried: bool,
}

impl ShardStatus {
    /// Whether the shard is pinned to the node and will stay there. A move that was planned before
    /// the pin still takes the shard away, and it then has to come back.
    pub fn has_settled_on(&self, node: u64) -> bool {
        self.pin == Some(node) && self.owner == Some(node) && !self.moving
    }
}

impl ClusterStatus {
    /// The live node that has this epoch, URL, `host:port` or host.
    pub fn node(&self, name: &str) -> Result<&MemberStatus, CommandFailure> {
        let is_meant = |node: &&MemberStatus| {
            let address = node.url.split_once("://").map_or("", |(_, address)| address);
            let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
            [&node.epoch.to_string(), &node.url, address, host].contains(&name)
        };
        let advice = "`freshet cluster status` gives each one's number";
        match Vec::from_iter(self.nodes.iter().filter(|node| !node.sealed).filter(is_meant))[..] {
            [node] => Ok(node),
            [] => Err(FailureCode::NotFound.because(format!("{name} is no live node; {advice}"))),
            _ => Err(FailureCode::Other.because(format!("several nodes are at {name}; {advice}"))),
        }
    }

    pub fn shard_of(&self, hash: &str) -> Option<&ShardStatus> {
        self.shards.iter().rfind(|shard| *shard.start <= *hash)
    }

    pub fn stops(&self) -> impl Iterator<Item = &StopStatus> {
        self.shards.iter().filter_map(|shard| shard.stopped.as_ref())
    }

    /// The work that a retry applies to.
    pub fn failed_jobs(&self) -> BTreeSet<String> {
        let stopped = self.stops().filter(|stop| stop.retried);
        let stopped = stopped.map(|stop| format!("the recovery of node {}", stop.node_epoch));
        stopped.chain(self.quarantined.iter().map(|it| it.job.clone())).collect()
    }

    fn live_versions(&self) -> impl Iterator<Item = SupportedVersions> {
        self.nodes.iter().filter(|node| !node.sealed).map(|node| node.versions)
    }

    /// The version that the cluster has once its upgrade is final.
    pub fn newest_version(&self) -> ClusterVersion {
        self.live_versions().map(|it| it.newest).fold(self.version, Ord::max)
    }

    fn describe_version(&self) -> String {
        let (version, newest) = (self.version, self.newest_version());
        let upgrade = match self.live_versions().filter(|it| !it.contains(newest)).count() {
            _ if version == newest => String::new(),
            0 => format!(
                "; a rollback works until `freshet cluster finalise-upgrade` raises it to {newest}"
            ),
            left => format!(
                "; {} to upgrade before it can rise to {newest}",
                count(left as u64, "node")
            ),
        };
        format!("the cluster's version is {version}{upgrade}")
    }

    fn row(&self, node: &MemberStatus) -> [String; 8] {
        let pinned = self.shards.iter().filter(|shard| shard.pin == Some(node.epoch)).count();
        let state = match node {
            _ if self.stops().any(|stop| stop.node_epoch == node.epoch) => "stopped",
            MemberStatus { sealed: true, .. } => "being recovered",
            MemberStatus { weight: 0, shards: 0, .. } => "drained",
            MemberStatus { weight: 0, .. } => "draining",
            MemberStatus { shards: 0, .. } => "standby",
            _ => "writer",
        };
        let MemberStatus { epoch, url, weight, shards, .. } = node;
        let [zone, release] =
            [&node.zone, &node.release].map(|it| if it.is_empty() { "-" } else { it });
        [epoch as &dyn ToString, url, &zone, weight, shards, &pinned, &state, &release]
            .map(ToString::to_string)
    }
}

impl fmt::Display for ClusterStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut rows = vec![
            ["NODE", "URL", "ZONE", "WEIGHT", "SHARDS", "PINNED", "STATE", "RELEASE"]
                .map(Into::into),
        ];
        rows.extend(self.nodes.iter().map(|node| self.row(node)));
        writeln!(f, "{}\n", table(&rows))?;

        let nodes = count(self.nodes.len() as u64, "node");
        let writers = self.nodes.iter().filter(|node| node.shards > 0 && !node.sealed);
        let writers = count(writers.count() as u64, "writer");
        let balance = if self.balanced { "balanced" } else { "not yet balanced" };
        write!(f, "{nodes}, {writers}, {} shards, {balance}", self.shards.len())?;
        match self.shards.iter().filter(|shard| shard.owner.is_none()).count() {
            0 => {}
            orphans => write!(f, "; {} without an owner", count(orphans as u64, "shard"))?,
        }
        write!(f, "\n{}", self.describe_version())?;
        for epoch in BTreeSet::from_iter(self.shards.iter().flat_map(|it| &it.needs_logs_of)) {
            write!(
                f,
                "\nnode {epoch} is sealed, and its log holds records that no checkpoint has yet"
            )?;
        }
        for StopStatus { node_epoch, reason, retried } in BTreeSet::from_iter(self.stops()) {
            write!(f, "\nthe shards of node {node_epoch} are stopped: {reason}")?;
            let advice = match retried {
                true => {
                    "restore that key and any missing ones, but no others; `freshet cluster retry` reads it now"
                }
                false => {
                    "its streams have gone on, so the log cannot be replayed; copy it if you need it"
                }
            };
            write!(f, "\n  {advice}")?;
            write!(f, "\n  `freshet cluster resume {node_epoch}` accepts the loss")?;
        }
        for MemberStatus { epoch, failing_requests, .. } in &self.nodes {
            for FailingRequestStatus { key, error, seconds } in failing_requests {
                write!(f, "\nnode {epoch} has been trying {key} for {seconds} s: {error}")?;
            }
        }
        for ShardStatus { start, damage, salvaging, .. } in &self.shards {
            if let Some(damage) = damage {
                write!(f, "\nshard {start} is damaged: {damage}")?;
                write!(
                    f,
                    "\n  restore the object, or `freshet cluster accept-loss --shard {start}`"
                )?;
            } else if *salvaging {
                write!(f, "\nshard {start} is being salvaged")?;
            }
        }
        for QuarantineStatus { job, crashes } in &self.quarantined {
            write!(f, "\n{job} is quarantined: {crashes} nodes died during it")?;
            write!(f, "\n  `freshet cluster retry` tries again, and loses nothing")?;
        }
        for OverdueStatus { job, node_epoch, reason } in &self.overdue {
            write!(f, "\n{job} is overdue at node {node_epoch}: {reason}")?;
        }
        self.purges.lines().try_for_each(|line| write!(f, "\n{line}"))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_sealed_node_is_shown_until_its_log_is_in_a_checkpoint() {
        let shard = json!({ "start": "0", "owner": 2, "moving": false, "needs_logs_of": [1] });
        let status = ClusterStatus {
            balanced: false,
            version: ClusterVersion(1),
            nodes: Vec::new(),
            shards: vec![ShardStatus::deserialize(shard).unwrap()],
            quarantined: Vec::new(),
            overdue: Vec::new(),
            purges: PurgesStatus { position: 0, completed: None, running: None },
        };
        assert!(status.to_string().contains("node 1 is sealed"), "{status}");
    }

    #[test]
    fn a_shard_that_was_ordered_away_before_its_pin_has_not_settled() {
        for moving in [false, true] {
            let shard = json!({ "start": "0", "owner": 1, "pin": 1, "moving": moving });
            assert_eq!(ShardStatus::deserialize(shard).unwrap().has_settled_on(1), !moving);
        }
    }
}
