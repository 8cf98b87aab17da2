//! An archive of `testing/releases`, unpacked, and this build's commands and node on top of it.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use freshet_fake_s3::{self as fake_s3, Conditions, Latency};
use freshet_harness::wait::wait_for;
use freshet_harness::{Port, Postgres, programs};
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::process::Command;

use crate::expected::Expected;
use crate::node::{Node, http_client};

pub struct Frozen {
    pub expected: Expected,
    /// The `freshet` that runs.
    pub program: PathBuf,
    folder: TempDir,
    env: BTreeMap<&'static str, String>,
    _ports: [Port; 3],
}

impl Frozen {
    pub async fn on_sqlite(release: &str) -> Self {
        Self::unpack(&format!("{release}-sqlite.tar.gz"), "-xzmf").await
    }

    /// Serves the main bucket and the log buckets, whose objects keep their times. There is no database yet.
    pub async fn on_s3(release: &str) -> Self {
        let mut frozen = Self::unpack(&format!("{release}-postgres.tar.gz"), "-xzf").await;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let conditions =
            Conditions { latency: Latency::Zero, put_failure_rate: 0.0, ..Conditions::default() };
        tokio::spawn(fake_s3::serve(listener, conditions));
        let (buckets, client) = (frozen.path("buckets"), http_client());
        for file in files_below(&buckets) {
            let url =
                format!("http://{address}/{}", file.strip_prefix(&buckets).unwrap().display());
            let written_at = fs::metadata(&file).unwrap().modified().unwrap();
            let object = fs::read(file).unwrap();
            let request = client.put(url).header("content-length", object.len());
            let request = request
                .header(fake_s3::WRITTEN_AT, humantime::format_rfc3339(written_at).to_string());
            let response = request.body(object).send().await;
            response.unwrap().error_for_status().unwrap();
        }
        frozen.env.extend(fake_s3::client_env(address));
        frozen.env.extend([
            ("FRESHET_SQL", "sqlite:meta.db".into()),
            ("FRESHET_STORE", "s3://main".into()),
            ("FRESHET_LOG_STORE", "s3://log-a,s3://log-b,s3://log-c".into()),
        ]);
        frozen
    }

    pub async fn restore_dump(&mut self) -> Postgres {
        let postgres = Postgres::start(&self.path("postgres.log"), false).await.unwrap();
        let mut psql = Command::new(programs::postgres_dir().unwrap().join("psql"));
        psql.args(["--no-psqlrc", "--set=ON_ERROR_STOP=1", "--file=dump.sql", &postgres.url()]);
        succeed(psql.current_dir(&self.folder)).await;
        self.env.insert("FRESHET_SQL", postgres.url());
        postgres
    }

    async fn unpack(archive: &str, flags: &str) -> Self {
        let folder = TempDir::new().unwrap();
        let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join("../releases").join(archive);
        succeed(Command::new("tar").arg(flags).arg(archive).current_dir(&folder)).await;
        let expected = fs::read(folder.path().join("expected.json")).unwrap();
        let expected = Expected(serde_json::from_slice(&expected).unwrap());
        let ports = std::array::from_fn(|_| Port::claim().unwrap());
        let [clients, admin, peers] = &ports;
        let env = BTreeMap::from([
            ("FRESHET_LISTEN", clients.address().to_string()),
            ("FRESHET_ADMIN_LISTEN", admin.address().to_string()),
            ("FRESHET_PEER_LISTEN", peers.address().to_string()),
            ("FRESHET_SERVER", clients.url()),
            ("FRESHET_ADMIN", admin.url()),
            ("FRESHET_TOKEN", expected.token().to_owned()),
        ]);
        Self { expected, program: programs::freshet().unwrap(), folder, env, _ports: ports }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// Runs a command of `freshet`, which must succeed.
    /// Gives what the command has printed.
    pub async fn run(&self, line: &str) -> String {
        succeed(&mut self.command(line)).await
    }

    pub async fn refuses(&self, line: &str, words: &str) {
        let output = self.command(line).output().await.unwrap();
        let says_so = String::from_utf8_lossy(&output.stderr).contains(words);
        assert!(!output.status.success() && says_so, "{line}: {output:?}");
    }

    pub async fn start(&self) -> Node {
        let line = "serve --auth-keys=auth-keys.json --tenants --threads=2 --checkpoint-every=1s";
        let mut process = self.command(line).spawn().unwrap();
        let (client, admin) = (http_client(), &self.env["FRESHET_ADMIN"]);
        let (url, token) = (self.env["FRESHET_SERVER"].clone(), self.expected.token().to_owned());
        // A listing needs every shard.
        for probe in [format!("{admin}/ready"), format!("{url}/v1/streams")] {
            let answered = wait_for(&probe, async || {
                assert_eq!(process.try_wait()?, None);
                let response = client.get(&probe).bearer_auth(&token).send().await;
                Ok(response.and_then(|it| it.error_for_status()).ok())
            });
            answered.await.unwrap();
        }
        Node { process, client, url, token }
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(&self.program);
        command.args(line.split(' ')).env_clear().envs(&self.env);
        command.current_dir(&self.folder).kill_on_drop(true);
        command
    }
}

async fn succeed(command: &mut Command) -> String {
    let output = command.output().await.unwrap();
    let arguments = Vec::from_iter(command.as_std().get_args());
    assert!(output.status.success(), "{arguments:?}: {output:?}");
    String::from_utf8_lossy(&output.stdout).into()
}

fn files_below(path: &Path) -> Vec<PathBuf> {
    if path.is_file() {
        return vec![path.to_owned()];
    }
    fs::read_dir(path).unwrap().flat_map(|entry| files_below(&entry.unwrap().path())).collect()
}
