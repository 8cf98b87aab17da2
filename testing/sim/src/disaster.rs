//! Losses that the store and the database are trusted not to suffer. After one, a client may get a
//! clear error, but still never a wrong answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_core::{BatchNo, NodeEpoch};
use freshet_meta::MemoryBackup;
use freshet_node::{Environment, RebuildConsent, RebuildError, rebuild};
use freshet_storage::keys;
use freshet_storage::wal::{Contents, FENCE_BYTES, Preamble};
use futures::future::try_join;

use crate::cluster::Cluster;
use crate::tally::{self, Fault};
use crate::world::executor::{self, sleep};
use crate::world::{Machine, Place, dice, whole_preamble, with_flipped_bit};

/// How often, ten times a second, a loss of the database waits for a balanced cluster.
const BALANCE_ATTEMPTS: u32 = 600;

/// Loses or corrupts some objects.
pub fn damage(cluster: &Cluster) {
    cluster.audit.suspend_all();
    let mut objects = cluster.audit.objects.lock();
    let folder = dice::pick(&[keys::LOG, keys::LOG, keys::RUNS, keys::STREAMS]);
    let is_in_folder = |key: &str| {
        key.starts_with(folder)
            || key.contains(&format!("/{folder}"))
            || folder == keys::STREAMS && key.starts_with(keys::PACKS)
    };
    let exposed = objects.iter().filter(|(key, body)| {
        is_in_folder(key) && body.len() as u64 != FENCE_BYTES && !body.is_empty()
    });
    let share = dice::scale(2..60);
    let hit: Vec<_> =
        exposed.map(|(key, _)| key.clone()).filter(|_| dice::percent(share)).collect();
    for key in hit {
        tracing::info!(target: "nemesis", "damage to {key}");
        if dice::percent(50) {
            tally::count(Fault::ObjectLost);
            objects.remove(&key);
        } else {
            tally::count(Fault::ObjectCorrupted);
            objects.entry(key).and_modify(|body| *body = with_flipped_bit(body));
        }
    }
}

/// Loses one of the newest objects of a WAL in the main store, or has the store forget its write. Other objects
/// hold all of its batches, and the WAL is harmed only once. So this alone is no disaster: nobody may notice.
pub fn harm_one_wal_object(cluster: &Cluster) {
    let nodes = Vec::from_iter(cluster.audit.map().members.keys().copied());
    if nodes.is_empty() {
        return;
    }
    let node = dice::pick(&nodes);
    let spare = spare_wal_objects(&cluster.audit.objects.lock(), node);
    if spare.is_empty() || !cluster.audit.note_harm(node) {
        return;
    }
    let key = &spare[dice::below(spare.len())];
    let earlier = cluster.audit.replaced(key).filter(|_| dice::percent(50));
    tracing::info!(target: "nemesis", key, is_lost = earlier.is_none(), "a WAL object is harmed");
    let mut objects = cluster.audit.objects.lock();
    if let Some(earlier) = earlier {
        tally::count(Fault::WalWriteForgotten);
        objects.insert(key.clone(), earlier);
    } else {
        tally::count(Fault::WalKeyLost);
        objects.remove(key);
    }
}

/// The keys of those of the WAL's newest objects that hold no batch alone.
fn spare_wal_objects(objects: &BTreeMap<String, Bytes>, node: NodeEpoch) -> Vec<String> {
    let prefix = keys::log_prefix(node);
    let of_wal = objects.range(prefix.clone()..).take_while(|(key, _)| key.starts_with(&prefix));
    let by_slot = BTreeMap::from_iter(of_wal.filter_map(|(key, body)| {
        let Preamble { slot, .. } = whole_preamble(body)?;
        let Contents::Batches { batches, .. } = Contents::parse(node, slot, body) else {
            return None;
        };
        Some((slot, (key, Vec::from_iter(batches.into_iter().map(|(batch, _)| batch)))))
    }));
    let newest = Vec::from_iter(by_slot.into_values().rev().take(8));
    let has_copy = |batch: &BatchNo| newest.iter().filter(|it| it.1.contains(batch)).count() > 1;
    newest
        .iter()
        .filter(|(_, batches)| batches.iter().all(has_copy))
        .map(|it| it.0.clone())
        .collect()
}

/// Takes the database back to `backup`, and returns what it held before.
pub fn restore(cluster: &Cluster, backup: MemoryBackup) -> MemoryBackup {
    tracing::info!(target: "nemesis", "the database is restored");
    tally::count(Fault::DatabaseRestored);
    cluster.audit.suspend();
    let latest = cluster.audit.memory.backup();
    cluster.audit.memory.restore(backup);
    latest
}

/// Whether the nodes agree on the map, and hold all of its shards between them.
fn has_adopted_all(cluster: &Cluster) -> bool {
    let servers = cluster.servers();
    let Some(map) = servers.first().map(|server| server.node.map()) else { return false };
    let mut held = 0;
    for node in servers.iter().map(|server| &server.node) {
        let owned = node.epoch().map_or(0, |epoch| map.shards_of(epoch).count());
        if node.map().position != map.position || node.gauges().shards != owned {
            return false;
        }
        held += owned;
    }
    held == map.shards().len()
}

/// Loses the database for good, and runs `freshet rebuild` until one run gets to its end. The old nodes
/// only find the database unreachable meanwhile, so they go on acknowledging appends.
pub async fn lose_and_rebuild(cluster: &Cluster) -> Result<(), String> {
    // Until every shard has been adopted once, the bucket does not describe a cluster.
    for attempt in 0.. {
        let is_balanced = cluster.servers().iter().any(|server| server.node.is_balanced());
        // The mishaps go on meanwhile, and can seal nodes faster than shards are moved for balance.
        if is_balanced || attempt >= BALANCE_ATTEMPTS && has_adopted_all(cluster) {
            break;
        }
        sleep(Duration::from_millis(100)).await;
    }
    tracing::info!(target: "nemesis", "the database is lost");
    cluster.audit.suspend();
    let cuts = Vec::from_iter(cluster.machines().map(|it| (Place::Machine(it), Place::Database)));
    cluster.weather.cut(&cuts);
    // Requests that were on their way still arrive.
    sleep(dice::millis(1..3000)).await;
    cluster.audit.memory.restore(MemoryBackup::default());
    if dice::percent(30) {
        let rival = async {
            sleep(dice::millis(1..6000)).await;
            try_to_rebuild(cluster).await
        };
        try_join(try_to_rebuild(cluster), rival).await?;
    }
    while !try_to_rebuild(cluster).await? {}
    cluster.audit.note_replay();
    tally::count(Fault::DatabaseRebuilt);
    cluster.weather.mend(&cuts);
    Ok(())
}

/// Runs `freshet rebuild` once, and may kill it. Returns whether it got to its end.
async fn try_to_rebuild(cluster: &Cluster) -> Result<bool, String> {
    let machine = Machine::new("rebuild".into(), 0);
    let Environment { host, store, open_log_store, database, .. } =
        cluster.world(cluster.spare_machine(), &machine);
    let config = cluster.plan.config.clone();
    let consent = RebuildConsent { replace: true, accept_loss: false };
    let run =
        machine.process.ask(rebuild(host, store, open_log_store, database, config, consent, drop));
    let limit = if dice::percent(30) { dice::millis(1..6000) } else { Duration::from_secs(600) };
    let outcome = executor::timeout(limit, run).await;
    machine.process.kill();
    match outcome.map(|outcome| outcome.expect("only this kills it")) {
        Some(Ok(())) => return Ok(true),
        // Another run, or a node that still had the database, has made a claim meanwhile.
        Some(Err(RebuildError::BucketInUse | RebuildError::Overtaken)) => {}
        Some(Err(error)) => return Err(format!("the rebuild failed: {error}")),
        None => tally::count(Fault::RebuildKilled),
    }
    Ok(false)
}

/// Stops the cluster, and waits until no request of the dead can land any more.
pub async fn shut_down(cluster: &Cluster) {
    cluster.machines().for_each(|index| cluster.kill(index));
    sleep(Duration::from_secs(65)).await;
}

/// Starts the cluster on the database as it is. If it refuses that, it gets `latest` back.
pub async fn start_or_fall_back(cluster: &Arc<Cluster>, latest: MemoryBackup) {
    cluster.machines().for_each(|index| cluster.start(index));
    sleep(Duration::from_secs(8)).await;
    if cluster.excuse_fatal() {
        cluster.machines().for_each(|index| cluster.kill(index));
        cluster.audit.memory.restore(latest);
        cluster.machines().for_each(|index| cluster.start(index));
    }
}
