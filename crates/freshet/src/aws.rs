//! The region, endpoint and credentials for S3, found where the AWS SDKs look for them.
//!
//! Credentials are refreshed in the background. A request to the store only reads the latest ones,
//! so a provider that is slow or down costs nothing until they expire.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use async_trait::async_trait;
use aws_config::environment::EnvironmentVariableRegionProvider;
use aws_config::meta::region::RegionProviderChain;
use aws_config::profile::{ProfileFileCredentialsProvider, ProfileFileRegionProvider};
use aws_config::provider_config::ProviderConfig;
use aws_config::{BehaviorVersion, Region, SdkConfig};
use aws_credential_types::Credentials;
use aws_credential_types::provider::{ProvideCredentials, SharedCredentialsProvider};
use aws_runtime::env_config::EnvConfigValue;
use aws_types::os_shim_internal::{Env, Fs};
use aws_types::service_config::ServiceConfigKey;
use object_store::CredentialProvider;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsCredential};
use tokio::sync::{OnceCell, watch};
use tokio::time::{sleep, timeout};
use tracing::warn;

use crate::timing;

const DEFAULT_REGION: &str = "us-east-1";

/// The settings of an S3 client. All of a process's buckets share them, and so their credentials.
pub async fn client_settings() -> AmazonS3Builder {
    static SETTINGS: OnceCell<AmazonS3Builder> = OnceCell::const_new();
    SETTINGS.get_or_init(load_client_settings).await.clone()
}

async fn load_client_settings() -> AmazonS3Builder {
    let config = load_config().await;
    // This finds an endpoint for S3 alone first, and then one for all services.
    let key = ServiceConfigKey::builder()
        .service_id("S3")
        .env("AWS_ENDPOINT_URL")
        .profile("endpoint_url");
    let key = key.build().expect("the key has all its parts");
    let endpoint = config.service_config().and_then(|services| services.load_config(key));
    let region = config.region().map(AsRef::as_ref);
    complete(AmazonS3Builder::from_env(), region, endpoint.as_deref(), CredentialSource::UsualChain)
}

/// Completes `settings` from the named profile alone, whatever the usual variables say.
pub async fn with_profile(
    settings: AmazonS3Builder,
    name: String,
) -> anyhow::Result<AmazonS3Builder> {
    let env = Env::real();
    let profiles = aws_config::profile::load(
        &Fs::real(),
        &env,
        &Default::default(),
        Some(name.clone().into()),
    )
    .await?;
    ensure!(profiles.get_profile(&name).is_some(), "there is no AWS profile {name}");
    let endpoint = EnvConfigValue::new().service_id("S3").profile("endpoint_url");
    let endpoint = endpoint.load(&env, Some(&profiles)).map(|(url, _source)| url);
    let region = profiles.get("region");
    let of_sts = Region::new(region.unwrap_or(DEFAULT_REGION).to_owned());
    Ok(complete(settings, region, endpoint.as_deref(), CredentialSource::Profile(name, of_sts)))
}

/// Fills in what `settings` lack, and starts the task that refreshes the credentials.
fn complete(
    mut settings: AmazonS3Builder,
    region: Option<&str>,
    endpoint: Option<&str>,
    source: CredentialSource,
) -> AmazonS3Builder {
    let from_profile =
        [(AmazonS3ConfigKey::Region, region), (AmazonS3ConfigKey::Endpoint, endpoint)];
    for (key, value) in from_profile {
        if let (None, Some(value)) = (settings.get_config_value(&key), value) {
            settings = settings.with_config(key, value);
        }
    }
    if settings.get_config_value(&AmazonS3ConfigKey::SkipSignature).as_deref() == Some("true") {
        return settings;
    }
    let (sender, latest) = watch::channel(None);
    tokio::spawn(keep_refreshing(source, sender));
    settings.with_credentials(Arc::new(LatestCredentials(latest)))
}

/// Reads the variables and `~/.aws` afresh. The region is not asked of the instance metadata
/// service, which off EC2 would hold up every start.
async fn load_config() -> SdkConfig {
    let region = RegionProviderChain::first_try(EnvironmentVariableRegionProvider::new())
        .or_else(ProfileFileRegionProvider::new())
        .or_else(DEFAULT_REGION);
    aws_config::defaults(BehaviorVersion::latest()).region(region).load().await
}

/// The latest credentials: `None` until the first attempt is over, and an error until one has
/// succeeded.
type RefreshResult = Option<Result<Arc<AwsCredential>, String>>;

async fn keep_refreshing(source: CredentialSource, latest: watch::Sender<RefreshResult>) {
    let mut expiry = None;
    let mut retry_wait = timing::SHORTEST_CREDENTIALS_REFRESH;
    loop {
        let wait = match source.fetch().await {
            Ok(fresh) => {
                expiry = fresh.expiry();
                retry_wait = timing::SHORTEST_CREDENTIALS_REFRESH;
                latest.send_replace(Some(Ok(Arc::new(AwsCredential {
                    key_id: fresh.access_key_id().to_owned(),
                    secret_key: fresh.secret_access_key().to_owned(),
                    token: fresh.session_token().map(str::to_owned),
                }))));
                timing::LONGEST_CREDENTIALS_REFRESH
            }
            Err(error) => {
                let error = format!("{error:#}");
                let valid_for_s = expiry.map(|expiry| time_left(expiry).as_secs());
                warn!(error, valid_for_s, "cannot get credentials for the store");
                // Old credentials are kept even past their expiry, since the store may still accept
                // them.
                if !matches!(*latest.borrow(), Some(Ok(_))) {
                    latest.send_replace(Some(Err(error)));
                }
                retry_wait = timing::LONGEST_CREDENTIALS_RETRY.min(retry_wait * 2);
                retry_wait
            }
        };
        // A provider may return the same credentials until shortly before they expire, so the
        // attempts come closer together as that time nears.
        let wait = expiry.map_or(wait, |expiry| wait.min(time_left(expiry) / 3));
        sleep(wait.max(timing::SHORTEST_CREDENTIALS_REFRESH)).await;
    }
}

enum CredentialSource {
    UsualChain,
    /// A profile's name, and the region in which it assumes its role, if it has one.
    Profile(String, Region),
}

impl CredentialSource {
    async fn fetch(&self) -> anyhow::Result<Credentials> {
        let provider = match self {
            Self::UsualChain => {
                load_config().await.credentials_provider().context("there is no provider")?
            }
            Self::Profile(name, region) => {
                let config = ProviderConfig::without_region().with_region(Some(region.clone()));
                let profile = ProfileFileCredentialsProvider::builder().configure(&config);
                SharedCredentialsProvider::new(profile.profile_name(name).build())
            }
        };
        Ok(timeout(timing::CREDENTIALS_TIMEOUT, provider.provide_credentials()).await??)
    }
}

fn time_left(expiry: SystemTime) -> Duration {
    expiry.duration_since(SystemTime::now()).unwrap_or_default()
}

#[derive(Debug)]
struct LatestCredentials(watch::Receiver<RefreshResult>);

#[async_trait]
impl CredentialProvider for LatestCredentials {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let mut latest = self.0.clone();
        let found = latest.wait_for(Option::is_some).await.ok().and_then(|found| found.clone());
        found.unwrap_or_else(|| Err("the process is ending".to_owned())).map_err(|error| {
            let source = format!("there are no credentials: {error}").into();
            object_store::Error::Generic { store: "S3", source }
        })
    }
}
