//! A running node, and requests to it with the operator's token.

use reqwest::{Client, Method, RequestBuilder, Response};
use serde_json::Value;
use tokio::process::Child;

pub struct Node {
    pub process: Child,
    pub client: Client,
    pub url: String,
    pub token: String,
}

pub fn http_client() -> Client {
    Client::builder().no_proxy().build().unwrap()
}

impl Node {
    pub async fn kill(mut self) {
        self.process.kill().await.unwrap();
    }

    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.client.request(method, format!("{}{path}", self.url)).bearer_auth(&self.token)
    }

    pub async fn get(&self, path: &str) -> Response {
        succeed(self.request(Method::GET, path)).await
    }

    pub async fn post(&self, path: &str, body: &Value) -> Response {
        succeed(self.request(Method::POST, path).json(body)).await
    }

    /// All of a stream's records, with their numbers, timestamps and headers.
    pub async fn records(&self, stream: &str) -> Vec<Value> {
        let (mut records, mut start) = (Vec::new(), "last=1000000".to_owned());
        loop {
            let page = self.get(&format!("/v1/stream/{stream}?format=records&{start}")).await;
            let headers = page.headers().clone();
            records.extend(page.json::<Vec<Value>>().await.unwrap());
            if headers.contains_key("stream-up-to-date") {
                return records;
            }
            start = format!("offset={}", headers["stream-next-offset"].to_str().unwrap());
        }
    }
}

async fn succeed(request: RequestBuilder) -> Response {
    let response = request.send().await.unwrap();
    let (url, status) = (response.url().clone(), response.status());
    assert!(status.is_success(), "{url}: {status}: {:?}", response.text().await);
    response
}
