//! A lone node's data, moved and copied as its user would.

use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use freshet_client::{Client, Refusal, Start};
use freshet_harness::programs;
use freshet_host::{Host, RealMachine};
use freshet_storage::markers::{BucketLineage, Roots};
use freshet_storage::{DirectoryStore, RetryingStore};
use futures::TryStreamExt;
use serde_json::json;
use tempfile::TempDir;

use crate::expect::Expect;
use crate::solo::Solo;
use crate::stream::Version::Http1;

fn shell(folder: &Path, line: &str) {
    assert!(Command::new("sh").args(["-c", line]).current_dir(folder).status().unwrap().success());
}

fn flags(folder: &Path, sql: &str, store: &str) -> [String; 2] {
    let folder = folder.display();
    [format!("--sql=sqlite:{folder}/{sql}"), format!("--store={folder}/{store}")]
}

async fn start(flags: &[String]) -> Solo {
    Solo::start_with(&Vec::from_iter(flags.iter().map(String::as_str))).await
}

/// What a command that must fail says.
fn refusal(command: &str, flags: &[String]) -> String {
    let output = Command::new(programs::freshet().unwrap()).arg(command).args(flags).output();
    let output = output.unwrap();
    assert_eq!(output.status.code(), Some(1));
    String::from_utf8(output.stderr).unwrap()
}

/// A folder whose `data/` has a stream with one record, and is in use by no node.
async fn used_data() -> TempDir {
    let folder = TempDir::new().unwrap();
    let [sql, store] = flags(folder.path(), "data/meta.db", "data/bucket");
    let mut node = Solo::start_with(&[&sql, &store, "--create"]).await;
    node.stream("s", Http1).put("1").expect(201).await;
    assert!(node.terminate().await.success());
    folder
}

#[tokio::test]
async fn a_data_directory_can_be_moved_or_copied_and_each_is_then_a_cluster_of_its_own() {
    let folder = used_data().await;
    let at = |sql, store| flags(folder.path(), sql, store);
    shell(folder.path(), "cp -a data copied && mv data moved");
    let mixed = refusal("verify", &at("moved/meta.db", "copied/bucket"));
    assert!(mixed.contains("looks like a copy"), "{mixed}");

    let (moved, copied) =
        (at("moved/meta.db", "moved/bucket"), at("copied/meta.db", "copied/bucket"));
    let (moved, copied) = tokio::join!(start(&moved), start(&copied));
    copied.stream("s", Http1).post("2").expect(204).await;
    assert_eq!(copied.stream("s", Http1).read("").await, json!([1, 2]));
    assert_eq!(moved.stream("s", Http1).read("").await, json!([1]));
}

#[tokio::test]
async fn a_bucket_at_a_new_address_takes_its_old_name_and_a_copy_takes_adopt_copy() {
    let folder = used_data().await;
    let at = |sql, store| flags(folder.path(), sql, store);
    shell(folder.path(), "cp -a data drill && mv drill/bucket drill/b && mv data/bucket data/b");
    let (original, drill) = (at("data/meta.db", "data/b"), at("drill/meta.db", "drill/b"));
    assert!(refusal("verify", &original).contains("--store-name './bucket'"));
    assert!(refusal("adopt-copy", &at("data/meta.db", "drill/b")).contains("is no copy"));
    let mut adoption = Solo::spawn(&["adopt-copy", &drill[0], &drill[1]]);
    assert!(adoption.exit().await.success());

    let renamed = [&original[..], &["--store-name=./bucket".to_owned()]].concat();
    for node in [start(&renamed).await, start(&drill).await] {
        assert_eq!(node.stream("s", Http1).read("").await, json!([1]));
    }
}

#[tokio::test]
async fn a_directorys_markers_tell_it_from_a_copy_from_its_first_start_on() {
    let folder = used_data().await;
    let bucket = folder.path().join("data/bucket");
    let store = Arc::new(DirectoryStore::new(&bucket).unwrap());
    let host = Host::new(RealMachine::on_current_runtime());
    let roots = Roots::read(&RetryingStore::new(store, host)).await;
    let can_tell = bucket.metadata().unwrap().created().is_ok();
    assert_eq!(roots.latest_body().is_copied_to(Some(BucketLineage(1))), can_tell);
}

#[tokio::test]
async fn a_running_tail_does_not_go_on_among_a_restored_clusters_other_records() {
    let mut node = Solo::start().await;
    node.stream("s", Http1).put("1").expect(201).await;
    node.crash().await;
    assert!(node.run(&["backup", "--backups=backups"]).await.success());
    node.restart().await;
    node.stream("s", Http1).post("2").expect(204).await;
    let client = Client::connect([format!("http://{}", node.address())]).await.unwrap();
    let mut tail = client.stream("s").unwrap().tail(Start::Oldest);
    while !tail.try_next().await.unwrap().unwrap().is_up_to_date() {}

    node.crash().await;
    shell(node.dir.path(), "rm -r freshet-data");
    assert!(!node.run(&["restore", "--backups=backups"]).await.success());
    assert!(node.run(&["restore", "--backups=backups", "--without-original"]).await.success());
    node.restart().await;
    node.stream("s", Http1).post("[3, 4]").expect(204).await;
    assert_eq!(tail.try_next().await, Err(Refusal::NotFound.into()));
}
