//! One node that runs in a vault, and requests to it.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::process::ExitStatus;
use std::time::Duration;

use reqwest::{Client, ClientBuilder, RequestBuilder};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

use crate::vault::Vault;

pub const AUTH: &str = "--auth-keys auth-keys.json";
pub const TLS: &str =
    "--tls-cert cert.pem --tls-key key.pem --peer-ca ca.pem --peer-name localhost";
pub const CLIENTS: u16 = 4437;
pub const ADMIN: u16 = 4438;
pub const PEERS: u16 = 4439;
/// Ends a wait that is hopeless. It measures nothing.
pub const PATIENCE: Duration = Duration::from_secs(40);

pub struct Node {
    child: Child,
    pub vault: Vault,
    pub client: Client,
    /// One of the 16 million loopback addresses, so that the usual ports are free on it.
    pub host: Ipv4Addr,
    scheme: &'static str,
}

impl Node {
    pub async fn start(flags: &str) -> Self {
        Self::spawn(flags, "info").ready().await
    }

    pub fn spawn(flags: &str, logging: &str) -> Self {
        Self::spawn_with(flags, logging, &[])
    }

    pub fn spawn_with(flags: &str, logging: &str, variables: &[(&str, &str)]) -> Self {
        let host = rand::random_range(0x7f01_0000..0x7fff_0000u32).into();
        Self::spawn_in(Vault::for_host(host), host, flags, logging, variables)
    }

    /// Stops the node, which then writes a checkpoint, and starts another on its data.
    pub async fn restart(mut self, flags: &str) -> Self {
        self.terminate().await;
        Self::spawn_in(self.vault, self.host, flags, "info", &[]).ready().await
    }

    fn spawn_in(
        vault: Vault,
        host: Ipv4Addr,
        flags: &str,
        logging: &str,
        variables: &[(&str, &str)],
    ) -> Self {
        let child = Command::from(vault.command(&format!("serve --threads 2 {flags}")))
            .env("FRESHET_LISTEN", format!("{host}:{CLIENTS}"))
            .env("FRESHET_ADMIN_LISTEN", format!("{host}:{ADMIN}"))
            .env("FRESHET_PEER_LISTEN", format!("{host}:{PEERS}"))
            .env("FRESHET_LOG", logging)
            .envs(variables.iter().copied())
            .stderr(File::create(vault.path("log")).unwrap())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        let scheme = if flags.contains("--tls-cert") { "https" } else { "http" };
        let mut node = Self { child, client: vault.client().build().unwrap(), vault, host, scheme };
        node.client = node.new_client().build().unwrap();
        node
    }

    pub async fn ready(self) -> Self {
        eventually(async || {
            self.admin("GET /ready").send().await.is_ok_and(|it| it.status().is_success())
        })
        .await;
        self
    }

    pub async fn terminate(&mut self) {
        let pid = Pid::from_raw(self.child.id().unwrap().cast_signed()).unwrap();
        kill_process(pid, Signal::TERM).unwrap();
        assert!(self.exit().await.success());
    }

    pub async fn exit(&mut self) -> ExitStatus {
        timeout(PATIENCE, self.child.wait()).await.unwrap().unwrap()
    }

    /// It finds the node under the name `localhost`.
    pub fn new_client(&self) -> ClientBuilder {
        self.vault.client().resolve("localhost", self.address(0)).timeout(PATIENCE)
    }

    pub fn address(&self, port: u16) -> SocketAddr {
        (self.host, port).into()
    }

    pub fn url(&self, port: u16, path: &str) -> String {
        format!("{}://localhost:{port}{path}", self.scheme)
    }

    /// `line` is a method and a path, and perhaps a body in JSON, with spaces between them.
    pub fn ask(&self, line: &str) -> RequestBuilder {
        self.ask_at(CLIENTS, line)
    }

    pub fn admin(&self, line: &str) -> RequestBuilder {
        self.ask_at(ADMIN, line)
    }

    pub fn ask_at(&self, port: u16, line: &str) -> RequestBuilder {
        let mut parts = line.splitn(3, ' ');
        let (method, path) = (parts.next().unwrap().parse().unwrap(), parts.next().unwrap());
        let request = self.client.request(method, self.url(port, path));
        match parts.next() {
            Some(json) => request.header("content-type", "application/json").body(json.to_owned()),
            None => request,
        }
    }

    pub fn peak_memory_mib(&self) -> usize {
        self.status_kib("VmHWM:") >> 10
    }

    pub fn resident_kib(&self) -> usize {
        self.status_kib("VmRSS:")
    }

    /// A size from the kernel's status of the node's process.
    fn status_kib(&self, label: &str) -> usize {
        let status = fs::read_to_string(format!("/proc/{}/status", self.child.id().unwrap()));
        let status = status.unwrap();
        let kib = status.split_whitespace().skip_while(|&word| word != label).nth(1);
        kib.unwrap().parse().unwrap()
    }
}

pub async fn eventually(mut holds: impl AsyncFnMut() -> bool) {
    let waiting = async {
        while !holds().await {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(PATIENCE, waiting).await.expect("it never came about");
}

pub async fn status_of(request: RequestBuilder) -> u16 {
    request.send().await.unwrap().status().as_u16()
}
