//! The store forgets all of a writer's last writes, so that only the database or a peer can tell of them.

use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::StreamName;
use freshet_core::cluster::ClusterVersion;
use freshet_core::stream::Refusal;
use freshet_host::Network;
use freshet_meta::Database;
use freshet_node::{Node, RebuildConsent, RebuildError};
use freshet_rig::backups::Vault;
use freshet_rig::faults::Faults;
use freshet_rig::rebuild::try_rebuild;
use freshet_rig::takeover::without_checkpoints;
use freshet_rig::wal::{Harm, WalMark};
use freshet_rig::{Rig, append, create, name_at, read_all, stamped};
use freshet_storage::backup::EarlierCopies;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};

use crate::unwitnessed::rig_before_finalising;

/// A node with an empty stream, and the nodes that had joined before it.
struct Scene {
    rig: Rig,
    peers: Vec<Node>,
    writer: Node,
    faults: Arc<Faults>,
    stream: StreamName,
    /// Where the WAL ended once the stream was created.
    mark: WalMark,
}

async fn start(peers: usize) -> Scene {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    let peers = if peers == 0 { Vec::new() } else { rig.start(peers).await };
    let (writer, faults) = rig.start_faulty().await;
    let stream = name_at(&writer);
    create(&writer, &stream).await;
    rig.host.sleep(Duration::from_secs(1)).await;
    let mark = WalMark::now(&*rig.store, writer.epoch().unwrap()).await;
    Scene { rig, peers, writer, faults, stream, mark }
}

pub async fn assert_reported(node: &Node, stream: &StreamName) {
    let read = read_all(node, stream).await;
    assert!(matches!(read, Err(Refusal::Damaged(_))), "{read:?}");
}

/// Closes the next `count` connections that want `peer` for a witness, and passes all others on.
pub fn refuse_witness_connections(rig: &Rig, peer: &Node, mut count: usize) {
    let (network, host) = (rig.intercept(peer, "hidden"), rig.host.clone());
    rig.host.detach(async move {
        while let Ok(mut caller) = network.accept().await {
            let Ok(magic) = caller.read_u64().await else { continue };
            if magic.to_be_bytes() == *b"fwalwit1" && count > 0 {
                count -= 1;
                continue;
            }
            let Ok(mut peer) = network.connect("hidden").await else { return };
            peer.write_u64(magic).await.unwrap();
            host.detach(async move { drop(copy_bidirectional(&mut caller, &mut peer).await) });
        }
    });
}

/// Starts a standby that every writer chooses for a witness, and that none can tell. It is cut from the database.
pub async fn start_deaf_witness(rig: &mut Rig) -> impl Sized + use<> {
    let weight = std::mem::take(&mut rig.config.weight);
    let (peer, faults) = rig.start_faulty().await;
    rig.config.weight = weight;
    refuse_witness_connections(rig, &peer, usize::MAX);
    rig.host.sleep(Duration::from_secs(1)).await;
    (peer, faults.hold("sql"))
}

#[tokio::test(start_paused = true)]
async fn either_witness_shows_a_forgotten_write_beside_the_lost_key_of_the_other_copy() {
    for has_database in [true, false] {
        let Scene { rig, peers, writer, faults, stream, mark } = start(1).await;
        let _cut_off = (!has_database).then(|| faults.hold("sql"));
        append(&writer, &stream, 0, "paid").await;
        drop(writer);
        let [own, carrier] = &mark.later_objects(&*rig.store).await[..] else { panic!("not two") };
        own.harm(&*rig.store, Harm::Forgotten).await;
        carrier.harm(&*rig.store, Harm::Lost).await;
        assert_reported(&peers[0], &stream).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_peer_tells_of_what_a_writer_without_the_database_has_acknowledged() {
    let Scene { rig, peers, writer, faults, stream, mark } = start(1).await;
    let _cut_off = (faults.hold("sql"), faults.hold("put progress/"));
    append(&writer, &stream, 0, "paid").await;
    drop(writer);
    mark.harm_later_objects(&*rig.store, Harm::Forgotten).await;
    assert_reported(&peers[0], &stream).await;
}

#[tokio::test(start_paused = true)]
async fn the_only_writer_has_the_database_and_its_standbys_for_witnesses() {
    for has_database in [true, false] {
        let mut rig = Rig::new();
        rig.config.checkpoint_every = Duration::from_secs(3600);
        (rig.config.writer_load, rig.config.min_writers) = (NonZero::new(40_000), 1);
        let (writer, faults) = rig.start_faulty().await;
        let standbys = rig.start(2).await;
        assert_eq!(Vec::from_iter(writer.map().owners()), [writer.epoch().unwrap()]);
        let stream = name_at(&writer);
        create(&writer, &stream).await;
        rig.host.sleep(Duration::from_secs(1)).await;
        let mark = WalMark::now(&*rig.store, writer.epoch().unwrap()).await;

        let _cut_off = (!has_database).then(|| (faults.hold("sql"), faults.hold("put progress/")));
        append(&writer, &stream, 0, "paid").await;
        drop(writer);
        mark.harm_later_objects(&*rig.store, Harm::Forgotten).await;
        assert_reported(&standbys[0], &stream).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_recovery_asks_a_peer_again_whose_first_handshake_has_failed() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    let (peer, peers_faults) = rig.start_faulty().await;
    let (writer, faults) = rig.start_faulty().await;
    let stream = name_at(&writer);
    create(&writer, &stream).await;
    rig.host.sleep(Duration::from_secs(1)).await;
    let mark = WalMark::now(&*rig.store, writer.epoch().unwrap()).await;
    let dead = writer.epoch().unwrap();
    let no_recovery = peers_faults.hold("sql snapshot");
    let _cut_off = (faults.hold("sql"), faults.hold("put progress/"));
    append(&writer, &stream, 0, "paid").await;
    drop(writer);
    mark.harm_later_objects(&*rig.store, Harm::Forgotten).await;
    refuse_witness_connections(&rig, &peer, 1);
    let sealer = rig.try_start().await.unwrap();
    let has_ended =
        async || sealer.map().has_stopped(dead) || !sealer.map().members.contains_key(&dead);
    rig.until("the recovery", has_ended).await;
    assert_eq!(peers_faults.calls("sql finish"), [""; 0]);
    drop(no_recovery);
    assert_reported(&sealer, &stream).await;
}

#[tokio::test(start_paused = true)]
async fn a_peer_tells_of_what_a_crash_of_the_database_has_forgotten() {
    let Scene { rig, peers, writer, faults, stream, mark } = start(1).await;
    let flushed = rig.database.read_heartbeats().await.unwrap().remove(1);
    append(&writer, &stream, 0, "paid").await;
    let _cut_off = (faults.hold("sql"), faults.hold("put progress/"));
    rig.database.set_heartbeat(flushed.node, flushed.report);
    rig.host.sleep(Duration::from_millis(700)).await;
    drop(writer);
    mark.harm_later_objects(&*rig.store, Harm::Forgotten).await;
    assert_reported(&peers[0], &stream).await;
}

/// The writer is paused with both of its objects stored. The store forgets or loses them, and another node recovers its WAL.
#[tokio::test(start_paused = true)]
async fn either_witness_keeps_a_writer_that_wakes_up_from_acknowledging_what_has_gone() {
    let cases = [Harm::Forgotten, Harm::Lost].map(|harm| [(harm, true), (harm, false)]);
    for (harm, has_database) in cases.into_iter().flatten() {
        let Scene { rig, mut peers, writer, faults, stream, mark } =
            start((!has_database).into()).await;
        let _no_news = (
            faults.hold(if has_database { "sql catch up" } else { "sql" }),
            faults.hold("get seals/"),
            rig.intercept(&writer, "hidden"),
        );
        let pause = faults.hold_answers("put log/");
        let fail_over = async {
            rig.host.sleep(Duration::from_millis(50)).await;
            let hedges = faults.hold("put log/");
            mark.harm_later_objects(&*rig.store, harm).await;
            rig.seal(writer.epoch().unwrap()).await;
            if has_database {
                peers.push(rig.try_start().await.unwrap());
            }
            match harm {
                Harm::Lost => assert_reported(&peers[0], &stream).await,
                _ => assert_eq!(read_all(&peers[0], &stream).await, Ok(Vec::new())),
            }
            drop(pause);
            hedges
        };
        let (answer, _hedges) =
            tokio::join!(writer.call(stream.clone(), stamped(0, "paid")), fail_over);
        // The writer's relay may find the append absent from the WAL, and send it to the new owner.
        let read = read_all(&peers[0], &stream).await;
        assert!(answer.is_err() || read == Ok(vec!["paid".to_owned()]), "{answer:?}, {read:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_kill_at_any_moment_of_an_append_looks_like_no_damage_to_any_witness() {
    for (has_database, millis) in
        [true, false].into_iter().flat_map(|it| [10, 45, 80, 120].map(|ms| (it, ms)))
    {
        let Scene { rig, peers, writer, faults, stream, .. } = start(1).await;
        faults.delay_writes(Duration::from_millis(40));
        let _cut_off = (!has_database).then(|| faults.hold("sql"));
        let call = writer.call(stream.clone(), stamped(0, "paid"));
        let answer = rig.host.timeout(Duration::from_millis(millis), call).await;
        drop(writer);
        let read = read_all(&peers[0], &stream).await.unwrap();
        assert!(answer.is_none() || read == ["paid"], "{answer:?}, {read:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_first_append_of_an_outage_waits_for_the_database() {
    for (peers, longest_wait) in [(0, 200), (1, 50)] {
        let Scene { rig, peers: _running, writer, faults, stream, .. } = start(peers).await;
        let _outage = faults.hold("sql");
        for counter in 0..10 {
            let began = rig.host.now();
            append(&writer, &stream, counter, "paid").await;
            let allowed = if counter == 0 { longest_wait + 45 } else { 45 };
            let took = rig.host.now() - began;
            assert!(took < Duration::from_millis(allowed), "{counter}: {took:?}");
        }
    }
}

const REPLACE: RebuildConsent = RebuildConsent { replace: true, accept_loss: false };

/// A cluster whose only node has died, and whose last record only the database still knows of.
async fn forget_last_record() -> (Rig, StreamName) {
    let Scene { rig, writer, stream, mark, .. } = start(0).await;
    append(&writer, &stream, 0, "paid").await;
    drop(writer);
    mark.harm_later_objects(&*rig.store, Harm::Forgotten).await;
    (rig, stream)
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_reports_the_loss_that_the_database_which_it_replaces_can_tell_of() {
    let (rig, _) = forget_last_record().await;
    let rebuilt = try_rebuild(&rig, REPLACE).await;
    assert!(matches!(rebuilt, Err(RebuildError::Gap(_))), "{rebuilt:?}");
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_takes_no_other_clusters_database_for_a_witness() {
    let (other, _) = forget_last_record().await;
    let Scene { mut rig, writer, .. } = start(0).await;
    drop(writer);
    rig.database = other.database.clone();
    try_rebuild(&rig, REPLACE).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn verify_reports_a_forgotten_end_at_once_and_a_backup_without_the_database_once_a_recovery_has()
 {
    let (rig, stream) = forget_last_record().await;
    assert!(!rig.verify().await.clean);
    assert_reported(&rig.try_start().await.unwrap(), &stream).await;
    let vault = Vault::of(&rig);
    let _no_database = vault.source_faults.hold("sql");
    assert!(vault.try_take(EarlierCopies::Trust).await.is_err());
}

/// To the original, the writes that went to its replica are like forgotten ones.
#[tokio::test(start_paused = true)]
async fn an_append_that_has_gone_to_a_replica_is_reported_as_missing_from_the_original() {
    let Scene { rig, writer, faults, stream, .. } = start(0).await;
    faults.swap_store(rig.copy().await.store);
    append(&writer, &stream, 0, "astray").await;
    drop(writer);
    assert_reported(&rig.try_start().await.unwrap(), &stream).await;
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_has_been_sealed_too_still_tells_of_forgotten_writes() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    let (peer, peers_faults) = rig.start_faulty().await;
    let (writer, faults) = rig.start_faulty().await;
    let stream = name_at(&writer);
    create(&writer, &stream).await;
    rig.host.sleep(Duration::from_secs(1)).await;
    let mark = WalMark::now(&*rig.store, writer.epoch().unwrap()).await;
    let _cut_off = (peers_faults.hold("sql"), faults.hold("sql"), faults.hold("put progress/"));
    append(&writer, &stream, 0, "paid").await;
    drop(writer);
    mark.harm_later_objects(&*rig.store, Harm::Forgotten).await;
    rig.seal(peer.epoch().unwrap()).await;
    assert_reported(&rig.try_start().await.unwrap(), &stream).await;
}

#[tokio::test(start_paused = true)]
async fn a_late_heartbeat_does_not_make_the_database_forget_a_later_one() {
    let Scene { rig, writer, faults, stream, mark, .. } = start(0).await;
    let (node, replaced, late) = faults.last_heartbeat.lock().clone().unwrap();
    append(&writer, &stream, 0, "paid").await;
    drop(writer);
    mark.harm_later_objects(&*rig.store, Harm::Forgotten).await;
    rig.database.write_heartbeat(node, replaced, late).await.unwrap_err();
    assert_reported(&rig.try_start().await.unwrap(), &stream).await;
}

/// The witness has left the map by the time of the writer's recovery. It is between epochs, or the youngest node.
#[tokio::test(start_paused = true)]
async fn a_peer_whose_epoch_has_been_recovered_still_tells_of_forgotten_writes() {
    for (joins_again, is_upgraded) in [(false, true), (true, true), (false, false), (true, false)] {
        let rig = if is_upgraded { without_checkpoints() } else { rig_before_finalising().await };
        let (witness, witness_faults) = rig.start_faulty().await;
        let others = [rig.start_faulty().await, rig.start_faulty().await];
        let (writer, faults) = rig.start_faulty().await;
        let stream = name_at(&writer);
        create(&writer, &stream).await;
        rig.host.sleep(Duration::from_secs(1)).await;
        let mark = WalMark::now(&*rig.store, writer.epoch().unwrap()).await;
        refuse_witness_connections(&rig, &others[0].0, usize::MAX);
        let _cut_off = (faults.hold("sql"), faults.hold("put progress/"));
        append(&writer, &stream, 0, "paid").await;
        let dead = writer.epoch().unwrap();

        let no_seals = others.each_ref().map(|(_, faults)| faults.hold("sql seal"));
        let _no_recovery = witness_faults.hold("get progress/");
        let _not_serving = witness_faults.hold(if joins_again { "put marks/" } else { "sql join" });
        let (sealed, sealer) = (witness.epoch().unwrap(), &others[1].0);
        rig.seal(sealed).await;
        rig.until("the witness's recovery", async || {
            let members = &sealer.map().members;
            !members.contains_key(&sealed) && members.keys().any(|&it| it > dead) == joins_again
        })
        .await;
        assert!(sealer.map().is_live(dead));
        assert_eq!(sealer.map().version() > ClusterVersion::V3, is_upgraded);
        drop(writer);
        mark.harm_later_objects(&*rig.store, Harm::Forgotten).await;
        drop(no_seals);
        assert_reported(sealer, &stream).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_restart_waits_for_only_one_page_of_a_slow_listing() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(5);
    let node = rig.start(1).await.remove(0);
    let stream = name_at(&node);
    create(&node, &stream).await;
    for counter in 0..600 {
        append(&node, &stream, counter, "paid").await;
    }
    drop(node);
    assert!(rig.keys("log/").await.len() > 1000);
    rig.host.sleep(Duration::from_secs(3)).await;

    let slow = Faults::new(rig.store.clone(), rig.database.clone());
    slow.delay_pages(Duration::from_secs(6));
    let node = rig.try_start_with(slow.clone(), slow).await.unwrap();
    let ready_at = rig.host.now();
    rig.until("the failover", async || node.gauges().shards > 0).await;
    append(&node, &stream, 600, "paid").await;
    let outage = rig.host.now() - ready_at;
    assert!(outage < Duration::from_secs(10), "{outage:?}");
    assert_eq!(read_all(&node, &stream).await.unwrap().len(), 601);
}

/// The clock's leap stands for a pause of the writer, just after it has found the database late.
#[tokio::test(start_paused = true)]
async fn a_pause_does_not_use_up_a_writers_patience_with_its_witnesses() {
    let Scene { rig, writer, faults, stream, .. } = start(0).await;
    let _silence = faults.hold("sql heartbeat");
    let mut call = writer.call(stream, stamped(0, "paid"));
    assert!(rig.host.timeout(Duration::from_millis(100), &mut call).await.is_none());
    tokio::time::advance(Duration::from_millis(500)).await;
    assert!(rig.host.timeout(Duration::from_millis(30), &mut call).await.is_none());
    call.await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_database_is_a_witness_again_at_once_after_it_has_forgotten_heartbeats() {
    let Scene { rig, writer, stream, mark, .. } = start(0).await;
    rig.database.set_heartbeat(writer.epoch().unwrap(), Default::default());
    append(&writer, &stream, 0, "paid").await;
    drop(writer);
    mark.harm_later_objects(&*rig.store, Harm::Forgotten).await;
    assert_reported(&rig.try_start().await.unwrap(), &stream).await;
}

/// With PostgreSQL, each failure costs a new connection.
#[tokio::test(start_paused = true)]
async fn heartbeats_that_fail_are_sent_no_more_often_than_an_idle_nodes() {
    let Scene { rig, writer, faults, stream, .. } = start(0).await;
    faults.delay_database(Duration::from_millis(1));
    faults.fail_heartbeats();
    append(&writer, &stream, 0, "paid").await;
    let before = faults.calls("sql heartbeat").len();
    rig.host.sleep(Duration::from_secs(1)).await;
    let sent = faults.calls("sql heartbeat").len() - before;
    assert!((9..=11).contains(&sent), "{sent}");
}

/// The sealer's reads hang after it has asked the witness, while the writer tries to go on far beyond them.
#[tokio::test(start_paused = true)]
async fn a_writer_that_runs_on_during_its_seal_acknowledges_nothing_that_the_store_could_forget() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    let (_sealer, sealers_faults) = rig.start_faulty().await;
    let (writer, faults) = rig.start_faulty().await;
    let stream = name_at(&writer);
    create(&writer, &stream).await;
    let _no_news =
        (faults.hold("sql"), faults.hold("get seals/"), rig.intercept(&writer, "hidden"));
    append(&writer, &stream, 0, "paid").await;
    let reads = sealers_faults.hold("get log/");
    rig.seal(writer.epoch().unwrap()).await;
    reads.caught(1).await;
    let late = writer.call(stream, stamped(1, "late")).await;
    assert!(late.is_err(), "{late:?}");
}
