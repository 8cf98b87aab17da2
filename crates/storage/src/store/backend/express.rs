//! S3 Express One Zone, whose *directory buckets* list in no order and take only session credentials.
//!
//! `object_store` renews the sessions, which last five minutes. It asks AWS for them even if it has been
//! given another endpoint, so a layer of its HTTP client sends those requests to that endpoint.

use async_trait::async_trait;
use http::header::{AUTHORIZATION, HOST};
use object_store::ClientOptions;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsAuthorizer, AwsCredentialProvider};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};

use super::uploads::{BoxError, UploadChecksum};

/// AWS reserves this ending for the names of directory buckets, as in `logs--use1-az4--x-s3`.
pub fn is_directory_bucket(bucket: &str) -> bool {
    bucket.ends_with("--x-s3")
}

/// Sets up a builder that is otherwise complete for a directory bucket.
pub fn configure(builder: AmazonS3Builder, bucket: &str) -> object_store::Result<AmazonS3Builder> {
    let setting = |key| builder.get_config_value(&key);
    let Some(endpoint) =
        setting(AmazonS3ConfigKey::S3Endpoint).or(setting(AmazonS3ConfigKey::Endpoint))
    else {
        return Ok(builder.with_s3_express(true));
    };
    let sessions = SessionEndpoint {
        url: format!("{}/{bucket}?session", endpoint.trim_end_matches('/')),
        region: setting(AmazonS3ConfigKey::Region).unwrap_or_else(|| "us-east-1".to_owned()),
        credentials: builder.clone().build()?.credentials().clone(),
    };
    Ok(builder.with_s3_express(true).with_http_connector(sessions))
}

#[derive(Clone, Debug)]
struct SessionEndpoint {
    url: String,
    region: String,
    credentials: AwsCredentialProvider,
}

impl SessionEndpoint {
    async fn redirect(&self, request: &mut HttpRequest) -> Result<(), BoxError> {
        *request.uri_mut() = self.url.parse()?;
        request.headers_mut().remove(HOST);
        request.headers_mut().remove(AUTHORIZATION);
        let credential = self.credentials.get_credential().await?;
        Ok(AwsAuthorizer::new(&credential, "s3", &self.region).try_authorize(request, None)?)
    }
}

impl HttpConnector for SessionEndpoint {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = UploadChecksum::S3.connect(options)?;
        Ok(HttpClient::new(RedirectingClient { client, sessions: self.clone() }))
    }
}

#[derive(Debug)]
struct RedirectingClient {
    client: HttpClient,
    sessions: SessionEndpoint,
}

#[async_trait]
impl HttpService for RedirectingClient {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.uri().query() == Some("session") {
            let invalid = |error| HttpError::new_boxed(HttpErrorKind::InvalidRequest, error);
            self.sessions.redirect(&mut request).await.map_err(invalid)?;
        }
        self.client.execute(request).await
    }
}
