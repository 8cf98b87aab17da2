//! Streams are brought back from a backup, and a restore that did not end is not mistaken for one that did.

use std::sync::Arc;

use freshet_client::{Client, ContentType, ProducerConfig, StreamName};
use tempfile::TempDir;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use crate::hold::hold_after;
use crate::shell::{PATIENCE, Shell, failed, finish, start, succeeded};

#[tokio::test]
async fn a_restore_from_a_later_backup_does_not_pass_over_an_unfinished_one() {
    let (cluster, mut shell) = start(1).await;
    let folder = TempDir::new().unwrap();
    let backups = folder.path().to_str().unwrap();
    shell.variables.push(("FRESHET_BACKUPS", backups.to_owned()));
    succeeded(shell.feed("append orders/1 --create", "1\n").await);
    assert!(cluster.back_up(backups).await.unwrap().status.success());
    let first = shell.json("backup list").await["time"].as_str().unwrap().to_owned();

    // The fork keeps the name, so this run leaves the stream missing, as one that is killed does.
    shell.text("create shared/1 --fork-of orders/1").await;
    shell.text("rm orders/1").await;
    shell.refuses("restore --prefix orders/", 1, "some streams failed").await;
    shell.text("create orders/2").await;
    assert!(cluster.back_up(backups).await.unwrap().status.success());
    shell.refuses("restore --prefix orders/", 1, &format!("--at {first}")).await;

    shell.text("erase shared/1").await;
    for line in
        [format!("restore --prefix orders/ --at {first}"), "restore --prefix orders/".into()]
    {
        assert!(shell.feed(&line, "").await.status.success(), "{line}");
    }
    // The note stays until the skipped streams are restored too.
    let note = "_freshet/restores/orders/.unfinished-restore";
    assert_eq!(shell.text("ls").await, format!("{note}\norders/1\norders/2\n"));
    assert!(shell.feed("restore --prefix orders/ --overwrite", "").await.status.success());
    assert_eq!(shell.text("ls").await, "orders/1\norders/2\n");
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn a_second_run_of_an_overwrite_keeps_what_was_appended_to_the_streams_of_the_first() {
    let (cluster, mut shell) = start(1).await;
    let folder = TempDir::new().unwrap();
    let backups = folder.path().to_str().unwrap();
    shell.variables.push(("FRESHET_BACKUPS", backups.to_owned()));
    for stream in ["orders/1", "orders/2"] {
        succeeded(shell.feed(&format!("append {stream} --create"), "1\n").await);
    }
    assert!(cluster.back_up(backups).await.unwrap().status.success());
    let overwrite = "restore --prefix orders/ --overwrite";
    shell.text("create shared/1 --fork-of orders/1").await;
    shell.refuses(overwrite, 1, "some streams failed").await;

    succeeded(shell.feed("append orders/2", "2\n").await);
    shell.text("rm shared/1").await;
    // Until the source has dropped its reference to the fork, each run fails as the first did.
    for runs in 1.. {
        let has_ended = shell.feed(overwrite, "").await.status.success();
        assert_eq!(shell.text("read orders/2").await, "1\n2\n");
        if has_ended {
            break;
        }
        assert!(runs < 100);
    }

    // That restore is over, so this is another.
    assert!(shell.feed(overwrite, "").await.status.success());
    assert_eq!(shell.text("read orders/2").await, "1\n");
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn a_second_run_of_an_overwrite_keeps_a_stream_that_was_created_again_since_the_first() {
    let (cluster, mut shell) = start(1).await;
    let folder = TempDir::new().unwrap();
    let backups = folder.path().to_str().unwrap();
    shell.variables.push(("FRESHET_BACKUPS", backups.to_owned()));
    for stream in ["orders/1", "orders/2", "users/1", "users/2"] {
        succeeded(shell.feed(&format!("append {stream} --create"), "1\n").await);
    }
    assert!(cluster.back_up(backups).await.unwrap().status.success());
    shell.text("rm users/2").await;
    shell.text("create shared/1 --fork-of orders/1").await;
    shell.refuses("restore --prefix orders/ --overwrite", 1, "some streams failed").await;
    assert!(shell.feed("restore --prefix users/", "").await.status.success());

    for stream in ["orders/2", "users/2"] {
        shell.text(&format!("rm {stream}")).await;
        succeeded(shell.feed(&format!("append {stream} --create"), "2\n").await);
    }
    succeeded(shell.feed("append users/1", "2\n").await);
    // The same prefix, a narrower one and a wider one.
    for prefix in ["orders/", "orders/2"] {
        shell.feed(&format!("restore --prefix {prefix} --overwrite"), "").await;
        assert_eq!(shell.text("read orders/2").await, "2\n", "{prefix}");
    }
    for _ in 0..2 {
        assert!(shell.feed("restore --prefix users --overwrite", "").await.status.success());
        assert_eq!(shell.text("read users/1").await, "1\n");
        assert_eq!(shell.text("read users/2").await, "2\n");
    }
    cluster.stop().await.unwrap();
}

/// The first run restores `orders/2`, and fails for `orders/1` or skips it. Returns whether the advised
/// second run leaves `orders/2` erased.
async fn keeps_an_erasure(first_fails: bool) -> bool {
    let (cluster, mut shell) = start(1).await;
    let folder = TempDir::new().unwrap();
    let backups = folder.path().to_str().unwrap();
    shell.variables.push(("FRESHET_BACKUPS", backups.to_owned()));
    for stream in ["orders/1", "orders/2"] {
        succeeded(shell.feed(&format!("append {stream} --create"), "1\n").await);
    }
    assert!(cluster.back_up(backups).await.unwrap().status.success());
    shell.text("rm orders/2").await;
    if first_fails {
        shell.text("create shared/1 --fork-of orders/1").await;
        shell.text("rm orders/1").await;
    }
    assert_eq!(shell.feed("restore --prefix orders/", "").await.status.success(), !first_fails);
    assert_eq!(shell.text("read orders/2").await, "1\n");

    shell.text("erase orders/2").await;
    shell.text("erase shared/1").await;
    assert!(shell.feed("restore --prefix orders/ --overwrite", "").await.status.success());
    assert_eq!(shell.text("read orders/1").await, "1\n");
    let is_erased = shell.text("ls orders/2").await.is_empty();
    cluster.stop().await.unwrap();
    is_erased
}

#[tokio::test]
async fn the_run_after_a_failure_brings_back_no_stream_that_was_restored_and_then_erased() {
    assert!(keeps_an_erasure(true).await);
}

#[tokio::test]
async fn the_run_after_a_skip_brings_back_no_stream_that_was_restored_and_then_erased() {
    assert!(keeps_an_erasure(false).await);
}

#[tokio::test]
async fn an_erased_user_comes_back_only_on_request_and_can_then_be_erased_with_the_forks() {
    let (cluster, mut shell) = start(1).await;
    let folder = TempDir::new().unwrap();
    let backups = folder.path().to_str().unwrap();
    shell.variables.push(("FRESHET_BACKUPS", backups.to_owned()));
    for stream in ["users/4/chat", "users/4/old", "users/7/chat"] {
        succeeded(shell.feed(&format!("append {stream} --create"), "1\n").await);
    }
    shell.text("create users/9/shared --fork-of users/4/chat").await;
    assert!(cluster.back_up(backups).await.unwrap().status.success());
    shell.text("rm users/4/old users/7/chat").await;
    shell.text("erase --prefix users/4/").await;

    let restored = shell.feed("restore --prefix users/", "").await;
    assert_eq!(String::from_utf8_lossy(&restored.stdout), "Streams: 3 erased, 1 restored\n");
    assert_eq!(shell.text("ls").await, "users/7/chat\n");
    assert!(shell.feed("restore --prefix users/ --include-erased", "").await.status.success());
    assert_eq!(shell.text("read users/9/shared").await, "1\n");
    shell.text("erase --prefix users/4/").await;
    assert_eq!(shell.text("ls users/").await, "users/7/chat\n");
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn the_overwrite_that_a_restore_advises_keeps_later_appends_despite_a_new_backup() {
    let (cluster, mut shell) = start(1).await;
    let folder = TempDir::new().unwrap();
    let backups = folder.path().to_str().unwrap();
    shell.variables.push(("FRESHET_BACKUPS", backups.to_owned()));
    for stream in ["orders/1", "orders/2"] {
        succeeded(shell.feed(&format!("append {stream} --create"), "1\n").await);
    }
    assert!(cluster.back_up(backups).await.unwrap().status.success());
    shell.text("rm orders/2").await;
    let said = String::from_utf8(shell.feed("restore --prefix orders/", "").await.stderr).unwrap();
    let advice = said.split_once("run this again with ").unwrap().1.trim_end_matches(['.', '\n']);
    assert!(cluster.back_up(backups).await.unwrap().status.success());
    succeeded(shell.feed("append orders/2", "2\n").await);

    assert!(shell.feed(&format!("restore --prefix orders/ {advice}"), "").await.status.success());
    assert_eq!(shell.text("read orders/2").await, "1\n2\n");
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn no_run_without_overwrite_makes_a_restore_forget_what_it_has_restored() {
    let (cluster, mut shell) = start(1).await;
    let folder = TempDir::new().unwrap();
    let backups = folder.path().to_str().unwrap();
    shell.variables.push(("FRESHET_BACKUPS", backups.to_owned()));
    for stream in ["orders/1", "orders/2"] {
        succeeded(shell.feed(&format!("append {stream} --create"), "1\n").await);
    }
    assert!(cluster.back_up(backups).await.unwrap().status.success());
    let first = shell.json("backup list").await["time"].as_str().unwrap().to_owned();
    shell.text("create shared/1 --fork-of orders/1").await;
    shell.refuses("restore --prefix orders/ --overwrite", 1, "some streams failed").await;
    succeeded(shell.feed("append orders/2", "2\n").await);

    // Two from the same backup, and then one from another.
    for run in 0..3 {
        if run == 2 {
            assert!(cluster.back_up(backups).await.unwrap().status.success());
        }
        assert!(shell.feed("restore --prefix orders/", "").await.status.success());
    }
    shell.feed(&format!("restore --prefix orders/ --overwrite --at {first}"), "").await;
    assert_eq!(shell.text("read orders/2").await, "1\n2\n");
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn an_overwrite_after_a_run_without_it_replaces_only_what_that_had_skipped() {
    let (cluster, mut shell) = start(1).await;
    let folder = TempDir::new().unwrap();
    let backups = folder.path().to_str().unwrap();
    shell.variables.push(("FRESHET_BACKUPS", backups.to_owned()));
    for stream in ["orders/1", "orders/2"] {
        succeeded(shell.feed(&format!("append {stream} --create"), "1\n").await);
    }
    assert!(cluster.back_up(backups).await.unwrap().status.success());
    shell.text("rm orders/2").await;
    assert!(shell.feed("restore --prefix orders/", "").await.status.success());
    for stream in ["orders/1", "orders/2"] {
        succeeded(shell.feed(&format!("append {stream}"), "2\n").await);
    }

    // The second of these is a new restore.
    for expected in ["1\n2\n", "1\n"] {
        assert!(shell.feed("restore --prefix orders/ --overwrite", "").await.status.success());
        assert_eq!(shell.text("read orders/1").await, "1\n");
        assert_eq!(shell.text("read orders/2").await, expected);
    }

    // Skipped streams stand in the way of no restore from another backup.
    for _ in 0..2 {
        assert!(cluster.back_up(backups).await.unwrap().status.success());
        assert!(shell.feed("restore --prefix orders/", "").await.status.success());
    }
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn a_wider_run_without_overwrite_makes_no_restore_forget_what_it_has_restored() {
    let (cluster, mut shell) = start(1).await;
    let folder = TempDir::new().unwrap();
    let backups = folder.path().to_str().unwrap();
    shell.variables.push(("FRESHET_BACKUPS", backups.to_owned()));
    for stream in ["orders/1", "orders/2"] {
        succeeded(shell.feed(&format!("append {stream} --create"), "1\n").await);
    }
    assert!(cluster.back_up(backups).await.unwrap().status.success());
    let first = shell.json("backup list").await["time"].as_str().unwrap().to_owned();
    shell.text("rm orders/2").await;
    assert!(shell.feed("restore --prefix orders/", "").await.status.success());
    succeeded(shell.feed("append orders/2", "2\n").await);

    // One from the same backup, and then one from another.
    for _ in 0..2 {
        assert!(shell.feed("restore --prefix ord", "").await.status.success());
        assert!(cluster.back_up(backups).await.unwrap().status.success());
    }
    let advised = format!("restore --prefix orders/ --overwrite --at {first}");
    assert!(shell.feed(&advised, "").await.status.success());
    assert_eq!(shell.text("read orders/2").await, "1\n2\n");
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn a_stream_that_is_named_like_a_restores_note_is_restored_like_any_other() {
    let (cluster, mut shell) = start(1).await;
    let folder = TempDir::new().unwrap();
    let backups = folder.path().to_str().unwrap();
    shell.variables.push(("FRESHET_BACKUPS", backups.to_owned()));
    let names = ["files/a.unfinished-restore", "files/.unfinished-restore"];
    for stream in names {
        succeeded(shell.feed(&format!("append {stream} --create"), "1\n").await);
    }
    assert!(cluster.back_up(backups).await.unwrap().status.success());
    for stream in names {
        succeeded(shell.feed(&format!("append {stream}"), "2\n").await);
    }

    assert!(shell.feed("restore --prefix files/ --overwrite", "").await.status.success());
    for stream in names {
        assert_eq!(shell.text(&format!("read {stream}")).await, "1\n");
    }
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn a_stream_with_the_name_and_the_text_of_a_restores_note_is_restored_like_any_other() {
    let (cluster, mut shell) = start(1).await;
    let folder = TempDir::new().unwrap();
    let backups = folder.path().to_str().unwrap();
    shell.variables.push(("FRESHET_BACKUPS", backups.to_owned()));
    let (stream, time) = ("files/a.unfinished-restore", "2020-01-05T13:00:00.000Z\n");
    succeeded(shell.feed(&format!("append {stream} --create --type text"), time).await);
    let records = shell.text(&format!("read {stream}")).await;
    assert!(cluster.back_up(backups).await.unwrap().status.success());

    for change in [format!("append {stream}"), format!("rm {stream}")] {
        succeeded(shell.feed(&change, time).await);
        let restored = shell.feed("restore --prefix files/ --overwrite", "").await;
        assert!(restored.status.success(), "{}", String::from_utf8_lossy(&restored.stderr));
        assert_eq!(shell.text(&format!("read {stream}")).await, records);
    }
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn a_prune_deletes_what_a_killed_backup_was_writing_to_a_directory() {
    let (cluster, mut shell) = start(1).await;
    let folder = TempDir::new().unwrap();
    let backups = folder.path().to_str().unwrap();
    shell.variables.push(("FRESHET_BACKUPS", backups.to_owned()));
    succeeded(shell.feed("append orders/1 --create", "1\n").await);
    assert!(cluster.back_up(backups).await.unwrap().status.success());
    let upload = folder.path().join(".freshet/staging/.tmp000000");
    std::fs::write(&upload, "erased records").unwrap();
    shell.json("backup prune --keep 1").await;
    assert!(!upload.exists());
    cluster.stop().await.unwrap();
}

/// Were the note gone sooner, a store that stalls would have the run killed, and its repeat would be a new restore.
#[tokio::test]
async fn an_overwrite_needs_nothing_more_of_the_backups_once_it_ends_its_note() {
    let (cluster, mut shell) = start(1).await;
    let folder = TempDir::new().unwrap();
    let backups = folder.path().to_str().unwrap();
    shell.variables.push(("FRESHET_BACKUPS", backups.to_owned()));
    succeeded(shell.feed("append orders/1 --create --type text", "the record\n").await);
    assert!(cluster.back_up(backups).await.unwrap().status.success());
    let (_resume, resumed) = watch::channel(false);
    let url = &cluster.state().nodes[0].url;
    let (proxy, held) = hold_after(url, vec!["the record"], ".unfinished-restore", resumed).await;
    let mut run = shell.spawn(&format!("restore --prefix orders/ --overwrite --server {proxy}"));
    timeout(PATIENCE, held.notified()).await.unwrap();
    run.kill().await.unwrap();

    assert!(cluster.back_up(backups).await.unwrap().status.success());
    assert_eq!(shell.json("backup prune --keep 1").await["backups"], 1, "it is still held");
    shell.refuses("restore --prefix orders/ --overwrite", 1, "is unfinished").await;
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn a_prune_spares_the_backup_of_an_overwrite_until_that_has_finished() {
    let (cluster, mut shell) = start(1).await;
    let folder = TempDir::new().unwrap();
    let backups = folder.path().to_str().unwrap();
    shell.variables.push(("FRESHET_BACKUPS", backups.to_owned()));
    succeeded(shell.feed("append orders/1 --create", "1\n").await);
    succeeded(shell.feed("append orders/2 --create", "1\n").await);
    assert!(cluster.back_up(backups).await.unwrap().status.success());
    let first = shell.json("backup list").await["time"].as_str().unwrap().to_owned();
    let overwrite = format!("restore --prefix orders/ --overwrite --at {first}");

    // The fork keeps the name, so this run leaves the stream missing, as one that is killed leaves it short.
    shell.text("create shared/1 --fork-of orders/1").await;
    shell.text("rm orders/1").await;
    shell.refuses(&overwrite, 1, "some streams failed").await;
    shell.text("erase shared/1").await;
    // A narrower one goes on under the same ID, and its end is not that of the wider one.
    let narrower = format!("restore --prefix orders/2 --overwrite --at {first}");
    assert!(shell.feed(&narrower, "").await.status.success());
    assert!(cluster.back_up(backups).await.unwrap().status.success());
    assert_eq!(shell.json("backup prune --keep 1").await["backups"], 0);

    assert!(shell.feed(&overwrite, "").await.status.success());
    assert_eq!(shell.text("read orders/1").await, "1\n");
    assert_eq!(shell.json("backup prune --keep 1").await["backups"], 1);
    cluster.stop().await.unwrap();
}

/// Like [`hold_after`], from the first request on.
async fn hold_at(
    url: &str,
    text: &'static str,
    resume: watch::Receiver<bool>,
) -> (String, Arc<Notify>) {
    hold_after(url, Vec::new(), text, resume).await
}

#[tokio::test]
async fn an_overwrite_that_is_held_up_at_its_note_replaces_nothing_that_another_run_has_restored() {
    // Its first record, while another run fails. Then its survey, while another run finishes.
    for (text, other_finishes) in [("freshet-restore-note", false), ("highest_serials", true)] {
        let (cluster, mut shell) = start(1).await;
        let folder = TempDir::new().unwrap();
        let backups = folder.path().to_str().unwrap();
        shell.variables.push(("FRESHET_BACKUPS", backups.to_owned()));
        for stream in ["orders/1", "orders/2"] {
            succeeded(shell.feed(&format!("append {stream} --create"), "1\n").await);
        }
        assert!(cluster.back_up(backups).await.unwrap().status.success());
        if !other_finishes {
            shell.text("create shared/1 --fork-of orders/1").await;
        }
        let overwrite = "restore --prefix orders/ --overwrite";
        let (resume, resumed) = watch::channel(false);
        let (proxy, held) = hold_at(&cluster.state().nodes[0].url, text, resumed).await;
        let run = shell.spawn(&format!("{overwrite} --server {proxy}"));
        timeout(PATIENCE, held.notified()).await.unwrap();

        assert_eq!(shell.feed(overwrite, "").await.status.success(), other_finishes);
        succeeded(shell.feed("append orders/2", "2\n").await);
        resume.send(true).unwrap();
        failed(finish(run).await, 1, "another run has gone on with it");
        assert_eq!(shell.text("read orders/2").await, "1\n2\n");
        assert_eq!(shell.text("ls _freshet/restores/").await.is_empty(), other_finishes);
        cluster.stop().await.unwrap();
    }
}

/// A run is held up at its end, after so many `calls` for its note. Another run ends that restore, perhaps with a
/// skipped stream, and a later restore stays unfinished. Returns whether that one's note outlasts the first run.
async fn keeps_a_later_note(calls: usize, other_skips: bool) -> bool {
    let (cluster, mut shell) = start(1).await;
    let folder = TempDir::new().unwrap();
    let backups = folder.path().to_str().unwrap();
    shell.variables.push(("FRESHET_BACKUPS", backups.to_owned()));
    succeeded(shell.feed("append orders/1 --create --type text", "the record\n").await);
    assert!(cluster.back_up(backups).await.unwrap().status.success());
    let (overwrite, note) = ("restore --prefix orders/ --overwrite", ".unfinished-restore");
    let earlier = [vec!["the record"], vec![note; calls]].concat();
    let (resume, resumed) = watch::channel(false);
    let (proxy, held) = hold_after(&cluster.state().nodes[0].url, earlier, note, resumed).await;
    let run = shell.spawn(&format!("{overwrite} --server {proxy}"));
    timeout(PATIENCE, held.notified()).await.unwrap();

    if other_skips {
        shell.text("rm orders/1").await;
        shell.text("create orders/1").await;
    }
    assert!(shell.feed(overwrite, "").await.status.success());
    assert!(cluster.back_up(backups).await.unwrap().status.success());
    shell.text("create shared/1 --fork-of orders/1").await;
    let latest = format!("{overwrite} --at 2999-01-01T00:00:00Z");
    shell.refuses(&latest, 1, "some streams failed").await;
    resume.send(true).unwrap();
    assert!(finish(run).await.status.success());
    let has_note = !shell.text("ls _freshet/restores/").await.is_empty();
    cluster.stop().await.unwrap();
    has_note
}

#[tokio::test]
async fn an_overwrite_that_is_held_up_at_its_end_leaves_a_later_restores_note() {
    let check = async |calls| assert!(keeps_a_later_note(calls, false).await, "{calls}");
    futures::future::join_all((0..5).map(check)).await;
}

#[tokio::test]
async fn a_held_up_overwrite_leaves_a_later_restores_note_in_the_stream_of_its_own() {
    // The calls that close the note, and that delete it.
    let check = async |calls| assert!(keeps_a_later_note(calls, true).await, "{calls}");
    futures::future::join_all((3..5).map(check)).await;
}

#[tokio::test]
async fn a_run_removes_the_closed_note_of_one_that_was_killed_at_its_very_end() {
    let (cluster, mut shell) = start(1).await;
    let folder = TempDir::new().unwrap();
    let backups = folder.path().to_str().unwrap();
    shell.variables.push(("FRESHET_BACKUPS", backups.to_owned()));
    succeeded(shell.feed("append orders/1 --create --type text", "the record\n").await);
    assert!(cluster.back_up(backups).await.unwrap().status.success());
    let overwrite = "restore --prefix orders/ --overwrite";
    let note = "_freshet/restores/orders/.unfinished-restore";
    let earlier = [vec!["the record"], vec![note; 4]].concat();
    let (_resume, resumed) = watch::channel(false);
    let (proxy, held) = hold_after(&cluster.state().nodes[0].url, earlier, note, resumed).await;
    let mut run = shell.spawn(&format!("{overwrite} --server {proxy}"));
    timeout(PATIENCE, held.notified()).await.unwrap();
    run.kill().await.unwrap();
    assert_eq!(shell.json(&format!("info {note}")).await["closed"], true);

    assert!(shell.feed(overwrite, "").await.status.success());
    assert_eq!(shell.text("ls").await, "orders/1\n");
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn an_overwrite_that_may_not_hold_its_backup_finishes_a_stream_from_its_local_copy() {
    let (cluster, mut shell) = start(1).await;
    let (folder, state) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let backups = folder.path().to_str().unwrap();
    shell.variables.push(("FRESHET_BACKUPS", backups.to_owned()));
    shell.variables.push(("XDG_STATE_HOME", state.path().to_str().unwrap().to_owned()));
    // The last record is in an append of its own, and is too small to be sent as a probe.
    let large = format!("{}\n", "1".repeat((1 << 20) - 10));
    for (line, record) in
        [(" --create --type text", &*large), ("", &large), ("", "the last record\n")]
    {
        succeeded(shell.feed(&format!("append orders/1{line}"), record).await);
    }
    let records = shell.text("read orders/1").await;
    assert!(cluster.back_up(backups).await.unwrap().status.success());
    succeeded(shell.feed("append orders/1", "spoiled\n").await);
    let holds = folder.path().join("backup-holds");
    std::os::unix::fs::symlink(folder.path().join("nowhere/holds"), &holds).unwrap();

    let overwrite = "restore --prefix orders/ --overwrite";
    let (_resume, resumed) = watch::channel(false);
    let (proxy, held) = hold_at(&cluster.state().nodes[0].url, "the last record", resumed).await;
    let mut run = shell.spawn(&format!("{overwrite} --server {proxy}"));
    timeout(PATIENCE, held.notified()).await.unwrap();
    run.kill().await.unwrap();
    assert!(cluster.back_up(backups).await.unwrap().status.success());
    assert_eq!(shell.json("backup prune --keep 1").await["backups"], 1);
    assert!(shell.text("read orders/1").await.len() < records.len());

    shell.refuses(overwrite, 1, "finished from its local copy: orders/1").await;
    assert!(shell.text("read orders/1").await == records);
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn an_overwrite_of_a_prefix_that_ends_inside_a_segment_replaces_nothing() {
    let (cluster, mut shell) = start(1).await;
    let folder = TempDir::new().unwrap();
    let backups = folder.path().to_str().unwrap();
    shell.variables.push(("FRESHET_BACKUPS", backups.to_owned()));
    for stream in ["users/4/chat", "users/42/chat", "old/2/chat"] {
        succeeded(shell.feed(&format!("append {stream} --create"), "1\n").await);
    }
    assert!(cluster.back_up(backups).await.unwrap().status.success());
    succeeded(shell.feed("append users/42/chat", "2\n").await);
    for selection in ["users/4", "old/ --as users/4"] {
        let line = format!("restore --overwrite --prefix {selection}");
        shell.refuses(&line, 1, "inside a segment of users/42/chat").await;
    }
    assert_eq!(shell.text("read users/42/chat").await, "1\n2\n");
    assert!(shell.feed("restore --overwrite --prefix users/42", "").await.status.success());
    assert_eq!(shell.text("read users/42/chat").await, "1\n");
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn a_prune_refuses_an_age_that_could_be_minutes_or_months() {
    let (shell, folder) = (Shell::at(&[]), TempDir::new().unwrap());
    let prune = format!("backup prune --backups {} --keep-within", folder.path().display());
    for age in ["6m", "1y6m", "6m2d"] {
        shell.refuses(&format!("{prune} {age}"), 2, "write `min` or `months`").await;
    }
    for age in ["6min", "6months", "30d"] {
        shell.refuses(&format!("{prune} {age}"), 1, "no backup was found").await;
    }
}

#[tokio::test]
async fn the_repeat_of_an_overwrite_that_has_skipped_a_stream_takes_no_newer_backup_unasked() {
    let (cluster, mut shell) = start(1).await;
    let folder = TempDir::new().unwrap();
    let backups = folder.path().to_str().unwrap();
    shell.variables.push(("FRESHET_BACKUPS", backups.to_owned()));
    for stream in ["orders/1", "orders/2"] {
        succeeded(shell.feed(&format!("append {stream} --create"), "1\n").await);
    }
    assert!(cluster.back_up(backups).await.unwrap().status.success());
    let overwrite = "restore --prefix orders/ --overwrite";
    shell.text("create shared/1 --fork-of orders/1").await;
    shell.refuses(overwrite, 1, "some streams failed").await;
    shell.text("erase shared/1").await;
    shell.text("rm orders/1").await;
    shell.text("create orders/1").await;
    let skipping = shell.feed(overwrite, "").await;
    assert!(
        String::from_utf8_lossy(&skipping.stderr).contains("skipped: orders/1"),
        "{skipping:?}"
    );

    assert!(cluster.back_up(backups).await.unwrap().status.success());
    succeeded(shell.feed("append orders/2", "2\n").await);
    shell.refuses(overwrite, 1, "has skipped streams. Finish it with --at").await;
    assert_eq!(shell.text("read orders/2").await, "1\n2\n");
    assert!(
        shell.feed(&format!("{overwrite} --at 2999-01-01T00:00:00Z"), "").await.status.success()
    );
    assert_eq!(shell.text("read orders/2").await, "1\n");
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn a_restore_that_refuses_its_original_leaves_no_note() {
    let (cluster, mut shell) = start(1).await;
    let (folder, empty) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let backups = folder.path().to_str().unwrap();
    shell.variables.push(("FRESHET_BACKUPS", backups.to_owned()));
    succeeded(shell.feed("append orders/1 --create", "1\n").await);
    assert!(cluster.back_up(backups).await.unwrap().status.success());

    let line = format!("restore --prefix orders/ --original {}", empty.path().display());
    shell.refuses(&line, 1, "holds no cluster").await;
    assert_eq!(shell.text("ls").await, "orders/1\n");
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn a_running_producer_of_the_rust_client_goes_on_in_a_restored_stream() {
    let (cluster, mut shell) = start(1).await;
    let folder = TempDir::new().unwrap();
    let backups = folder.path().to_str().unwrap();
    shell.variables.push(("FRESHET_BACKUPS", backups.to_owned()));
    shell.text("create orders/1").await;
    let client = Client::connect(cluster.state().urls()).await.unwrap();
    let producer = client.producer(ProducerConfig::of(ContentType::JSON));
    let name = StreamName::new("orders/1").unwrap();
    let append = async |record| producer.append(&name, record).await.unwrap().await.unwrap();

    append("1").await;
    assert!(cluster.back_up(backups).await.unwrap().status.success());
    append("2").await;
    assert!(shell.feed("restore --prefix orders/ --overwrite", "").await.status.success());
    append("3").await;
    assert_eq!(shell.text("read orders/1").await, "1\n3\n");
    cluster.stop().await.unwrap();
}
