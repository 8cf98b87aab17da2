//! A node that was started with no set-up, in a directory and on an address of its own.

use std::net::Ipv4Addr;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use freshet_harness::programs;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

use crate::stream::{Stream, Version};

/// Ends a wait that is hopeless. It measures nothing.
pub const PATIENCE: Duration = Duration::from_secs(60);

pub struct Solo {
    child: Child,
    pub dir: TempDir,
    /// One of the 16 million loopback addresses, so that the usual ports are free on it.
    host: Ipv4Addr,
}

impl Solo {
    pub async fn start() -> Self {
        Self::start_with(&[]).await
    }

    pub async fn start_with(flags: &[&str]) -> Self {
        let solo = Self::spawn(flags);
        solo.wait_for("/ready").await;
        solo
    }

    pub fn spawn(flags: &[&str]) -> Self {
        Self::spawn_with(flags, &[])
    }

    pub fn spawn_with(flags: &[&str], env: &[(&str, &str)]) -> Self {
        Self::spawn_logging_to(Stdio::inherit(), flags, env)
    }

    pub fn spawn_logging_to(log: Stdio, flags: &[&str], env: &[(&str, &str)]) -> Self {
        let host = rand::random_range(0x7f01_0000..0x7fff_0000u32).into();
        let dir = TempDir::new().unwrap();
        Self {
            child: command(&dir, host, flags)
                .envs(env.iter().copied())
                .stderr(log)
                .spawn()
                .unwrap(),
            dir,
            host,
        }
    }

    /// kill -9, and a new process in the same directory and on the same ports.
    pub async fn crash_and_restart(&mut self) {
        self.crash().await;
        self.restart().await;
    }

    pub async fn crash(&mut self) {
        self.child.kill().await.unwrap();
    }

    pub async fn restart(&mut self) {
        self.respawn(&[]);
        self.wait_for("/ready").await;
    }

    /// Runs another command in the same directory, to its end.
    pub async fn run(&mut self, flags: &[&str]) -> ExitStatus {
        self.respawn(flags);
        self.exit().await
    }

    pub fn respawn(&mut self, flags: &[&str]) {
        self.child = command(&self.dir, self.host, flags).spawn().unwrap();
    }

    /// What `freshet cluster ORDER` prints, having succeeded.
    pub async fn order(&self, order: &str) -> String {
        let mut command = Command::new(programs::freshet().unwrap());
        command.args(["cluster", order]).env_clear();
        command.env("FRESHET_ADMIN", format!("http://{}:4438", self.host));
        let output = command.output().await.unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    pub async fn terminate(&mut self) -> ExitStatus {
        let pid = Pid::from_raw(self.child.id().unwrap() as i32).unwrap();
        kill_process(pid, Signal::TERM).unwrap();
        self.exit().await
    }

    pub async fn exit(&mut self) -> ExitStatus {
        timeout(PATIENCE, self.child.wait()).await.unwrap().unwrap()
    }

    /// Whether the node gets ready. Otherwise it has failed.
    pub async fn starts(&mut self) -> bool {
        let outcome = async {
            loop {
                if let Some(status) = self.child.try_wait().unwrap() {
                    assert_eq!(status.code(), Some(1));
                    return false;
                } else if self.admin("/ready").await.is_ok_and(|it| it.status().is_success()) {
                    return true;
                }
                sleep(Duration::from_millis(20)).await;
            }
        };
        timeout(PATIENCE, outcome).await.unwrap()
    }

    pub fn address(&self) -> String {
        format!("{}:4437", self.host)
    }

    pub fn peer_address(&self) -> String {
        format!("{}:4439", self.host)
    }

    pub fn stream(&self, name: &str, version: Version) -> Stream {
        Stream::new(&format!("http://{}", self.address()), name, version)
    }

    pub fn admin_url(&self) -> String {
        format!("http://{}:4438", self.host)
    }

    pub async fn admin(&self, path: &str) -> reqwest::Result<reqwest::Response> {
        let client = reqwest::Client::builder().no_proxy().build()?;
        client.get(self.admin_url() + path).send().await
    }

    pub async fn wait_for(&self, path: &str) {
        let success = async {
            while !self.admin(path).await.is_ok_and(|it| it.status().is_success()) {
                sleep(Duration::from_millis(20)).await;
            }
        };
        timeout(PATIENCE, success).await.unwrap_or_else(|_| panic!("{path} never succeeded"));
    }
}

fn command(dir: &TempDir, host: Ipv4Addr, flags: &[&str]) -> Command {
    let mut command = Command::new(programs::freshet().unwrap());
    command
        .args(flags)
        .env_clear()
        .env("FRESHET_LISTEN", format!("{host}:4437"))
        .env("FRESHET_ADMIN_LISTEN", format!("{host}:4438"))
        .env("FRESHET_PEER_LISTEN", format!("{host}:4439"))
        .env("FRESHET_THREADS", "2")
        .current_dir(dir)
        .kill_on_drop(true);
    command
}
