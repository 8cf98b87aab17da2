//! The store of a cluster, in a process of its own so that its CPU time is apart.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;

use anyhow::Result;
use freshet_fake_s3::{self as fake_s3, Conditions, StoreControl};
use object_store::{ObjectStoreExt, RetryConfig};
use serde_json::json;
use tempfile::{TempDir, TempPath};

use crate::port::Port;
use crate::process::{Launch, Process};
use crate::{azurite, programs};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum StoreChoice {
    /// `freshet-lab store`.
    Lab(Conditions),
    /// An S3 server that we did not write.
    SeaweedFs,
    /// `freshet-lab store`, spoken to as Google Cloud Storage, with its one write a second to a key.
    LabAsGcs(Conditions),
    /// Microsoft's emulator of Azure Blob Storage.
    Azurite,
}

impl StoreChoice {
    /// The value of `--store`.
    pub(crate) fn url(self) -> String {
        let scheme = match self {
            Self::Lab(_) | Self::SeaweedFs => "s3",
            Self::LabAsGcs(_) => "gs",
            Self::Azurite => "az",
        };
        format!("{scheme}://{}", fake_s3::BUCKET)
    }

    /// The environment of a `freshet` process that reaches the store at `address`.
    pub(crate) fn client_env(self, address: SocketAddr) -> Vec<(&'static str, String)> {
        match self {
            Self::Lab(_) | Self::SeaweedFs => fake_s3::client_env(address).into(),
            Self::LabAsGcs(_) => vec![
                ("GOOGLE_BASE_URL", format!("http://{address}")),
                ("GOOGLE_BEARER_TOKEN", fake_s3::SECRET_KEY.into()),
                ("GOOGLE_DISABLE_BULK_DELETE", "true".into()),
            ],
            Self::Azurite => azurite::client_env(address),
        }
    }
}

impl Default for StoreChoice {
    fn default() -> Self {
        Self::Lab(Conditions::default())
    }
}

pub struct StoreServer {
    pub process: Process,
    pub control: Option<StoreControl>,
    port: Port,
    _inner_ports: Vec<Port>,
    _sockets: Vec<TempPath>,
    _dir: TempDir,
}

impl StoreServer {
    pub async fn start(choice: StoreChoice, on_disk: bool, log: &Path) -> Result<Self> {
        let dir = TempDir::with_prefix("freshet-store-")?;
        match choice {
            StoreChoice::Lab(conditions) => Self::start_lab(conditions, on_disk, dir, log).await,
            StoreChoice::SeaweedFs => Self::start_seaweedfs(dir, log).await,
            StoreChoice::LabAsGcs(mut conditions) => {
                conditions.limits.key_writes_per_s = Some(1);
                Self::start_lab(conditions, on_disk, dir, log).await
            }
            StoreChoice::Azurite => Self::start_azurite(dir, log).await,
        }
    }

    pub fn address(&self) -> SocketAddr {
        self.port.address()
    }

    async fn start_lab(
        conditions: Conditions,
        on_disk: bool,
        dir: TempDir,
        log: &Path,
    ) -> Result<Self> {
        let port = Port::claim()?;
        let mut process = Launch::new(&programs::freshet_lab()?)
            .args(["store", "--listen", &port.address().to_string()])
            .args(on_disk.then_some("--dir=."))
            .spawn(dir.path(), log)?;
        let control = StoreControl::new(&port.url())?;
        process.wait_ready(|| control.set_conditions(conditions)).await?;
        Ok(Self {
            process,
            control: Some(control),
            port,
            _inner_ports: Vec::new(),
            _sockets: Vec::new(),
            _dir: dir,
        })
    }

    async fn start_azurite(dir: TempDir, log: &Path) -> Result<Self> {
        let port = Port::claim()?;
        Ok(Self {
            process: azurite::start(port.address(), dir.path(), log).await?,
            control: None,
            port,
            _inner_ports: Vec::new(),
            _sockets: Vec::new(),
            _dir: dir,
        })
    }

    async fn start_seaweedfs(dir: TempDir, log: &Path) -> Result<Self> {
        let identities = json!({"identities": [{
            "name": "freshet",
            "credentials": [{"accessKey": fake_s3::ACCESS_KEY, "secretKey": fake_s3::SECRET_KEY}],
            "actions": ["Admin", "Read", "Write", "List"],
        }]});
        fs::write(dir.path().join("s3.json"), identities.to_string())?;

        let port = Port::claim()?;
        let mut launch = Launch::new(&programs::weed()?)
            .without_env("AWS_")
            .args(["-logtostderr", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1"])
            .args(["-master.telemetry=false", "-master.volumeSizeLimitMB=1024"])
            .args(["-volume.max=100", "-volume.minFreeSpace=100MiB"])
            .args(["-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-s3.port.lance=0"])
            .args(["-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"])
            .args([format!("-s3.port={}", port.number())]);
        let (mut inner_ports, mut sockets) = (Vec::new(), Vec::new());
        for part in ["master", "volume", "filer"] {
            let http = Port::claim()?;
            launch = launch.args([format!("-{part}.port={}", http.number())]);
            inner_ports.push(http);
        }
        for part in ["master", "volume", "filer", "s3"] {
            let grpc = Port::claim()?;
            launch = launch.args([format!("-{part}.port.grpc={}", grpc.number())]);
            // No flag moves this socket, and a killed server leaves it behind.
            let socket = format!("/tmp/seaweedfs-{part}-grpc-{}.sock", grpc.number());
            sockets.push(TempPath::try_from_path(socket)?);
            inner_ports.push(grpc);
        }
        let mut process = launch.spawn(dir.path(), log)?;

        // The first upload also creates the bucket and its volumes.
        let no_retries = RetryConfig { max_retries: 0, ..RetryConfig::default() };
        let client = fake_s3::client_builder(&port.url()).with_retry(no_retries).build()?;
        let key = "ready".into();
        let probe = || async {
            client.put(&key, vec![0; 1 << 16].into()).await?;
            Ok(client.delete(&key).await?)
        };
        process.wait_ready(probe).await?;
        Ok(Self {
            process,
            control: None,
            port,
            _inner_ports: inner_ports,
            _sockets: sockets,
            _dir: dir,
        })
    }
}
