//! One tenant's way to one node.

use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use http::Method;
use http::header::CONTENT_TYPE;
use rand::Rng;
use reqwest::{ClientBuilder, RequestBuilder};
use tokio::net::TcpStream;

/// Longer than a node holds any request.
pub const TIMEOUT: Duration = Duration::from_secs(15);
/// A gateway gives each request a small window and the connection a huge one, so that an answer
/// that is not read holds up no other.
const GATEWAY_STREAM_WINDOW: u32 = 64 << 10;
const GATEWAY_CONNECTION_WINDOW: u32 = 1 << 30;

pub const QUIET_LONG_POLL: &str = "/v1/stream/noisy/quiet?offset=now&live=long-poll";

#[derive(Clone)]
pub struct Client {
    pub url: String,
    pub token: String,
    http: reqwest::Client,
}

impl Client {
    /// It has one HTTP/2 connection of its own, from its first request on.
    pub fn new(url: &str, token: &str) -> Result<Self> {
        Self::build(reqwest::Client::builder(), url, token)
    }

    /// The same, for a connection that is to carry several tenants' requests.
    pub fn gateway(url: &str, token: &str) -> Result<Self> {
        let http = reqwest::Client::builder()
            .http2_initial_stream_window_size(GATEWAY_STREAM_WINDOW)
            .http2_initial_connection_window_size(GATEWAY_CONNECTION_WINDOW);
        Self::build(http, url, token)
    }

    fn build(http: ClientBuilder, url: &str, token: &str) -> Result<Self> {
        let http = http.no_proxy().http2_prior_knowledge().timeout(TIMEOUT).build()?;
        Ok(Self { url: url.to_owned(), token: token.to_owned(), http })
    }

    /// A client that uses this one's connection with another token.
    pub fn with_token(&self, token: &str) -> Self {
        Self { token: token.to_owned(), ..self.clone() }
    }

    /// Opens a bare connection to the node.
    pub async fn connect(&self) -> Result<TcpStream> {
        Ok(TcpStream::connect(self.url.trim_start_matches("http://")).await?)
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
