//! Listing streams by prefix.

use bytes::Bytes;
use freshet_core::StreamName;
use freshet_core::listing::{ListPage, ListedStream, MAX_LIMIT};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use http::Method;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

use crate::Error;
use crate::cluster::{ClusterHandle, Resend};

/// Fetches one page from any node, retrying after transient failures.
pub async fn page(
    cluster: &ClusterHandle,
    prefix: &str,
    after: Option<StreamName>,
    limit: usize,
) -> Result<ListPage, Error> {
    let after = after.as_ref().map_or("", StreamName::as_str);
    let [prefix, after] = [prefix, after].map(|it| utf8_percent_encode(it, NON_ALPHANUMERIC));
    let limit = limit.min(MAX_LIMIT);
    let path = format!("/v1/streams?prefix={prefix}&after={after}&limit={limit}");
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
