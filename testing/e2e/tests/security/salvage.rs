//! The cluster's own streams go on after a salvage, which makes them skip numbers or lose their settings.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use serde_json::{Value, json};

use crate::expect::Expect;
use crate::node::{AUTH, CLIENTS, Node, eventually, status_of};
use crate::vault::ALL_RIGHTS;

const SUBSCRIPTION: &str = "/v1/stream/__ds/subscriptions/s";
const COMMIT: &str = r#"POST /v1/feed/commit {"group":"group","prefix":"jobs","worker":"w"}"#;
const NO_CHECKPOINTS: &str = "--checkpoint-every 1h";

/// A node with `--tenants` that is restarted, so that each of its lives leaves one checkpoint.
struct Scene {
    node: Node,
    operator: String,
}

impl Scene {
    fn flags() -> String {
        format!("{AUTH} --tenants {NO_CHECKPOINTS}")
    }

    async fn start() -> Self {
        let node = Node::start(&Self::flags()).await;
        Self { operator: node.vault.token(ALL_RIGHTS), node }
    }

    async fn restart(self, flags: &str) -> Self {
        Self { node: self.node.restart(flags).await, ..self }
    }

    async fn ask(&self, line: &str, status: u16) -> String {
        let response = self.node.ask(line).bearer_auth(&self.operator).expect(status).await;
        response.text().await.unwrap()
    }

    async fn suspend(&self, subject: &str) {
        let request = self.node.admin(&format!("POST /tenants/{subject}/suspend"));
        request.bearer_auth(&self.operator).expect(204).await;
    }

    async fn inspect_as(&self, subject: &str) -> u16 {
        let token = self.node.vault.token(&format!("--read jobs --subject {subject}"));
        status_of(self.node.ask("HEAD /v1/stream/jobs").bearer_auth(token)).await
    }

    fn run_objects(&self) -> BTreeSet<PathBuf> {
        let objects = fs::read_dir(self.node.vault.path("freshet-data/bucket/runs")).unwrap();
        objects.map(|object| object.unwrap().path()).collect()
    }

    async fn shards(&self) -> Vec<Value> {
        let cluster: Value =
            self.node.admin("GET /cluster").expect(200).await.json().await.unwrap();
        cluster["shards"].as_array().unwrap().clone()
    }

    async fn salvage_every_shard(&self) {
        let before = self.shards().await;
        for shard in &before {
            let line = format!("POST /accept-loss/{}", shard["start"].as_str().unwrap());
            assert!(self.node.admin(&line).send().await.unwrap().status().is_success());
        }
        let is_salvaged = |(now, then): (&Value, &Value)| {
            now["stream_epoch"] != then["stream_epoch"] && now["salvaging"] != true
        };
        eventually(async || self.shards().await.iter().zip(&before).all(is_salvaged)).await;
    }

    /// Writes to each of the cluster's own streams. The usage is recorded when the node stops.
    async fn use_everything(&self, suspended: &str) {
        self.suspend(suspended).await;
        assert_eq!(self.inspect_as("alice").await, 200);
        let link = json!({"streams": [suspended]});
        self.ask(&format!("POST {SUBSCRIPTION}/streams {link}"), 204).await;
        // So many commits include a snapshot of the group.
        for _ in 0..70 {
            self.ask(COMMIT, 200).await;
        }
    }
}

async fn outlast_a_salvage(loses_creations: bool) {
    let scene = Scene::start().await;
    scene.ask("PUT /v1/stream/jobs []", 201).await;
    scene.ask("PUT /v1/stream/wakes []", 201).await;
    let config = json!({"type": "pull-wake", "streams": ["jobs"], "wake_stream": "wakes"});
    scene.ask(&format!("PUT {SUBSCRIPTION} {config}"), 201).await;
    scene.use_everything("eve").await;

    let scene = scene.restart(&Scene::flags()).await;
    let creations = scene.run_objects();
    scene.ask("POST /v1/stream/jobs 1", 204).await;
    scene.use_everything("mallory").await;

    // These names sort before all others, so the loss of their run casts doubt on every stream.
    let scene = scene.restart(NO_CHECKPOINTS).await;
    let sound = scene.run_objects();
    let creates = (0..400).map(|number| json!({"create": {"stream": format!("A/{number}")}}));
    scene.ask(&format!("POST /v1/batch {}", Value::from_iter(creates)), 200).await;

    let scene = scene.restart(NO_CHECKPOINTS).await;
    let lost = if loses_creations { creations } else { &scene.run_objects() - &sound };
    lost.iter().for_each(|object| fs::remove_file(object).unwrap());
    scene.salvage_every_shard().await;

    let scene = scene.restart(&Scene::flags()).await;
    assert_eq!(scene.inspect_as("mallory").await, 401);
    scene.use_everything("trudy").await;
    assert_eq!(scene.inspect_as("trudy").await, 401);
    assert!(scene.ask(&format!("GET {SUBSCRIPTION}"), 200).await.contains("trudy"));
    let (server, token) = (scene.node.address(CLIENTS), &scene.operator);
    let usage =
        scene.node.vault.freshet(&format!("usage --server http://{server} --token {token}"));
    assert!(usage.contains("alice"), "{usage}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn settings_groups_subscriptions_and_usage_go_on_past_skipped_numbers() {
    outlast_a_salvage(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn settings_groups_subscriptions_and_usage_go_on_without_their_creations() {
    outlast_a_salvage(true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_goes_on_while_an_old_run_under_its_prefix_is_lost() {
    let scene = Scene::start().await.restart(NO_CHECKPOINTS).await;
    let sound = scene.run_objects();
    let creates = (0..400).map(|number| json!({"create": {"stream": format!("o/old/{number}")}}));
    scene.ask(&format!("POST /v1/batch {}", Value::from_iter(creates)), 200).await;
    let scene = scene.restart(NO_CHECKPOINTS).await;
    let old = &scene.run_objects() - &sound;
    let export = |scene: &Scene| {
        let server = scene.node.address(CLIENTS);
        let line = format!("export o/ --to export --json --server http://{server}");
        let output = scene.node.vault.command(&line).output().unwrap();
        let told = String::from_utf8_lossy(&output.stderr).into_owned();
        assert!(output.status.success(), "{told}");
        (serde_json::from_slice::<Value>(&output.stdout).unwrap()["records"].clone(), told)
    };
    scene.ask("PUT /v1/stream/o/recent [1]", 201).await;
    assert_eq!(export(&scene), (json!(1), String::new()));

    let scene = scene.restart(NO_CHECKPOINTS).await;
    old.iter().for_each(|object| fs::remove_file(object).unwrap());
    let scene = scene.restart(NO_CHECKPOINTS).await;
    scene.ask("POST /v1/stream/o/recent 2", 204).await;
    let (records, told) = export(&scene);
    assert!(records == 1 && told.contains("could not be listed"), "{records}: {told}");
}
