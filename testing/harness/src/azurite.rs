//! Azurite, Microsoft's emulator of Azure Blob Storage. Clients reach it as they would the service,
//! with an account, a key and an endpoint, and not in `object_store`'s mode for emulators.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Result, ensure};
use freshet_fake_s3::BUCKET;
use object_store::ClientOptions;
use object_store::azure::{AzureAccessKey, AzureAuthorizer, AzureCredential};
use object_store::client::{HttpConnector, HttpRequestBody, ReqwestConnector};

use crate::process::{Launch, Process};
use crate::programs;

const ACCOUNT: &str = "tests";
/// `freshet-secret`, in Base64.
const KEY: &str = "ZnJlc2hldC1zZWNyZXQ=";

/// Starts Azurite with one empty container.
pub async fn start(address: SocketAddr, dir: &Path, log: &Path) -> Result<Process> {
    let mut process = Launch::new(&programs::azurite()?)
        .args(["--blobHost", &address.ip().to_string(), "--blobPort", &address.port().to_string()])
        .args(["--inMemoryPersistence", "--disableTelemetry", "--silent"])
        .envs([("AZURITE_ACCOUNTS", format!("{ACCOUNT}:{KEY}"))])
        .spawn(dir, log)?;
    process.wait_ready(|| create_container(address)).await?;
    Ok(process)
}

/// The environment of a `freshet` process that uses the Azurite at `address`.
pub fn client_env(address: SocketAddr) -> Vec<(&'static str, String)> {
    vec![
        ("AZURE_STORAGE_ENDPOINT", format!("http://{address}/{ACCOUNT}")),
        ("AZURE_STORAGE_ACCOUNT_NAME", ACCOUNT.into()),
        ("AZURE_STORAGE_ACCOUNT_KEY", KEY.into()),
    ]
}

async fn create_container(address: SocketAddr) -> Result<()> {
    let url = format!("http://{address}/{ACCOUNT}/{BUCKET}?restype=container");
    let mut request = http::Request::put(url).body(HttpRequestBody::empty())?;
    let key = AzureCredential::AccessKey(AzureAccessKey::try_new(KEY)?);
    AzureAuthorizer::new(&key, ACCOUNT).try_authorize(&mut request)?;
    let client =
        ReqwestConnector::default().connect(&ClientOptions::new().with_allow_http(true))?;
    let status = client.execute(request).await?.status();
    ensure!(status.is_success(), "creating the container: {status}");
    Ok(())
}
