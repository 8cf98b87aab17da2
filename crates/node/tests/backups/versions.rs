//! Nodes that meet members and data of other releases.

use std::time::Duration;

use freshet_core::cluster::{ClusterVersion, Command, Member, SupportedVersions, TooOld};
use freshet_core::codec::Versioned;
use freshet_core::{LogPosition, NodeEpoch};
use freshet_meta::{Database, Incarnation, Wanted, WriteOutcome};
use freshet_node::Fatal;
use freshet_rig::backups::Vault;
use freshet_rig::faults::Faults;
use freshet_rig::rebuild::{REPLACE, try_rebuild};
use freshet_rig::ttl_in_outages::join_as_earlier_release;
use freshet_rig::*;
use freshet_storage::backup::EarlierCopies;
use freshet_storage::markers::MarkerBody;
use freshet_storage::{Put, frame};

/// A `Join` in version 9, from before clusters had versions.
const EARLIER_JOIN: &[u8] = b"\x09\x00\x03old\x03old\x00\x01\x20\x00\x00";

/// Version 6 of a report.
const EARLIER_REPORT: &[u8] = &[6, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];

async fn join(rig: &Rig, command: &[u8]) -> NodeEpoch {
    match rig.database.join(LogPosition(0), 7, command.to_vec().into()).await.unwrap() {
        WriteOutcome::Done(position) => NodeEpoch(position.0),
        other => panic!("{other:?}"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_writes_nothing_and_does_not_start_until_those_of_an_earlier_release_have_stopped() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    create(&node, &name(0)).await;
    drop(node);
    let epoch = join(&rig, EARLIER_JOIN).await;
    let beat = || rig.database.write_heartbeat(epoch, Default::default(), EARLIER_REPORT.into());
    beat().await.unwrap();
    // As after an outage of the database, the heartbeat is old, and the bucket must be claimed anew.
    rig.host.sleep(Duration::from_secs(60)).await;
    rig.database.restart_as(Incarnation(7));
    let before = rig.database.metadata_snapshot(&Wanted::Epochs).await.unwrap();

    let run_earlier_node = async {
        for _ in 0..100 {
            rig.host.sleep(Duration::from_millis(100)).await;
            beat().await.unwrap();
        }
    };
    let (started, ()) = tokio::join!(rig.try_start(), run_earlier_node);
    assert_eq!(started.err(), Some(Fatal::OtherRelease(epoch)));
    let after = rig.database.metadata_snapshot(&Wanted::Epochs).await.unwrap();
    assert_eq!((after.pairing, after.end), (before.pairing, before.end));
    rig.start(1).await;
}

#[tokio::test(start_paused = true)]
async fn an_outage_of_the_database_makes_no_running_node_of_an_earlier_release_pass_for_stopped() {
    let rig = Rig::new();
    let epoch = join(&rig, EARLIER_JOIN).await;
    let beat = || rig.database.write_heartbeat(epoch, Default::default(), EARLIER_REPORT.into());
    beat().await.unwrap();
    rig.host.sleep(Duration::from_millis(100)).await;
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let outage = faults.hold("sql read heartbeats");

    let run_earlier_node = async {
        outage.caught(1).await;
        rig.host.sleep(Duration::from_secs(30)).await;
        drop(outage);
        // The earlier node's last attempt of the outage was lost, and must time out.
        rig.host.sleep(Duration::from_secs(8)).await;
        for _ in 0..100 {
            beat().await.unwrap();
            rig.host.sleep(Duration::from_millis(100)).await;
        }
    };
    let (started, ()) = tokio::join!(rig.try_start_with(faults.clone(), faults), run_earlier_node);
    assert_eq!(started.err(), Some(Fatal::OtherRelease(epoch)));
}

#[tokio::test(start_paused = true)]
async fn a_node_of_an_earlier_release_that_restarts_during_the_check_is_not_sealed() {
    let rig = Rig::new();
    join(&rig, EARLIER_JOIN).await;
    let restart_earlier_node = async {
        rig.host.sleep(Duration::from_secs(1)).await;
        let joined = rig.database.join(LogPosition(0), 8, EARLIER_JOIN.into()).await;
        let Ok(WriteOutcome::Done(LogPosition(epoch))) = joined else { panic!("{joined:?}") };
        for _ in 0..300 {
            rig.database.set_heartbeat(NodeEpoch(epoch), EARLIER_REPORT.into());
            rig.host.sleep(Duration::from_millis(100)).await;
        }
        NodeEpoch(epoch)
    };
    let (started, restarted) = tokio::join!(rig.try_start(), restart_earlier_node);
    assert_eq!(started.err(), Some(Fatal::OtherRelease(restarted)));
}

#[tokio::test(start_paused = true)]
async fn the_first_start_seals_a_killed_node_of_an_earlier_release_and_raises_the_version() {
    let rig = Rig::new();
    let earlier = join(&rig, EARLIER_JOIN).await;
    let map = rig.try_start().await.unwrap().map();
    assert!(!map.is_live(earlier));
    assert_eq!(map.version(), SupportedVersions::THIS_RELEASE.newest);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_too_old_says_so_and_writes_nothing() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    let member = Member::clone(&node.map().members[&node.epoch().unwrap()]);
    node.leave().await;
    let next = ClusterVersion(SupportedVersions::THIS_RELEASE.newest.0 + 1);
    let later = Member { versions: SupportedVersions { oldest: next, newest: next }, ..member };
    join(&rig, &Command::Join(later).to_bytes()).await;
    let unknown_command = vec![Command::VERSION, 127];
    rig.database.propose(LogPosition(0), unknown_command.into()).await.unwrap();
    rig.database.restart_as(Incarnation(7));
    let before = rig.database.metadata_snapshot(&Wanted::Epochs).await.unwrap();

    assert_eq!(rig.try_start().await.err(), Some(Fatal::TooOld(TooOld(next))));
    let after = rig.database.metadata_snapshot(&Wanted::Epochs).await.unwrap();
    assert_eq!((after.pairing, after.end), (before.pairing, before.end));
}

#[tokio::test(start_paused = true)]
async fn a_node_does_not_finalise_the_upgrade_of_running_nodes_by_starting() {
    let rig = Rig::new();
    let earlier = join(&rig, EARLIER_JOIN).await;
    rig.seal(earlier).await;
    let Ok(Command::Join(member)) = Command::from_bytes(EARLIER_JOIN) else { panic!() };
    let versions =
        SupportedVersions { oldest: ClusterVersion(0), ..SupportedVersions::THIS_RELEASE };
    let command = Command::Join(Member { versions, ..member }).to_bytes();
    rig.database.join(LogPosition(0), 8, command).await.unwrap();
    let epoch = NodeEpoch(earlier.0 + 2);
    let run_member = async {
        for _ in 0..100 {
            rig.database.set_heartbeat(epoch, EARLIER_REPORT.into());
            rig.host.sleep(Duration::from_millis(100)).await;
        }
    };
    let (started, ()) = tokio::join!(rig.try_start(), run_member);
    assert_eq!(started.err(), Some(Fatal::OtherRelease(epoch)));
}

#[tokio::test(start_paused = true)]
async fn the_bucket_of_an_idle_cluster_learns_that_its_upgrade_is_final() {
    let rig = Rig::new();
    rig.seal(join_as_earlier_release(&rig).await).await;
    let node = rig.start(1).await.remove(0);
    let vault = Vault::of(&rig);
    rig.host.sleep(Duration::from_secs(60)).await;
    assert_eq!(vault.take().await.version, ClusterVersion::V3);
    node.propose(Command::RaiseVersion(ClusterVersion::V4)).await.unwrap();
    rig.host.sleep(Duration::from_secs(1)).await;
    assert_eq!(vault.take().await.version, ClusterVersion::V4);
}

/// Makes the markers of a stopped cluster say that it has this version.
async fn stopped_cluster_of(version: ClusterVersion) -> Rig {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    create(&node, &name(0)).await;
    drop(node);
    rig.host.sleep(Duration::from_secs(1)).await;
    for key in rig.keys("marks/").await {
        let stored = frame::read(&rig.store.get(&key, None).await.unwrap()).unwrap();
        let body = MarkerBody { version, ..MarkerBody::from_bytes(&stored).unwrap() };
        let mut framed = Vec::new();
        frame::write(&mut framed, |payload| payload.extend(body.to_bytes()));
        rig.store.put(&key, vec![framed.into()], Put::Overwrite).await.unwrap();
    }
    rig
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_that_is_too_old_says_so_and_leaves_the_bucket_to_its_database() {
    let next = ClusterVersion(SupportedVersions::THIS_RELEASE.newest.0 + 1);
    let rig = stopped_cluster_of(next).await;
    let before = (rig.keys("claims/").await, rig.keys("marks/").await);
    let error = try_rebuild(&rig, REPLACE).await.unwrap_err();
    assert!(error.to_string().contains(&TooOld(next).to_string()), "{error}");
    assert_eq!((rig.keys("claims/").await, rig.keys("marks/").await), before);
}

#[tokio::test(start_paused = true)]
async fn only_a_release_that_writes_the_clusters_version_backs_it_up() {
    let SupportedVersions { oldest, newest } = SupportedVersions::THIS_RELEASE;
    for (version, words) in [(oldest.0 - 1, "has not been upgraded"), (newest.0 + 1, "too old")] {
        let vault = Vault::of(&stopped_cluster_of(ClusterVersion(version)).await);
        let error = vault.try_take(EarlierCopies::Trust).await.unwrap_err();
        assert!(error.to_string().contains(words), "{error}");
        assert_eq!(vault.rig.keys("").await, [""; 0]);
    }
    assert_eq!(Vault::of(&stopped_cluster_of(newest).await).take().await.version, newest);
}
