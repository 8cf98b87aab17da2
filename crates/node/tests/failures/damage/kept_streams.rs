//! Deleted streams that can be brought back, in a shard with damage.

use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::StreamId;
use freshet_core::erasure::ErasureRoot;
use freshet_core::stream::Op;
use freshet_rig::create;
use freshet_rig::undo::{delete_and_keep, list_deleted, undelete};

use super::{Block, Scene};

#[tokio::test(start_paused = true)]
async fn compactions_beside_a_damaged_run_spare_a_kept_stream() {
    let (scene, middle) = Scene::with_three_runs().await;
    let scene = scene.damage(&middle, Block::FirstRow).await;
    scene.node.call(scene.names[2].clone(), Op::DeleteUnlessForked).await.unwrap();
    delete_and_keep(&scene.node, &scene.names[1]).await;
    scene.rig.until("a compaction", async || !scene.is_stored("old-2").await).await;
    assert!(scene.is_stored("old-1").await && scene.is_stored("new-1").await);
}

#[tokio::test(start_paused = true)]
async fn a_salvage_keeps_a_stream_that_has_come_back_and_the_kept_streams_that_have_lost_no_row() {
    // No compaction may take the run that is to be damaged.
    let scene = Scene::new(|config| {
        (config.reclaim_within, config.tuning.compaction_fan_in) = (Duration::from_secs(3600), 20);
    })
    .await;
    scene.add_three_runs().await;
    for name in &scene.names[..2] {
        delete_and_keep(&scene.node, name).await;
    }
    let deleted = list_deleted(&scene.node).await;
    assert_eq!(undelete(&scene.node, &deleted[0]).await.undeleted, 1);
    let undeletion = scene.newest_table().await;
    // A source's rows have no whole head, which would make up for the lost row.
    scene.delete(3).await;
    scene.fork(3, 0).await;
    scene.add_run(&[0], "later").await;
    let scene = scene.damage(&undeletion, Block::FirstRow).await;
    scene.accept_loss().await;
    assert_eq!(scene.history(0).await, ["old-0", "middle-0", "new-0", "later-0"]);
    assert_eq!(undelete(&scene.node, &deleted[1]).await.undeleted, 1);
    assert_eq!(scene.history(1).await, ["old-1", "middle-1", "new-1"]);
}

#[tokio::test(start_paused = true)]
async fn a_salvage_releases_a_kept_stream_whose_erasure_may_be_lost() {
    let scene = Scene::new(|config| {
        (config.reclaim_within, config.tuning.compaction_fan_in) = (Duration::from_secs(3600), 20);
    })
    .await;
    scene.add_three_runs().await;
    let name = scene.names[0].clone();
    delete_and_keep(&scene.node, &name).await;
    let deleted = list_deleted(&scene.node).await.remove(0);
    // A source's rows have no whole head, which would make up for the lost row.
    create(&scene.node, &name).await;
    scene.delete(3).await;
    scene.fork(3, 0).await;
    scene.newest_table().await;
    let root = ErasureRoot { name, id: StreamId::parse(&deleted.id).unwrap() };
    scene.node.streams(Tenant::DEFAULT).erase_roots(vec![root], None, &|_| true).await.unwrap();
    let erasure = scene.newest_table().await;
    scene.add_run(&[0], "later").await;
    let scene = scene.damage(&erasure, Block::Index).await;
    scene.accept_loss().await;
    assert!(list_deleted(&scene.node).await.iter().all(|it| it.id != deleted.id));
    assert!(!scene.is_stored("old-0").await);
}

#[tokio::test(start_paused = true)]
async fn a_kept_stream_whose_every_record_is_lost_comes_back_and_says_so() {
    let scene = Scene::new(|config| {
        (config.reclaim_within, config.tuning.compaction_fan_in) = (Duration::from_secs(3600), 20);
    })
    .await;
    create(&scene.node, &scene.names[0]).await;
    let only = scene.add_run(&[0], "only").await;
    delete_and_keep(&scene.node, &scene.names[0]).await;
    scene.newest_table().await;
    let scene = scene.damage(&only, Block::Index).await;
    scene.accept_loss().await;
    assert_eq!(undelete(&scene.node, &list_deleted(&scene.node).await[0]).await.undeleted, 1);
    scene.append(0, "later").await;
    let history = scene.history(0).await;
    assert!(
        matches!(&history[..], [lost, later] if lost.contains("lost") && later == "later"),
        "{history:?}"
    );
    scene.until_sound().await;
}

/// Only the whole head in a later row still lists the kept stream.
#[tokio::test(start_paused = true)]
async fn a_salvage_spares_the_records_of_a_kept_stream_whose_deletion_is_lost() {
    let scene = Scene::new(|config| {
        (config.reclaim_within, config.tuning.compaction_fan_in) = (Duration::from_secs(3600), 20);
    })
    .await;
    let name = scene.names[0].clone();
    create(&scene.node, &name).await;
    scene.add_run(&[0], "old").await;
    tokio::join!(biased; delete_and_keep(&scene.node, &name), create(&scene.node, &name));
    let deletion = scene.newest_table().await;
    for body in ["later", "last"] {
        scene.add_run(&[0], body).await;
    }
    let scene = scene.damage(&deletion, Block::Index).await;
    scene.accept_loss().await;
    delete_and_keep(&scene.node, &name).await;
    assert_eq!(undelete(&scene.node, &list_deleted(&scene.node).await[0]).await.undeleted, 1);
    assert_eq!(scene.history(0).await, ["old-0"]);
}
