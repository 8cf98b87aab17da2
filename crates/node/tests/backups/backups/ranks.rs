//! A backup that leaves out a fork restores whole, and stays whole whatever adds runs to its shards afterwards.

use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Op, Refusal};
use freshet_core::{Offset, StreamName};
use freshet_rig::restored_streams::end_of;
use freshet_rig::{Rig, create, name, owns, read_all};
use futures::future::join_all;

use super::{Vault, body, collect_wal, fill};

const STREAMS: usize = 100;

async fn assert_whole(rig: &Rig, ends: &[Offset], left_out: &StreamName) {
    assert_eq!(rig.verify().await.problems, [""; 0]);
    let node = rig.start(1).await.remove(0);
    for (stream, &end) in ends.iter().enumerate() {
        assert_eq!(read_all(&node, &name(stream)).await, Ok(vec![body(0)]));
        assert_eq!(node.call(name(stream), Op::read(end.into())).await.err(), None);
    }
    assert_eq!(read_all(&node, left_out).await, Err(Refusal::NotFound));
    node.drain().await;
    assert_eq!(rig.verify().await.problems, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn streams_and_offsets_outlast_the_restore_and_the_move_of_a_backup_that_left_out_a_fork() {
    let rig = Rig::new();
    let nodes = rig.start(2).await;
    fill(&nodes[0], STREAMS, 1).await;
    let ends = join_all((0..STREAMS).map(|stream| end_of(&nodes[0], name(stream)))).await;
    let source = (0..STREAMS).map(name).find(|it| owns(&nodes[0], it)).unwrap();
    let shard = |name: &StreamName| nodes[0].map().shard_of(nodes[0].seed().hash(name)).id();
    let neighbour = (60..STREAMS).map(name).find(|it| owns(&nodes[1], it)).unwrap();
    // The fork's tombstone sorts before that stream, and so could hide it.
    let fork = (5000..6000).map(name).find(|it| shard(it) == shard(&neighbour)).unwrap();
    rig.until_trimmed().await;
    // Only the fork's node has a WAL to read. Its trimming makes the backup cut that node again.
    create(&nodes[1], &fork).await;
    let vault = Vault::of(&rig);
    let reading = vault.catch_cut_of(&nodes[1]);
    let (backup, ()) = tokio::join!(vault.take(), async {
        let reading = reading.await;
        nodes[1].call(fork.clone(), Op::Delete).await.unwrap();
        nodes[1].fork(fork.clone(), Fork::of(source)).await.unwrap();
        collect_wal(&rig, &nodes[1]).await;
        drop(reading);
    });

    let restored = rig.empty_beside();
    vault.restore_into(&backup, &restored).await.unwrap();
    assert_whole(&restored, &ends, &fork).await;
    // The last deletions of the nodes that have just been dropped may still be on their way.
    rig.host.sleep(std::time::Duration::from_secs(1)).await;
    let mut moved = restored.copy().await;
    moved.config.bucket_name = "moved".to_owned();
    moved.adopt_with_database_of(&moved).await.unwrap();
    assert_whole(&moved, &ends, &fork).await;
}
