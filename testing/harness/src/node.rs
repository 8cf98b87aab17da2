//! One place in a cluster: fixed ports, and the `freshet serve` process that now fills it, if any.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitStatus;

use anyhow::{Context, Result};
use nix::sys::signal::Signal;
use tempfile::TempDir;

use crate::admin::Admin;
use crate::network::{Network, Proxies};
use crate::port::Port;
use crate::process::{Launch, Process};
use crate::proxy::Proxy;
use crate::state::NodeState;
use crate::store_server::StoreChoice;
use crate::{Cores, sql};

pub struct Node {
    life: Option<Life>,
    pid: u32,
    client_port: Port,
    admin_port: Port,
    peer_port: Port,
    /// Only in a cluster whose links can be cut.
    proxies: Option<Proxies>,
    sql: SocketAddr,
    store: SocketAddr,
    zone: usize,
    log: PathBuf,
}

/// How every node of a cluster is started.
pub struct Recipe {
    pub server: PathBuf,
    pub store: StoreChoice,
    pub flags: Vec<String>,
    pub env: Vec<(&'static str, String)>,
    pub nice: bool,
}

/// What begins and ends with one process.
struct Life {
    process: Process,
    paused: bool,
    /// Ends with the process, so that peers find a dead node's port closed.
    peer_proxy: Option<Proxy>,
    _dir: TempDir,
}

impl Node {
    pub fn new(
        sql: SocketAddr,
        store: SocketAddr,
        network: Option<&Network>,
        zone: usize,
        log: PathBuf,
    ) -> Result<Self> {
        let (client_port, admin_port, peer_port) = (Port::claim()?, Port::claim()?, Port::claim()?);
        let attach = |it: &Network| it.attach(admin_port.url(), peer_port.address(), sql, store);
        let proxies = network.map(attach).transpose()?;
        let (sql, store) = proxies.as_ref().map_or((sql, store), |it| (it.sql(), it.store()));
        Ok(Self {
            life: None,
            pid: 0,
            client_port,
            admin_port,
            peer_port,
            proxies,
            sql,
            store,
            zone,
            log,
        })
    }

    pub fn state(&self) -> NodeState {
        NodeState { url: self.client_port.url(), admin_url: self.admin_port.url(), pid: self.pid }
    }

    pub fn address(&self) -> SocketAddr {
        self.client_port.address()
    }

    pub fn zone(&self) -> usize {
        self.zone
    }

    /// Started, and not ended by the lab.
    pub fn is_up(&self) -> bool {
        self.life.is_some()
    }

    /// Started, and neither ended nor paused by the lab.
    pub fn is_awake(&self) -> bool {
        self.life.as_ref().is_some_and(|life| !life.paused)
    }

    /// Starts a process in a new, empty directory.
    pub fn spawn(&mut self, recipe: &Recipe, cores: Option<Cores>) -> Result<()> {
        let dir = TempDir::with_prefix("freshet-node-")?;
        let peer_proxy = self.proxies.as_ref().map(Proxies::open_to_peers).transpose()?;
        let launch = if recipe.nice { Launch::nice } else { Launch::new };
        let has_sql = recipe.flags.iter().any(|flag| flag.starts_with("--sql"));
        let own_sql = (!has_sql).then(|| ["--sql".to_owned(), sql::url(self.sql)]);
        let process = launch(&recipe.server)
            .on(cores)
            .args(["serve"])
            .args(own_sql.into_iter().flatten())
            .args(["--store", &recipe.store.url()])
            .args(["--listen", &self.client_port.address().to_string()])
            .args(["--admin-listen", &self.admin_port.address().to_string()])
            .args(["--peer-listen", &self.peer_port.address().to_string()])
            .args(peer_proxy.iter().flat_map(|it| ["--advertise".into(), it.address().to_string()]))
            .args(&recipe.flags)
            .without_env("AWS_")
            .without_env("AZURE_")
            .without_env("GOOGLE_")
            .envs(recipe.store.client_env(self.store))
            // Not a flag, so that a `--zone` in the recipe overrides it, and older servers still start.
            .envs([("FRESHET_ZONE", format!("zone-{}", self.zone))])
            .envs([("FRESHET_CREATE", "true".to_owned())])
            .envs(recipe.env.clone())
            .spawn(dir.path(), &self.log)?;
        self.pid = process.pid();
        self.life = Some(Life { process, paused: false, peer_proxy, _dir: dir });
        Ok(())
    }

    pub async fn wait_ready(&mut self, admin: &Admin) -> Result<()> {
        let url = self.admin_port.url();
        self.life()?.process.wait_ready(|| admin.ready(&url)).await
    }

    /// Fails if the process has ended although the lab did not end it.
    pub fn ensure_no_crash(&mut self) -> Result<()> {
        self.life.as_mut().map_or(Ok(()), |life| life.process.ensure_running())
    }

    /// Takes the node for down if its process has ended, and then says how it did.
    pub fn reap(&mut self) -> Option<ExitStatus> {
        let status = self.life.as_mut()?.process.exit_status().ok()??;
        self.life = None;
        Some(status)
    }

    pub fn set_paused(&mut self, paused: bool) -> Result<()> {
        let life = self.life()?;
        life.paused = paused;
        if paused { life.process.pause() } else { life.process.signal(Signal::SIGCONT) }
    }

    pub fn signal(&mut self, signal: Signal) -> Result<()> {
        self.life()?.process.signal(signal)
    }

    /// Sends `signal`, if any, and waits for the process to end.
    pub async fn end(&mut self, signal: Option<Signal>) -> Result<ExitStatus> {
        let life = self.life()?;
        if let Some(signal) = signal {
            life.process.signal(signal)?;
        }
        let status = life.process.wait_exit().await?;
        if let Some(proxy) = self.life.take().and_then(|life| life.peer_proxy) {
            proxy.close().await;
        }
        Ok(status)
    }

    fn life(&mut self) -> Result<&mut Life> {
        self.life.as_mut().context("the node is down")
    }
}
