//! `freshet feed` and `freshet export`.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::fd::OwnedFd;
use std::path::Path;
use std::time::Duration;

use freshet_fake_s3::{self as fake_s3, Conditions, Latency};
use futures::future::join_all;
use parquet::file::reader::SerializedFileReader;
use parquet::record::reader::RowIter;
use parquet::record::{Row, RowAccessor};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use crate::shell::{PATIENCE, Shell, finish, start, succeeded};

/// Each record's stream, number and body, sorted.
fn parquet_rows(file: &Path) -> Vec<(String, i64, Vec<u8>)> {
    let rows = SerializedFileReader::new(File::open(file).unwrap()).unwrap().into_iter();
    let mut rows = Vec::from_iter(rows.map(Result::unwrap).map(|row| {
        let text = row.get_string(4).map(|text| text.as_bytes());
        let body = text.or(row.get_bytes(5).map(|bytes| bytes.data())).unwrap();
        (row.get_string(0).unwrap().clone(), row.get_long(2).unwrap(), body.to_vec())
    }));
    rows.sort();
    rows
}

#[tokio::test]
async fn an_export_has_each_streams_latest_metadata_under_its_highest_version() {
    let (cluster, shell) = start(1).await;
    let directory = tempfile::tempdir().unwrap();
    let [parquet, jsonl] = ["parquet", "jsonl"].map(|it| directory.path().join(it));
    succeeded(shell.feed("append orders/1 --create --type json", "1").await);
    let stream =
        freshet_client::Client::connect(cluster.state().urls()).await.unwrap().stream("orders/1");
    let mut versions = Vec::new();
    for (file, patch, whole) in
        [(1, r#"{"a":1}"#, r#"{"a":1}"#), (2, r#"{"b":2}"#, r#"{"a":1,"b":2}"#)]
    {
        stream.as_ref().unwrap().merge_meta(patch.parse().unwrap()).await.unwrap();
        shell.text(&format!("export orders/ --to {}", parquet.display())).await;
        shell.text(&format!("export orders/ --format jsonl --to {}", jsonl.display())).await;

        let rows = File::open(parquet.join(format!("_meta/part-00000{file}.parquet"))).unwrap();
        let row = SerializedFileReader::new(rows).unwrap().into_iter().last().unwrap().unwrap();
        assert_eq!([row.get_string(0).unwrap(), row.get_string(3).unwrap()], ["orders/1", whole]);
        let lines =
            fs::read_to_string(jsonl.join(format!("_meta/part-00000{file}.jsonl"))).unwrap();
        let line: Value = serde_json::from_str(lines.lines().last().unwrap()).unwrap();
        assert_eq!(
            (line["meta"].to_string(), &line["id"]),
            (whole.into(), &json!(row.get_string(1).unwrap()))
        );
        versions.push((row.get_long(2).unwrap(), line["version"].as_i64().unwrap()));
    }
    assert!(versions[0].0 < versions[1].0 && versions[0].1 < versions[1].1, "{versions:?}");
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn the_erasure_of_a_stream_that_has_only_metadata_is_exported() {
    let (cluster, shell) = start(1).await;
    let directory = tempfile::tempdir().unwrap();
    let export = format!("export orders/ --format jsonl --to {}", directory.path().display());
    shell.text("create orders/1").await;
    let client = freshet_client::Client::connect(cluster.state().urls()).await.unwrap();
    let meta = r#"{"address":"private"}"#.parse().unwrap();
    client.stream("orders/1").unwrap().merge_meta(meta).await.unwrap();
    assert_eq!(shell.json(&export).await["deletions"], 0);
    shell.text("erase orders/1").await;
    assert_eq!(shell.json(&export).await["deletions"], 1);
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn an_export_is_whole_at_first_and_then_has_only_what_is_new() {
    let (cluster, shell) = start(2).await;
    let directory = tempfile::tempdir().unwrap();
    let [parquet, jsonl] = ["parquet", "jsonl"].map(|it| directory.path().join(it));
    let to_parquet = format!("export orders/ --to {}", parquet.display());
    let to_jsonl = format!("export orders/ --format jsonl --to {}", jsonl.display());
    succeeded(shell.feed("append orders/1 --create --type json", "{\"n\":\n1} 2").await);
    succeeded(shell.feed("append orders/2 --create --type binary", b"\xff").await);
    succeeded(shell.feed("append others/1 --create", "1").await);
    assert_eq!(shell.json(&to_parquet).await, json!({"records": 3, "files": 1, "deletions": 0}));
    assert_eq!(shell.json(&to_parquet).await, json!({"records": 0, "files": 0, "deletions": 0}));
    succeeded(shell.feed("append orders/1", "3").await);
    assert_eq!(shell.text(&to_parquet).await, "Exported 1 record to 1 file\n");

    let row = |stream: &str, number, body: &[u8]| (stream.to_owned(), number, body.to_vec());
    let whole =
        [row("orders/1", 0, b"{\"n\":\n1}"), row("orders/1", 1, b"2"), row("orders/2", 0, b"\xff")];
    assert_eq!(parquet_rows(&parquet.join("part-000001.parquet")), whole);
    assert_eq!(parquet_rows(&parquet.join("part-000002.parquet")), [row("orders/1", 2, b"3")]);
    shell.refuses(&format!("export --to {}", parquet.display()), 1, "has the prefix").await;
    shell.refuses("export --to https://host/orders", 2, "give a directory").await;

    shell.text(&to_jsonl).await;
    let sorted_lines = |text: String| {
        let mut lines =
            Vec::from_iter(text.lines().map(|it| serde_json::from_str::<Value>(it).unwrap()));
        lines.sort_by_key(|line| (line["stream"].to_string(), line["seq"].as_u64()));
        lines
    };
    let lines = sorted_lines(fs::read_to_string(jsonl.join("part-000001.jsonl")).unwrap());
    assert_eq!(
        (lines.len(), &lines[0]["json"], &lines[3]["base64"]),
        (4, &json!({"n": 1}), &json!("/w=="))
    );
    assert_eq!(sorted_lines(shell.text("feed orders/ --records --once").await), lines);
    assert!(shell.text("feed orders/2 --once").await.ends_with("         1  open     orders/2\n"));
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn an_interrupted_export_replaces_no_file_and_repeats_no_record() {
    let (cluster, shell) = start(1).await;
    let directory = tempfile::tempdir().unwrap();
    let path = |name: &str| directory.path().join(name);
    let export = format!("export --to {}", directory.path().display());
    let row = |number, body: &str| ("s".to_owned(), number, body.as_bytes().to_vec());
    succeeded(shell.feed("append s --create --type json", "0").await);

    // An export that cannot save its position gives no file a name.
    let state = rusqlite::Connection::open(path("_export.db")).unwrap();
    state.execute_batch("CREATE TABLE progress (only_row, json CHECK (false))").unwrap();
    shell.refuses(&export, 1, "cannot save").await;
    assert!(!path("part-000001.parquet").exists());
    state.execute_batch("DROP TABLE progress").unwrap();
    shell.text(&export).await;

    // As if it had died after saving its position, beside a file that the position does not count.
    fs::rename(path("part-000001.parquet"), path("_part-000001.parquet.tmp")).unwrap();
    fs::write(path("part-000002.parquet"), "kept").unwrap();
    succeeded(shell.feed("append s", "1").await);
    shell.refuses(&export, 1, "written twice").await;
    assert_eq!(fs::read(path("part-000002.parquet")).unwrap(), b"kept");
    fs::remove_file(path("part-000002.parquet")).unwrap();
    shell.text(&export).await;
    assert_eq!(parquet_rows(&path("part-000001.parquet")), [row(0, "0")]);
    assert_eq!(parquet_rows(&path("part-000002.parquet")), [row(1, "1")]);

    fs::remove_file(path("_export.db")).unwrap();
    for _ in 0..2 {
        shell.refuses(&export, 1, "written twice").await;
    }
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn an_export_refuses_a_state_that_is_older_than_its_files() {
    let (cluster, shell) = start(1).await;
    let directory = tempfile::tempdir().unwrap();
    let state = directory.path().join("_export.db");
    let export = format!("export --to {}", directory.path().display());
    let mut copies = Vec::new();
    for _ in 0..2 {
        succeeded(shell.feed("append s --create --type json", "0").await);
        shell.text(&export).await;
        copies.push(fs::read(&state).unwrap());
    }
    fs::write(&state, &copies[0]).unwrap();
    shell.refuses(&export, 1, "written twice").await;
    fs::write(&state, &copies[1]).unwrap();
    assert_eq!(shell.json(&export).await["records"], 0);
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn an_export_has_all_that_a_fork_reads_though_its_source_is_deleted() {
    let (cluster, shell) = start(1).await;
    let directory = tempfile::tempdir().unwrap();
    let path = |name: &str| directory.path().join(name);
    let export = async |to| shell.json(&format!("export --to {}", path(to).display())).await;
    let rows = |stream: &str, count| {
        Vec::from_iter(
            (0..count).map(|seq: i64| (stream.to_owned(), seq, seq.to_string().into_bytes())),
        )
    };
    succeeded(shell.feed("append source --create --type json", "0 1").await);
    export("earlier").await;
    // The manual's query needs a file here before anything is deleted.
    assert_eq!(parquet_rows(&path("earlier/_deletions/part-000001.parquet")), []);
    shell.text("create busy --fork-of source").await;
    succeeded(shell.feed("append busy", "2").await);
    shell.text("create idle --fork-of busy").await;
    succeeded(shell.feed("append busy", "3").await);
    shell.feed("rm source", "").await;

    let forks = [rows("busy", 4), rows("idle", 3)].concat();
    for (to, file, deletions) in [("earlier", 2, 1), ("first", 1, 0)] {
        assert_eq!(export(to).await["deletions"], deletions);
        assert_eq!(parquet_rows(&path(&format!("{to}/part-{file:06}.parquet"))), forks);
        assert_eq!(export(to).await["records"], 0);
    }
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn a_fork_expires_though_it_is_exported_again_and_again() {
    let (cluster, shell) = start(1).await;
    succeeded(shell.feed("append source --create --type json --ttl 10s", "0").await);
    shell.text("create forks/a --fork-of source").await;
    let began = std::time::Instant::now();
    let mut is_there = true;
    while is_there && began.elapsed().as_secs() < 15 {
        let directory = tempfile::tempdir().unwrap();
        let export = format!("export forks/ --to {}", directory.path().display());
        is_there = shell.json(&export).await["records"] == 1;
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    }
    cluster.stop().await.unwrap();
    assert!(!is_there);
}

#[tokio::test]
async fn a_group_gets_again_what_was_still_in_the_pipe_when_its_reader_died() {
    let (reader, writer) = std::io::pipe().unwrap();
    a_group_gets_again_what_was_unread(reader.into(), writer.into()).await;
}

/// Node.js gives a child process such a socket in place of a pipe.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_group_gets_again_what_was_still_in_a_unix_socket_when_its_reader_died() {
    let (reader, writer) = std::os::unix::net::UnixStream::pair().unwrap();
    a_group_gets_again_what_was_unread(reader.into(), writer.into()).await;
}

/// Each commit is a record of the group's stream.
async fn wait_for_commits(shell: &Shell, wanted: u64) {
    timeout(PATIENCE, async {
        let mut commits = 0;
        while commits < wanted {
            let info = shell.feed("info billing --json", "").await.stdout;
            let info = serde_json::from_slice::<Value>(&info).unwrap_or_default();
            commits = info["next"].as_u64().unwrap_or(0);
        }
    })
    .await
    .unwrap();
}

#[tokio::test]
async fn a_worker_keeps_its_streams_until_their_lines_have_left_the_pipe() {
    let (cluster, shell) = start(1).await;
    let append_to = async |number| {
        succeeded(shell.feed(&format!("append orders/{number} --create --type json"), "1").await)
    };
    join_all((0..32).map(append_to)).await;
    let feed = "feed orders/ --records --group billing --worker";
    let (mut reader, writer) = std::io::pipe().unwrap();
    let first = shell.spawn_into(&format!("{feed} a"), writer);
    wait_for_commits(&shell, 4).await;
    let printed = tempfile::tempfile().unwrap();
    let second = shell.spawn_into(&format!("{feed} b"), printed.try_clone().unwrap());
    wait_for_commits(&shell, 16).await;
    assert_eq!(printed.metadata().unwrap().len(), 0);

    std::thread::spawn(move || std::io::copy(&mut reader, &mut std::io::sink()));
    timeout(PATIENCE, async {
        while printed.metadata().unwrap().len() == 0 {
            join_all((0..32).map(append_to)).await;
        }
    })
    .await
    .unwrap();
    drop((first, second));
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn a_worker_renews_its_lease_while_its_pipe_is_full() {
    let (cluster, shell) = start(1).await;
    let large = json!("x".repeat(1 << 20)).to_string();
    succeeded(shell.feed("append orders/1 --create --type json", &large).await);
    let (_reader, writer) = std::io::pipe().unwrap();
    let _worker = shell.spawn_into("feed orders/ --records --group billing --worker a", writer);
    wait_for_commits(&shell, 5).await;
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn a_worker_that_loses_the_cluster_finishes_its_line() {
    let (cluster, shell) = start(1).await;
    let large = json!("x".repeat(1 << 20)).to_string();
    succeeded(shell.feed("append orders/1 --create --type json", &large).await);
    let worker = shell.spawn("feed orders/ --records --group billing --worker a --patience 1s");
    wait_for_commits(&shell, 4).await;
    cluster.stop().await.unwrap();
    // Its commits fail while nothing reads its output.
    sleep(Duration::from_secs(4)).await;
    let output = finish(worker).await;
    assert!(!output.status.success() && output.stdout.ends_with(b"}\n"));
}

async fn a_group_gets_again_what_was_unread(reader: OwnedFd, writer: OwnedFd) {
    let (cluster, shell) = start(1).await;
    succeeded(shell.feed("append orders/1 --create --type json", "1").await);
    let feed = "feed orders/ --records --group billing --worker a";
    let unread = shell.spawn_into(feed, writer);
    // The first commit joins, and later ones have positions.
    wait_for_commits(&shell, 4).await;
    drop(reader);
    succeeded(finish(unread).await);

    let mut successor = shell.spawn(feed);
    let mut lines = BufReader::new(successor.stdout.take().unwrap()).lines();
    let line = timeout(PATIENCE, lines.next_line()).await.expect("the record comes again");
    assert!(line.unwrap().unwrap().contains("orders/1"));
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn a_groups_status_shows_its_workers_and_the_streams_that_wait() {
    let (cluster, shell) = start(1).await;
    let status = "group status billing --prefix orders/";
    shell.refuses(status, 3, "no such group").await;
    succeeded(shell.feed("append orders/1 --create --type json", "1").await);
    // The worker commits nothing that is still in its pipe.
    let (_reader, writer) = std::io::pipe().unwrap();
    let _worker = shell.spawn_into("feed orders/ --records --group billing --worker a", writer);
    wait_for_commits(&shell, 2).await;
    let shown = shell.json(status).await;
    assert_eq!((&shown["changed_streams"], &shown["first_pass"]), (&json!(1), &json!(true)));
    assert!(shell.text(status).await.contains("\na       100%"));
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn an_export_to_a_bucket_goes_on_from_there_and_has_each_deletion_once() {
    let (cluster, mut shell) = start(1).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let conditions = Conditions { latency: Latency::Zero, put_failure_rate: 0.1, ..<_>::default() };
    tokio::spawn(fake_s3::serve(listener, conditions));
    shell.variables.extend(fake_s3::client_env(address));
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let get = async |key: &str| {
        let url = format!("http://{address}/{}/out/{key}", fake_s3::BUCKET);
        http.get(url).send().await.unwrap().error_for_status().unwrap().bytes().await.unwrap()
    };
    let export = format!("export orders/ --to s3://{}/out", fake_s3::BUCKET);
    let append =
        async |name| succeeded(shell.feed(&format!("append orders/{name} --create"), "1").await);
    join_all(["deleted", "kept", "reused"].map(append)).await;
    let mut deleted = Vec::new();
    for name in ["orders/deleted", "orders/reused"] {
        let id = shell.json(&format!("info {name}")).await["id"].as_str().unwrap().to_owned();
        deleted.push((name.to_owned(), id));
    }
    assert_eq!(shell.json(&export).await, json!({"records": 3, "files": 1, "deletions": 0}));

    shell.text("rm orders/deleted orders/reused").await;
    append("reused").await;
    assert_eq!(shell.text(&export).await, "Exported 1 record to 1 file, and 2 deletions\n");
    assert_eq!(shell.json(&export).await, json!({"records": 0, "files": 0, "deletions": 0}));
    let rows = SerializedFileReader::new(get("_deletions/part-000002.parquet").await).unwrap();
    let text = |row: &Row, column| row.get_string(column).unwrap().clone();
    let rows = RowIter::from_file_into(Box::new(rows))
        .map(Result::unwrap)
        .map(|row| (text(&row, 0), text(&row, 1)));
    assert_eq!(BTreeSet::from_iter(rows), BTreeSet::from_iter(deleted));
    let records = SerializedFileReader::new(get("part-000002.parquet").await).unwrap();
    assert_eq!(RowIter::from_file_into(Box::new(records)).count(), 1);

    shell.text("undelete orders/deleted --since 1h").await;
    assert_eq!(
        shell.text(&export).await,
        "Exported 0 records to 0 files, and withdrew 1 deletion\n"
    );
    let rows = SerializedFileReader::new(get("_deletions/part-000002.parquet").await).unwrap();
    let rows = RowIter::from_file_into(Box::new(rows)).map(|row| text(&row.unwrap(), 0));
    assert_eq!(Vec::from_iter(rows), ["orders/reused"]);

    let manifest = format!("http://{address}/{}/out/_export.manifest", fake_s3::BUCKET);
    http.delete(manifest).send().await.unwrap().error_for_status().unwrap();
    shell.refuses(&export, 1, "written twice").await;
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn an_export_has_the_deletion_of_a_stream_that_has_expired_unseen() {
    let (cluster, shell) = start(1).await;
    let directory = tempfile::tempdir().unwrap();
    let export = format!("export brief/ --to {}", directory.path().display());
    succeeded(shell.feed("append brief/a --create", "0").await);
    assert_eq!(shell.json(&export).await["records"], 1);
    shell.text("configure brief/a --ttl 1s").await;
    let reported = async {
        while shell.json(&export).await["deletions"] == 0 {
            sleep(Duration::from_millis(500)).await;
        }
    };
    timeout(PATIENCE, reported).await.expect("no export tells of the expiry");
    cluster.stop().await.unwrap();
}
