//! The settings of each provider's client. A builder arrives with its endpoint and credentials, and
//! a `path` is `bucket` or `bucket/prefix`.

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::azure::{AzureConfigKey, MicrosoftAzureBuilder};
use object_store::gcp::{GoogleCloudStorageBuilder, GoogleConfigKey};
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, Result, RetryConfig};

use super::express;
use super::uploads::UploadChecksum;
use crate::timing;

pub fn s3(mut builder: AmazonS3Builder, path: &str) -> Result<impl ObjectStore> {
    let (bucket, prefix) = split(path);
    if builder.get_config_value(&AmazonS3ConfigKey::Checksum).is_none() {
        // A checksum protects an upload against corruption as well as a signature would, at a
        // tenth of the cost.
        builder = builder.with_checksum_algorithm(Checksum::CRC64NVME).with_unsigned_payload(true);
    }
    for (key, value) in http_settings() {
        builder = builder.with_config(AmazonS3ConfigKey::Client(key), value);
    }
    builder = builder.with_bucket_name(bucket).with_retry(no_retries());
    builder = builder.with_http_connector(UploadChecksum::S3);
    if express::is_directory_bucket(bucket) {
        builder = express::configure(builder, bucket)?;
    }
    Ok(PrefixStore::new(builder.build()?, prefix))
}

pub fn gcs(mut builder: GoogleCloudStorageBuilder, path: &str) -> Result<impl ObjectStore> {
    let (bucket, prefix) = split(path);
    for (key, value) in http_settings() {
        builder = builder.with_config(GoogleConfigKey::Client(key), value);
    }
    let builder = builder.with_bucket_name(bucket).with_retry(no_retries());
    Ok(PrefixStore::new(builder.with_http_connector(UploadChecksum::Gcs).build()?, prefix))
}

pub fn azure(mut builder: MicrosoftAzureBuilder, path: &str) -> Result<impl ObjectStore> {
    let (container, prefix) = split(path);
    for (key, value) in http_settings() {
        builder = builder.with_config(AzureConfigKey::Client(key), value);
    }
    let builder = builder.with_container_name(container).with_retry(no_retries());
    // Only a finished client tells which credentials the builder has chosen.
    let credentials = builder.clone().build()?.credentials().clone();
    let checksum = UploadChecksum::Azure { credentials };
    Ok(PrefixStore::new(builder.with_http_connector(checksum).build()?, prefix))
}

pub fn split(path: &str) -> (&str, &str) {
    path.split_once('/').unwrap_or((path, ""))
}

/// [`crate::RetryingStore`] retries and times out, since it knows what is safe for each request.
fn no_retries() -> RetryConfig {
    RetryConfig { max_retries: 0, ..RetryConfig::default() }
}

fn http_settings() -> [(ClientConfigKey, String); 2] {
    let timeout = format!("{}s", timing::LONGEST_STORE_REQUEST.as_secs());
    [(ClientConfigKey::AllowHttp, "true".to_owned()), (ClientConfigKey::Timeout, timeout)]
}
