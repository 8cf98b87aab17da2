//! The name by which a database knows its bucket, and the addresses by which it knows itself.
//!
//! It should differ for every copy of the bucket, and be the same on every node. An address does not
//! always do both, so these functions leave out what is known to vary, and `--store-name` does the rest.

use std::io;
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use reqwest::Url;

/// Whether `path` is meant as a bucket's URL. Whatever tidies paths makes `s3:/bucket` of one.
pub fn has_bucket_scheme(path: &str) -> bool {
    matches!(path.split_once(':'), Some(("s3" | "gs" | "az", _)))
}

/// Names `bucket/prefix` at an endpoint, which is `None` for AWS's default one.
pub fn of_s3(path: &str, endpoint: Option<&str>) -> String {
    at_endpoint(&format!("s3://{path}"), endpoint, ".amazonaws.com")
}

/// As [`of_s3`], for Google Cloud Storage.
pub fn of_gcs(path: &str, endpoint: Option<&str>) -> String {
    at_endpoint(&format!("gs://{path}"), endpoint, ".googleapis.com")
}

/// As [`of_s3`], for Azure, where a container's name is unique only within its storage account.
pub fn of_azure(account: &str, path: &str, endpoint: Option<&str>) -> String {
    at_endpoint(&format!("az://{account}/{path}"), endpoint, ".core.windows.net")
}

fn at_endpoint(url: &str, endpoint: Option<&str>, provider_domain: &str) -> String {
    let url = url.trim_end_matches('/');
    match endpoint.and_then(|endpoint| store_address(endpoint, provider_domain)) {
        Some(store_address) => format!("{url}@{store_address}"),
        None => url.to_owned(),
    }
}

/// The endpoint's host and port, if they say which store it is. The provider's own do not, since a
/// bucket's name is unique there. Nor does a loopback address, which is a sidecar or a proxy of the
/// node's own.
fn store_address(endpoint: &str, provider_domain: &str) -> Option<String> {
    let url = Url::parse(endpoint).ok()?;
    let host = url.host_str()?;
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    let is_loopback = host == "localhost" || address.is_ok_and(|address| address.is_loopback());
    let store_address = url.port().map_or_else(|| host.to_owned(), |port| format!("{host}:{port}"));
    (!is_loopback && !host.ends_with(provider_domain)).then_some(store_address)
}

/// Names a directory by its full path, or if it lies in the folder of a SQLite file, by its path from
/// there. So that folder can be moved or copied as a whole.
pub fn of_directory(directory: &Path, sqlite_file: Option<&Path>) -> io::Result<String> {
    let directory = resolve(directory)?;
    let sqlite_file = sqlite_file.map(resolve).transpose()?;
    let within = sqlite_file.and_then(|file| directory.strip_prefix(file.parent()?).ok());
    let name = within.map_or_else(|| directory.clone(), |within| Path::new(".").join(within));
    Ok(name.display().to_string())
}

/// The `--store` of the bucket with this name, if the same endpoint is set. `folder` is that of the SQLite file.
pub fn to_url(name: &str, folder: &Path) -> String {
    let Some((scheme, path)) = name.split_once("://") else {
        return folder.join(name.trim_start_matches("./")).display().to_string();
    };
    let path = path.split_once('@').map_or(path, |(path, _endpoint)| path);
    let within_account = path.split_once('/').filter(|_| scheme == "az");
    format!("{scheme}://{}", within_account.map_or(path, |(_account, path)| path))
}

/// The addresses of the database at `url`. A SQLite file whose bucket is named from its folder goes by
/// its own name alone, since the two move together.
pub fn database_addresses(url: &str, bucket_name: &str) -> anyhow::Result<Vec<String>> {
    let Some(file) = freshet_meta::sqlite_path(url) else {
        return Ok(freshet_meta::Postgres::addresses(url)?);
    };
    let file = resolve(file.as_ref())?;
    let name = file.file_name().filter(|_| bucket_name.starts_with('.'));
    Ok(vec![name.unwrap_or(file.as_os_str()).display().to_string()])
}

/// The full path without symbolic links, of which the last parts need not exist yet.
pub fn resolve(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    match (path.canonicalize(), path.parent(), path.file_name()) {
        (Err(_), Some(parent), Some(name)) => Ok(resolve(parent)?.join(name)),
        (resolved, ..) => resolved,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_leads_back_to_its_bucket() {
        let url = |name: &str| to_url(name, Path::new("data"));
        assert_eq!(url(&of_s3("bucket/a", Some("http://minio:9000"))), "s3://bucket/a");
        assert_eq!(url(&of_azure("account", "container/a", None)), "az://container/a");
        assert_eq!([url("./bucket"), url("/srv/bucket")], ["data/bucket", "/srv/bucket"]);
    }

    #[test]
    fn an_endpoint_is_part_of_the_name_only_if_it_says_which_store_it_is() {
        let private = "https://bucket.vpce-1a2b.s3.us-east-1.vpce.amazonaws.com";
        for endpoint in [private, "http://127.0.0.1:9001", "http://[::1]:9", "http://localhost"] {
            assert_eq!(of_s3("logs/prod/", Some(endpoint)), of_s3("logs/prod", None));
        }
        assert_eq!(of_s3("logs", Some("http://minio-b:9000/")), "s3://logs@minio-b:9000");
        assert_eq!(of_gcs("logs/prod", Some("https://storage.googleapis.com")), "gs://logs/prod");
    }

    #[test]
    fn containers_of_one_name_differ_by_their_account() {
        let endpoint = Some("https://west.privatelink.blob.core.windows.net");
        assert_eq!(of_azure("west", "logs/prod", endpoint), "az://west/logs/prod");
        assert_eq!(of_azure("east", "logs/prod", None), "az://east/logs/prod");
    }
}
