//! A node whose data has vanished must not serve a new, empty cluster in its place.

use std::fs;

use freshet_fake_s3::{self as fake_s3, Conditions};
use freshet_harness::Postgres;
use tempfile::TempDir;
use tokio::net::TcpListener;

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

#[tokio::test]
async fn an_init_refuses_a_used_database_beside_another_store() {
    let mut node = Solo::start().await;
    node.crash().await;
    let sql = "--sql=sqlite:freshet-data/meta.db";
    assert!(!node.run(&["init", sql, "--store=freshet-data/buckte"]).await.success());
    assert!(node.run(&["init", sql, "--store=freshet-data/bucket"]).await.success());
}

/// Whether a node that has served with these `flags` starts again on a new database and an empty bucket.
async fn starts_after_losing_both(store: &str, flags: &[&str]) -> bool {
    let logs = TempDir::new().unwrap();
    let mut server = Postgres::start(&logs.path().join("log"), false).await.unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let env = fake_s3::client_env(listener.local_addr().unwrap());
    let env = env.each_ref().map(|(name, value)| (*name, value.as_str()));
    tokio::spawn(fake_s3::serve(listener, Conditions::default()));
    let sql = format!("--sql={}", server.url());
    let [used, empty] = ["used", "empty"].map(|folder| format!("--store={store}/{folder}"));
    let mut node = Solo::spawn_with(&["init", &sql, &used], &env);
    assert!(node.exit().await.success());
    node = Solo::spawn_with(&[&[&*sql, &used], flags].concat(), &env);
    assert!(node.starts().await);

    node.crash().await;
    server.wipe().await.unwrap();
    node = Solo::spawn_with(&[&[&*sql, &empty], flags].concat(), &env);
    node.starts().await
}

#[tokio::test]
async fn a_node_whose_cluster_must_exist_starts_after_an_init_and_not_after_a_loss() {
    assert!(!starts_after_losing_both("s3://freshet", &["--must-exist"]).await);
}

#[tokio::test]
async fn a_node_whose_postgresql_database_and_directory_are_both_lost_creates_no_cluster() {
    let volume = TempDir::new().unwrap();
    assert!(!starts_after_losing_both(volume.path().to_str().unwrap(), &[]).await);
}

#[tokio::test]
async fn a_node_whose_postgresql_database_and_bucket_are_both_lost_creates_no_cluster() {
    assert!(!starts_after_losing_both("s3://freshet", &[]).await);
}
