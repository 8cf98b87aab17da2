//! `freshet ls --deleted` and `freshet undelete`.

use std::fs;

use serde_json::json;

use crate::shell::{start, succeeded};

#[tokio::test]
async fn deleted_streams_come_back_unless_their_names_are_in_use_and_an_export_follows() {
    let (cluster, shell) = start(2).await;
    let directory = tempfile::tempdir().unwrap();
    let export = format!("export orders/ --format jsonl --to {}", directory.path().display());
    let deletions =
        || fs::read_to_string(directory.path().join("_deletions/part-000002.jsonl")).unwrap();
    for name in ["back", "erased", "reused"] {
        succeeded(shell.feed(&format!("append orders/{name} --create"), "1").await);
    }
    shell.text(&export).await;
    succeeded(shell.feed("append orders/back", "2").await);
    let before = shell.text("read orders/back --json").await;
    shell.text("rm orders/back orders/erased orders/reused").await;
    shell.text("erase orders/erased").await;
    succeeded(shell.feed("append orders/reused --create", "3").await);
    assert_eq!(shell.json(&export).await["deletions"], 3);

    let listed = shell.text("ls --deleted orders/").await;
    let ends = ["2  orders/back", "1  orders/reused  (the name is in use again)"];
    assert!(
        listed.lines().count() == 2
            && listed.lines().zip(ends).all(|(line, end)| line.ends_with(end)),
        "{listed}"
    );
    assert_eq!(shell.json("undelete orders/ --since 0s").await["undeleted"], 0);
    let output = shell.feed("undelete orders/ --since 1h", "").await;
    let told = "brought back 1 stream\norders/reused is in use again, so both streams are left alone\norders/erased is not kept\n";
    assert_eq!((output.status.code(), &output.stdout[..]), (Some(4), told.as_bytes()));
    assert_eq!(shell.text("read orders/back --json").await, before);

    assert_eq!(shell.json(&export).await["withdrawn"], json!(1));
    assert!(deletions().lines().count() == 2 && !deletions().contains("orders/back"));
    shell.text("rm orders/back").await;
    assert_eq!(shell.json(&export).await["deletions"], 1);
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn the_advice_for_a_name_in_use_brings_back_its_first_stream_and_a_repeat_changes_nothing() {
    let (cluster, shell) = start(1).await;
    for life in 0..5 {
        if life > 0 {
            shell.text("rm order").await;
        }
        succeeded(shell.feed("append order --create", life.to_string()).await);
    }
    let undelete = "undelete order --since 1h";
    let told = shell.feed(undelete, "").await;
    assert!(String::from_utf8_lossy(&told.stderr).contains("`freshet configure NAME --ttl 1s`"));
    shell.text("configure order --ttl 1s").await;
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    for undeleted in [1, 0] {
        assert_eq!(shell.json(undelete).await["undeleted"], undeleted);
        assert_eq!(shell.text("read order").await, "0\n");
    }
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn rm_and_undelete_name_what_is_not_kept_and_a_prefix_takes_whole_segments() {
    let (cluster, shell) = start(1).await;
    for name in ["y/1", "y/10", "y/source"] {
        succeeded(shell.feed(&format!("append {name} --create"), "1").await);
    }
    shell.text("create y/fork --fork-of y/source").await;
    let told = shell.text("rm y/1 y/10 y/fork").await;
    assert_eq!(told, "3 streams are gone\ny/fork cannot be brought back: it was a fork\n");

    for undeleted in [1, 0] {
        assert_eq!(shell.json("undelete y/1 --since 1h").await["undeleted"], undeleted);
    }
    for prefix in ["z/", "y/sour", "y/fork"] {
        let output = shell.feed(&format!("undelete {prefix} --since 1h"), "").await;
        assert_eq!(output.status.code(), Some(3), "{output:?}");
    }
    let told = shell.text("undelete y/ --since 1h").await;
    assert_eq!(told, "brought back 1 stream\ny/fork is not kept\n");
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn a_deletion_that_keeps_nothing_says_why_over_http() {
    let (cluster, shell) = start(2).await;
    for line in ["create plain", "create source", "create fork --fork-of source"] {
        shell.text(line).await;
    }
    let (http, url) = (reqwest::Client::new(), &cluster.state().nodes[0].url);
    let deleted = http.delete(format!("{url}/v1/stream/source")).send().await.unwrap();
    assert_eq!(deleted.headers()["freshet-not-kept"], "has_forks");
    let items = json!([{ "delete": { "stream": "plain" } }, { "delete": { "stream": "fork" } }]);
    let results = http.post(format!("{url}/v1/batch")).json(&items).send().await.unwrap();
    assert_eq!(
        results.json::<serde_json::Value>().await.unwrap(),
        json!([{ "deleted": {} }, { "deleted": { "not_kept": "fork" } }])
    );
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn an_undo_that_is_repeated_after_a_further_deletion_gives_the_same_stream() {
    let (cluster, shell) = start(1).await;
    for life in ["first", "second"] {
        succeeded(shell.feed("append order --create", format!("{life:?}")).await);
        shell.text("rm order").await;
    }
    let mut undone = Vec::new();
    for _ in 0..2 {
        shell.text("undelete order --since 1h").await;
        undone.push(shell.text("read order").await);
        shell.text("rm order").await;
    }
    cluster.stop().await.unwrap();
    assert_eq!(undone[0], undone[1]);
}

#[tokio::test]
async fn a_fifth_deletion_and_an_overwrite_say_what_can_no_longer_be_brought_back() {
    let (cluster, mut shell) = start(1).await;
    let folder = tempfile::tempdir().unwrap();
    let backups = folder.path().to_str().unwrap();
    shell.variables.push(("FRESHET_BACKUPS", backups.to_owned()));
    for deletion in 1..=5 {
        shell.text("create y/busy").await;
        let told = shell.text("rm y/busy").await;
        assert_eq!(told.contains("the oldest deleted stream of y/busy"), deletion == 5, "{told}");
    }
    let told = shell.text("undelete y/busy --since 1h").await;
    assert!(told.contains("y/busy keeps only 4 deletions"), "{told}");

    shell.text("rm y/busy").await;
    for line in ["y/busy", "y/plain", "source", "y/fork --fork-of source"] {
        shell.text(&format!("create {line}")).await;
    }
    assert!(cluster.back_up(backups).await.unwrap().status.success());
    let output = shell.feed("restore --prefix y/ --overwrite", "").await;
    let told = String::from_utf8_lossy(&output.stderr);
    let lines = Vec::from_iter(told.lines().filter(|line| line.starts_with("not kept: ")));
    let expected = [
        "not kept: y/busy: the oldest deleted stream of that name can no longer be brought back",
        "not kept: y/fork: the stream that has been replaced cannot be brought back",
    ];
    assert!(output.status.success() && lines == expected, "{told}");
    cluster.stop().await.unwrap();
}
