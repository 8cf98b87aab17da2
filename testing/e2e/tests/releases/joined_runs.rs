//! The clusters and backups that release 0.2.0 has corrupted by bug 295 are reported, and are repaired whole.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use freshet_harness::wait::wait_for;
use freshet_harness::{Port, programs};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::process::Command;

use crate::node::{Node, http_client};

/// Declares the tests of one folder of the archive.
macro_rules! state {
    ($module:ident, $name:literal) => {
        mod $module {
            #[tokio::test]
            async fn a_node_repairs_the_cluster() {
                super::open($name).await;
            }

            #[tokio::test]
            async fn a_restore_repairs_the_backup() {
                super::restore($name).await;
            }
        }
    };
}

state!(joined, "joined");
state!(compacted, "compacted");
state!(moved, "moved");
state!(moved_and_compacted, "moved-and-compacted");

#[tokio::test]
async fn the_backup_that_left_out_the_forks_is_sound() {
    let folder = Folder::unpack("original").await;
    assert_eq!(folder.run("backup verify --backups=backups").await, Ok(()));
    assert_eq!(folder.run("restore --backups=backups --without-original").await, Ok(()));
    assert_eq!(folder.run("verify").await, Ok(()));
    folder.check(&folder.start().await).await;
}

async fn open(state: &'static str) {
    let folder = Folder::unpack(state).await;
    folder.finds_disorder("verify").await;
    let node = folder.start().await;
    folder.check(&node).await;
    assert_eq!(folder.run("verify").await, Ok(()));
}

async fn restore(state: &'static str) {
    let folder = Folder::unpack(state).await;
    std::fs::remove_dir_all(folder.path().join("freshet-data")).unwrap();
    folder.finds_disorder("backup verify --backups=backups").await;
    assert_eq!(folder.run("backup prune --keep=1 --backups=backups").await, Ok(()));
    assert_eq!(folder.run("restore --backups=backups --without-original").await, Ok(()));
    assert_eq!(folder.run("verify").await, Ok(()));
    let node = folder.start().await;
    folder.check(&node).await;
    assert_eq!(folder.run("cluster finalise-upgrade").await, Ok(()));
    folder.finds_disorder("restore --backups=backups --prefix=users/ --as=again/").await;
}

struct Folder {
    archive: TempDir,
    state: &'static str,
    ports: [Port; 3],
}

impl Folder {
    async fn unpack(state: &'static str) -> Self {
        let archive = TempDir::new().unwrap();
        let releases = Path::new(env!("CARGO_MANIFEST_DIR")).join("../releases");
        let mut tar = Command::new("tar");
        tar.arg("-xzmf").arg(releases.join("72a49042-joined-runs.tar.gz")).current_dir(&archive);
        assert!(tar.status().await.unwrap().success());
        Self { archive, state, ports: std::array::from_fn(|_| Port::claim().unwrap()) }
    }

    fn path(&self) -> PathBuf {
        self.archive.path().join(self.state)
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(programs::freshet().unwrap());
        let variables = ["FRESHET_LISTEN", "FRESHET_ADMIN_LISTEN", "FRESHET_PEER_LISTEN"];
        let addresses = self.ports.iter().map(|port| port.address().to_string());
        command.args(line.split(' ')).env_clear().envs(variables.into_iter().zip(addresses));
        command
            .env("FRESHET_SERVER", self.ports[0].url())
            .env("FRESHET_ADMIN", self.ports[1].url());
        command.current_dir(self.path()).kill_on_drop(true);
        command
    }

    /// The error is all that the command has printed.
    async fn run(&self, line: &str) -> Result<(), String> {
        let output = self.command(line).output().await.unwrap();
        let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        output.status.success().then_some(()).ok_or(printed)
    }

    async fn finds_disorder(&self, line: &str) {
        let printed = self.run(line).await.expect_err(line);
        assert!(printed.contains("an earlier release has left"), "{line}: {printed}");
    }

    async fn start(&self) -> Node {
        let mut process = self.command("serve --threads=2").spawn().unwrap();
        let (client, url) = (http_client(), self.ports[0].url());
        // A listing needs every shard.
        let listed = wait_for("a listing", async || {
            assert_eq!(process.try_wait()?, None);
            let response = client.get(format!("{url}/v1/streams")).send().await;
            Ok(response.and_then(|it| it.error_for_status()).ok())
        });
        listed.await.unwrap();
        Node { process, client, url, token: "unused".to_owned() }
    }

    /// Compares every record, from the start and from the offsets that were saved before the first backup.
    async fn check(&self, node: &Node) {
        let expected = std::fs::read(self.archive.path().join("expected.json")).unwrap();
        let expected: BTreeMap<String, Value> = serde_json::from_slice(&expected).unwrap();
        let written = ["before the backup", "after the restore"];
        let written = &written[..if ["joined", "compacted"].contains(&self.state) { 2 } else { 1 }];
        let mut reads = Vec::new();
        for (stream, offset) in expected["offsets"].as_object().unwrap() {
            reads.push((json!({"stream": stream}), json!(written)));
            reads.push((json!({"stream": stream, "from": offset}), json!(written[1..])));
        }
        for (kind, outcome) in [("forks", json!(written[..1])), ("left_out", json!("not_found"))] {
            let forks = expected[kind].as_array().unwrap().iter();
            reads.extend(forks.map(|fork| (json!({"stream": fork}), outcome.clone())));
        }
        if self.state != "original" {
            reads.push((json!({"stream": "logged"}), json!(["only in the WAL"])));
        }
        for reads in reads.chunks(64) {
            let items = reads.iter().map(|(read, _)| json!({"read": read})).collect();
            let answers: Vec<Value> = node.post("/v1/batch", &items).await.json().await.unwrap();
            assert_eq!(answers.len(), reads.len());
            for ((read, outcome), answer) in reads.iter().zip(answers) {
                let found = answer.pointer("/read/records").or(answer.pointer("/error/code"));
                assert_eq!(found, Some(outcome), "{read}: {answer}");
            }
        }
    }
}
