//! Only an admin's token restores streams, or touches the note of an unfinished restore.

use serde_json::{Value, json};

use crate::expect::Expect;
use crate::node::{AUTH, CLIENTS, Node, eventually};
use crate::vault::ALL_RIGHTS;

const NOTE: &str = "_freshet/restores/orders/.unfinished-restore";
const OVERWRITE: &str = "restore --backups backups --prefix orders/ --overwrite";
/// What a restore needs besides the rights on its streams.
const ADMIN: &str = "--admin --read _freshet/ --write _freshet/";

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
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_token_that_cannot_keep_a_note_restores_nothing_and_leaves_nothing() {
    let scene = Scene::start().await;
    scene.ask("PUT /v1/stream/orders/2 [1]", 201).await;
    scene.back_up();
    scene.ask("DELETE /v1/stream/orders/1", 204).await;
    scene.ask("POST /v1/stream/orders/2 [2]", 204).await;
    for rights in [
        "--read * --write *",
        "--read orders/ --write orders/",
        "--admin --read orders/ --write orders/",
        "--admin --write *",
    ] {
        let token = scene.node.vault.token(rights);
        for said in [scene.restore(&token), scene.run(OVERWRITE, &token)] {
            assert!(said.unwrap_err().contains("takes an admin's token"), "{rights}");
        }
    }
    assert_eq!(scene.run("ls", &scene.operator).unwrap(), "_freshet/tenants\norders/2\n");
    assert_eq!(scene.run("read orders/2", &scene.operator).unwrap(), "1\n2\n");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_running_node_records_usage_again_once_that_stream_is_restored() {
    let node = Node::start(&format!("{AUTH} --tenants")).await;
    let scene = Scene { operator: node.vault.token(ALL_RIGHTS), node };
    let alice = scene.node.vault.token("--read s --subject alice");
    let is_counted = |operations: u64| {
        let usage = scene.run("usage alice --json", &scene.operator).unwrap_or_default();
        usage.parse::<Value>().is_ok_and(|it| it["operations"] == operations)
    };
    scene.node.ask("GET /v1/stream/s").bearer_auth(&alice).expect(404).await;
    eventually(async || is_counted(1)).await;
    scene.back_up();
    let restore = "restore --backups backups --prefix _freshet/usage --overwrite";
    scene.run(restore, &scene.operator).unwrap();

    scene.node.ask("GET /v1/stream/s").bearer_auth(&alice).expect(404).await;
    eventually(async || is_counted(2)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_token_that_may_not_delete_leaves_no_note_that_stops_its_next_restore() {
    let scene = Scene::start().await;
    let token = scene.node.vault.token("--admin --read * --append *");
    for _ in 0..2 {
        scene.ask("DELETE /v1/stream/orders/1", 204).await;
        scene.restore(&token).unwrap();
        scene.back_up();
    }
    scene.ask("HEAD /v1/stream/orders/1", 200).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_admin_who_may_only_append_restores_a_stream_with_more_producers_than_its_head_holds() {
    let scene = Scene::start().await;
    let append = |producer| {
        let producer = json!({"id": format!("p{producer}"), "epoch": 0, "seq": 0});
        json!({"append": {"stream": "orders/1", "records": [2], "producer": producer}})
    };
    let appends = format!("POST /v1/batch {}", json!(Vec::from_iter((0..20).map(append))));
    scene.ask(&appends, 200).await;
    scene.back_up();
    scene.ask("DELETE /v1/stream/orders/1", 204).await;
    scene.restore(&scene.node.vault.token("--admin --read * --append *")).unwrap();

    scene.ask(&appends, 200).await;
    scene.ask("POST /v1/stream/orders/1 [3]", 204).await;
    let expected = format!("1\n{}3\n", "2\n".repeat(20));
    assert_eq!(scene.run("read orders/1", &scene.operator).unwrap(), expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_token_but_an_admins_voids_a_note_or_forges_one() {
    let scene = Scene::start().await;
    let forger = scene.node.vault.token("--read * --write *");
    let forge = async |method: &str, name: &str, text: &str, status| {
        let request = scene.node.ask(&format!("{method} /v1/stream/{name}")).body(text.to_owned());
        let request = request.header("content-type", "application/octet-stream");
        request.bearer_auth(&forger).expect(status).await;
    };
    scene.ask("PUT /v1/stream/orders/2 [1]", 201).await;
    scene.back_up();
    scene.run("create shared/1 --fork-of orders/1", &scene.operator).unwrap();
    let said = scene.run(OVERWRITE, &scene.operator).unwrap_err();
    scene.ask("POST /v1/stream/orders/2 [2]", 204).await;

    forge("POST", NOTE, "finished", 403).await;
    forge("DELETE", NOTE, "", 403).await;
    assert!(scene.run(OVERWRITE, &scene.operator).unwrap_err().contains("some streams failed"));
    assert_eq!(scene.run("read orders/2", &scene.operator).unwrap(), "1\n2\n");

    // By this survey, every stream would be newer than the restore.
    scene.run(&format!("rm {NOTE}"), &scene.operator).unwrap();
    let time = said.lines().next().unwrap().rsplit(' ').next().unwrap();
    let forged = format!("{time} 1\n{}", r#"{"prefix":"","highest_serials":{}}"#);
    forge("PUT", NOTE, &forged, 403).await;
    forge("PUT", "orders/.unfinished-restore", &forged, 201).await;
    assert!(scene.run(OVERWRITE, &scene.operator).unwrap_err().contains("some streams failed"));
    assert_eq!(scene.run("read orders/2", &scene.operator).unwrap(), "1\n");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_note_that_an_earlier_release_has_left_under_the_prefix_is_not_restored() {
    let scene = Scene::start().await;
    let note = json!([{"create": {
        "stream": "orders/.unfinished-restore",
        "base64": ["ZmluaXNoZWQ="], // finished
        "headers": [{"freshet-restore-note": "2"}],
    }}]);
    scene.ask(&format!("POST /v1/batch {note}"), 200).await;
    scene.back_up();
    scene.run("rm orders/.unfinished-restore", &scene.operator).unwrap();
    scene.restore(&scene.operator).unwrap();
    assert_eq!(scene.run("ls orders/", &scene.operator).unwrap(), "orders/1\n");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wider_or_narrower_restore_does_not_pass_over_an_unfinished_one() {
    let scene = Scene::start().await;
    let token = &scene.operator;
    scene.run("create shared/1 --fork-of orders/1", token).unwrap();
    scene.ask("DELETE /v1/stream/orders/1", 204).await;
    assert!(scene.restore(token).unwrap_err().contains("some streams failed"));
    scene.back_up();
    let restore =
        |prefix| scene.run(&format!("restore --backups backups --prefix={prefix}"), token);
    for prefix in ["", "ord", "orders/", "orders/1"] {
        assert!(restore(prefix).unwrap_err().contains("is unfinished"), "{prefix}");
    }
    restore("shared/").unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_overwrite_that_a_restore_advises_keeps_later_appends_though_its_token_is_another() {
    let scene = Scene::start().await;
    scene.ask("PUT /v1/stream/orders/2 [1]", 201).await;
    scene.back_up();
    scene.ask("DELETE /v1/stream/orders/2", 204).await;
    scene.restore(&scene.node.vault.token("--admin --read * --append *")).unwrap();
    scene.ask("POST /v1/stream/orders/2 [2]", 204).await;
    scene.run(OVERWRITE, &scene.operator).unwrap();
    assert_eq!(scene.run("read orders/2", &scene.operator).unwrap(), "1\n2\n");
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
        let token = scene.node.vault.token(&format!("{ADMIN} --read orders/ {rights}"));
        _ = scene.run("restore --backups backups --prefix orders/ --overwrite", &token);
        assert_eq!(scene.run("read orders/1", &scene.operator).unwrap(), records, "{rights}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_tenant_links_a_fork_to_a_name_or_keeps_anothers_prefix_from_being_restored() {
    let scene = Scene::start().await;
    let tenant = scene.node.vault.token("--read own/ --write own/");
    let link = r#"POST /v1/forks [{"name":"own/1","id":"1.1","ancestor":"orders/1"}]"#;
    for line in [link, "POST /v1/erase?planned=0:orders/ []"] {
        scene.node.ask(line).bearer_auth(&tenant).expect(403).await;
        scene.ask(line, 200).await;
    }
    for planned in ["orders/", "0:", "x:orders/"] {
        scene.ask(&format!("POST /v1/erase?planned={planned} []"), 400).await;
    }
}
