//! Showing a stream's source and forks, and erasing streams together with their forks.

use bytes::Bytes;
use freshet_core::batch::Routes;
use freshet_core::erasure::{ErasedPage, ErasurePlan, ForksPage, RestoredFork};
use freshet_core::listing::MAX_LIMIT;
use freshet_core::{HashSeed, StreamName};
use http::Method;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::de::{DeserializeOwned, IgnoredAny};

use crate::Error;
use crate::cluster::{ClusterHandle, Resend};

/// Fetches every page, and returns them as one.
pub async fn forks(cluster: &ClusterHandle, name: &StreamName) -> Result<ForksPage, Error> {
    let mut all = ForksPage::default();
    loop {
        let query = [("stream", name.as_str()), ("after", all.next_after.as_deref().unwrap_or(""))];
        let mut page: ForksPage =
            call(cluster, Resend::Always, Method::GET, "/v1/forks", &query).await?;
        page.forks.splice(..0, all.forks);
        all = page;
        if all.next_after.is_none() {
            return Ok(all);
        }
    }
}

/// An erasure that may have been done is not sent again, since the name may belong to a later stream
/// by then.
pub async fn erase_stream(cluster: &ClusterHandle, name: &StreamName) -> Result<ErasedPage, Error> {
    let query = [("stream", name.as_str())];
    call(cluster, Resend::UnlessInDoubt, Method::POST, "/v1/erase", &query).await
}

/// Finds the page's streams, and then erases them by their IDs. So the erasure can be sent again until it
/// is done, and a copy of it that arrives after this has returned harms no later stream.
pub async fn erase_page(
    cluster: &ClusterHandle,
    prefix: &str,
    after: Option<StreamName>,
) -> Result<ErasedPage, Error> {
    let query = [("prefix", prefix), ("after", after.as_ref().map_or("", StreamName::as_str))];
    let get_plan =
        || call::<ErasurePlan>(cluster, Resend::Always, Method::GET, "/v1/erase", &query);
    let mut plan = get_plan().await?;
    if plan.planned.is_some() {
        // The prefix is logged and fenced before the page is found. So a late first record or a restore's import
        // is either refused, or has created its stream in time for the page.
        erase_planned(cluster, ErasurePlan { streams: Vec::new(), ..plan }).await?;
        plan = get_plan().await?;
        plan.planned.take_if(|_| plan.streams.is_empty());
    }
    erase_planned(cluster, plan).await
}

async fn erase_planned(
    cluster: &ClusterHandle,
    ErasurePlan { streams, planned, next_after }: ErasurePlan,
) -> Result<ErasedPage, Error> {
    let roots = serde_json::to_vec(&streams).expect("they are plain data");
    let planned = planned.map(String::from).unwrap_or_default();
    let path = format!("/v1/erase?planned={}", utf8_percent_encode(&planned, NON_ALPHANUMERIC));
    match cluster.call_any(Resend::Always, Method::POST, &path, roots.into()).await {
        Ok(erased) => Ok(ErasedPage { next_after, ..erased }),
        Err(failure) => Err(if failure.in_doubt { Error::UNKNOWN } else { failure.error }),
    }
}

pub async fn link_restored_forks(
    cluster: &ClusterHandle,
    forks: &[RestoredFork],
) -> Result<(), Error> {
    for page in forks.chunks(MAX_LIMIT) {
        let body = serde_json::to_vec(page).expect("they are plain data").into();
        let linked =
            cluster.call_any::<IgnoredAny>(Resend::Always, Method::POST, "/v1/forks", body);
        linked.await.map_err(|failure| failure.error)?;
    }
    Ok(())
}

pub async fn hash_seed(cluster: &ClusterHandle) -> Result<HashSeed, Error> {
    let routes = cluster.call_any::<Routes>(Resend::Always, Method::GET, "/v1/map", Bytes::new());
    Ok(HashSeed(routes.await.map_err(|failure| failure.error)?.seed))
}

async fn call<T: DeserializeOwned>(
    cluster: &ClusterHandle,
    resend: Resend,
    method: Method,
    path: &str,
    query: &[(&str, &str)],
) -> Result<T, Error> {
    let encode = |&(key, value): &(&str, &str)| {
        format!("{key}={}", utf8_percent_encode(value, NON_ALPHANUMERIC))
    };
    let query = Vec::from_iter(query.iter().map(encode)).join("&");
    let is_change = !method.is_safe();
    let answer = cluster.call_any(resend, method, &format!("{path}?{query}"), Bytes::new()).await;
    answer.map_err(
        |failure| if is_change && failure.in_doubt { Error::UNKNOWN } else { failure.error },
    )
}
