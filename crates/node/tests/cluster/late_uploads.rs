//! What a sealed node's uploads do to a purge.

use std::time::Duration;

use freshet_core::stream::Op;
use freshet_core::{NodeEpoch, ObjectId};
use freshet_storage::{Put, keys};

use crate::erasure::purge;
use crate::rig::{Rig, append, create, name_at, owns};

#[tokio::test(start_paused = true)]
#[should_panic(expected = "bug 314")]
async fn no_upload_lands_after_a_confirmed_purge() {
    let rig = Rig::new();
    let (survivor, (owner, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let name = name_at(&owner);
    let upload = faults.hold("put runs/");
    create(&owner, &name).await;
    append(&owner, &name, 0, "secret").await;
    upload.caught(1).await;
    let key = faults.calls("put runs/").pop().unwrap().replace("put ", "");
    drop(owner);
    rig.until("the failover", async || owns(&survivor, &name)).await;
    survivor.call(name, Op::Delete).await.unwrap();
    purge(&rig, &survivor).await;

    // The request was on its way all along. Like every upload of a run, it has no condition.
    let landed = rig.store.put(&key, vec!["secret".into()], Put::Overwrite).await;
    assert!(landed.is_err(), "bug 314");
}

#[tokio::test(start_paused = true)]
async fn a_sweep_that_is_over_a_period_late_leaves_out_no_shard() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    for shard in node.map().shards() {
        let orphan = keys::pack(shard.range, ObjectId { node: NodeEpoch(0), serial: 1 });
        rig.store.put(&orphan, vec!["secret".into()], Put::Overwrite).await.unwrap();
    }
    tokio::time::advance(rig.config.sweep_every).await;
    rig.until("the sweep", async || rig.keys("packs/").await.is_empty()).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_comes_back_after_a_purge_has_its_late_upload_purged() {
    let rig = Rig::new();
    let (survivor, (owner, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let (name, epoch) = (name_at(&owner), owner.epoch().unwrap());
    let upload = faults.hold("put runs/");
    create(&owner, &name).await;
    append(&owner, &name, 0, "secret").await;
    upload.caught(1).await;
    let key = faults.calls("put runs/").pop().unwrap().replace("put ", "");
    let cut = faults.hold("sql");
    rig.seal(epoch).await;
    rig.until("the failover", async || owns(&survivor, &name)).await;
    survivor.call(name, Op::Delete).await.unwrap();
    purge(&rig, &survivor).await;
    // By then the sweeps that follow a failover are over.
    rig.host.sleep(Duration::from_secs(120)).await;

    rig.store.put(&key, vec!["secret".into()], Put::Overwrite).await.unwrap();
    drop((upload, cut));
    rig.until("the next purge", async || !rig.keys("runs/").await.contains(&key)).await;
}
