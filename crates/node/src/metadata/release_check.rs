//! What a starting node does about members whose release has no cluster's version in common with its own.
//!
//! Whatever the node writes is unreadable to those *outdated* members. So it refuses to start while
//! one is running. It seals those that have stopped, and its `Join` then raises the cluster's version.

use std::collections::BTreeSet;

use freshet_core::NodeEpoch;
use freshet_core::cluster::{ClusterMap, SupportedVersions};
use freshet_core::timing::silent_after;
use freshet_host::Host;

use super::client::MetadataClient;
use super::retry::retry_until_answered;
use crate::fatal::Fatal;

fn outdated_members(map: &ClusterMap) -> BTreeSet<NodeEpoch> {
    let oldest = SupportedVersions::THIS_RELEASE.oldest;
    map.live().filter(|(_, member)| member.versions.newest < oldest).map(|(node, _)| node).collect()
}

/// Fails if an outdated member is sending heartbeats. This writes nothing.
pub(crate) async fn check_release(
    host: &Host,
    metadata: &MetadataClient,
    map: &ClusterMap,
) -> Result<(), Fatal> {
    let outdated = outdated_members(map);
    if outdated.is_empty() {
        return Ok(());
    }
    // An age alone proves nothing: its node may just have been killed, or the database have been down.
    let wait = silent_after(map.members.len());
    host.sleep(wait).await;
    let rows = retry_until_answered(host, || metadata.read_heartbeat_rows()).await;
    let running = rows.iter().find(|row| outdated.contains(&row.node) && row.age < wait);
    running.map_or(Ok(()), |row| Err(Fatal::OtherRelease(row.node)))
}

pub(crate) async fn seal_outdated_members(metadata: &MetadataClient, map: &ClusterMap) {
    for node in outdated_members(map) {
        metadata.seal_with_retries(node).await;
    }
}
