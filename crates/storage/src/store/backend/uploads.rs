//! The checksum that goes with each upload, so that a store refuses bytes that changed on their way.
//!
//! `object_store` sends one only to S3. For the other providers, a layer of its HTTP client adds the
//! header. That layer can also corrupt an upload on purpose, to test that the store does refuse it.
//! It passes on the `Date` of an answer, which `object_store` drops, and refuses a proxy's [`answers`].
//! And it gives up a request for credentials soon, since all other requests wait behind that one.

use std::sync::{Arc, OnceLock};
use std::time::UNIX_EPOCH;

use async_trait::async_trait;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use freshet_core::Timestamp;
use http::HeaderValue;
use http::header::{AUTHORIZATION, DATE};
use md5::{Digest, Md5};
use object_store::azure::{AzureAuthorizer, AzureCredentialProvider};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::{ClientOptions, PutPayload};

use super::answers;
use crate::timing;

pub type BoxError = Box<dyn std::error::Error + Send + Sync>;

/// The extension that marks a request as the upload of an object.
#[derive(Clone)]
pub struct ObjectUpload {
    pub body: PutPayload,
    /// Whether to flip a bit of the body after its checksum has been computed.
    pub is_corrupted: bool,
}

/// The extension with which a request asks for the `Date` of its answer.
#[derive(Clone, Default)]
pub struct AnswerDate(pub Arc<OnceLock<Timestamp>>);

fn date_of(response: &HttpResponse) -> Option<Timestamp> {
    let date = httpdate::parse_http_date(response.headers().get(DATE)?.to_str().ok()?).ok()?;
    Some(Timestamp(0) + date.duration_since(UNIX_EPOCH).ok()?)
}

/// The provider whose checksum header an upload needs.
#[derive(Clone, Debug)]
pub enum UploadChecksum {
    /// The request has its checksum already.
    S3,
    /// CRC32C, in `x-goog-hash`.
    Gcs,
    /// MD5, in `Content-MD5`.
    Azure { credentials: AzureCredentialProvider },
}

impl UploadChecksum {
    async fn add(&self, request: &mut HttpRequest, body: &PutPayload) -> Result<(), BoxError> {
        match self {
            Self::S3 => {}
            Self::Gcs => {
                let crc = body.iter().fold(0, |crc, part| crc32c::crc32c_append(crc, part));
                let value = format!("crc32c={}", BASE64_STANDARD.encode(crc.to_be_bytes()));
                request.headers_mut().insert("x-goog-hash", HeaderValue::try_from(value)?);
            }
            Self::Azure { credentials } => {
                let digest = body.iter().fold(Md5::new(), Md5::chain_update).finalize();
                let value = BASE64_STANDARD.encode(digest);
                request.headers_mut().insert("content-md5", HeaderValue::try_from(value)?);
                // The signature of an account key covers that header. A token covers none.
                if let Some(account) = signing_account(request) {
                    request.headers_mut().remove(AUTHORIZATION);
                    let key = credentials.get_credential().await?;
                    AzureAuthorizer::new(&key, &account).try_authorize(request)?;
                }
            }
        }
        Ok(())
    }
}

/// The Azure storage account whose key has signed the request, if any has.
fn signing_account(request: &HttpRequest) -> Option<String> {
    let authorization = request.headers().get(AUTHORIZATION)?.to_str().ok()?;
    let (account, _signature) = authorization.strip_prefix("SharedKey ")?.split_once(':')?;
    Some(account.to_owned())
}

impl HttpConnector for UploadChecksum {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let options = super::names::with_cached_names(options);
        let client = ReqwestConnector::default().connect(&options)?;
        let for_credentials = options.with_timeout(timing::LONGEST_CREDENTIALS_REQUEST);
        Ok(HttpClient::new(ChecksummingClient { client, for_credentials, checksum: self.clone() }))
    }
}

#[derive(Debug)]
struct ChecksummingClient {
    client: HttpClient,
    for_credentials: ClientOptions,
    checksum: UploadChecksum,
}

#[async_trait]
impl HttpService for ChecksummingClient {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let invalid = |error| HttpError::new_boxed(HttpErrorKind::InvalidRequest, error);
        if asks_for_credentials(&request) {
            let client = ReqwestConnector::default().connect(&self.for_credentials);
            return client.map_err(|error| invalid(error.into()))?.execute(request).await;
        }
        if let Some(upload) = request.extensions_mut().remove::<ObjectUpload>() {
            self.checksum.add(&mut request, &upload.body).await.map_err(invalid)?;
            if upload.is_corrupted {
                *request.body_mut() = with_flipped_bit(&upload.body).into();
            }
        }
        let wanted = request.extensions_mut().remove::<AnswerDate>();
        let expected = answers::ExpectedBody::of(&request);
        let response =
            answers::unless_foreign(self.client.execute(request).await?, expected).await?;
        if let Some(AnswerDate(wanted)) = wanted
            && let Some(date) = date_of(&response)
        {
            wanted.get_or_init(|| date);
        }
        Ok(response)
    }
}

/// Whether the request is for a session of S3 Express, for a role's credentials, or for an OAuth token.
fn asks_for_credentials(request: &HttpRequest) -> bool {
    let query = request.uri().query().unwrap_or_default();
    query == "session"
        || query.contains("Action=AssumeRole")
        || request.uri().path().ends_with("/token")
}

fn with_flipped_bit(body: &PutPayload) -> Vec<u8> {
    let mut bytes = body.as_ref().concat();
    if let Some(last) = bytes.last_mut() {
        *last ^= 1;
    }
    bytes
}
