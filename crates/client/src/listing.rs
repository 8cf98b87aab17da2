//! Listing streams by prefix.

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use freshet_core::listing::{ListPage, ListedStream, MAX_LIMIT};
use freshet_core::stream::Meta;
use freshet_core::view::View;
use freshet_core::{StreamName, Timestamp, rfc3339};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use http::Method;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Deserialize, Deserializer, de};
use serde_json::value::RawValue;

use crate::Error;
use crate::cluster::{ClusterHandle, Resend};

/// Fetches one page from any node, retrying after transient failures.
pub async fn page(
    cluster: &ClusterHandle,
    prefix: &str,
    after: Option<StreamName>,
    limit: usize,
) -> Result<ListPage, Error> {
    fetch(cluster, prefix, after, limit, View::default()).await
}

/// A page of a [view](crate::Client::view).
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct ViewPage {
    pub streams: Vec<ViewedStream>,
    /// As in a [`ListPage`]. An ordered view has only one page.
    pub next_after: Option<StreamName>,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct ViewedStream {
    #[serde(flatten)]
    pub listed: ListedStream,
    /// `None` unless the view includes it.
    pub meta: Option<Meta>,
    /// The record before [`ListedStream::next`], if the view includes it, and it is not over 16 KiB.
    #[serde(default, deserialize_with = "only_record")]
    pub last: Option<Vec<u8>>,
}

impl AsRef<ListedStream> for ViewedStream {
    fn as_ref(&self) -> &ListedStream {
        &self.listed
    }
}

fn only_record<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Vec<u8>>, D::Error> {
    #[derive(Deserialize)]
    struct Records {
        records: Option<[Box<RawValue>; 1]>,
        base64: Option<[String; 1]>,
    }
    match Records::deserialize(from)? {
        Records { records: Some([value]), .. } => Ok(Some(value.get().into())),
        Records { base64, .. } => {
            base64.map(|[text]| BASE64_STANDARD.decode(text).map_err(de::Error::custom)).transpose()
        }
    }
}

pub async fn fetch<Page: de::DeserializeOwned>(
    cluster: &ClusterHandle,
    prefix: &str,
    after: Option<StreamName>,
    limit: usize,
    view: View,
) -> Result<Page, Error> {
    let after = after.as_ref().map_or("", StreamName::as_str);
    let [prefix, after] = [prefix, after].map(|it| utf8_percent_encode(it, NON_ALPHANUMERIC));
    let limit = limit.min(MAX_LIMIT);
    let mut path = format!("/v1/streams?prefix={prefix}&after={after}&limit={limit}");
    path += match (view.with_meta, view.with_last) {
        (true, true) => "&include=meta,last",
        (true, false) => "&include=meta",
        (false, true) => "&include=last",
        (false, false) => "",
    };
    path.extend(view.is_shallow.then_some("&depth=1"));
    path.extend(view.is_ordered.then_some("&order=changed"));
    path.extend(
        (view.since > Timestamp(0)).then(|| format!("&since={}", rfc3339::write(view.since))),
    );
    let page = cluster.call_any(Resend::Always, Method::GET, &path, Bytes::new()).await;
    page.map_err(|failure| failure.error)
}

/// Fetches page after page, each when the one before it has been consumed.
pub fn all(
    cluster: &ClusterHandle,
    prefix: &str,
) -> BoxStream<'static, Result<ListedStream, Error>> {
    let start = Some((cluster.clone(), prefix.to_owned(), None));
    let pages = stream::try_unfold(start, |position| async move {
        let Some((cluster, prefix, after)) = position else { return Ok::<_, Error>(None) };
        let ListPage { streams, next_after } = page(&cluster, &prefix, after, MAX_LIMIT).await?;
        let rest = next_after.map(|after| (cluster, prefix, Some(after)));
        Ok(Some((stream::iter(streams).map(Ok), rest)))
    });
    pages.try_flatten().boxed()
}
