//! What the database knows of a member's WAL, before any of its objects is read.

use freshet_core::cluster::{ClusterMap, Heartbeats, Rings, SupportedVersions};
use freshet_meta::EpochRow;
use freshet_storage::keys::WalKeys;
use freshet_storage::wal::KnownLog;

/// What the database knows of the WAL of the member with this `row`.
pub fn known_to_database(map: &ClusterMap, row: &EpochRow, heartbeats: &Heartbeats) -> KnownLog {
    let EpochRow { node, trim, .. } = *row;
    let member = &map.members[&node];
    let window = member.window;
    let rings = match map.named_rings(node) {
        Some(named) => named.clone().with_committed(trim, window, member.log_buckets.len()),
        // The releases without rings declared no versions either.
        None if member.versions == SupportedVersions::default() => Rings::default(),
        // The node has cut no slot. The keys of its first window are the same in a ring of any size.
        None => Rings::new(u32::from(window) + 1, window, false),
    };
    let known = KnownLog { log: WalKeys { node, window }, trim, stated: trim, rings };
    match heartbeats.get(&node) {
        Some(heartbeat) => known.witnessed(heartbeat.report.durable, &heartbeat.report.rings),
        None => known,
    }
}
