//! The note of an unfinished `restore --prefix` holds across tokens, and hinders none that may not remove it.

use std::process::Stdio;
use std::time::Duration;

use serde_json::{Value, json};
use tokio::process::{Child, Command};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::expect::Expect;
use crate::hold::hold_after;
use crate::node::{AUTH, CLIENTS, Node};
use crate::vault::ALL_RIGHTS;

const NOTE: &str = "orders/.unfinished-restore";
/// Ends a wait that is hopeless. It measures nothing.
const PATIENCE: Duration = Duration::from_secs(60);

struct Scene {
    node: Node,
    operator: String,
}

impl Scene {
    /// A node with a backup of `orders/1`.
    async fn start() -> Self {
        let node = Node::start(AUTH).await;
        let this = Self { operator: node.vault.token(ALL_RIGHTS), node };
        this.ask("PUT /v1/stream/orders/1 [1]", 201).await;
        this.back_up();
        this
    }

    async fn ask(&self, line: &str, status: u16) {
        self.node.ask(line).bearer_auth(&self.operator).expect(status).await;
    }

    fn back_up(&self) {
        self.node.vault.freshet("backup --backups backups");
    }

    /// What the command prints, or else what it complains of.
    fn run(&self, line: &str, token: &str) -> Result<String, String> {
        let line = format!("{line} --server http://{} --token {token}", self.node.address(CLIENTS));
        let output = self.node.vault.command(&line).output().unwrap();
        match output.status.success() {
            true => Ok(String::from_utf8(output.stdout).unwrap()),
            false => Err(String::from_utf8(output.stderr).unwrap()),
        }
    }

    fn restore(&self, token: &str) -> Result<String, String> {
        self.run("restore --backups backups --prefix orders/", token)
    }

    /// Starts an overwrite, and holds it up at its end, after so many `calls` for its note.
    async fn hold_overwrite(&self, token: &str, calls: usize) -> (Child, watch::Sender<bool>) {
        self.ask(r#"POST /v1/stream/orders/1 ["the record"]"#, 204).await;
        self.back_up();
        let earlier = [vec!["the record"], vec![NOTE; calls]].concat();
        let (resume, resumed) = watch::channel(false);
        let node = self.node.address(CLIENTS).to_string();
        let (proxy, held) = hold_after(&node, earlier, NOTE, resumed).await;
        let line = format!(
            "restore --backups backups --prefix orders/ --overwrite --server {proxy} --token {token}"
        );
        let mut command = Command::from(self.node.vault.command(&line));
        let run = command.stdout(Stdio::null()).kill_on_drop(true).spawn().unwrap();
        timeout(PATIENCE, held.notified()).await.unwrap();
        (run, resume)
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_token_that_may_not_delete_leaves_no_note_that_stops_its_next_restore() {
    let scene = Scene::start().await;
    let token = scene.node.vault.token("--read orders/ --append orders/");
    for _ in 0..2 {
        scene.ask("DELETE /v1/stream/orders/1", 204).await;
        scene.restore(&token).unwrap();
        scene.back_up();
    }
    scene.ask("HEAD /v1/stream/orders/1", 200).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_held_up_overwrite_that_may_not_read_leaves_a_later_restores_note() {
    let scene = Scene::start().await;
    let (mut run, resume) =
        scene.hold_overwrite(&scene.node.vault.token("--write orders/"), 0).await;
    let writer = scene.node.vault.token("--read orders/ --write orders/");
    scene.run(&format!("rm {NOTE}"), &writer).unwrap();
    scene.run("create shared/1 --fork-of orders/1", &scene.operator).unwrap();
    let overwrite = "restore --backups backups --prefix orders/ --overwrite";
    assert!(scene.run(overwrite, &writer).unwrap_err().contains("some streams failed"));

    resume.send(true).unwrap();
    assert!(timeout(PATIENCE, run.wait()).await.unwrap().unwrap().success());
    scene.ask(&format!("HEAD /v1/stream/{NOTE}"), 200).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_restore_goes_on_without_a_note_because_a_killed_run_has_left_a_closed_one() {
    let scene = Scene::start().await;
    let writer = scene.node.vault.token("--read orders/ --write orders/");
    let (mut run, _resume) = scene.hold_overwrite(&writer, 4).await;
    run.kill().await.unwrap();

    let appender = scene.node.vault.token("--read orders/ --append orders/");
    assert!(scene.restore(&appender).unwrap_err().contains(&format!("freshet rm {NOTE}")));
    let overwrite = "restore --backups backups --prefix orders/ --overwrite";
    let blind = scene.node.vault.token("--write orders/");
    assert!(scene.run(overwrite, &blind).unwrap_err().contains("may not read"));
    scene.run(overwrite, &writer).unwrap();
    assert_eq!(scene.run("ls orders/", &writer).unwrap(), "orders/1\n");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_admin_does_not_pass_over_the_unfinished_restore_of_another_token() {
    let scene = Scene::start().await;
    let token = scene.node.vault.token("--read orders/ --write orders/");
    // The fork keeps the name, so this run leaves the stream missing, as one that is killed does.
    scene.run("create shared/1 --fork-of orders/1", &scene.operator).unwrap();
    scene.ask("DELETE /v1/stream/orders/1", 204).await;
    assert!(scene.restore(&token).unwrap_err().contains("some streams failed"));
    scene.back_up();
    for token in [&token, &scene.operator] {
        assert!(scene.restore(token).unwrap_err().contains("is unfinished"));
    }

    // The note is in the later backup, and does not come back from there.
    scene.run("rm orders/.unfinished-restore", &token).unwrap();
    assert!(scene.restore(&scene.operator).unwrap_err().contains("no stream with that prefix"));
    assert_eq!(scene.run("ls orders/", &token).unwrap(), "");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_token_that_may_only_append_neither_voids_a_note_nor_forges_one() {
    let scene = Scene::start().await;
    let writer = scene.node.vault.token("--read orders/ --write orders/");
    let forger = scene.node.vault.token("--append orders/");
    let forge = async |method: &str, text: String, status| {
        let request = scene.node.ask(&format!("{method} /v1/stream/orders/.unfinished-restore"));
        let request = request.header("content-type", "application/octet-stream").body(text);
        request.bearer_auth(&forger).expect(status).await;
    };
    scene.ask("PUT /v1/stream/orders/2 [1]", 201).await;
    scene.back_up();
    scene.run("create shared/1 --fork-of orders/1", &scene.operator).unwrap();
    let overwrite = "restore --backups backups --prefix orders/ --overwrite";
    let said = scene.run(overwrite, &writer).unwrap_err();
    scene.ask("POST /v1/stream/orders/2 [2]", 204).await;

    forge("POST", "finished".into(), 204).await;
    assert!(scene.run(overwrite, &writer).unwrap_err().contains("some streams failed"));
    assert_eq!(scene.run("read orders/2", &writer).unwrap(), "1\n2\n");

    // By this survey, every stream would be newer than the restore.
    scene.run("rm orders/.unfinished-restore", &writer).unwrap();
    let time = said.lines().next().unwrap().rsplit(' ').next().unwrap();
    forge("PUT", format!("{time} 1\n{}", r#"{"prefix":"","highest_serials":{}}"#), 201).await;
    assert!(scene.run(overwrite, &scene.operator).unwrap_err().contains("is not from a restore"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_unsigned_record_voids_a_note_that_was_signed_with_another_key() {
    let scene = Scene::start().await;
    let writer = scene.node.vault.token("--read orders/ --write orders/");
    scene.run("create shared/1 --fork-of orders/1", &scene.operator).unwrap();
    scene.run("restore --backups backups --prefix orders/ --overwrite", &writer).unwrap_err();
    scene.node.vault.freshet("backup --backups others");

    let forged = scene.node.ask(&format!("POST /v1/stream/{NOTE}")).body("finished");
    let forged = forged.header("content-type", "application/octet-stream");
    forged.bearer_auth(scene.node.vault.token("--append orders/")).expect(204).await;
    let said = scene.run("restore --backups others --prefix orders/ --overwrite", &writer);
    assert!(said.unwrap_err().contains("is not from a restore"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_restore_is_noted_behind_records_that_would_hide_it_from_another_place_for_backups() {
    let scene = Scene::start().await;
    let writer = scene.node.vault.token("--read orders/ --write orders/");
    scene.node.vault.freshet("backup --backups others");
    // It skips the live stream, so its note stays.
    scene.restore(&writer).unwrap();
    let said = scene.run("restore --backups others --prefix orders/ --overwrite", &writer);
    assert!(said.unwrap_err().contains(&format!("freshet rm {NOTE}")));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_record_of_skipped_streams_hides_a_later_restore_with_another_key() {
    let scene = Scene::start().await;
    let writer = scene.node.vault.token("--read orders/ --write orders/");
    let planted = json!([{"create": {
        "stream": NOTE,
        "base64": ["c2tpcHBlZCB4"], // skipped x
        "headers": [{"freshet-restore-note": "2"}],
    }}]);
    scene.ask(&format!("POST /v1/batch {planted}"), 200).await;
    scene.run("create shared/1 --fork-of orders/1", &scene.operator).unwrap();
    let said = scene.run("restore --backups backups --prefix orders/ --overwrite", &writer);
    assert!(said.unwrap_err().contains("some streams failed"));

    scene.node.vault.freshet("backup --backups others");
    let said = scene.run("restore --backups others --prefix orders/ --overwrite", &writer);
    assert!(said.unwrap_err().contains("is not from a restore"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_signed_records_of_a_deleted_note_count_for_nothing_in_a_later_one() {
    let scene = Scene::start().await;
    let writer = scene.node.vault.token("--read orders/ --write orders/");
    let forger = scene.node.vault.token("--read orders/ --append orders/");
    let call = async |item: Value| {
        let request = scene.node.ask(&format!("POST /v1/batch [{item}]"));
        let answer: Value = request.bearer_auth(&forger).expect(200).await.json().await.unwrap();
        answer[0].clone()
    };
    scene.ask("PUT /v1/stream/orders/2 [1]", 201).await;
    scene.back_up();
    scene.run("create shared/1 --fork-of orders/1", &scene.operator).unwrap();
    let overwrite = "restore --backups backups --prefix orders/ --overwrite";
    scene.run(overwrite, &writer).unwrap_err();
    let read = call(json!({"read": {"stream": NOTE}})).await["read"].clone();
    scene.run(&format!("rm {NOTE}"), &writer).unwrap();
    scene.ask("POST /v1/stream/orders/2 [2]", 204).await;

    // A run that believed this copy would leave `orders/2` as it is, and call it restored.
    let copy = json!({"stream": NOTE, "base64": read["base64"], "headers": read["headers"]});
    call(json!({"create": copy})).await;
    assert_eq!(call(json!({"read": {"stream": NOTE}})).await["read"]["headers"], read["headers"]);
    assert!(scene.run(overwrite, &writer).unwrap_err().contains("is not from a restore"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wider_or_narrower_restore_does_not_pass_over_an_unfinished_one() {
    for rights in [ALL_RIGHTS, "--read * --write *"] {
        let scene = Scene::start().await;
        let token = scene.node.vault.token(rights);
        scene.run("create shared/1 --fork-of orders/1", &token).unwrap();
        scene.ask("DELETE /v1/stream/orders/1", 204).await;
        assert!(scene.restore(&token).unwrap_err().contains("some streams failed"));
        scene.back_up();
        let restore =
            |prefix| scene.run(&format!("restore --backups backups --prefix={prefix}"), &token);
        for prefix in ["", "ord", "orders/1"] {
            assert!(restore(prefix).unwrap_err().contains("is unfinished"), "{prefix}");
        }
        restore("shared/").unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_overwrite_that_a_restore_advises_keeps_later_appends_whatever_the_tokens_rights() {
    let writer = "--read orders/ --write orders/";
    let blind = "--write orders/";
    for (first, second) in
        [("--read orders/ --append orders/", writer), (blind, blind), (writer, blind)]
    {
        let scene = Scene::start().await;
        scene.ask("PUT /v1/stream/orders/2 [1]", 201).await;
        scene.back_up();
        scene.ask("DELETE /v1/stream/orders/2", 204).await;
        scene.restore(&scene.node.vault.token(first)).unwrap();
        scene.ask("POST /v1/stream/orders/2 [2]", 204).await;
        let before = scene.run("read orders/2", &scene.operator);

        let line = "restore --backups backups --prefix orders/ --overwrite";
        let refusal = scene.run(line, &scene.node.vault.token(second)).err();
        assert_eq!(scene.run("read orders/2", &scene.operator), before, "{first}, then {second}");
        assert_eq!(refusal.is_some_and(|why| why.contains("may not read")), second == blind);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stream_with_a_record_that_is_too_large_by_now_is_left_alone_and_stops_no_other() {
    let mut scene = Scene::start().await;
    let large = format!("[\"{}\"]", "x".repeat(1_500_000));
    // It is in the first append of one stream, and in a later one of the other.
    scene.ask(&format!("PUT /v1/stream/orders/2 {large}"), 201).await;
    scene.ask("PUT /v1/stream/orders/3 [1]", 201).await;
    scene.ask(&format!("POST /v1/stream/orders/3 {large}"), 204).await;
    scene.node = scene.node.restart(&format!("{AUTH} --max-record-size 1MiB")).await;
    scene.back_up();
    for stream in 1..=3 {
        scene.ask(&format!("POST /v1/stream/orders/{stream} [2]"), 204).await;
    }

    let line = "restore --backups backups --prefix orders/ --overwrite";
    let complaint = scene.run(line, &scene.operator).unwrap_err();
    let count = |name| scene.run(&format!("read {name}"), &scene.operator).unwrap().lines().count();
    assert_eq!(["orders/1", "orders/2", "orders/3"].map(count), [1, 2, 3]);
    assert!(complaint.contains("failed: orders/2") && complaint.contains("failed: orders/3"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replacing_a_stream_needs_the_rights_to_delete_it_and_to_create_it() {
    let scene = Scene::start().await;
    scene.ask("POST /v1/stream/orders/1 [2]", 204).await;
    for (rights, records) in [
        ("--append orders/", "1\n2\n"),
        ("--delete orders/", "1\n2\n"),
        ("--append orders/ --delete orders/", "1\n"),
    ] {
        let token = scene.node.vault.token(&format!("--read orders/ {rights}"));
        _ = scene.run("restore --backups backups --prefix orders/ --overwrite", &token);
        assert_eq!(scene.run("read orders/1", &scene.operator).unwrap(), records, "{rights}");
    }
}
