//! A store may refuse a conditional PUT and leave its key free. Only a read shows that a key is taken.

use std::time::Duration;

use freshet_core::{Generation, NodeEpoch};
use freshet_node::RebuildError;
use freshet_rig::faults::Faults;
use freshet_rig::{Rig, create, name};
use freshet_storage::wal::{has_seal_notice, post_seal_notice};
use freshet_storage::{RetryingStore, keys};

use crate::rebuild::rebuild_through;

#[tokio::test(start_paused = true)]
async fn a_rebuild_whose_claim_meets_a_conflict_still_gives_way_to_running_nodes() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    rig.until_trimmed().await;

    let faults = Faults::new(rig.store.clone(), rig.empty_beside().database);
    faults.conflict_once("claims/");
    let rebuilt = rebuild_through(&rig, &faults).await;
    assert!(matches!(rebuilt, Err(RebuildError::BucketInUse)), "{rebuilt:?}");
    assert_eq!(faults.calls(&format!("put {}", keys::claim(Generation(2)))).len(), 2);
}

#[tokio::test(start_paused = true)]
async fn the_notice_of_a_seal_is_written_despite_a_conflict() {
    let rig = Rig::new();
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let bucket = RetryingStore::new(faults.clone(), rig.host.clone());
    faults.conflict_once("");
    post_seal_notice(&bucket, NodeEpoch(1));
    rig.host.sleep(Duration::from_secs(1)).await;
    assert!(has_seal_notice(&bucket, NodeEpoch(1)).await);
    assert_eq!(faults.calls("put").len(), 2);
}
