//! What a starting node does if the cluster's version is older than any that its release writes.
//!
//! The node can serve only once the version has risen, which ends the chance of a rollback. So it refuses to
//! start while an *outdated* member, one that serves in the present version, is running. It seals those that
//! have stopped, and its `Join` then raises the cluster's version.

use std::collections::BTreeSet;

use freshet_core::cluster::{ClusterMap, ClusterVersion, SupportedVersions};
use freshet_core::timing::silent_after;
use freshet_core::{Era, NodeEpoch};
use freshet_host::Host;
use freshet_meta::Wanted;
use parking_lot::Mutex;

use super::client::MetadataClient;
use super::map_watcher::MapWatcher;
use crate::fatal::Fatal;
use crate::timing::control::{LONGEST_DATABASE_TIMEOUT, RELEASE_CHECK_INTERVAL};

fn outdated_members(map: &ClusterMap) -> BTreeSet<NodeEpoch> {
    let own = SupportedVersions::THIS_RELEASE.oldest;
    let is_outdated = |versions: SupportedVersions| {
        versions.newest < own || map.version() < own && versions.contains(map.version())
    };
    map.live().filter(|(_, member)| is_outdated(member.versions)).map(|(node, _)| node).collect()
}

/// Moves the command log of a cluster of 0.1.0, whose members must be sealed, to [a new era](Era::of_upgrade).
pub async fn begin_era_of_upgrade(
    host: &Host,
    metadata: &MetadataClient,
    map_watcher: &MapWatcher,
) {
    // A new cluster has no version either, until its first `Join`.
    let is_due = |map: &ClusterMap| {
        map.version() == ClusterVersion(0)
            && map.position.era() == Era(0)
            && map.shards().iter().any(|it| it.epoch.0 > 0)
    };
    while map_watcher.peek(is_due) {
        let mut map = ClusterMap::clone(&map_watcher.map());
        let end = std::mem::replace(&mut map.position, Era::of_upgrade(host.random()).start());
        metadata.skip_log(end, &map).await;
        map_watcher.reach_snapshot(&metadata.snapshot(&Wanted::Epochs).await).await;
    }
}

/// The outdated members that this node has seen to be stopped. It seals no others.
#[derive(Default)]
pub struct ReleaseCheck {
    stopped: Mutex<BTreeSet<NodeEpoch>>,
}

impl ReleaseCheck {
    /// Returns the outdated members, or fails if one is sending heartbeats. This writes nothing.
    pub async fn stopped_members(
        &self,
        host: &Host,
        metadata: &MetadataClient,
        map_watcher: &MapWatcher,
    ) -> Result<BTreeSet<NodeEpoch>, Fatal> {
        loop {
            let (outdated, members) =
                map_watcher.peek(|map| (outdated_members(map), map.members.len()));
            if outdated.is_subset(&self.stopped.lock()) {
                return Ok(outdated);
            }
            expect_silence(host, metadata, &outdated, members).await?;
            *self.stopped.lock() = outdated;
            // A node that has restarted meanwhile is a new member.
            map_watcher.reach_snapshot(&metadata.snapshot(&Wanted::Epochs).await).await;
        }
    }
}

/// Fails if one of the `outdated` sends a heartbeat.
///
/// A member's silence counts only while the database answers. After an outage a running member may first wait for
/// a lost call to time out, so the database must answer without a break for longer than that.
async fn expect_silence(
    host: &Host,
    metadata: &MetadataClient,
    outdated: &BTreeSet<NodeEpoch>,
    members: usize,
) -> Result<(), Fatal> {
    let began = host.now();
    let wait = silent_after(members) + LONGEST_DATABASE_TIMEOUT;
    let mut answering_since = began;
    while host.now() - answering_since < wait {
        host.sleep(RELEASE_CHECK_INTERVAL).await;
        let watched = host.now() - began;
        match metadata.read_heartbeat_rows().await {
            Ok(rows) => {
                let running =
                    rows.iter().find(|it| outdated.contains(&it.node) && it.age < watched);
                running.map_or(Ok(()), |row| Err(Fatal::OtherRelease(row.node)))?;
            }
            Err(_) => answering_since = host.now(),
        }
    }
    Ok(())
}
