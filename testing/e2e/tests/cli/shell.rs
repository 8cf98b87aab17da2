//! A cluster, and a way to run `freshet` with the variables that point at it.

use std::process::{Output, Stdio};
use std::time::Duration;

use freshet_harness::{Cluster, ClusterOptions, NodeState, programs};
use serde_json::Value;
use tokio::io::AsyncWriteExt;
use tokio::process::{Child, Command};
use tokio::time::timeout;

/// Ends a wait that is hopeless. It measures nothing.
pub const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Shell {
    pub variables: Vec<(&'static str, String)>,
}

pub async fn start(nodes: usize) -> (Cluster, Shell) {
    let options =
        ClusterOptions { nodes, node_flags: vec!["--threads=2".into()], ..<_>::default() };
    let mut cluster = Cluster::start(options).await.unwrap();
    cluster.wait_balanced().await.unwrap();
    let shell = Shell::at(&cluster.state().nodes);
    (cluster, shell)
}

impl Shell {
    pub fn at(nodes: &[NodeState]) -> Self {
        let all = |url: fn(&NodeState) -> &str| Vec::from_iter(nodes.iter().map(url)).join(",");
        let (servers, admins) = (all(|node| &node.url), all(|node| &node.admin_url));
        Self { variables: vec![("FRESHET_SERVER", servers), ("FRESHET_ADMIN", admins)] }
    }

    pub fn spawn(&self, line: &str) -> Child {
        self.spawn_into(line, Stdio::piped())
    }

    pub fn spawn_into(&self, line: &str, stdout: impl Into<Stdio>) -> Child {
        self.start(Command::new(programs::freshet().unwrap()), line, stdout)
    }

    /// A command would otherwise ignore SIGINT or SIGHUP if the tests do, as in a background job or under `nohup`.
    pub fn spawn_heeding_signals(&self, line: &str) -> Child {
        let mut env = Command::new("/usr/bin/env");
        env.arg("--default-signal=INT,HUP").arg(programs::freshet().unwrap());
        self.start(env, line, Stdio::piped())
    }

    pub fn spawn_ignoring_sigint(&self, line: &str) -> Child {
        let mut shell = Command::new("/bin/sh");
        shell.args(["-c", r#"trap '' INT; exec "$0" "$@""#]).arg(programs::freshet().unwrap());
        self.start(shell, line, Stdio::piped())
    }

    fn start(&self, mut command: Command, line: &str, stdout: impl Into<Stdio>) -> Child {
        command
            .args(line.split(' '))
            .env_clear()
            .envs(self.variables.clone())
            .stdin(Stdio::piped())
            .stdout(stdout)
            .stderr(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .unwrap()
    }

    pub async fn feed(&self, line: &str, input: impl AsRef<[u8]>) -> Output {
        let mut child = self.spawn(line);
        let mut stdin = child.stdin.take().unwrap();
        // A command that fails need not read its input.
        let write = async move { _ = stdin.write_all(input.as_ref()).await };
        tokio::join!(write, finish(child)).1
    }

    pub async fn text(&self, line: &str) -> String {
        String::from_utf8(succeeded(self.feed(line, "").await)).unwrap()
    }

    pub async fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.text(&format!("{line} --json")).await).unwrap()
    }

    pub async fn refuses(&self, line: &str, code: i32, advice: &str) {
        failed(self.feed(line, "1\n").await, code, advice);
    }
}

pub async fn finish(child: Child) -> Output {
    timeout(PATIENCE, child.wait_with_output()).await.expect("the command ends").unwrap()
}

/// The output of a command that had nothing to complain of, and drew no bar.
#[track_caller]
pub fn succeeded(output: Output) -> Vec<u8> {
    assert_eq!((output.status.code(), &*String::from_utf8_lossy(&output.stderr)), (Some(0), ""));
    output.stdout
}

#[track_caller]
pub fn failed(output: Output, code: i32, advice: &str) {
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(said.contains(advice), "{advice:?} is not in {said:?}");
    assert_eq!(output.status.code(), Some(code), "{said}");
}
