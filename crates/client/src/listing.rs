//! Listing streams by prefix.

use bytes::Bytes;
use freshet_core::StreamName;
use freshet_core::listing::{ListPage, ListedStream, MAX_LIMIT};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use http::Method;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

use crate::{Client, Error};

impl Client {
    /// One page of up to `limit` streams whose names begin with `prefix` and sort after `after`.
    /// A page may be short, or empty: the listing ends when `next_after` is `None`.
    pub async fn list(
        &self,
        prefix: &str,
        after: Option<StreamName>,
        limit: usize,
    ) -> Result<ListPage, Error> {
        let after = after.as_ref().map_or("", StreamName::as_str);
        let [prefix, after] = [prefix, after].map(|it| utf8_percent_encode(it, NON_ALPHANUMERIC));
        let limit = limit.min(MAX_LIMIT);
        let path = format!("/v1/streams?prefix={prefix}&after={after}&limit={limit}");
        let mut backoff = self.backoff();
        loop {
            let node = self.router.view().any(|node| node.is_answering());
            let page = node.call(Method::GET, &path, Bytes::new()).await.and_then(|body| {
                serde_json::from_slice(&body).map_err(|error| node.mark_unreachable(error))
            });
            match page.map_err(|failure| failure.error) {
                Err(error) if error.is_transient() && backoff.pause().await => {}
                page => return page.inspect(|_| backoff.succeed()),
            }
        }
    }

    /// Every stream whose name begins with `prefix`, in order, fetched a page at a time.
    pub fn list_all(&self, prefix: &str) -> BoxStream<'static, Result<ListedStream, Error>> {
        let start = Some((self.clone(), prefix.to_owned(), None));
        let pages = stream::try_unfold(start, |place| async move {
            let Some((client, prefix, after)) = place else { return Ok::<_, Error>(None) };
            let ListPage { streams, next_after } = client.list(&prefix, after, MAX_LIMIT).await?;
            let rest = next_after.map(|after| (client, prefix, Some(after)));
            Ok(Some((stream::iter(streams).map(Ok), rest)))
        });
        pages.try_flatten().boxed()
    }
}
