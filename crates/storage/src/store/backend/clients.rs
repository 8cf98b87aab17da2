//! The settings of each provider's client. A builder arrives with its endpoint and credentials, and
//! a `path` is `bucket` or `bucket/prefix`.

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::azure::{AzureConfigKey, MicrosoftAzureBuilder};
use object_store::gcp::{GoogleCloudStorageBuilder, GoogleConfigKey};
use object_store::list::PaginatedListStore;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, Result, RetryConfig};

use super::old_versions::{VersionApi, VersionListing};
use super::single_pages::PageLister;
use super::tokens::renewed_in_background;
use super::uploads::UploadChecksum;
use super::{endpoints, express};
use crate::timing;

pub fn s3(
    mut builder: AmazonS3Builder,
    path: &str,
) -> Result<(impl ObjectStore, VersionListing, PageLister)> {
    let (bucket, prefix) = split(path);
    if builder.get_config_value(&AmazonS3ConfigKey::Checksum).is_none() {
        // A checksum protects an upload against corruption as well as a signature would, at a
        // tenth of the cost.
        builder = builder.with_checksum_algorithm(Checksum::CRC64NVME).with_unsigned_payload(true);
    }
    let (encryption, kms_key) = ("server_side_encryption".parse()?, "sse_kms_key_id".parse()?);
    if let (None, Some(key)) =
        (builder.get_config_value(&encryption), builder.get_config_value(&kms_key))
        && !key.is_empty()
    {
        // The client would drop a key that comes alone, and objects would be stored without it.
        builder = builder.with_sse_kms_encryption(key);
    }
    for (key, value) in http_settings() {
        builder = builder.with_config(AmazonS3ConfigKey::Client(key), value);
    }
    builder = builder.with_bucket_name(bucket).with_retry(no_retries());
    builder = builder.with_http_connector(UploadChecksum::S3);
    let setting = |key| builder.get_config_value(&key);
    let region = setting(AmazonS3ConfigKey::Region).unwrap_or_else(|| "us-east-1".to_owned());
    let skip_signature = setting(AmazonS3ConfigKey::SkipSignature);
    let is_virtual_hosted = is_on(setting(AmazonS3ConfigKey::VirtualHostedStyleRequest));
    let url = setting(AmazonS3ConfigKey::S3Endpoint)
        .or(setting(AmazonS3ConfigKey::Endpoint))
        .map(|endpoint| endpoints::bucket_url(&endpoint, bucket, &region, is_virtual_hosted));
    if let Some(url) = &url {
        // In this style, the client takes its endpoint for the bucket's whole URL.
        builder = builder.with_virtual_hosted_style_request(true);
        builder = builder.with_config(AmazonS3ConfigKey::S3Endpoint, url);
    }
    if express::zone_of(bucket).is_some() {
        builder = builder.with_s3_express(true);
        if !is_on(skip_signature.clone()) {
            builder = express::with_sessions(builder, url.clone(), region.clone())?;
        }
    }
    let client = builder.build()?;
    let url = url.unwrap_or_else(|| format!("https://s3.{region}.amazonaws.com/{bucket}"));
    let api = VersionApi::S3 { credentials: client.credentials().clone(), region };
    Ok(with_prefix(client, prefix, api, url, skip_signature))
}

pub fn gcs(
    mut builder: GoogleCloudStorageBuilder,
    path: &str,
) -> Result<(impl ObjectStore, VersionListing, PageLister)> {
    let (bucket, prefix) = split(path);
    for (key, value) in http_settings() {
        builder = builder.with_config(GoogleConfigKey::Client(key), value);
    }
    let builder = builder.with_bucket_name(bucket).with_retry(no_retries());
    let builder = builder.with_http_connector(UploadChecksum::Gcs);
    let credentials = renewed_in_background(builder.clone().build()?.credentials().clone());
    let client = builder.clone().with_credentials(credentials.clone()).build()?;
    let setting = |key| builder.get_config_value(&key);
    let endpoint = setting(GoogleConfigKey::BaseUrl)
        .unwrap_or_else(|| "https://storage.googleapis.com".to_owned());
    let url = below(&endpoint, &format!("storage/v1/b/{bucket}/o"));
    let api = VersionApi::Gcs { credentials };
    Ok(with_prefix(client, prefix, api, url, setting(GoogleConfigKey::SkipSignature)))
}

pub fn azure(
    mut builder: MicrosoftAzureBuilder,
    path: &str,
) -> Result<(impl ObjectStore, VersionListing, PageLister)> {
    let (container, prefix) = split(path);
    for (key, value) in http_settings() {
        builder = builder.with_config(AzureConfigKey::Client(key), value);
    }
    let builder = builder.with_container_name(container).with_retry(no_retries());
    // Only a finished client tells which credentials the builder has chosen.
    let credentials = builder.clone().build()?.credentials().clone();
    let builder = builder.with_http_connector(UploadChecksum::Azure { credentials });
    // Tokens are requested through that connector too, which gives those requests their timeout.
    let credentials = renewed_in_background(builder.clone().build()?.credentials().clone());
    let client = builder.clone().with_credentials(credentials.clone()).build()?;
    let setting = |key| builder.get_config_value(&key);
    let account = setting(AzureConfigKey::AccountName).unwrap_or_default();
    let endpoint = setting(AzureConfigKey::Endpoint)
        .unwrap_or_else(|| format!("https://{account}.blob.core.windows.net"));
    let (api, url) = (VersionApi::Azure { credentials, account }, below(&endpoint, container));
    Ok(with_prefix(client, prefix, api, url, setting(AzureConfigKey::SkipSignature)))
}

fn with_prefix<T: ObjectStore + PaginatedListStore + Clone>(
    client: T,
    prefix: &str,
    api: VersionApi,
    url: String,
    skip_signature: Option<String>,
) -> (PrefixStore<T>, VersionListing, PageLister) {
    let prefix = Path::from(prefix);
    let versions = VersionListing {
        client: Default::default(),
        api,
        url,
        prefix: prefix.to_string(),
        is_anonymous: is_on(skip_signature),
    };
    let pages = PageLister { client: Box::new(client.clone()), prefix: prefix.clone() };
    (PrefixStore::new(client, prefix), versions, pages)
}

fn below(endpoint: &str, path: &str) -> String {
    format!("{}/{path}", endpoint.trim_end_matches('/'))
}

/// Reads a switch as `object_store` does.
fn is_on(setting: Option<String>) -> bool {
    setting.is_some_and(|it| ["1", "true", "on", "yes", "y"].contains(&&*it.to_lowercase()))
}

pub fn split(path: &str) -> (&str, &str) {
    path.split_once('/').unwrap_or((path, ""))
}

/// [`crate::RetryingStore`] retries and times out, since it knows what is safe for each request.
fn no_retries() -> RetryConfig {
    RetryConfig { max_retries: 0, ..RetryConfig::default() }
}

fn http_settings() -> [(ClientConfigKey, String); 3] {
    let timeout = format!("{}s", timing::LONGEST_STORE_REQUEST.as_secs());
    [
        (ClientConfigKey::AllowHttp, "true".to_owned()),
        (ClientConfigKey::Timeout, timeout),
        // A store may otherwise infer a type, and text that says so is refused as a proxy's notice.
        (ClientConfigKey::DefaultContentType, "application/octet-stream".to_owned()),
    ]
}
