//! The signals that shells and supervisors send to `freshet append`.

use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use tokio::io::AsyncWriteExt;
use tokio::process::{Child, ChildStdin};

use crate::shell::{Shell, failed, finish, start, succeeded};

/// Returns the command's input, once the command has stored a first line of it.
async fn begin(shell: &Shell, append: &mut Child) -> ChildStdin {
    let mut stdin = append.stdin.take().unwrap();
    stdin.write_all(b"first\n").await.unwrap();
    shell.text("tail a --from 0 --limit 1").await;
    stdin
}

fn send(child: &Child, signal: Signal) {
    kill_process(Pid::from_raw(child.id().unwrap() as i32).unwrap(), signal).unwrap();
}

#[tokio::test]
async fn an_append_that_was_started_to_ignore_a_signal_stores_all_of_its_input() {
    let (cluster, shell) = start(1).await;
    shell.text("create a --type text").await;
    let mut append = shell.spawn_ignoring_sigint("append a --close");
    let mut stdin = begin(&shell, &mut append).await;
    send(&append, Signal::INT);
    stdin.write_all(b"last\n").await.unwrap();
    drop(stdin);
    succeeded(finish(append).await);
    assert_eq!(shell.text("tail a --from 0").await, "first\nlast\n");
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn an_interrupted_append_ends_though_its_input_never_pauses() {
    let (cluster, shell) = start(1).await;
    shell.text("create a --type text").await;
    let mut append = shell.spawn("append a");
    let mut stdin = begin(&shell, &mut append).await;
    send(&append, Signal::TERM);
    let mut lines = 0;
    while stdin.write_all(b"more\n").await.is_ok() {
        lines += 1;
        assert!(lines < 1000, "it still reads");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    failed(finish(append).await, 1, "of the input stored");
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn two_signals_that_arrive_together_count_as_one() {
    let (cluster, shell) = start(1).await;
    shell.text("create a --type text").await;
    let mut append = shell.spawn_heeding_signals("append a");
    let mut stdin = begin(&shell, &mut append).await;
    stdin.write_all(b"last\n").await.unwrap();
    for signal in [Signal::STOP, Signal::INT, Signal::TERM, Signal::CONT] {
        send(&append, signal);
    }
    failed(finish(append).await, 1, "the first 2 records of the input stored");
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn an_append_whose_terminal_hangs_up_stores_its_last_lines() {
    let (cluster, shell) = start(1).await;
    shell.text("create a --type text").await;
    let mut append = shell.spawn_heeding_signals("append a");
    let mut stdin = begin(&shell, &mut append).await;
    send(&append, Signal::STOP);
    stdin.write_all(b"last\n").await.unwrap();
    send(&append, Signal::HUP);
    send(&append, Signal::CONT);
    failed(finish(append).await, 1, "the first 2 records of the input stored");
    assert_eq!(shell.text("read a").await, "first\nlast\n");
    cluster.stop().await.unwrap();
}
