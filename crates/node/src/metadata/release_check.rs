//! What a starting node does if the cluster's version is older than any that its release writes.
//!
//! The node can serve only once the version has risen, which ends the chance of a rollback. So it refuses to
//! start while an *outdated* member, one that serves in the present version, is running. It seals those that
//! have stopped, and its `Join` then raises the cluster's version.

use std::collections::BTreeSet;

use freshet_core::NodeEpoch;
use freshet_core::cluster::{ClusterMap, SupportedVersions};
use freshet_core::timing::silent_after;
use freshet_host::Host;

use super::client::MetadataClient;
use crate::fatal::Fatal;
use crate::timing::control::{LONGEST_DATABASE_TIMEOUT, RELEASE_CHECK_INTERVAL};

fn outdated_members(map: &ClusterMap) -> BTreeSet<NodeEpoch> {
    let own = SupportedVersions::THIS_RELEASE.oldest;
    let is_outdated = |versions: SupportedVersions| {
        versions.newest < own || map.version() < own && versions.contains(map.version())
    };
    map.live().filter(|(_, member)| is_outdated(member.versions)).map(|(node, _)| node).collect()
}

/// Fails if an outdated member is sending heartbeats. This writes nothing.
///
/// A member's silence counts only while the database answers. After an outage a running member may first wait for
/// a lost call to time out, so the database must answer without a break for longer than that.
pub(crate) async fn check_release(
    host: &Host,
    metadata: &MetadataClient,
    map: &ClusterMap,
) -> Result<(), Fatal> {
    let outdated = outdated_members(map);
    if outdated.is_empty() {
        return Ok(());
    }
    let began = host.now();
    let wait = silent_after(map.members.len()) + LONGEST_DATABASE_TIMEOUT;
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

pub(crate) async fn seal_outdated_members(metadata: &MetadataClient, map: &ClusterMap) {
    for node in outdated_members(map) {
        metadata.seal_with_retries(node).await;
    }
}
