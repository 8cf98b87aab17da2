//! A node whose data has vanished must not serve a new, empty cluster in its place.

use std::fs;

use freshet_harness::Postgres;
use tempfile::TempDir;

use crate::solo::Solo;

#[tokio::test]
async fn a_node_whose_default_folder_is_empty_creates_no_cluster_unless_told_to() {
    let mut node = Solo::start().await;
    node.crash().await;
    let data = node.dir.path().join("freshet-data");
    fs::remove_dir_all(&data).unwrap();
    fs::create_dir(&data).unwrap();
    node.respawn(&[]);
    assert!(!node.starts().await);
    assert_eq!(fs::read_dir(&data).unwrap().count(), 0);

    assert!(node.run(&["init"]).await.success());
    node.restart().await;
}

/// Whether a node that has served with these `flags` starts again on a new database and an empty bucket.
async fn starts_after_losing_both(flags: &[&str]) -> bool {
    let logs = TempDir::new().unwrap();
    let mut server = Postgres::start(&logs.path().join("log"), false).await.unwrap();
    let places = ["--sql", &server.url(), "--store", "bucket"];
    let mut node = Solo::spawn(&[&["init"], &places[..]].concat());
    assert!(node.exit().await.success());
    let flags = [&places, flags].concat();
    node.respawn(&flags);
    assert!(node.starts().await);

    node.crash().await;
    server.wipe().await.unwrap();
    fs::remove_dir_all(node.dir.path().join("bucket")).unwrap();
    node.respawn(&flags);
    node.starts().await
}

#[tokio::test]
async fn a_node_whose_cluster_must_exist_starts_after_an_init_and_not_after_a_loss() {
    assert!(!starts_after_losing_both(&["--must-exist"]).await);
}

#[tokio::test]
#[should_panic(expected = "bug 304")]
async fn a_node_whose_postgresql_database_and_bucket_are_both_lost_creates_no_cluster() {
    assert!(!starts_after_losing_both(&[]).await, "bug 304");
}
