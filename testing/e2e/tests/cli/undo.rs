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
    let told =
        "brought back 1 stream\norders/reused is in use again, so both streams are left alone\n";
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
