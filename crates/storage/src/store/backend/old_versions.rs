//! Finds what a bucket still keeps of objects that were deleted or replaced: old versions, snapshots and
//! soft-deleted objects. `object_store` has no call that lists them.

use object_store::ClientOptions;
use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::azure::{AzureAuthorizer, AzureCredentialProvider};
use object_store::client::{
    HttpClient, HttpConnector, HttpRequest, HttpRequestBody, ReqwestConnector,
};
use object_store::gcp::GcpCredentialProvider;
use serde::Deserialize;
use tokio::sync::OnceCell;
use url::Url;

use super::errors::{NO_BUCKET, gist};
use super::uploads::BoxError;
use crate::{VersionCursor, VersionSearch, timing};

/// How to list the versions in one bucket.
pub struct VersionListing {
    pub api: VersionApi,
    /// Where the bucket's objects are listed.
    pub url: String,
    /// The folder of the bucket that is the store, without a slash at its end.
    pub prefix: String,
    pub is_anonymous: bool,
    /// Made for the first search.
    pub client: OnceCell<HttpClient>,
}

pub enum VersionApi {
    S3 { credentials: AwsCredentialProvider, region: String },
    Gcs { credentials: GcpCredentialProvider },
    Azure { credentials: AzureCredentialProvider, account: String },
}

/// The key of an old version on one page, if it has any, and the parameters that lead to the next page.
type VersionPage = (Option<String>, Vec<(&'static str, String)>);

impl VersionListing {
    /// Searches one page. Returns `None` if the credentials do not allow the listing.
    pub async fn search(
        &self,
        folder: &str,
        from: VersionCursor,
    ) -> Result<Option<VersionSearch>, BoxError> {
        let listings: &[&[(&str, &str)]] = match self.api {
            VersionApi::S3 { .. } => &[&[("versions", "")]],
            VersionApi::Gcs { .. } => &[&[("versions", "true")], &[("softDeleted", "true")]],
            VersionApi::Azure { .. } => &[&[
                ("restype", "container"),
                ("comp", "list"),
                ("include", "deleted,snapshots,versions"),
            ]],
        };
        let VersionCursor { listing, page } = from;
        let prefix = format!("{}/{folder}", self.prefix);
        let mut url = Url::parse_with_params(&self.url, listings[listing])?;
        url.query_pairs_mut()
            .append_pair("prefix", prefix.trim_start_matches('/'))
            .extend_pairs(page);
        let response = self.client().await?.execute(self.request(&url).await?).await?;
        let (status, body) = (response.status(), response.into_body().bytes().await?);
        let text = String::from_utf8_lossy(&body);
        let (found, mut page) = match (&self.api, status.as_u16()) {
            (_, 200) => self.parse(&body)?,
            // A log bucket that has been deleted.
            (_, 404) if NO_BUCKET.iter().any(|code| text.contains(code)) => VersionPage::default(),
            (VersionApi::Gcs { .. }, 404) if text.contains("notFound") => VersionPage::default(),
            // Google lists soft-deleted objects only while soft deletion is on.
            (VersionApi::Gcs { .. }, 400) if listings[listing][0].0 == "softDeleted" => {
                VersionPage::default()
            }
            // A store without versioning, such as R2.
            (VersionApi::S3 { .. }, 501) if text.contains("NotImplemented") => {
                VersionPage::default()
            }
            (VersionApi::S3 { .. }, 403) if text.contains("AccessDenied") => {
                return Ok(None);
            }
            _ => return Err(format!("{status}: {}", gist(&text)).into()),
        };
        page.retain(|(_, value)| !value.is_empty());
        let listing = listing + usize::from(page.is_empty());
        Ok(Some(if found.is_some() || listing == listings.len() {
            VersionSearch::Ended(found)
        } else {
            VersionSearch::GoesOn(VersionCursor { listing, page })
        }))
    }

    async fn client(&self) -> object_store::Result<&HttpClient> {
        let options =
            ClientOptions::new().with_allow_http(true).with_timeout(timing::LONGEST_STORE_REQUEST);
        let options = super::names::with_cached_names(&options);
        self.client.get_or_try_init(async || ReqwestConnector::default().connect(&options)).await
    }

    async fn request(&self, url: &Url) -> Result<HttpRequest, BoxError> {
        let mut request = http::Request::get(url.as_str()).body(HttpRequestBody::empty())?;
        match &self.api {
            _ if self.is_anonymous => {}
            VersionApi::S3 { credentials, region } => {
                let credential = credentials.get_credential().await?;
                AwsAuthorizer::new(&credential, "s3", region).try_authorize(&mut request, None)?;
            }
            VersionApi::Gcs { credentials } => {
                let bearer = format!("Bearer {}", credentials.get_credential().await?.bearer);
                request.headers_mut().insert(http::header::AUTHORIZATION, bearer.try_into()?);
            }
            VersionApi::Azure { credentials, account } => {
                let credential = credentials.get_credential().await?;
                AzureAuthorizer::new(&credential, account).try_authorize(&mut request)?;
            }
        }
        Ok(request)
    }

    fn parse(&self, body: &[u8]) -> Result<VersionPage, BoxError> {
        Ok(match self.api {
            VersionApi::S3 { .. } => {
                let page: S3Versions = quick_xml::de::from_reader(body)?;
                let old = page.version.into_iter().find(|it| !it.is_latest);
                let next = [
                    ("key-marker", page.next_key_marker),
                    ("version-id-marker", page.next_version_id_marker),
                ];
                (old.map(|it| it.key), if page.is_truncated { next.into() } else { Vec::new() })
            }
            VersionApi::Gcs { .. } => {
                let page: GcsObjects = serde_json::from_slice(body)?;
                let is_old =
                    |it: &GcsObject| it.time_deleted.is_some() || it.soft_delete_time.is_some();
                let old = page.items.into_iter().find(is_old);
                (old.map(|it| it.name), vec![("pageToken", page.next_page_token)])
            }
            VersionApi::Azure { .. } => {
                let page: AzureListing = quick_xml::de::from_reader(body)?;
                let is_old = |it: &AzureBlob| {
                    it.deleted
                        || !it.snapshot.is_empty()
                        || !it.version_id.is_empty() && !it.is_current_version
                };
                let old = page.blobs.blob.into_iter().find(is_old);
                (old.map(|it| it.name), vec![("marker", page.next_marker)])
            }
        })
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct S3Versions {
    is_truncated: bool,
    #[serde(default)]
    next_key_marker: String,
    #[serde(default)]
    next_version_id_marker: String,
    #[serde(default)]
    version: Vec<S3Version>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct S3Version {
    key: String,
    is_latest: bool,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct GcsObjects {
    items: Vec<GcsObject>,
    next_page_token: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct GcsObject {
    name: String,
    time_deleted: Option<String>,
    soft_delete_time: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct AzureListing {
    blobs: AzureBlobs,
    #[serde(default)]
    next_marker: String,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct AzureBlobs {
    blob: Vec<AzureBlob>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct AzureBlob {
    name: String,
    deleted: bool,
    snapshot: String,
    version_id: String,
    is_current_version: bool,
}
