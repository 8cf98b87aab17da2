//! Objects that reach the bucket long after their node has died: by an operator's repair, or by a slow upload.

use std::time::Duration;

use freshet_core::stream::Refusal;
use freshet_rig::faults::Faults;
use freshet_rig::rebuild::lose_and_rebuild;
use freshet_rig::wal::{Harm, WalMark};
use freshet_rig::{Rig, append, create, name, read_all};
use freshet_storage::Put;
use freshet_storage::markers::ProgressMarker;

#[tokio::test(start_paused = true)]
async fn a_wal_that_is_restored_oldest_first_is_never_served_short_though_it_has_no_witness() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    let (writer, faults) = rig.start_faulty().await;
    create(&writer, &name(0)).await;
    let mark = WalMark::now(&*rig.store, writer.epoch().unwrap()).await;
    let _silence = (faults.hold("sql"), faults.hold("put progress/"));
    for counter in 0..3 {
        append(&writer, &name(0), counter, "paid").await;
    }
    drop(writer);
    let objects = mark.later_objects(&*rig.store).await;
    mark.harm_later_objects(&*rig.store, Harm::Lost).await;

    let node = rig.try_start().await.unwrap();
    for object in objects {
        match read_all(&node, &name(0)).await {
            Err(Refusal::Damaged(_)) => object.restore(&*rig.store).await,
            _ => break,
        }
        rig.host.sleep(Duration::from_secs(65)).await;
    }
    assert_eq!(read_all(&node, &name(0)).await.unwrap(), ["paid"; 3]);
}

/// The marker's node dies in its adoption, and is recovered and swept by a node whose own adoption never ends.
#[tokio::test(start_paused = true)]
async fn a_marker_that_lands_after_a_sweep_leaves_a_rebuild_all_that_it_needs() {
    let rig = Rig::new();
    let (first, faults) = rig.start_faulty().await;
    create(&first, &name(0)).await;
    append(&first, &name(0), 0, "in a run").await;
    rig.until_trimmed().await;
    let _no_checkpoint = faults.hold("put runs/");
    append(&first, &name(0), 1, "in the WAL").await;
    drop(first);

    let start_without_adopting = async || {
        let faults = Faults::new(rig.store.clone(), rig.database.clone());
        let adoption = faults.hold("sql snapshot shards");
        (rig.try_start_with(faults.clone(), faults.clone()).await.unwrap(), faults, adoption)
    };
    let (second, faults, adoption) = start_without_adopting().await;
    let (epoch, answer) = (second.epoch().unwrap(), faults.hold_answers("put marks/"));
    drop(adoption);
    answer.caught(1).await;
    drop(second);
    let own_markers = async || {
        let keys = rig.keys("marks/").await;
        let markers = keys.iter().filter_map(|key| ProgressMarker::parse(key));
        Vec::from_iter(markers.filter(|it| it.node == epoch))
    };
    let key = own_markers().await.into_iter().find(|it| it.shards > 0).unwrap().to_string();
    let body = rig.store.get(&key, None).await.unwrap();
    rig.store.delete(std::slice::from_ref(&key)).await.unwrap();

    let (third, _, _adoption) = start_without_adopting().await;
    rig.until("the sweep", async || own_markers().await.is_empty()).await;
    drop(third);
    rig.store.put(&key, vec![body], Put::IfAbsent).await.unwrap();
    lose_and_rebuild(&rig).await;
    let read = read_all(&rig.start(1).await[0], &name(0)).await;
    assert_eq!(read.unwrap(), ["in a run", "in the WAL"]);
}
