//! Listing the deleted streams that are still [kept](freshet_core::stream::KeptStream), and bringing them back.

use freshet_core::listing::{MAX_LIMIT, NameRange};
use freshet_core::stream::Refusal;
use freshet_core::stream::fork::ForkStep;
use freshet_core::undo::{DeletedPage, Deletion, UndeletedPage};
use freshet_core::view::View;
use freshet_core::{StreamId, Timestamp};
use freshet_membership::timing::relay::UNDELETE_RETRY_PAUSE;
use freshet_peer::admission::Requester;
use futures::future::join_all;

use crate::calls::CallTable;
use crate::forks::FanOut;
use crate::list::{ListClient, ListScope};

pub async fn list_deleted(
    lists: &ListClient,
    requester: Requester,
    names: NameRange,
    since: Timestamp,
) -> Result<DeletedPage, Refusal> {
    let scope = ListScope::View(View { since, of_deleted: true, ..View::default() });
    let gathering = lists.gather(requester, &names, MAX_LIMIT, scope);
    let mut gathered = lists.until_deadline(requester, gathering).await?;
    let mut page = DeletedPage { next_after: gathered.page.next_after.take(), ..<_>::default() };
    for name in gathered.page.streams.iter().map(|it| &it.name) {
        match gathered.details.remove(name).map(|it| it.deleted).unwrap_or_default() {
            none if none.is_empty() => page.not_kept.push(name.clone()),
            kept => page.streams.extend(kept),
        }
    }
    Ok(page)
}

/// After an error some of the streams may be back, and it is safe to call this again.
pub async fn undelete(
    calls: &CallTable,
    requester: Requester,
    deletions: Vec<Deletion>,
) -> Result<UndeletedPage, Refusal> {
    let host = &calls.context.host;
    let _memory = FanOut::new(&calls.context, requester).reserve(deletions.len()).await?;
    let undo = async |Deletion { name, id, deleted_ms: deleted }: &Deletion| {
        let id = StreamId::parse(id).ok_or(Refusal::NotFound)?;
        loop {
            match calls
                .submit(
                    requester,
                    name.clone(),
                    ForkStep::Undelete { id, deleted: *deleted }.into(),
                )
                .await
            {
                // The owner waits until the deletion is in its runs.
                Err(Refusal::Unavailable) if !calls.is_shut_down() => {
                    host.sleep(UNDELETE_RETRY_PAUSE).await
                }
                outcome => return outcome,
            }
        }
    };
    let now = host.now();
    let outcomes =
        host.timeout(requester.deadline(now) - now, join_all(deletions.iter().map(undo)));
    let outcomes = outcomes.await.ok_or(Refusal::Unknown)?;
    let mut page = UndeletedPage::default();
    for (Deletion { name, .. }, outcome) in deletions.into_iter().zip(outcomes) {
        match outcome {
            Ok(_) => page.undeleted += 1,
            Err(Refusal::Exists) => page.in_use.push(name),
            Err(Refusal::NotFound) => page.gone.push(name),
            Err(refusal @ Refusal::Damaged(_)) => return Err(refusal),
            Err(_) => return Err(Refusal::Unknown),
        }
    }
    Ok(page)
}
