//! One tenant's way to one node.

use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use http::Method;
use http::header::CONTENT_TYPE;
use rand::Rng;
use reqwest::RequestBuilder;

/// Longer than a node holds any request.
const TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone)]
pub struct Client {
    pub url: String,
    pub token: String,
    http: reqwest::Client,
}

impl Client {
    /// It has one HTTP/2 connection of its own, from its first request on.
    pub fn new(url: &str, token: &str) -> Result<Self> {
        let http = reqwest::Client::builder().no_proxy().http2_prior_knowledge().timeout(TIMEOUT);
        Ok(Self { url: url.to_owned(), token: token.to_owned(), http: http.build()? })
    }

    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}{path}", self.url)).bearer_auth(&self.token)
    }

    /// Creates the stream if need be.
    pub fn append(&self, stream: &str, record: Bytes) -> RequestBuilder {
        let request = self.request(Method::POST, &format!("/v1/stream/{stream}"));
        let request = request.header(CONTENT_TYPE, "application/octet-stream");
        request.header("freshet-create", "true").body(record)
    }
}

/// Fails unless the whole answer arrives, and is a success.
pub async fn complete(request: RequestBuilder) -> Result<()> {
    request.send().await?.error_for_status()?.bytes().await?;
    Ok(())
}

/// A record that does not compress.
pub fn noise(bytes: usize) -> Bytes {
    let mut record = vec![0; bytes];
    rand::rng().fill_bytes(&mut record);
    record.into()
}
