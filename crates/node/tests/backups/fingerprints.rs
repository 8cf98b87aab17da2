//! A database that was restored, and whose command log has since grown back with other commands.
//!
//! A running node compares fingerprints at several points. Any one comparison would stop the node in
//! the end, so each test holds up the others.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_core::cluster::{ClusterMap, Command, Plan};
use freshet_core::codec::Versioned;
use freshet_core::stream::{Op, Refusal};
use freshet_core::{LogPosition, StreamName};
use freshet_meta::{Database, MapSnapshot, Wanted};
use freshet_node::Node;
use freshet_rig::faults::Hold;
use freshet_rig::{Rig, append, create, is_behind, name_at, owns, plan_shard, read_all, soon};

async fn stops(node: &Node) -> bool {
    is_behind(soon(node.stopped()).await)
}

/// Has the node read one command, and then puts `count` others in its place, all while the node is
/// not looking. Returns the map of the new log.
async fn rewrite(rig: &Rig, node: &Node, count: usize) -> ClusterMap {
    let (backup, mut map) = (rig.database.backup(), (*node.map()).clone());
    node.propose(Command::SetWeight { node: node.epoch().unwrap(), weight: 2 }).await.unwrap();
    rig.until("the lost command", async || node.map().position > map.position).await;

    rig.database.restore(backup);
    for command in std::iter::repeat_n(Command::ChangePlans(Vec::new()), count) {
        rig.database.propose(map.position, command.to_bytes()).await.unwrap();
        map.apply(command);
    }
    map
}

#[tokio::test(start_paused = true)]
async fn a_log_that_brings_no_news_is_refused_if_it_is_another() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    let _snapshots = faults.hold("sql snapshot");
    rewrite(&rig, &node, 1).await;
    assert!(stops(&node).await);
}

#[tokio::test(start_paused = true)]
async fn the_news_of_another_log_never_reaches_the_map() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    let _snapshots = faults.hold("sql snapshot");
    let other = rewrite(&rig, &node, 2).await;
    assert!(stops(&node).await);
    assert!(node.map().position < other.position);
}

#[tokio::test(start_paused = true)]
async fn a_running_node_refuses_the_snapshot_of_another_log() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    let _snapshots = faults.hold("sql snapshot");
    let other = rewrite(&rig, &node, 2).await;
    let (at, fingerprint) = (other.position, other.fingerprint());
    let snapshot = MapSnapshot { at, fingerprint, map: other.to_bytes(), drop_through: at };
    rig.database.save_snapshot(snapshot).await.unwrap();
    assert!(rig.database.catch_up(node.map().position).await.unwrap().snapshot.is_some());
    assert!(stops(&node).await);
}

/// A handoff that a restore has undone, of which only the new owner has heard.
struct LostHandoff {
    rig: Rig,
    owner: Node,
    new_owner: Node,
    peer: Node,
    /// A stream of the shard, with one record that is in none of the restored manifests.
    name: StreamName,
    /// Holds up the new owner's read of the manifests.
    manifests: Hold,
    /// Holds up its reads of the command log.
    news: Hold,
    /// Keeps the old owner from noticing the restore, and every node from committing a recovery.
    stillness: Vec<Hold>,
}

impl LostHandoff {
    /// After the restore, the command log grows by `count` commands, which the peer can read.
    async fn new(count: usize) -> Self {
        let mut rig = Rig::new();
        rig.config.checkpoint_every = Duration::from_secs(3600);
        let (owner, owner_faults) = rig.start_faulty().await;
        let (new_owner, faults) = rig.start_faulty().await;
        let (peer, peer_faults) = rig.start_faulty().await;
        rig.host.sleep(Duration::from_secs(20)).await;
        let name = name_at(&owner);
        create(&owner, &name).await;
        append(&owner, &name, 0, "acknowledged").await;

        let (release, manifests) = (owner_faults.hold("sql commit"), faults.hold("sql snapshot"));
        plan_shard(&owner, &name, Plan::Move(new_owner.epoch().unwrap())).await;
        release.caught(1).await;
        let backup = rig.database.backup();
        let mut stillness =
            vec![owner_faults.hold("sql catch up"), owner_faults.hold("sql propose")];
        let _deaf_peer = peer_faults.hold("sql catch up");
        drop(release);
        rig.until("the handoff", async || owns(&new_owner, &name)).await;

        let news = faults.hold("sql catch up");
        rig.database.restore(backup);
        for _ in 0..count {
            let command = Command::ChangePlans(Vec::new()).to_bytes();
            rig.database.propose(LogPosition(0), command).await.unwrap();
        }
        stillness.extend([faults, peer_faults, owner_faults].map(|it| it.hold("sql finish")));
        Self { rig, owner, new_owner, peer, name, manifests, news, stillness }
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_owner_notices_that_its_handoff_is_forgotten_though_the_log_is_just_as_long() {
    let lost = LostHandoff::new(1).await;
    drop((lost.manifests, lost.news));
    assert_eq!(lost.new_owner.call(lost.name, Op::Inspect).await, Err(Refusal::Unavailable));
    assert!(stops(&lost.new_owner).await);
}

#[tokio::test(start_paused = true)]
async fn a_new_owner_that_hears_no_more_of_the_log_learns_from_a_snapshot_that_its_handoff_is_lost()
{
    let lost = LostHandoff::new(1).await;
    drop(lost.manifests);
    assert_eq!(lost.new_owner.call(lost.name, Op::Inspect).await, Err(Refusal::Unavailable));
    assert!(stops(&lost.new_owner).await);
}

#[tokio::test(start_paused = true)]
async fn a_new_owner_whose_handoff_is_lost_is_not_put_at_ease_by_the_map_of_a_peer() {
    let lost = LostHandoff::new(2).await;
    let position = lost.new_owner.map().position;
    lost.rig.host.sleep(Duration::from_secs(3)).await;
    assert!(lost.peer.map().position > position);
    assert_eq!(lost.new_owner.map().position, position);
    drop((lost.manifests, lost.news));
    assert!(stops(&lost.new_owner).await);
}

#[tokio::test(start_paused = true)]
async fn an_adoption_is_given_up_if_the_map_leaps_further_than_its_fingerprints_reach() {
    let LostHandoff { rig, owner, new_owner, peer, name, manifests, news, stillness } =
        LostHandoff::new(1100).await;
    rig.until("the peer's map", async || !owns(&new_owner, &name)).await;
    // The query that was begun with the lost map has to time out.
    rig.host.sleep(Duration::from_millis(1100)).await;
    drop((manifests, news));
    rig.host.sleep(Duration::from_secs(1)).await;

    let dead = owner.epoch().unwrap_or_default();
    drop((owner, stillness));
    rig.until("the recovery", async || !peer.map().members.contains_key(&dead)).await;
    plan_shard(&peer, &name, Plan::Move(new_owner.epoch().unwrap())).await;
    rig.until("the move", async || owns(&new_owner, &name)).await;
    assert_eq!(read_all(&new_owner, &name).await, Ok(vec!["acknowledged".to_owned()]));
}

/// A checkpoint is no command, so a log that is sealed again has the very same fingerprint.
#[tokio::test(start_paused = true)]
async fn a_recovery_is_not_committed_to_a_database_that_has_lost_the_last_checkpoint() {
    let rig = Rig::new();
    let (new_owner, faults) = rig.start_faulty().await;
    let (owner, owner_faults) = rig.start_faulty().await;
    rig.host.sleep(Duration::from_secs(20)).await;
    let (name, dead) = (name_at(&owner), owner.epoch().unwrap());
    create(&owner, &name).await;
    append(&owner, &name, 0, "first").await;
    rig.until_trimmed().await;

    // The owner dies between a checkpoint and the marker that would have covered it.
    let marker = owner_faults.hold("put marks/");
    let backup = rig.database.backup();
    append(&owner, &name, 1, "second").await;
    marker.caught(1).await;
    let (plans, finish) = (faults.hold("sql propose"), faults.hold("sql finish"));
    drop(owner);
    rig.seal(dead).await;
    finish.caught(1).await;

    rig.database.restore(backup);
    rig.seal(dead).await;
    drop((finish, plans));
    assert!(stops(&new_owner).await);
    assert!(rig.database.metadata_snapshot(&Wanted::Epochs).await.unwrap().epoch(dead).is_some());
}

#[tokio::test(start_paused = true)]
async fn an_adoption_that_a_healthy_log_outruns_is_begun_again() {
    let rig = Rig::new();
    let (owner, _) = rig.start_faulty().await;
    let (new_owner, faults) = rig.start_faulty().await;
    rig.host.sleep(Duration::from_secs(20)).await;
    let name = name_at(&owner);
    create(&owner, &name).await;
    append(&owner, &name, 0, "acknowledged").await;
    let saved = faults.calls("put marks/").iter().collect::<BTreeSet<_>>().len();
    let markers = faults.hold("put marks/");
    plan_shard(&owner, &name, Plan::Move(new_owner.epoch().unwrap())).await;
    markers.caught(1).await;
    let position = new_owner.map().position;
    let outrun = async {
        for _ in 0..1100 {
            let command = Command::ChangePlans(Vec::new()).to_bytes();
            rig.database.propose(LogPosition(0), command).await.unwrap();
        }
        rig.until("the leap", async || new_owner.map().position - position >= 1100).await;
        drop(markers);
    };
    let (parked, ()) = tokio::join!(read_all(&new_owner, &name), outrun);
    assert_eq!(parked, Ok(vec!["acknowledged".to_owned()]));
    assert!(faults.calls("put marks/").iter().collect::<BTreeSet<_>>().len() >= saved + 2);
    soon(new_owner.drain()).await;
    assert_eq!(read_all(&owner, &name).await, Ok(vec!["acknowledged".to_owned()]));
}

/// Two recoveries of one epoch have the same row and the same new owners, but their own checkpoints.
#[tokio::test(start_paused = true)]
async fn a_recovery_that_lands_late_in_a_restored_log_does_not_pass_for_the_one_that_won() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    let (winner, faults) = rig.start_faulty().await;
    let (_loser, loser_faults) = rig.start_faulty().await;
    let (owner, _) = rig.start_faulty().await;
    rig.host.sleep(Duration::from_secs(20)).await;
    let (name, dead) = (name_at(&owner), owner.epoch().unwrap());
    create(&owner, &name).await;
    append(&owner, &name, 0, "acknowledged").await;

    let plans = [faults.hold("sql propose"), loser_faults.hold("sql propose")];
    let (first, second) = (faults.hold("sql finish"), loser_faults.hold("sql finish"));
    drop(owner);
    rig.seal(dead).await;
    first.caught(1).await;
    second.caught(1).await;
    let backup = rig.database.backup();
    drop(first);
    rig.host.sleep(Duration::from_secs(30)).await;
    assert_eq!(read_all(&winner, &name).await, Ok(vec!["acknowledged".to_owned()]));

    rig.database.restore(backup);
    let (seen, row, tables, command) = loser_faults.last_finish.lock().take().unwrap();
    rig.database.finish(seen, row, &tables, command).await.unwrap();
    drop((second, plans));
    assert!(stops(&winner).await);
    assert!(rig.try_start().await.is_err_and(is_behind));
}
