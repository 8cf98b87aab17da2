//! A private PostgreSQL that can be killed, backed up, rolled back, wiped and failed over.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;
use nix::unistd::{Uid, User};
use tempfile::TempDir;
use tokio::net::TcpStream;

use crate::port::Port;
use crate::process::{Launch, Process};
use crate::programs;
use crate::wait::{Patience, wait_for};

const DATA_DIR: &str = "data";

pub struct Postgres {
    bouncer: Option<(Process, Port)>,
    server: Option<Process>,
    pid: u32,
    port: Port,
    programs: PathBuf,
    /// PostgreSQL and PgBouncer refuse to run as root.
    user: Option<User>,
    log: PathBuf,
    backups: usize,
    dir: TempDir,
}

/// A copy of the whole database, which lasts as long as the [`Postgres`] that made it.
#[derive(Clone, Debug)]
pub struct Backup(String);

/// The URL of the lab's database behind `address`.
pub(super) fn url(address: SocketAddr) -> String {
    format!("postgres://freshet@{address}/postgres")
}

impl Postgres {
    /// Starts an empty database, behind PgBouncer in transaction mode if asked.
    pub async fn start(log: &Path, pgbouncer: bool) -> Result<Self> {
        let mut postgres = Self::without_data(log)?;
        postgres.wipe().await?;
        postgres.behind_bouncer_if(pgbouncer).await
    }

    /// Starts a standby, and returns once this server's commits wait for it.
    pub async fn start_standby(&self, pgbouncer: bool) -> Result<Self> {
        let mut standby = Self::without_data(&self.log)?;
        let direct = url(self.port.address());
        let args = ["--dbname", &direct, "--pgdata", DATA_DIR, "--checkpoint=fast", "--no-sync"];
        standby.run("pg_basebackup", &[&args[..], &["--write-recovery-conf"]].concat()).await?;
        standby.restart().await?;
        self.query("alter system set synchronous_standby_names = '*'").await?;
        self.query("select pg_reload_conf()").await?;
        self.wait_until("exists (select from pg_stat_replication where sync_state = 'sync')")
            .await?;
        standby.behind_bouncer_if(pgbouncer).await
    }

    /// Makes a standby the primary.
    pub async fn promote(&self) -> Result<()> {
        ensure!(self.query("select pg_promote()").await? == "t", "the promotion did not finish");
        Ok(())
    }

    /// Makes the server ask this role for its password. All other roles are trusted.
    pub async fn require_password_of(&self, role: &str) -> Result<()> {
        let path = self.dir.path().join(DATA_DIR).join("pg_hba.conf");
        let rules = fs::read_to_string(&path)?;
        fs::write(path, format!("host all {role} all scram-sha-256\n{rules}"))?;
        self.query("select pg_reload_conf()").await.map(drop)
    }

    /// Waits for a condition in SQL to hold.
    pub async fn wait_until(&self, condition: &str) -> Result<()> {
        let query = format!("select {condition}");
        wait_for(condition, async || Ok((self.query(&query).await? == "t").then_some(()))).await
    }

    fn without_data(log: &Path) -> Result<Self> {
        let dir = TempDir::with_prefix("freshet-sql-")?;
        let mut user = None;
        if Uid::effective().is_root() {
            let nobody = User::from_name("nobody")?.context("there is no user `nobody`")?;
            std::os::unix::fs::chown(&dir, Some(nobody.uid.as_raw()), Some(nobody.gid.as_raw()))?;
            user = Some(nobody);
        }
        Ok(Self {
            bouncer: None,
            server: None,
            pid: 0,
            port: Port::claim()?,
            programs: programs::postgres_dir()?,
            user,
            log: log.to_owned(),
            backups: 0,
            dir,
        })
    }

    async fn behind_bouncer_if(mut self, pgbouncer: bool) -> Result<Self> {
        if pgbouncer {
            self.bouncer = Some(self.start_bouncer().await?);
        }
        Ok(self)
    }

    /// Where clients connect: PgBouncer if there is one.
    pub fn address(&self) -> SocketAddr {
        self.bouncer.as_ref().map_or(&self.port, |(_, port)| port).address()
    }

    pub fn url(&self) -> String {
        url(self.address())
    }

    /// The server's latest process ID.
    pub fn pid(&self) -> u32 {
        self.pid
    }

    /// kill -9 of the server. Its sessions notice, and end by themselves.
    pub async fn kill(&mut self) -> Result<()> {
        self.server.take().context("PostgreSQL is already down")?.kill().await
    }

    /// Starts the server on its data and port, and waits for crash recovery.
    pub async fn restart(&mut self) -> Result<()> {
        self.server = None;
        // A new server refuses to start for as long as a session of a killed one is left.
        let patience = Patience::new();
        while sessions_remain_in(&self.dir.path().join(DATA_DIR)) {
            patience.pause(anyhow::anyhow!("sessions of the old PostgreSQL go on")).await?;
        }
        let port = format!("port={}", self.port.number());
        let settings = [
            &port,
            "listen_addresses=127.0.0.1",
            "unix_socket_directories=",
            "max_connections=1000",
            // Inside the data directory, where a kill leaves nothing behind.
            "dynamic_shared_memory_type=mmap",
        ];
        // SIGQUIT is the quickest end that still frees the server's shared memory.
        let mut server = self
            .launch("postgres", Signal::SIGQUIT)
            .args(["-D", DATA_DIR])
            .args(settings.into_iter().flat_map(|setting| ["-c", setting]))
            .spawn(self.dir.path(), &self.log)?;
        let direct = url(self.port.address());
        let probe = ["--quiet", "--dbname", &direct];
        server.wait_ready(|| self.run("pg_isready", &probe)).await?;
        self.pid = server.pid();
        self.server = Some(server);
        Ok(())
    }

    /// Copies the database while it goes on serving.
    pub async fn backup(&mut self) -> Result<Backup> {
        self.backups += 1;
        let name = format!("backup-{}", self.backups);
        let direct = url(self.port.address());
        let args = ["--dbname", &direct, "--pgdata", &name, "--checkpoint=fast", "--no-sync"];
        self.run("pg_basebackup", &args).await?;
        Ok(Backup(name))
    }

    /// The statements that restore the database, as `pg_dump` writes them.
    pub async fn dump(&self) -> Result<String> {
        let direct = url(self.port.address());
        self.run("pg_dump", &["--dbname", &direct, "--inserts", "--file", "dump.sql"]).await?;
        let dump = fs::read_to_string(self.dir.path().join("dump.sql"))?;
        // The other lines are commands of `psql`, which it takes only from a file.
        Ok(Vec::from_iter(dump.lines().filter(|line| !line.starts_with('\\'))).join("\n"))
    }

    /// Restarts the server on `backup`, forgetting everything since.
    pub async fn restore(&mut self, backup: &Backup) -> Result<()> {
        self.remove_data()?;
        let copy = Launch::new(Path::new("cp")).args(["-a", &backup.0, DATA_DIR]);
        copy.spawn(self.dir.path(), &self.log)?.wait_success().await?;
        self.restart().await
    }

    /// Restarts the server on an empty database.
    pub async fn wipe(&mut self) -> Result<()> {
        self.remove_data()?;
        let args = ["-D", DATA_DIR, "-U", "freshet", "-A", "trust", "-E", "UTF8", "--no-locale"];
        self.run("initdb", &[&args[..], &["--no-sync", "--no-instructions"]].concat()).await?;
        self.restart().await
    }

    /// Runs `statements` as a client would, and returns the rows, one on each line.
    pub async fn query(&self, statements: &str) -> Result<String> {
        self.psql(&self.url(), statements).await
    }

    pub(super) async fn bouncer_totals(&self) -> Result<(u32, u64)> {
        let (bouncer, port) = self.bouncer.as_ref().context("there is no PgBouncer")?;
        let console = format!("postgres://freshet@{}/pgbouncer", port.address());
        let totals = self.psql(&console, "SHOW TOTALS").await?;
        let count = totals.lines().find_map(|line| line.strip_prefix("total_query_count|"));
        Ok((bouncer.pid(), count.context("PgBouncer counts no queries")?.parse()?))
    }

    async fn psql(&self, url: &str, statements: &str) -> Result<String> {
        let output = tokio::process::Command::new(self.programs.join("psql"))
            .args(["--no-psqlrc", "--quiet", "--tuples-only", "--no-align"])
            .args(["--dbname", url, "--command", statements])
            .kill_on_drop(true)
            .output()
            .await?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?.trim_end().to_owned())
    }

    async fn start_bouncer(&self) -> Result<(Process, Port)> {
        let port = Port::claim()?;
        let settings = format!(
            "[databases]\n\
             postgres = host=127.0.0.1 port={} user=freshet\n\
             [pgbouncer]\n\
             listen_addr = 127.0.0.1\n\
             listen_port = {}\n\
             unix_socket_dir =\n\
             auth_type = any\n\
             pool_mode = transaction\n\
             max_client_conn = 10000\n\
             server_login_retry = 1\n\
             ignore_startup_parameters = extra_float_digits\n\
             log_connections = 0\n\
             log_disconnections = 0\n",
            self.port.number(),
            port.number(),
        );
        fs::write(self.dir.path().join("pgbouncer.ini"), settings)?;
        let mut bouncer =
            Launch::with(&programs::pgbouncer()?, self.user.as_ref(), Signal::SIGKILL)
                .args(["pgbouncer.ini"])
                .spawn(self.dir.path(), &self.log)?;
        let address = port.address();
        bouncer
            .wait_ready(|| async move { Ok(TcpStream::connect(address).await.map(drop)?) })
            .await?;
        Ok((bouncer, port))
    }

    fn remove_data(&mut self) -> Result<()> {
        self.server = None;
        let data = self.dir.path().join(DATA_DIR);
        if data.exists() {
            fs::remove_dir_all(data)?;
        }
        Ok(())
    }

    fn launch(&self, program: &str, end_signal: Signal) -> Launch {
        Launch::with(&self.programs.join(program), self.user.as_ref(), end_signal).without_env("PG")
    }

    async fn run(&self, program: &str, args: &[&str]) -> Result<()> {
        let launch = self.launch(program, Signal::SIGKILL).args(args);
        launch.spawn(self.dir.path(), &self.log)?.wait_success().await
    }
}

/// Every process of a PostgreSQL server works in its data directory.
fn sessions_remain_in(data: &Path) -> bool {
    let mut processes = fs::read_dir("/proc").into_iter().flatten().flatten();
    processes.any(|process| fs::read_link(process.path().join("cwd")).is_ok_and(|cwd| cwd == data))
}
