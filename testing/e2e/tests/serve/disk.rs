//! A node on SQLite and a directory: after a crash, without its volume, and on a full disk.

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;
use std::{env, io};

use base64::prelude::*;
use futures::future::join_all;
use reqwest::Method;
use serde_json::json;
use tempfile::TempDir;
use tokio::process::Command;
use tokio::time::{sleep, timeout};

use crate::expect::{Expect, header};
use crate::solo::{PATIENCE, Solo};
use crate::stream::Version::Http1;

const ON_SMALL_DISK: &str = "FRESHET_TEST_ON_SMALL_DISK";

async fn is_on_small_disk() -> bool {
    is_on_disk_of("192m").await
}

/// Runs the current test again in a mount namespace of its own, with a tmpfs of this `size` for its
/// temporary files. Returns true in that second run, and false in the first once that has passed.
async fn is_on_disk_of(size: &str) -> bool {
    if env::var_os(ON_SMALL_DISK).is_some() {
        return true;
    }
    let (mount_point, thread) = (TempDir::new().unwrap(), std::thread::current());
    let run = Command::new("unshare")
        .args(["--map-root-user", "--mount", "sh", "-c"])
        .arg(r#"mount -t tmpfs -o size="$2" none "$TMPDIR" && exec "$0" --exact "$1""#)
        .arg(env::current_exe().unwrap())
        .arg(thread.name().unwrap())
        .arg(size)
        .env("TMPDIR", mount_point.path())
        .env(ON_SMALL_DISK, "1")
        .output();
    let output = run.await.expect("this test needs unshare, and user namespaces");
    let [out, errors] = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert!(out.contains("ok. 1 passed"), "{out}{errors}");
    false
}

async fn until(what: &str, condition: impl AsyncFn() -> bool) {
    let met = async {
        while !condition().await {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(PATIENCE, met).await.unwrap_or_else(|_| panic!("gave up waiting for {what}"));
}

/// A JSON string of half a megabyte, which does not compress much.
fn large_record() -> String {
    let mut bytes = vec![0; 384 << 10];
    rand::fill(&mut bytes[..]);
    json!(BASE64_STANDARD.encode(bytes)).to_string()
}

async fn takes_appends(node: &Solo) -> bool {
    node.stream("kept", Http1).post("2").send().await.unwrap().status() == 204
}

#[tokio::test]
async fn a_node_that_has_filled_its_disk_restarts_reads_deletes_and_takes_appends_again() {
    if !is_on_small_disk().await {
        return;
    }
    let mut node = Solo::start().await;
    node.stream("kept", Http1).put("1").expect(201).await;
    let large = node.stream("large", Http1);
    large.put("").expect(201).await;
    // The log and its checkpoint take room side by side for a while, so only a refusal that
    // outlasts the log shows a disk that is full of records.
    let log = node.dir.path().join("freshet-data/bucket/log/1-32");
    let is_large = |file: fs::DirEntry| file.metadata().is_ok_and(|it| it.len() > 4096);
    let holds_a_record = || fs::read_dir(&log).unwrap().flatten().any(is_large);
    let mut is_full = false;
    while !is_full {
        while large.post(&large_record()).send().await.unwrap().status() == 204 {
            sleep(Duration::from_millis(10)).await;
        }
        until("a log without records", async || !holds_a_record()).await;
        sleep(Duration::from_millis(300)).await;
        is_full = large.post(&large_record()).send().await.unwrap().status() != 204;
    }

    node.crash_and_restart().await;
    let refusal = node.stream("kept", Http1).post("2").expect(507).await;
    assert_eq!(header(&refusal, "freshet-outcome"), Some("refused"));
    assert_eq!(node.stream("kept", Http1).read("").await, json!([1]));
    node.stream("large", Http1).request(Method::DELETE, "").expect(204).await;
    until("room for appends", async || takes_appends(&node).await).await;
}

#[tokio::test]
async fn a_burst_leaves_a_very_small_disk_the_room_for_a_restart_and_a_deletion() {
    if !is_on_disk_of("48m").await {
        return;
    }
    let mut node = Solo::start().await;
    node.stream("kept", Http1).put("1").expect(201).await;
    let (large, record) = (node.stream("large", Http1), large_record());
    large.put("").expect(201).await;
    let fill = async || while large.post(&record).send().await.unwrap().status() == 204 {};
    timeout(PATIENCE, join_all((0..16).map(|_| fill()))).await.expect("bug 517: appends hang");

    node.crash_and_restart().await;
    assert_eq!(node.stream("kept", Http1).read("").await, json!([1]));
    node.stream("large", Http1).request(Method::DELETE, "").expect(204).await;
    until("room for appends", async || takes_appends(&node).await).await;
}

#[tokio::test]
async fn a_node_restarts_reads_and_deletes_on_a_disk_that_another_program_has_filled() {
    if !is_on_small_disk().await {
        return;
    }
    let mut node = Solo::start().await;
    node.stream("kept", Http1).put("1").expect(201).await;
    node.stream("spare", Http1).put("1").expect(201).await;
    let ballast = node.dir.path().join("freshet-data/bucket/.freshet/ballast");
    until("the ballast", async || ballast.metadata().is_ok_and(|file| file.len() > 0)).await;
    node.crash().await;
    let hoard = node.dir.path().join("hoard");
    let filled = io::copy(&mut io::repeat(1), &mut File::create(&hoard).unwrap());
    assert_eq!(filled.unwrap_err().kind(), io::ErrorKind::StorageFull);

    node.restart().await;
    assert_eq!(node.stream("kept", Http1).read("").await, json!([1]));
    node.stream("spare", Http1).request(Method::DELETE, "").expect(204).await;
    node.stream("kept", Http1).post("2").expect(507).await;
    fs::remove_file(hoard).unwrap();
    until("room for appends", async || takes_appends(&node).await).await;
    until("a new ballast", async || ballast.exists()).await;
}

#[tokio::test]
async fn a_prune_and_an_erasure_work_on_a_disk_that_has_no_block_left() {
    if !is_on_small_disk().await {
        return;
    }
    let mut node = Solo::start().await;
    node.stream("kept", Http1).put("1").expect(201).await;
    node.stream("spare", Http1).put("1").expect(201).await;
    let ballast = node.dir.path().join("freshet-data/bucket/.freshet/ballast");
    until("the ballast", async || ballast.metadata().is_ok_and(|file| file.len() > 0)).await;
    node.crash().await;
    for _ in 0..2 {
        assert!(node.run(&["backup", "--backups=backups"]).await.success());
    }
    let mut hoard = File::create(node.dir.path().join("hoard")).unwrap();
    assert_eq!(
        io::copy(&mut io::repeat(1), &mut hoard).unwrap_err().kind(),
        io::ErrorKind::StorageFull
    );

    assert!(node.run(&["backup", "prune", "--backups=backups", "--keep=1"]).await.success());
    assert_eq!(fs::read_dir(node.dir.path().join("backups/backups")).unwrap().count(), 1);

    node.restart().await;
    node.stream("kept", Http1).post("2").expect(507).await;
    let erase = format!("http://{}/v1/erase?stream=spare", node.address());
    reqwest::Client::new().post(erase).expect(200).await;
    node.stream("spare", Http1).request(Method::HEAD, "").expect(404).await;
}

#[tokio::test]
async fn no_other_user_may_read_the_data_or_the_backups() {
    let mut node = Solo::start().await;
    node.stream("s", Http1).put("1").expect(201).await;
    node.crash().await;
    let dir = node.dir.path().to_owned();
    let assert_private = |path| {
        let mode = dir.join(path).metadata().unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0, "{path}");
    };
    // SQLite deletes this file when the backup closes the database.
    assert_private("freshet-data/meta.db-wal");
    assert!(node.run(&["backup", "--backups=backups"]).await.success());
    // The folder of this database exists already.
    let original = "--original=freshet-data/bucket";
    let restore = ["restore", "--backups=backups", original, "--sql=sqlite:new.db", "--store=new"];
    assert!(!node.run(&[&restore[..2], &restore[3..]].concat()).await.success());
    assert!(node.run(&restore).await.success());
    let folders = ["freshet-data", "freshet-data/bucket", "backups", "new"];
    let files = ["backups/backup-source", "new.db"];
    folders.into_iter().chain(files).for_each(assert_private);
}

#[tokio::test]
async fn the_uploads_of_a_killed_node_are_deleted_when_it_restarts() {
    let mut node = Solo::start().await;
    node.crash().await;
    let abandoned = node.dir.path().join("freshet-data/bucket/.freshet/staging/half-written");
    fs::write(&abandoned, "half").unwrap();
    node.restart().await;
    assert!(!abandoned.exists());
}

#[tokio::test]
async fn a_bucket_whose_volume_is_missing_is_refused_and_not_made_anew() {
    let mut node = Solo::start().await;
    node.stream("s", Http1).put("1").expect(201).await;
    node.crash().await;
    let [bucket, away] = ["freshet-data/bucket", "away"].map(|path| node.dir.path().join(path));
    fs::rename(&bucket, &away).unwrap();

    for command in ["serve", "verify"] {
        assert_eq!(node.run(&[command]).await.code(), Some(1));
        assert!(!bucket.exists());
    }
    fs::rename(&away, &bucket).unwrap();
    node.restart().await;
    assert_eq!(node.stream("s", Http1).read("").await, json!([1]));
}

#[tokio::test]
async fn a_node_whose_database_and_bucket_have_both_vanished_creates_no_cluster() {
    let volume = TempDir::new().unwrap();
    let data = volume.path().join("data");
    let sql = format!("--sql=sqlite:{}/meta.db", data.display());
    let store = format!("--store={}/bucket", data.display());
    for flags in [&[&*sql, &store, "--create"][..], &[&sql, &store]] {
        assert!(Solo::start_with(flags).await.terminate().await.success());
    }
    fs::remove_dir_all(data).unwrap();
    assert_eq!(Solo::spawn(&[&sql, &store]).exit().await.code(), Some(1));
    assert_eq!(fs::read_dir(&volume).unwrap().count(), 0);
}

#[tokio::test]
async fn verify_makes_no_cluster_where_there_is_none() {
    let mut verify = Solo::spawn(&["verify"]);
    assert_eq!(verify.exit().await.code(), Some(1));
    assert_eq!(fs::read_dir(&verify.dir).unwrap().count(), 0);
}
