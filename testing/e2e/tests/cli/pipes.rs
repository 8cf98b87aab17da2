//! Records that flow in and out through pipes, while nodes die and readers leave.

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

use crate::shell::{Shell, failed, finish, start, succeeded};

#[tokio::test]
async fn any_bytes_come_back_as_they_went_in() {
    let (cluster, shell) = start(1).await;
    let mut bytes = b"\xff\n".to_vec();
    bytes.extend((0..1 << 20).map(|_| rand::random::<u8>()).chain(vec![0; 3 << 20]));
    succeeded(shell.feed("append blob --create --type binary", &bytes).await);
    assert!(succeeded(shell.feed("read blob", "").await) == bytes);
    assert_eq!(shell.json("read blob --limit 1").await["base64"], "/wo=");
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn every_line_is_stored_and_tailed_once_though_the_owner_is_killed() {
    let (mut cluster, shell) = start(3).await;
    shell.text("create log --type text").await;
    let nodes = cluster.state().nodes;
    shell.text(&format!("cluster move log --to {}", nodes[0].url)).await;
    // The commands are given only the node that will die.
    let doomed = Shell::at(&nodes[..1]);
    let (mut append, mut tail) =
        (doomed.spawn("append log --close"), doomed.spawn("tail log --from 0"));
    let mut stdin = append.stdin.take().unwrap();
    let mut tailed = BufReader::new(tail.stdout.take().unwrap()).lines();

    // More than the producer holds, so that appends are in flight when the first come out.
    let lines = 200_000;
    let input = String::from_iter((0..lines).map(|line| format!("{line}\n")));
    let written = input.clone();
    tokio::spawn(async move { stdin.write_all(written.as_bytes()).await.unwrap() });
    for line in 0..lines {
        assert_eq!(tailed.next_line().await.unwrap(), Some(line.to_string()));
        if line == 0 {
            cluster.kill(0).await.unwrap();
        }
    }
    assert_eq!(tailed.next_line().await.unwrap(), None);
    succeeded(finish(tail).await);
    assert_eq!(succeeded(finish(append).await), b"appended 200000 records to log, and closed it\n");
    assert!(shell.text("read log").await == input);
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn a_command_ends_quietly_when_its_reader_leaves() {
    let (cluster, shell) = start(1).await;
    succeeded(shell.feed("append s --create --type text", "a line\n".repeat(100_000)).await);
    // The first has much more to write, and the second nothing.
    for command in ["read s", "tail s --last 1"] {
        let mut child = shell.spawn(command);
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
        assert_eq!(lines.next_line().await.unwrap().unwrap(), "a line");
        drop(lines);
        succeeded(finish(child).await);
    }
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn an_append_does_not_wait_for_the_end_of_its_input_to_store_or_to_fail() {
    let (cluster, shell) = start(1).await;
    shell.text("create s --type text").await;
    let mut append = shell.spawn("append s");
    let mut stdin = append.stdin.take().unwrap();
    stdin.write_all(b"one\n").await.unwrap();
    let first: Value = shell.json("tail s --limit 1").await;
    assert_eq!(first["text"], "one\n");
    shell.text("close s").await;
    stdin.write_all(b"two\n").await.unwrap();
    failed(finish(append).await, 4, "the first 1 record of the input stored");
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn an_append_that_waits_for_input_neither_fills_nor_closes_a_later_stream() {
    let (cluster, shell) = start(1).await;
    for (name, rest) in [("filled", "second\n"), ("closed", "")] {
        shell.text(&format!("create {name} --type text")).await;
        let mut append = shell.spawn(&format!("append {name} --create --type text --close"));
        let mut stdin = append.stdin.take().unwrap();
        stdin.write_all(b"first\n").await.unwrap();
        let mut tail = shell.spawn(&format!("tail {name} --from 0"));
        let mut tailed = BufReader::new(tail.stdout.take().unwrap()).lines();
        assert_eq!(tailed.next_line().await.unwrap().unwrap(), "first");
        shell.text(&format!("rm {name}")).await;
        shell.text(&format!("create {name} --type text")).await;

        stdin.write_all(rest.as_bytes()).await.unwrap();
        drop(stdin);
        failed(finish(append).await, 3, "no such stream");
        succeeded(shell.feed(&format!("append {name}"), "another's\n").await);
        assert_eq!(shell.text(&format!("read {name}")).await, "another's\n");
    }
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn an_interrupted_append_stores_what_it_was_given_and_closes_nothing() {
    let (cluster, shell) = start(1).await;
    for (name, signal, input_ends) in [("a", Signal::INT, true), ("b", Signal::TERM, false)] {
        shell.text(&format!("create {name} --type text")).await;
        let mut append = shell.spawn_heeding_signals(&format!("append {name} --close"));
        let mut stdin = append.stdin.take().unwrap();
        stdin.write_all(b"first\n").await.unwrap();
        shell.text(&format!("tail {name} --from 0 --limit 1")).await;

        stdin.write_all(b"last\n").await.unwrap();
        kill_process(Pid::from_raw(append.id().unwrap() as i32).unwrap(), signal).unwrap();
        let _open = (!input_ends).then_some(stdin);
        failed(finish(append).await, 1, "the first 2 records of the input stored");
        succeeded(shell.feed(&format!("append {name}"), "more\n").await);
        assert_eq!(shell.text(&format!("read {name}")).await, "first\nlast\nmore\n");
    }
    cluster.stop().await.unwrap();
}
