//! No TTL ends before its stream's clients have had a chance to renew it.

use std::pin::pin;
use std::time::Duration;

use freshet_admission::{Patience, Tenant};
use freshet_core::cluster::{ClusterVersion, Plan};
use freshet_core::stream::{Create, Expiry, Op, Refusal, Settings, Shortage};
use freshet_core::{NodeEpoch, StreamName};
use freshet_meta::{Database, Wanted};
use freshet_node::Node;
use freshet_rig::backups::Vault;
use freshet_rig::faults::Faults;
use freshet_rig::rebuild::lose_and_rebuild;
use freshet_rig::restored_streams::{restore, select};
use freshet_rig::ttl::exists;
use freshet_rig::ttl_in_outages::{TTL, create_with_ttl, join_as_earlier_release, wanted};
use freshet_rig::{Rig, append, create, impatient, name, owns, plan_shard, read_all, stamped};
use freshet_storage::StoreError;
use futures::FutureExt;
use futures::future::{self, join};

use crate::ttl::move_to;

const OUTAGE: Duration = Duration::from_secs(100);

/// The stream whose client does not.
fn abandoned() -> StreamName {
    name(1)
}

/// The stream whose TTL had lapsed before the outage, though no call had met it.
fn lapsed() -> StreamName {
    name(2)
}

/// Leaves the three streams in runs, so that no replay renews them.
async fn create_streams(rig: &Rig, node: &Node) {
    create_with_ttl(node, &lapsed()).await;
    rig.host.sleep(TTL + TTL / 8).await;
    create_with_ttl(node, &wanted()).await;
    create_with_ttl(node, &abandoned()).await;
    rig.until_trimmed().await;
}

/// Checks each stream's fate, from the end of an outage on.
async fn assert_one_grace(rig: &Rig, node: &Node) {
    assert_eq!(read_all(node, &lapsed()).await, Err(Refusal::NotFound));
    let end_of_grace = rig.host.sleep(TTL + TTL / 8);
    assert!(exists(node, &wanted()).await, "the outage has ended the TTL");
    rig.host.sleep(TTL / 2).await;
    assert_eq!(read_all(node, &wanted()).await.unwrap(), ["kept"]);
    end_of_grace.await;
    assert!(exists(node, &wanted()).await);
    assert!(!exists(node, &abandoned()).await);
}

/// A node that has just started, long after the only other one was killed.
async fn restarted(rig: &Rig) -> Node {
    create_streams(rig, &rig.start(1).await[0]).await;
    rig.host.sleep(OUTAGE).await;
    rig.start(1).await.remove(0)
}

#[tokio::test(start_paused = true)]
async fn a_ttl_outlasts_the_death_of_all_nodes_and_the_database_then_forgets_the_outage() {
    let rig = Rig::new();
    let node = restarted(&rig).await;
    let ends = node.map().shards().iter().map(|shard| shard.range.last).collect();
    let outages = Wanted::Shards(NodeEpoch(0), ends);
    assert_ne!(rig.database.metadata_snapshot(&outages).await.unwrap().tables, []);
    assert_one_grace(&rig, &node).await;
    rig.host.sleep(OUTAGE).await;
    assert_eq!(rig.database.metadata_snapshot(&outages).await.unwrap().tables, []);
}

#[tokio::test(start_paused = true)]
async fn a_ttl_outlasts_a_planned_stop() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    create_streams(&rig, &node).await;
    node.drain().await;
    drop(node);
    rig.host.sleep(OUTAGE).await;
    assert_one_grace(&rig, &rig.start(1).await[0]).await;
}

#[tokio::test(start_paused = true)]
async fn a_ttl_outlasts_an_outage_that_a_rebuild_ends() {
    let rig = Rig::new();
    create_streams(&rig, &rig.start(1).await[0]).await;
    rig.host.sleep(OUTAGE).await;
    lose_and_rebuild(&rig).await;
    assert_one_grace(&rig, &rig.start(1).await[0]).await;
}

#[tokio::test(start_paused = true)]
async fn a_ttl_outlasts_an_outage_that_a_whole_restore_or_the_rebuild_of_a_copy_ends() {
    for is_restored in [false, true] {
        let rig = Rig::new();
        create_streams(&rig, &rig.start(1).await[0]).await;
        rig.host.sleep(OUTAGE).await;
        let mut other = rig.empty_beside();
        if is_restored {
            let vault = Vault::of(&rig);
            vault.restore_into(&vault.take().await, &other).await.unwrap();
        } else {
            other = rig.copy().await;
            other.config.bucket_name = "copy".to_owned();
            lose_and_rebuild(&other).await;
        }
        rig.host.sleep(OUTAGE).await;
        assert_one_grace(&other, &other.start(1).await[0]).await;
    }
}

async fn is_restored_from_a_backup_in_the_grace(is_deleted: bool) -> bool {
    let rig = Rig::new();
    let node = restarted(&rig).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    assert!(exists(&node, &wanted()).await);
    if is_deleted {
        node.call(wanted(), Op::Delete).await.unwrap();
    }
    restore(&node, (&vault, &backup), select("again/", false)).await;
    assert!(!exists(&node, &StreamName::new("again/2").unwrap()).await);
    exists(&node, &StreamName::new("again/0").unwrap()).await
}

#[tokio::test(start_paused = true)]
async fn a_restore_by_prefix_has_a_stream_whose_ttl_lapsed_in_an_outage_before_the_backup() {
    assert!(is_restored_from_a_backup_in_the_grace(false).await);
}

#[tokio::test(start_paused = true)]
async fn a_restore_has_a_stream_that_outlasted_an_outage_and_was_deleted_since() {
    assert!(is_restored_from_a_backup_in_the_grace(true).await);
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_and_a_whole_restore_know_of_a_grace_in_which_other_streams_were_written() {
    for is_restored in [false, true] {
        let rig = Rig::new();
        let node = restarted(&rig).await;
        freshet_rig::create(&node, &name(3)).await;
        rig.host.sleep(TTL / 4).await;
        let vault = Vault::of(&rig);
        let backup = vault.take().await;
        drop(node);
        if is_restored {
            let (rig, node) = vault.restore(&backup).await;
            assert_one_grace(&rig, &node).await;
        } else {
            lose_and_rebuild(&rig).await;
            assert_one_grace(&rig, &rig.start(1).await[0]).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_by_prefix_has_a_stream_whose_ttl_lapsed_while_no_node_ran() {
    let rig = Rig::new();
    create_streams(&rig, &rig.start(1).await[0]).await;
    rig.host.sleep(OUTAGE).await;
    let (vault, other) = (Vault::of(&rig), rig.empty_beside());
    let backup = vault.take().await;
    let node = other.start(1).await.remove(0);
    restore(&node, (&vault, &backup), select("again/", false)).await;
    assert!(!exists(&node, &StreamName::new("again/2").unwrap()).await);
    assert!(exists(&node, &StreamName::new("again/0").unwrap()).await, "bug 442");
}

#[tokio::test(start_paused = true)]
async fn a_restore_by_prefix_has_a_stream_whose_ttl_lapsed_while_its_recovery_hung() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    create_streams(&rig, &node).await;
    let faults = freshet_rig::faults::Faults::new(rig.store.clone(), rig.database.clone());
    let _hung = faults.hold(format!("get log/{}-", node.epoch().unwrap()).leak());
    drop(node);
    let _survivor = rig.try_start_with(faults.clone(), faults).await.unwrap();
    rig.host.sleep(OUTAGE).await;
    let (vault, other) = (Vault::of(&rig), rig.empty_beside());
    let backup = vault.take().await;
    let node = other.start(1).await.remove(0);
    restore(&node, (&vault, &backup), select("again/", false)).await;
    assert!(!exists(&node, &StreamName::new("again/2").unwrap()).await);
    assert!(exists(&node, &StreamName::new("again/0").unwrap()).await);
}

#[tokio::test(start_paused = true)]
async fn every_restore_judges_ttls_as_of_the_last_minute_in_which_an_idle_cluster_served() {
    for way in ["by prefix", "whole", "rebuild"] {
        let rig = Rig::new();
        let node = rig.start(1).await.remove(0);
        let ttls = [10, 100, 200, 330, 400, 1000];
        for (index, seconds) in ttls.into_iter().enumerate() {
            let settings = Settings { expiry: Expiry::Idle { seconds }, ..Settings::default() };
            let create = Create { settings, ..Create::default() };
            node.call(name(index), Op::Create(create)).await.unwrap();
        }
        rig.host.sleep(Duration::from_secs(300)).await;
        drop(node);
        rig.host.sleep(Duration::from_secs(300)).await;
        let vault = Vault::of(&rig);
        let backup = vault.take().await;
        let (_rig, node) = match way {
            "whole" => vault.restore(&backup).await,
            "by prefix" => {
                let other = rig.empty_beside();
                let node = other.start(1).await.remove(0);
                restore(&node, (&vault, &backup), select("streams/", false)).await;
                (other, node)
            }
            _ => {
                lose_and_rebuild(&rig).await;
                let node = rig.start(1).await.remove(0);
                (rig.empty_beside(), node)
            }
        };
        for (index, seconds) in ttls.into_iter().enumerate() {
            assert_eq!(exists(&node, &name(index)).await, seconds > 300, "{way}: {seconds} s");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_ttl_outlasts_a_stop_before_an_upgrade_is_finalised() {
    for is_killed in [false, true] {
        let rig = Rig::new();
        rig.seal(join_as_earlier_release(&rig).await).await;
        let node = rig.start(1).await.remove(0);
        create_streams(&rig, &node).await;
        assert_eq!(node.map().version(), ClusterVersion::V3);
        if !is_killed {
            node.drain().await;
        }
        drop(node);
        rig.host.sleep(OUTAGE).await;
        assert_one_grace(&rig, &rig.start(1).await[0]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_stops_just_after_another_node_puts_off_no_later_ttl() {
    for (stays_sealed, has_successor) in [(false, true), (false, false), (true, true)] {
        let rig = Rig::new();
        let writer = rig.start(1).await.remove(0);
        let (standby, faults) = rig.start_faulty().await;
        let successor = if has_successor { Some(rig.try_start().await.unwrap()) } else { None };
        let epoch = standby.epoch().unwrap();
        standby.drain().await;
        let silence = stays_sealed.then(|| faults.hold("sql"));
        if stays_sealed {
            rig.seal(epoch).await;
        } else {
            standby.leave().await;
        }
        rig.until("the seal", async || !writer.map().is_live(epoch)).await;
        rig.host.sleep(Duration::from_millis(10)).await;
        // A process exits a moment after its seal.
        let standby = stays_sealed.then_some(standby);
        writer.drain().await;
        writer.leave().await;
        drop((writer, standby, silence));

        let node = match successor {
            Some(successor) => successor,
            None => rig.try_start().await.unwrap(),
        };
        rig.host.sleep(Duration::from_secs(10)).await;
        create_with_ttl(&node, &abandoned()).await;
        rig.host.sleep(TTL + TTL / 4).await;
        assert!(!exists(&node, &abandoned()).await, "{stays_sealed}, {has_successor}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_ttl_outlasts_a_pause_whose_owner_sends_heartbeats_and_dies_before_its_commit() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    create_streams(&rig, &node).await;
    let commit = faults.hold("sql commit outages");
    tokio::time::advance(OUTAGE).await;
    commit.caught(1).await;
    rig.host.sleep(Duration::from_secs(1)).await;
    drop(node);
    assert_one_grace(&rig, &rig.start(1).await[0]).await;
}

/// Other requests are answered, as they are while the store throttles or only the log buckets are down.
#[tokio::test(start_paused = true)]
async fn a_ttl_outlasts_a_time_in_which_the_wal_takes_no_write() {
    for is_killed in [false, true] {
        let rig = Rig::new();
        let (mut node, faults) = rig.start_faulty().await;
        create_streams(&rig, &node).await;
        faults.fail_writes(Some(StoreError::Throttled("SlowDown".into())));
        node.call(name(3), Op::Create(Create::default())).await.unwrap_err();
        rig.host.sleep(OUTAGE).await;
        if is_killed {
            drop(node);
            node = rig.start(1).await.remove(0);
        }
        faults.fail_writes(None);
        create(&node, &name(4)).await;
        assert_one_grace(&rig, &node).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_ttl_of_a_cold_stream_outlasts_a_time_in_which_the_store_throttles_its_loads() {
    assert_outlasts_failed_loads(StoreError::Throttled("SlowDown".into()), Duration::ZERO).await;
}

#[tokio::test(start_paused = true)]
async fn a_ttl_outlasts_failed_loads_however_its_client_pauses_between_them() {
    for pause in [Duration::from_millis(500), TTL / 2] {
        assert_outlasts_failed_loads(StoreError::Throttled("SlowDown".into()), pause).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_ttl_outlasts_a_time_in_which_its_run_is_missing() {
    assert_outlasts_failed_loads(StoreError::NotFound, TTL / 2).await;
}

/// A client reads its stream with this `pause`, while the reads of runs fail.
async fn assert_outlasts_failed_loads(error: StoreError, pause: Duration) {
    let mut rig = Rig::new();
    rig.config.idle_after = Duration::from_millis(100);
    create_streams(&rig, &rig.start(1).await[0]).await;
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    faults.fail_reads("runs/", error);
    let node = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
    let end = rig.host.now() + OUTAGE;
    while rig.host.now() < end {
        read_all(&node, &wanted()).await.unwrap_err();
        rig.host.sleep(pause).await;
    }
    faults.mend_reads();
    rig.host.sleep(TTL / 2).await;
    assert_eq!(read_all(&node, &wanted()).await.unwrap(), ["kept"]);
    rig.host.sleep(TTL * 10).await;
    assert!(!exists(&node, &wanted()).await);
}

#[tokio::test(start_paused = true)]
async fn a_ttl_outlasts_a_pause_of_its_owner() {
    for is_killed_next in [false, true] {
        let rig = Rig::new();
        let mut node = rig.start(1).await.remove(0);
        create_streams(&rig, &node).await;
        tokio::time::advance(OUTAGE).await;
        if is_killed_next {
            rig.host.sleep(Duration::from_secs(1)).await;
            drop(node);
            node = rig.start(1).await.remove(0);
        }
        assert_one_grace(&rig, &node).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_ttl_of_a_cold_stream_outlasts_an_outage_of_the_store() {
    let mut rig = Rig::new();
    rig.config.idle_after = Duration::from_millis(100);
    let (node, faults) = rig.start_faulty().await;
    create_streams(&rig, &node).await;
    rig.until("eviction", async || node.gauges().warm_streams == 0).await;
    let outage = [faults.hold("get"), faults.hold("put"), faults.hold("list")];
    node.call(name(3), Op::Create(Create::default())).await.unwrap_err();
    rig.host.sleep(OUTAGE).await;
    drop(outage);
    assert_one_grace(&rig, &node).await;
}

#[tokio::test(start_paused = true)]
async fn a_grace_outlasts_a_loop_of_crashes() {
    for uptime_ms in [0, 3000] {
        let rig = Rig::new();
        let mut node = restarted(&rig).await;
        for _ in 0..12 {
            rig.until_replayed(&node).await;
            rig.host.sleep(Duration::from_millis(uptime_ms)).await;
            drop(node);
            rig.host.sleep(Duration::from_secs(40)).await;
            node = rig.start(1).await.remove(0);
        }
        assert_one_grace(&rig, &node).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_grace_is_neither_lost_nor_renewed_by_splits_and_moves() {
    let rig = Rig::new();
    let first = rig.start(1).await.remove(0);
    let shard_of = |name: &_| first.map().shard_of(first.seed().hash(name)).id();
    let neighbours = (0..).map(name).filter(|name| shard_of(name) == shard_of(&wanted()));
    let names = Vec::from_iter(neighbours.take(20));
    for name in &names {
        create_with_ttl(&first, name).await;
    }
    rig.until_trimmed().await;
    drop(first);
    rig.host.sleep(OUTAGE).await;
    let mut nodes = rig.start(2).await;
    rig.until_replayed(&nodes[0]).await;
    let end_of_grace = rig.host.sleep(TTL + TTL / 8);

    let shards = nodes[0].map().shards().len();
    plan_shard(&nodes[0], &wanted(), Plan::Split).await;
    rig.until("the split", async || nodes[0].map().shards().len() > shards).await;
    for name in &names {
        rig.host.sleep(Duration::from_secs(1)).await;
        nodes.sort_by_key(|node| owns(node, name));
        move_to(&rig, &nodes[0], name).await;
        assert!(exists(&nodes[0], name).await);
    }
    end_of_grace.await;
    for name in &names {
        assert!(!exists(&nodes[0], name).await);
    }
}

#[tokio::test(start_paused = true)]
async fn an_append_that_a_full_wal_refuses_renews_the_ttl() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    create_with_ttl(&node, &wanted()).await;
    create(&node, &name(3)).await;
    rig.host.sleep(TTL / 2).await;
    let stall = faults.hold("put log/");
    let mut appends = Vec::new();
    for counter in 0..20 {
        appends.push(node.call(name(3), stamped(counter, &"x".repeat(64 << 10))));
        rig.host.sleep(Duration::from_millis(100)).await;
    }
    let refused = node.streams(impatient(Tenant::DEFAULT)).call(wanted(), stamped(1, "refused"));
    assert_eq!(refused.await, Err(Refusal::Overloaded(Shortage::Log)));
    drop(stall);
    rig.host.sleep(TTL).await;
    assert!(exists(&node, &wanted()).await);
}

#[tokio::test(start_paused = true)]
async fn a_ttl_counts_from_the_late_answer_to_a_repeat_though_its_owner_dies_at_once() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    create_with_ttl(&node, &wanted()).await;
    rig.host.sleep(TTL / 4).await;
    faults.delay_writes(Duration::from_millis(100));
    let stall = faults.hold("put log/");
    let mend = rig.host.sleep(Duration::from_secs(5)).map(|()| drop(stall));
    assert!(join(append(&node, &wanted(), 0, "kept"), mend).await.0.duplicate);
    let nearly_expired = rig.host.sleep(TTL);
    drop(node);
    let node = rig.start(1).await.remove(0);
    nearly_expired.await;
    assert!(exists(&node, &wanted()).await);
}

#[tokio::test(start_paused = true)]
async fn a_lone_node_waits_for_no_relays_readers_while_the_database_is_down() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = OUTAGE;
    create_with_ttl(&rig.start(1).await[0], &abandoned()).await;
    let (node, faults) = rig.start_faulty().await;
    rig.until_replayed(&node).await;
    let _silence = faults.hold("sql");
    rig.host.sleep(TTL + TTL / 3).await;
    assert!(!exists(&node, &abandoned()).await);
}

#[tokio::test(start_paused = true)]
async fn a_ttl_outlasts_a_time_in_which_another_node_is_saturated() {
    let mut rig = Rig::new();
    let owner = rig.start(1).await.remove(0);
    rig.config.weight = 0;
    let relay = rig.start(1).await.remove(0);
    create_with_ttl(&relay, &wanted()).await;
    rig.host.sleep(TTL * 3 / 4).await;
    let (scheduler, end) = (&relay.admission().scheduler, rig.host.now() + TTL / 2);
    let flood = future::join_all((0..100).map(async |_| {
        loop {
            scheduler.acquire_cpu(Tenant::DEFAULT, Patience::Waits, 1000).await;
        }
    }));
    // A paused clock does not advance by itself while the scheduler has work.
    let pass_time = async {
        while rig.host.now() < end {
            tokio::time::advance(Duration::from_millis(10)).await;
        }
        assert!(scheduler.saturated_for() > TTL / 3);
    };
    future::select(pin!(pass_time), pin!(flood)).await;
    assert!(exists(&owner, &wanted()).await);
    rig.host.sleep(TTL).await;
    assert!(!exists(&owner, &wanted()).await);
}

#[tokio::test(start_paused = true)]
async fn a_replayed_streams_ttl_ends_while_the_database_is_down_though_its_owner_has_a_peer() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = OUTAGE;
    create_with_ttl(&rig.start(1).await[0], &abandoned()).await;
    let (node, faults) = rig.start_faulty().await;
    rig.until_replayed(&node).await;
    rig.config.weight = 0;
    let (_relay, relay_faults) = rig.start_faulty().await;
    rig.until("the peer", async || node.map().live().count() == 2).await;
    let _silence = [faults.hold("sql"), relay_faults.hold("sql")];
    rig.host.sleep(TTL + TTL / 3).await;
    assert!(!exists(&node, &abandoned()).await, "bug 368");
}
