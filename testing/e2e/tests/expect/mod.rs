//! What a response should be, for the suites that speak HTTP.

use reqwest::{RequestBuilder, Response};

pub trait Expect {
    async fn expect(self, status: u16) -> Response;
}

impl Expect for RequestBuilder {
    async fn expect(self, status: u16) -> Response {
        let response = self.send().await.unwrap();
        if response.status() != status {
            let (got, url) = (response.status(), response.url().clone());
            panic!("{url} gave {got}, not {status}: {:?}", response.text().await);
        }
        response
    }
}

pub fn header<'a>(response: &'a Response, name: &str) -> Option<&'a str> {
    response.headers().get(name).map(|value| value.to_str().unwrap())
}
