//! What a node has read from one of its own streams, it writes to no later stream of that name.

use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::StreamName;
use freshet_core::feed::CommitRequest;
use freshet_core::stream::Op;
use freshet_node::Node;
use freshet_rig::pauses::Pausable;
use freshet_rig::{Rig, name, owns, read_all};

async fn join(node: &Node, group: &StreamName, worker: &str) {
    let request = CommitRequest::join(group.clone(), "others/".to_owned(), worker.to_owned());
    node.streams(Tenant::DEFAULT).commit_feed(&request).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_deleted_groups_snapshot_stays_out_of_its_successor() {
    let mut rig = Rig::new();
    let owner = rig.start(1).await.remove(0);
    let (relay, machine) = Pausable::start(&mut rig).await;
    // The relay is paused at each point of the task that writes the snapshot.
    for (turns, group) in (0..).map(name).filter(|it| owns(&owner, it)).take(24).enumerate() {
        for _ in 0..64 {
            join(&relay, &group, "old").await;
        }
        for _ in 0..turns {
            tokio::task::yield_now().await;
        }
        let paused = machine.pause();
        owner.call(group.clone(), Op::Delete).await.unwrap();
        join(&owner, &group, "new").await;
        let own_records = read_all(&owner, &group).await.unwrap().len();
        drop(paused);
        rig.host.sleep(Duration::from_secs(1)).await;
        assert_eq!(read_all(&owner, &group).await.unwrap().len(), own_records, "{turns} turns");
    }
}
