//! A page of a [view](freshet_core::view): a listing, and the reads of its streams' last records.

use std::num::NonZeroU64;

use freshet_core::listing::{ListedStream, MAX_LIMIT, NameRange};
use freshet_core::stream::{Answer, Op, Paging, Read, Refusal, Start};
use freshet_core::view::{
    MAX_LAST_BYTES, MAX_ORDERED, PageOfView, StreamDetails, StreamInView, View, ViewError,
    keep_newest,
};
use freshet_core::{Seq, Span, StreamId};
use freshet_peer::admission::Requester;
use freshet_peer::wire::CallKind;
use futures::future::try_join_all;

use crate::list::{ListClient, ListScope};

pub async fn page_of_view(
    lists: &ListClient,
    requester: Requester,
    names: NameRange,
    limit: usize,
    view: View,
) -> Result<PageOfView, ViewError> {
    let limit = limit.clamp(1, MAX_LIMIT);
    let page = async {
        let mut gathered = lists.gather(requester, &names, limit, ListScope::View(view)).await?;
        if view.is_ordered && gathered.count > MAX_ORDERED {
            return Ok(Err(ViewError::TooManyToOrder));
        }
        let (doubtful, mut streams): (Vec<_>, _) = std::mem::take(&mut gathered.page.streams)
            .into_iter()
            .partition(|listed| gathered.expired.contains(&listed.name));
        let inspections =
            doubtful.into_iter().map(|it| lists.apply_expiry(requester.tenant, it.name));
        for (listed, details) in try_join_all(inspections).await?.into_iter().flatten() {
            gathered.details.insert(listed.name.clone(), details);
            streams.push(listed);
        }
        match view.is_ordered {
            true => keep_newest(&mut streams, limit, |_| false),
            false => streams.sort_by(|a, b| a.name.cmp(&b.name)),
        }
        let complete = async |listed: ListedStream| {
            let details = gathered.details.get(&listed.name).ok_or(Refusal::Unavailable)?;
            in_view(lists, requester, view, listed, details).await
        };
        let streams = try_join_all(streams.into_iter().map(complete)).await?;
        Ok::<_, Refusal>(Ok(PageOfView { streams, next_after: gathered.page.next_after.take() }))
    };
    lists.until_deadline(requester, page).await?
}

/// The stream with what the `view` includes of it.
pub(crate) async fn in_view(
    lists: &ListClient,
    requester: Requester,
    view: View,
    listed: ListedStream,
    details: &StreamDetails,
) -> Result<StreamInView, Refusal> {
    let meta = view.with_meta.then(|| details.meta.clone().unwrap_or_default());
    let last = match view.with_last && listed.first < listed.next {
        true => read_last(lists, requester, &listed, details.id).await?,
        false => None,
    };
    Ok(StreamInView { listed, meta, last })
}

/// The last record of the stream with this `id`, as it was `listed`, unless that is too large or has gone since.
/// The read renews no TTL.
async fn read_last(
    lists: &ListClient,
    requester: Requester,
    listed: &ListedStream,
    id: StreamId,
) -> Result<Option<Span>, Refusal> {
    let paging = Paging { limit: Some(NonZeroU64::MIN), ..Paging::default() };
    let from = Start::PeekAt(Seq(listed.next.0 - 1));
    let read = Op::Read(Read { from, stream: Some(id), paging: Some(paging) });
    match lists.calls.submit(requester, listed.name.clone(), CallKind::Do(read)).await {
        Ok(Answer::Page(page)) => Ok(page
            .chunk
            .spans
            .into_iter()
            .next()
            .filter(|it| it.bodies.packed().len() <= MAX_LAST_BYTES)),
        Ok(_) => Err(Refusal::Unavailable),
        Err(Refusal::NotFound | Refusal::Gone | Refusal::Trimmed { .. } | Refusal::Lost { .. }) => {
            Ok(None)
        }
        Err(refusal) => Err(refusal),
    }
}
