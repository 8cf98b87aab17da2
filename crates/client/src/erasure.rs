//! Showing a stream's source and forks, erasing streams together with their forks, and undoing deletions.

use bytes::Bytes;
use freshet_core::batch::{ConditionalItem, Item, Routes};
use freshet_core::erasure::{ErasedPage, ErasurePlan, ForksPage, RestoredFork};
use freshet_core::listing::MAX_LIMIT;
use freshet_core::stream::Op;
use freshet_core::undo::{DeletedPage, Deletion, UndeletedPage};
use freshet_core::{LogicalTime, StreamName, Timestamp, rfc3339};
use http::Method;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::de::{DeserializeOwned, IgnoredAny};

use crate::cluster::{ClusterHandle, Resend};
use crate::deletions::DeletedNames;
use crate::{Error, batch};

/// Fetches every page, and returns them as one.
pub async fn forks(cluster: &ClusterHandle, name: &StreamName) -> Result<ForksPage, Error> {
    let mut all = ForksPage::default();
    loop {
        let query = [("stream", name.as_str()), ("after", all.next_after.as_deref().unwrap_or(""))];
        let mut page: ForksPage = get(cluster, "/v1/forks", &query).await?;
        page.forks.splice(..0, all.forks);
        all = page;
        if all.next_after.is_none() {
            return Ok(all);
        }
    }
}

/// Logs and fences the name, and then erases its stream by its ID, so that a late copy of any request harms
/// no later stream.
///
/// A restore may replace the stream just before its deletion, which then deletes nothing, and the name is
/// looked up again. That is right only if no earlier attempt has deleted it, so none in doubt is repeated.
///
/// With a `pin`, a plan counts only if the stream that followed that deletion has outlasted the planning.
pub async fn erase_stream(
    cluster: &ClusterHandle,
    name: &StreamName,
    pin: Option<LogicalTime>,
) -> Result<ErasedPage, Error> {
    let query = [("stream", name.as_str())];
    let get_plan = || async {
        let plan = get::<ErasurePlan>(cluster, "/v1/erase", &query).await?;
        if pin.is_some() {
            let item = Item { name: name.clone(), op: Op::LookUp };
            let look_up = ConditionalItem { last_deletion: pin, ..item.into() };
            batch::send(cluster, [look_up]).await.remove(0)?;
        }
        Ok::<_, Error>(plan)
    };
    let mut erased = fence(cluster, get_plan().await?).await?;
    let mut missed = Vec::new();
    while erased.deleted == 0 {
        let plan = get_plan().await?;
        if plan.streams.is_empty() || plan.streams == missed {
            break;
        }
        missed.clone_from(&plan.streams);
        erased = erase_planned(cluster, Resend::UnlessInDoubt, plan).await?;
    }
    cluster.deletions.tell(&DeletedNames::One(name.clone()));
    Ok(erased)
}

/// Finds the page's streams, and then erases them by their IDs. So the erasure can be sent again until it
/// is done, and a copy of it that arrives after this has returned harms no later stream.
pub async fn erase_page(
    cluster: &ClusterHandle,
    prefix: &str,
    after: Option<StreamName>,
) -> Result<ErasedPage, Error> {
    let query = [("prefix", prefix), ("after", after.as_ref().map_or("", StreamName::as_str))];
    let get_plan = || get::<ErasurePlan>(cluster, "/v1/erase", &query);
    let mut plan = get_plan().await?;
    if plan.planned.is_some() {
        fence(cluster, plan).await?;
        plan = get_plan().await?;
        plan.planned.take_if(|_| plan.streams.is_empty());
    }
    let erased = erase_planned(cluster, Resend::Always, plan).await?;
    if erased.next_after.is_none() {
        cluster.deletions.tell(&DeletedNames::Prefix(prefix.to_owned()));
    }
    Ok(erased)
}

/// Logs and fences the plan's name or prefix, before its streams are found. So a late first record or a
/// restore's import is either refused, or has created its stream in time for the next plan.
async fn fence(cluster: &ClusterHandle, plan: ErasurePlan) -> Result<ErasedPage, Error> {
    erase_planned(cluster, Resend::Always, ErasurePlan { streams: Vec::new(), ..plan }).await
}

async fn erase_planned(
    cluster: &ClusterHandle,
    resend: Resend,
    ErasurePlan { streams, planned, next_after }: ErasurePlan,
) -> Result<ErasedPage, Error> {
    let roots = serde_json::to_vec(&streams).expect("they are plain data");
    let planned = planned.map(String::from).unwrap_or_default();
    let path = format!("/v1/erase?planned={}", utf8_percent_encode(&planned, NON_ALPHANUMERIC));
    match cluster.call_any(resend, Method::POST, &path, roots.into()).await {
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

pub async fn deleted(
    cluster: &ClusterHandle,
    prefix: &str,
    after: Option<StreamName>,
    since: Timestamp,
) -> Result<DeletedPage, Error> {
    let (after, since) = (after.as_ref().map_or("", StreamName::as_str), rfc3339::write(since));
    get(cluster, "/v1/deleted", &[("prefix", prefix), ("after", after), ("since", &since)]).await
}

pub async fn undelete(
    cluster: &ClusterHandle,
    prefix: &str,
    deletions: &[Deletion],
) -> Result<UndeletedPage, Error> {
    let body = serde_json::to_vec(deletions).expect("they are plain data").into();
    let path = format!("/v1/undelete?prefix={}", utf8_percent_encode(prefix, NON_ALPHANUMERIC));
    let answer = cluster.call_any(Resend::Always, Method::POST, &path, body).await;
    answer.map_err(|failure| if failure.in_doubt { Error::UNKNOWN } else { failure.error })
}

pub async fn routes(cluster: &ClusterHandle) -> Result<Routes, Error> {
    let routes = cluster.call_any::<Routes>(Resend::Always, Method::GET, "/v1/map", Bytes::new());
    routes.await.map_err(|failure| failure.error)
}

async fn get<T: DeserializeOwned>(
    cluster: &ClusterHandle,
    path: &str,
    query: &[(&str, &str)],
) -> Result<T, Error> {
    let encode = |&(key, value): &(&str, &str)| {
        format!("{key}={}", utf8_percent_encode(value, NON_ALPHANUMERIC))
    };
    let query = Vec::from_iter(query.iter().map(encode)).join("&");
    let path = format!("{path}?{query}");
    let answer = cluster.call_any(Resend::Always, Method::GET, &path, Bytes::new()).await;
    answer.map_err(|failure| failure.error)
}
