//! Reads a [`DatabaseWitness`] for a command that can do without the database, which may be old, damaged or another cluster's.

use std::collections::BTreeMap;

use freshet_core::cluster::{ClusterMap, NodeReport};
use freshet_core::codec::Versioned;
use freshet_core::{BatchNo, LogPosition, NodeEpoch};
use freshet_host::Host;
use freshet_membership::metadata::retry_until_answered;
use freshet_membership::timing::control::DATABASE_WITNESS_PATIENCE;
use freshet_meta::{CatchUp, Database, Wanted};
use freshet_storage::lsm::Manifest;
use freshet_storage::markers::{DatabaseWitness, WitnessedWal};
use freshet_storage::{RetryingStore, claim};

/// Why a backup goes on without the database.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum NoWitness {
    #[error("the database has not answered")]
    Silent,
    #[error("the database is not the one that this bucket's cluster has now")]
    OtherDatabase,
}

/// What the `database` tells of the `bucket`, if it is that bucket's own, and knows it by this name.
pub async fn witness_for_backup(
    bucket: &RetryingStore,
    bucket_name: &str,
    database: &dyn Database,
) -> Result<DatabaseWitness, NoWitness> {
    let host = bucket.host();
    let read = async {
        retry_until_answered(host, || database.identity()).await?;
        let snapshot =
            retry_until_answered(host, || database.metadata_snapshot(&Wanted::Epochs)).await;
        Some((snapshot.pairing, read_witness(host, database).await))
    };
    let answer = host.timeout(DATABASE_WITNESS_PATIENCE, read).await.ok_or(NoWitness::Silent)?;
    let (pairing, witness) = answer.ok_or(NoWitness::OtherDatabase)?;
    let is_own = pairing.bucket_name == bucket_name
        && claim::is_in(bucket, pairing.claim).await
        && !claim::is_superseded(bucket, pairing.claim.generation).await;
    is_own.then_some(witness).ok_or(NoWitness::OtherDatabase)
}

/// Leaves out whatever cannot be decoded.
pub(crate) async fn read_witness(host: &Host, database: &dyn Database) -> DatabaseWitness {
    let heartbeats = retry_until_answered(host, || database.read_heartbeats()).await;
    let log = retry_until_answered(host, || database.catch_up(LogPosition(0))).await;
    let map = decode_map(&log).unwrap_or_default();

    let mut wals = BTreeMap::new();
    for log in map.shards().iter().flat_map(|shard| &shard.deferred) {
        let wal =
            WitnessedWal { durable: log.copied, rings: log.rings.clone(), shards: Vec::new() };
        wals.insert(log.wal.node, wal);
    }
    // A node that the map has finished since may have had a loss accepted.
    let is_finished =
        |node: NodeEpoch| node.0 <= map.position.0 && !map.members.contains_key(&node);
    for row in heartbeats.iter().filter(|row| !is_finished(row.node)) {
        if let Ok(NodeReport { durable, rings, .. }) = NodeReport::from_bytes(&row.report) {
            let shards = map.shards_of(row.node).map(|it| (it.range, it.epoch)).collect();
            wals.insert(row.node, WitnessedWal { durable, rings, shards });
        }
    }
    wals.retain(|_, wal| wal.durable > BatchNo(0));

    let mut written = Vec::new();
    for shards in map.shards().chunks(Wanted::SHARDS_PER_STATEMENT) {
        let wanted = Wanted::Shards(NodeEpoch(0), shards.iter().map(|it| it.id()).collect());
        let rows = retry_until_answered(host, || database.metadata_snapshot(&wanted)).await.tables;
        written.extend(shards.iter().filter_map(|shard| {
            let manifest = Manifest::from_rows(shard.range, &rows).ok()?;
            Some((shard.range, manifest.runs.last()?.rank().epoch))
        }));
    }
    DatabaseWitness { wals, written }
}

fn decode_map(log: &CatchUp) -> Option<ClusterMap> {
    let snapshot = log.snapshot.as_ref().map(|it| ClusterMap::from_bytes(it));
    let mut map = snapshot.transpose().ok()?.unwrap_or_default();
    for command in &log.commands {
        map.apply_stored(command).ok()?;
    }
    (map.position == log.end).then_some(map)
}
