//! Commands count no numbers that a stream has skipped, as every stream does when a loss is accepted.

use freshet_client::{Client, Item, Op, StreamName};
use freshet_core::stream::skips::SKIPPED_NUMBERS;
use freshet_harness::Cluster;
use tempfile::TempDir;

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

#[tokio::test]
async fn a_restore_reads_the_note_of_an_earlier_one_past_its_skipped_numbers() {
    let (cluster, mut shell) = start(1).await;
    let folder = TempDir::new().unwrap();
    let backups = folder.path().to_str().unwrap();
    shell.variables.push(("FRESHET_BACKUPS", backups.to_owned()));
    succeeded(shell.feed("append orders/1 --create", "1\n").await);
    assert!(cluster.back_up(backups).await.unwrap().status.success());
    assert!(shell.feed("restore --prefix orders/", "").await.status.success());
    skip_numbers(&cluster, "_freshet/restores/orders/.unfinished-restore").await;

    shell.text("rm orders/1").await;
    assert!(shell.feed("restore --prefix orders/", "").await.status.success());
    assert_eq!(shell.text("read orders/1").await, "1\n");
    cluster.stop().await.unwrap();
}
