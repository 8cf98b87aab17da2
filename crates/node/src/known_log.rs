//! What the database knows of a member's WAL, before any of its objects is read.

use std::collections::BTreeMap;

use freshet_core::cluster::{ClusterMap, Heartbeats, NodeReport, Rings, SupportedVersions};
use freshet_core::codec::Versioned;
use freshet_core::{ClusterLife, NodeEpoch};
use freshet_host::Host;
use freshet_meta::{Database, EpochRow, Pairing};
use freshet_storage::keys::WalKeys;
use freshet_storage::wal::KnownLog;

use crate::metadata::retry_until_answered;

/// What the database knows of the WAL of the member with this `row`.
pub(crate) fn known_to_database(
    map: &ClusterMap,
    row: &EpochRow,
    heartbeats: &Heartbeats,
) -> KnownLog {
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

/// The heartbeats in a database that a rebuild replaces. However old they are, no WAL ends before what they tell.
#[derive(Default)]
pub(crate) struct ReplacedHeartbeats {
    life: Option<ClusterLife>,
    reports: BTreeMap<NodeEpoch, NodeReport>,
}

impl ReplacedHeartbeats {
    pub async fn read(host: &Host, database: &dyn Database, pairing: Pairing) -> Self {
        let rows = retry_until_answered(host, || database.read_heartbeats()).await;
        let reports = rows
            .iter()
            .filter_map(|row| Some((row.node, NodeReport::from_bytes(&row.report).ok()?)));
        Self { life: pairing.life, reports: reports.collect() }
    }

    /// The reports, if the database is known to be that of the cluster with this `life`. Another cluster's
    /// epochs have the same numbers.
    pub fn of_life(self, life: Option<ClusterLife>) -> Option<BTreeMap<NodeEpoch, NodeReport>> {
        (life.is_some() && life == self.life).then_some(self.reports)
    }
}
