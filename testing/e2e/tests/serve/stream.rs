//! One stream as a stock HTTP client sees it.

use freshet_client::{Offset, StreamTag};
use reqwest::{Client, Method, RequestBuilder, Response};
use serde_json::Value;

use crate::expect::{Expect, header};

#[derive(Clone, Copy, Debug)]
pub enum Version {
    Http1,
    Http2,
}

pub const VERSIONS: [Version; 2] = [Version::Http1, Version::Http2];

pub fn offset(seq: u64) -> String {
    format!("{seq:016}_0000000000000000")
}

pub struct Stream {
    client: Client,
    url: String,
}

impl Stream {
    pub fn new(node_url: &str, name: &str, version: Version) -> Self {
        let client = Client::builder().no_proxy().retry(reqwest::retry::never());
        let client = match version {
            Version::Http1 => client.http1_only(),
            Version::Http2 => client.http2_prior_knowledge(),
        };
        Self { client: client.build().unwrap(), url: format!("{node_url}/v1/stream/{name}") }
    }

    pub fn request(&self, method: Method, query: &str) -> RequestBuilder {
        self.client.request(method, format!("{}{query}", self.url))
    }

    pub fn get(&self, query: &str) -> RequestBuilder {
        self.request(Method::GET, query)
    }

    pub fn put(&self, json: &str) -> RequestBuilder {
        self.with_json(Method::PUT, json)
    }

    pub fn post(&self, json: &str) -> RequestBuilder {
        self.with_json(Method::POST, json)
    }

    pub fn produce(&self, counter: u64, json: &str) -> RequestBuilder {
        let request = self.post(json).header("producer-id", "p").header("producer-epoch", 0);
        request.header("producer-seq", counter)
    }

    pub async fn read(&self, query: &str) -> Value {
        self.get(query).expect(200).await.json().await.unwrap()
    }

    fn with_json(&self, method: Method, json: &str) -> RequestBuilder {
        self.request(method, "").header("content-type", "application/json").body(json.to_owned())
    }
}

/// The first sequence number and the count that a response states, if it states any.
pub fn numbers(response: &Response) -> Option<(u64, u64)> {
    let number = |name| header(response, name).map(|text| text.parse::<u64>().unwrap());
    let numbers = number("freshet-first-seq").zip(number("freshet-record-count"));
    let next = numbers.map(|(first, count)| first + count);
    assert_eq!(header(response, "stream-next-offset").map(seq_of), next);
    numbers
}

/// The record's number in an offset, which must name its stream too.
pub fn seq_of(offset: &str) -> u64 {
    let Offset { seq, tag } = offset.parse().unwrap();
    assert_ne!(tag, StreamTag::ANY);
    seq.0
}
