//! A shard is never taken from the progress marker of an earlier owner.

use std::time::Duration;

use freshet_core::{NodeEpoch, StreamName};
use freshet_node::{Node, RebuildError};
use freshet_storage::RetryingStore;
use freshet_storage::backup::EarlierCopies;
use freshet_storage::markers::{ProgressMarker, Roots};

use crate::backups::Vault;
use crate::faults::Faults;
use crate::rebuild::{REPLACE, move_shard, try_rebuild};
use crate::rig::{Rig, append, create, name, name_at, owns};

async fn marker_of(rig: &Rig, node: &Node) -> String {
    let is_own = |key: &String| ProgressMarker::parse(key).map(|it| it.node) == node.epoch();
    rig.keys("marks/").await.into_iter().rfind(is_own).unwrap()
}

fn root_of(roots: &Roots, node: &Node, name: &StreamName) -> Option<NodeEpoch> {
    let hash = node.seed().hash(name);
    roots.all().iter().find(|root| root.range.contains(hash)).map(|root| root.node)
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_moves_while_the_markers_are_read_has_its_root_at_its_new_owner() {
    let rig = Rig::new();
    let nodes = rig.start(2).await;
    let (new_owner, old_owner) = (&nodes[0], &nodes[1]);
    let moved = name_at(old_owner);
    rig.host.sleep(Duration::from_secs(30)).await;

    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let late_read = faults.hold(format!("get {}", marker_of(&rig, old_owner).await).leak());
    let bucket = RetryingStore::new(faults.clone(), rig.host.clone());
    let (roots, epoch) = tokio::join!(Roots::read(&bucket), async {
        late_read.caught(1).await;
        move_shard(&rig, &moved, new_owner).await;
        let stays = (0..).map(name).find(|name| owns(old_owner, name)).unwrap();
        create(old_owner, &stays).await;
        for counter in 0..5 {
            append(old_owner, &stays, counter, "x").await;
            rig.until_trimmed().await;
        }
        drop(late_read);
        new_owner.map().shard_of(new_owner.seed().hash(&moved)).epoch
    });
    assert_eq!(root_of(&roots, new_owner, &moved), new_owner.epoch());
    assert!(roots.all().iter().any(|root| root.shard().epoch == epoch));
}

#[tokio::test(start_paused = true)]
async fn the_loss_of_a_new_owners_marker_is_noticed_although_the_old_owner_is_idle() {
    let rig = Rig::new();
    let old_owner = rig.start(1).await.remove(0);
    let new_owner = rig.start(1).await.remove(0);
    let moved = name_at(&new_owner);
    create(&new_owner, &moved).await;
    rig.until_trimmed().await;
    rig.host.sleep(Duration::from_secs(3)).await;
    let marker = marker_of(&rig, &new_owner).await;
    drop((old_owner, new_owner));
    rig.store.delete(&[marker]).await.unwrap();

    assert!(Vault::of(&rig).try_take(EarlierCopies::Trust).await.is_err());
    assert!(!rig.verify().await.clean);
    assert!(matches!(try_rebuild(&rig, REPLACE).await, Err(RebuildError::NoRoot(_))));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "bug 5")]
async fn the_loss_of_a_marker_is_noticed_before_a_dead_predecessors_is_swept() {
    let rig = Rig::new();
    drop(rig.start(1).await);
    let new_owner = rig.start(1).await.remove(0);
    create(&new_owner, &name(0)).await;
    rig.host.sleep(Duration::from_secs(1)).await;
    let marker = marker_of(&rig, &new_owner).await;
    drop(new_owner);
    rig.store.delete(&[marker]).await.unwrap();

    assert!(!rig.verify().await.clean);
    let backup = Vault::of(&rig).try_take(EarlierCopies::Trust).await;
    assert!(backup.is_err(), "bug 5: a backup has the shards as their dead owner had them");
}
