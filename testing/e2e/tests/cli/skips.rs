//! Commands count no numbers that a stream has skipped, as every stream does when a loss is accepted.

use freshet_client::{Client, Item, Op, StreamName};
use freshet_core::stream::skips::SKIPPED_NUMBERS;
use freshet_harness::Cluster;

use crate::shell::{start, succeeded};

async fn skip_numbers(cluster: &Cluster, stream: &str) {
    let client = Client::connect([&cluster.state().nodes[0].url]).await.unwrap();
    let next = client.stream(stream).unwrap().info().await.unwrap().next;
    let op = Op::Skip(next..next + SKIPPED_NUMBERS);
    client.batch([Item { name: StreamName::new(stream).unwrap(), op }]).await.remove(0).unwrap();
}

#[tokio::test]
async fn a_trim_keeps_as_many_records_as_it_is_told_to() {
    let (cluster, shell) = start(1).await;
    succeeded(shell.feed("append orders --create", "1\n2\n").await);
    skip_numbers(&cluster, "orders").await;
    succeeded(shell.feed("append orders", "3\n4\n").await);
    for (keep, first) in [(9, 0), (3, 1), (1, SKIPPED_NUMBERS + 3)] {
        assert_eq!(shell.json(&format!("trim orders --keep {keep}")).await["first"], first);
    }
    cluster.stop().await.unwrap();
}
