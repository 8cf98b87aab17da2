//! S3 Express One Zone, whose *directory buckets* list in no order and take only session credentials.
//!
//! A session lasts five minutes. `object_store` makes every request wait while it renews one, so a layer of
//! its HTTP client keeps the sessions instead, and signs the requests.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_host::{Host, Instant, RealMachine, watch};
use http::StatusCode;
use object_store::ClientOptions;
use object_store::aws::{AmazonS3Builder, AwsAuthorizer, AwsCredential, AwsCredentialProvider};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody,
    HttpResponse, HttpService,
};
use parking_lot::Mutex;
use serde::Deserialize;

use super::uploads::{BoxError, UploadChecksum};
use crate::timing::{RENEW_SESSION_AFTER, SESSION_REQUEST_INTERVAL, SESSION_USABLE_FOR};

/// The zone of a directory bucket, such as `logs--use1-az4--x-s3`. AWS allows no other bucket that ending.
pub fn zone_of(bucket: &str) -> Option<&str> {
    bucket.strip_suffix("--x-s3")?.rsplit("--").next()
}

/// Makes a builder that is otherwise complete sign with sessions.
pub fn with_sessions(
    builder: AmazonS3Builder,
    bucket_url: Option<String>,
    region: String,
) -> object_store::Result<AmazonS3Builder> {
    let credentials = builder.clone().build()?.credentials().clone();
    Ok(builder.with_skip_signature(true).with_http_connector(SessionSource {
        bucket_url,
        region,
        credentials,
    }))
}

/// Where, and as whom, to ask for sessions.
#[derive(Clone, Debug)]
struct SessionSource {
    /// `None` if it is AWS's usual one, which is the host of each request.
    bucket_url: Option<String>,
    region: String,
    credentials: AwsCredentialProvider,
}

impl HttpConnector for SessionSource {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(SessionClient {
            client: UploadChecksum::S3.connect(options)?,
            source: self.clone(),
            host: Host::new(RealMachine::on_current_runtime()),
            state: Arc::default(),
            failure: watch::Sender::default(),
        }))
    }
}

#[derive(Clone)]
struct SessionClient {
    client: HttpClient,
    source: SessionSource,
    host: Host,
    state: Arc<Mutex<ExpressSessions>>,
    /// Set at the end of each request for a session, and to `None` if that has succeeded.
    failure: watch::Sender<Option<SessionFailure>>,
}

#[derive(Default)]
struct ExpressSessions {
    /// The latest session, and when it was asked for.
    latest: Option<(Arc<ExpressSession>, Instant)>,
    /// When the next request for a session may be sent.
    next_request: Instant,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct CreateSessionResult {
    credentials: ExpressSession,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ExpressSession {
    access_key_id: String,
    secret_access_key: String,
    session_token: String,
}

#[derive(Clone)]
enum SessionFailure {
    /// The store's answer, which says for instance that the bucket is forbidden or gone.
    Refused(StatusCode, Bytes),
    Unanswered(String),
}

impl SessionClient {
    /// A session for `request`. This waits only if there is no usable one.
    async fn session(&self, request: &HttpRequest) -> Result<Arc<ExpressSession>, SessionFailure> {
        loop {
            let mut failure = self.failure.subscribe();
            self.renew_if_due(request);
            if let Some(session) = self.usable_session() {
                return Ok(session);
            }
            if self.host.timeout(SESSION_REQUEST_INTERVAL, failure.changed()).await.is_some()
                && let Some(failure) = failure.borrow().clone()
            {
                return Err(failure);
            }
        }
    }

    fn usable_session(&self) -> Option<Arc<ExpressSession>> {
        let (session, asked) = self.state.lock().latest.clone()?;
        (self.host.now() - asked < SESSION_USABLE_FOR).then_some(session)
    }

    /// Asks for a session in the background, beside any earlier request that has had no answer.
    fn renew_if_due(&self, request: &HttpRequest) {
        let (now, mut state) = (self.host.now(), self.state.lock());
        let is_fresh =
            state.latest.as_ref().is_some_and(|&(_, asked)| now - asked < RENEW_SESSION_AFTER);
        if !is_fresh && now >= state.next_request {
            state.next_request = now + SESSION_REQUEST_INTERVAL;
            let at_aws = || format!("https://{}", request.uri().host().unwrap_or_default());
            let bucket_url = self.source.bucket_url.clone().unwrap_or_else(at_aws);
            self.host.detach(self.clone().renew(bucket_url, now));
        }
    }

    async fn renew(self, bucket_url: String, asked: Instant) {
        let created = self.create_session(&bucket_url).await;
        match &created {
            Ok(session) => self.state.lock().latest = Some((session.clone(), asked)),
            // The waiting requests now fail, and their own retries set the pace.
            Err(_) if self.usable_session().is_none() => self.state.lock().next_request = asked,
            Err(_) => {}
        }
        self.failure.send_modify(|failure| *failure = created.err());
    }

    async fn create_session(
        &self,
        bucket_url: &str,
    ) -> Result<Arc<ExpressSession>, SessionFailure> {
        let ask = async {
            let url = format!("{bucket_url}?session");
            let mut request = http::Request::get(url).body(HttpRequestBody::empty())?;
            self.sign(&mut request, &*self.source.credentials.get_credential().await?)?;
            let response = self.client.execute(request).await?;
            Ok((response.status(), response.into_body().bytes().await?))
        };
        let (status, body) =
            ask.await.map_err(|error: BoxError| SessionFailure::Unanswered(error.to_string()))?;
        match quick_xml::de::from_reader(&body[..]) {
            _ if !status.is_success() => Err(SessionFailure::Refused(status, body)),
            Ok(CreateSessionResult { credentials }) => Ok(Arc::new(credentials)),
            Err(error) => Err(SessionFailure::Unanswered(error.to_string())),
        }
    }

    fn sign_with_session(
        &self,
        request: &mut HttpRequest,
        session: &ExpressSession,
    ) -> Result<(), BoxError> {
        request.headers_mut().insert("x-amz-s3session-token", session.session_token.parse()?);
        let (key_id, secret_key) =
            (session.access_key_id.clone(), session.secret_access_key.clone());
        Ok(self.sign(request, &AwsCredential { key_id, secret_key, token: None })?)
    }

    /// The signature covers an upload's checksum, and so need not cover its bytes.
    fn sign(
        &self,
        request: &mut HttpRequest,
        credential: &AwsCredential,
    ) -> object_store::Result<()> {
        AwsAuthorizer::new(credential, "s3", &self.source.region)
            .with_sign_payload(request.body().is_empty())
            .try_authorize(request, None)
    }
}

impl std::fmt::Debug for SessionClient {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_struct("SessionClient").finish_non_exhaustive()
    }
}

#[async_trait]
impl HttpService for SessionClient {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let failed = |error| HttpError::new_boxed(HttpErrorKind::Request, error);
        match self.session(&request).await {
            Ok(session) => {
                self.sign_with_session(&mut request, &session).map_err(failed)?;
                self.client.execute(request).await
            }
            Err(SessionFailure::Refused(status, body)) => {
                let mut response = HttpResponse::new(body.into());
                *response.status_mut() = status;
                Ok(response)
            }
            Err(SessionFailure::Unanswered(error)) => {
                Err(failed(format!("cannot create a session: {error}").into()))
            }
        }
    }
}
