//! One store made of several, on any number of machines. Each key belongs to one *part*, by its hash.
//!
//! A *front* is a store that has parts and holds nothing itself. It passes each request for an object on
//! to that object's part, which delays it, counts it and decides its preconditions. So each node can have
//! a front of its own, and an object then crosses the network once. The front delays a listing or a
//! bulk delete itself, and then has every part do its share at once.

use anyhow::Result;
use axum::extract::Request;
use axum::response::{IntoResponse, Response};
use futures::future::try_join_all;
use http::StatusCode;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use percent_encoding::percent_decode_str;
use xxhash_rust::xxh3::xxh3_64;

use crate::bucket::{Listing, Page};
use crate::{Conditions, Stats, StoreControl};

/// A store that is no front has none.
#[derive(Clone)]
pub struct Parts {
    each: Vec<StoreControl>,
    http: Client<HttpConnector, axum::body::Body>,
}

impl Parts {
    pub fn new(urls: &[String]) -> Result<Self> {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let each = urls.iter().map(|url| StoreControl::new(url)).collect::<Result<_>>()?;
        Ok(Self { each, http: Client::builder(TokioExecutor::new()).build(connector) })
    }

    pub fn of_log_bucket(&self, index: usize) -> Self {
        Self { each: self.each.iter().map(|part| part.log_bucket(index)).collect(), ..self.clone() }
    }

    pub fn is_empty(&self) -> bool {
        self.each.is_empty()
    }

    /// The part that is to answer a request, if that is for one object.
    pub fn part_for(&self, request: &Request) -> Option<&StoreControl> {
        let key = request.uri().path().splitn(3, '/').nth(2).filter(|key| !key.is_empty())?;
        let hash = xxh3_64(&std::borrow::Cow::from(percent_decode_str(key)));
        self.each.get(hash.checked_rem(self.each.len() as u64)? as usize)
    }

    pub async fn forward(&self, part: &StoreControl, mut request: Request) -> Response {
        let path = request.uri().path_and_query().map_or("/", |it| it.as_str());
        let uri = format!("{}{path}", part.url());
        let forwarding = async {
            *request.uri_mut() = uri.parse()?;
            *request.version_mut() = http::Version::HTTP_11;
            anyhow::Ok(self.http.request(request).await?)
        };
        match forwarding.await {
            Ok(response) => response.into_response(),
            Err(error) => (StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}")).into_response(),
        }
    }

    /// Adds what the parts have to a page. The first part counts the request.
    pub async fn extend(&self, mut page: Page, bucket: &str, listing: &Listing) -> Result<Page> {
        let pages = self.each.iter().zip(0..).map(|(part, at)| part.list(bucket, listing, at == 0));
        for other in try_join_all(pages).await? {
            page.absorb(other, listing.limit);
        }
        Ok(page)
    }

    /// Removes these keys wherever they are. The first part counts the request.
    pub async fn remove(&self, bucket: &str, keys: &[String]) -> Result<()> {
        let removals =
            self.each.iter().zip(0..).map(|(part, at)| part.remove(bucket, keys, at == 0));
        try_join_all(removals).await.map(drop)
    }

    pub async fn stats(&self) -> Result<Stats> {
        let each = try_join_all(self.each.iter().map(StoreControl::stats)).await?;
        Ok(each.into_iter().reduce(Stats::plus).unwrap_or_default())
    }

    pub async fn set_conditions(&self, conditions: Conditions) -> Result<()> {
        try_join_all(self.each.iter().map(|part| part.set_conditions(conditions))).await.map(drop)
    }
}
