//! A backup that runs beside a restore by prefix has no copy that an erasure would miss.

use freshet_admission::Tenant;
use freshet_core::{StreamName, stand_in};
use freshet_rig::owns;
use freshet_rig::restored_streams::{restore, select};

use super::*;

#[tokio::test(start_paused = true)]
async fn a_copy_that_is_restored_between_two_cuts_goes_with_its_originals_erasure() {
    for is_erased_during_the_backup in [false, true] {
        let rig = Rig::new();
        let nodes = rig.start(2).await;
        let copy_of = |number| StreamName::new(&format!("again/{number}")).unwrap();
        let is_apart = |&number: &usize| {
            let stand_in = stand_in::name_for(&name(number), nodes[0].seed());
            owns(&nodes[0], &stand_in) && owns(&nodes[1], &copy_of(number))
        };
        let number = (1000..).find(is_apart).unwrap();
        let (original, copy) = (name(number), copy_of(number));
        let erase = async |node: &Node| {
            node.streams(Tenant::DEFAULT).erase(original.clone(), &|_| true).await.unwrap()
        };
        create(&nodes[0], &original).await;
        append(&nodes[0], &original, 0, "private").await;
        let (earlier, vault) = (Vault::of(&rig), Vault::of(&rig));
        let first = earlier.take().await;
        rig.until_trimmed().await;

        // Only the copy's node has a WAL to read. Its trimming makes the backup cut that node again.
        create(&nodes[1], &name_at(&nodes[1])).await;
        let reading = vault.catch_cut_of(&nodes[1]);
        let (backup, ()) = tokio::join!(vault.take(), async {
            let reading = reading.await;
            restore(&nodes[0], (&earlier, &first), select("again/", false)).await;
            collect_wal(&rig, &nodes[1]).await;
            let next_round = vault.own_faults.hold("list backup-cuts/");
            drop(reading);
            if is_erased_during_the_backup {
                next_round.caught(1).await;
                erase(&nodes[0]).await;
            }
        });
        let (_rig, node) = vault.restore(&backup).await;
        if !is_erased_during_the_backup {
            assert_eq!(read_all(&node, &copy).await.unwrap(), ["private"]);
        }
        erase(&node).await;
        assert_eq!(read_all(&node, &copy).await, Err(Refusal::NotFound));
    }
}
