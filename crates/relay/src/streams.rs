//! The streams of the cluster, as one tenant uses them through this node.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::erasure::{
    ErasedPage, ErasurePlan, ErasureRoot, ErasureScope, PlannedErasure, PrefixError, RestoredFork,
};
use freshet_core::erasure_log;
use freshet_core::feed::{
    Assignment, CommitRequest, FeedError, FeedQuery, FeedStart, GroupName, GroupStatus,
    ParkedChange, ParkingRequest,
};
use freshet_core::listing::{ListPage, NameRange};
use freshet_core::stream::fork::{Fork, ForkStep, Relatives};
use freshet_core::stream::{Op, Outcome, Refusal, Start, Terms};
use freshet_core::undo::{DeletedPage, Deletion, UndeletedPage};
use freshet_core::view::{PageOfView, View, ViewError, ViewQuery};
use freshet_core::{Offset, StreamId, StreamName, StreamTag, Timestamp};
use freshet_membership::refusals::RefusedStreams;
use freshet_peer::admission::Requester;
use freshet_peer::wire::CallKind;
use futures::future::try_join_all;

use crate::calls::{AnswerInbox, SubmittedCalls, UnsentCall};
use crate::forks::LateErasureCheck;
use crate::view::page_of_view;
use crate::{CallFuture, Erasure, FanOut, Feed, LiveView, OrderedCalls, Relay, RetryFeed, Tail};

/// Makes calls that count against one tenant, here and at the streams' owners.
#[derive(Clone, Copy)]
pub struct Streams<'a> {
    pub relay: &'a Relay,
    pub requester: Requester,
}

impl<'a> Streams<'a> {
    /// Takes the op to the stream's owner, and holds it for up to 10 s through a handoff or an overload.
    ///
    /// The call starts at once, without the future being polled. Dropping the future cancels it, unless
    /// it has been sent.
    pub fn call(self, name: StreamName, op: Op) -> CallFuture {
        self.relay.calls.submit(self.requester, name, CallKind::Do(op))
    }

    /// Like [`Self::call`], but refused unless the stream meets the `terms`.
    pub fn call_conditional(self, name: StreamName, op: Op, terms: Terms) -> CallFuture {
        self.relay.calls.submit_conditional(self.requester, name, CallKind::Do(op), terms)
    }

    /// Empties `calls`, and starts them in their order. The answer to each goes to `inbox`, with the call's ticket.
    pub fn call_into(
        self,
        calls: &mut Vec<(u64, UnsentCall)>,
        inbox: &Arc<AnswerInbox>,
    ) -> SubmittedCalls {
        self.relay.calls.submit_to_inbox(self.requester, calls, inbox)
    }

    /// Notes that a request has been refused, and its client told to try again after `retry_after`. The TTLs of its
    /// `streams` then last until that client is back. Whoever sends a `Retry-After` must call this. Only for a call's
    /// own refusal, and the shortest wait, has that been done already.
    pub fn note_refusal(self, streams: RefusedStreams, retry_after: Duration) {
        self.relay.context.refusals.note(self.requester.tenant, streams, retry_after);
    }

    /// A handle for calls that must keep their order, without each waiting for the one before.
    pub fn ordered_calls(self) -> OrderedCalls {
        OrderedCalls::new(self.relay.calls.clone(), self.requester)
    }

    /// Creates `name` as a fork, and answers as a create does.
    pub async fn fork(self, name: StreamName, fork: Fork) -> Outcome {
        self.fork_tagged(name, fork).await.0
    }

    /// Like [`Self::fork`], and also gives the tag of the source, whose numbers are in a refusal.
    pub async fn fork_tagged(self, name: StreamName, fork: Fork) -> (Outcome, StreamTag) {
        let mut source_tag = StreamTag::unknown();
        let outcome = self.relay.forks.create(self.requester, &name, &fork, &mut source_tag).await;
        (outcome, source_tag)
    }

    /// Follows a stream's records, starting at `from`.
    pub fn tail(self, name: StreamName, from: Start) -> Tail {
        Tail::new(self.relay.subscriptions.clone(), self.requester, name, from)
    }

    /// Follows every stream under a prefix, starting at `from`.
    pub async fn feed(self, query: FeedQuery, from: FeedStart) -> Result<Feed, FeedError> {
        Feed::open(self.relay.feeds.clone(), self.requester, query, from).await
    }

    /// Carries out the commit of a worker in a group that shares a feed. It may be repeated.
    pub async fn commit_feed(self, request: &CommitRequest) -> Result<Assignment, FeedError> {
        crate::commit(&self.relay.feeds, self.requester, request).await.map_err(in_doubt)
    }

    /// The feed from `position`, if that is the position of a worker's round of retries.
    pub fn retry_feed(self, query: &FeedQuery, position: &str) -> Option<RetryFeed> {
        RetryFeed::open(&self.relay.feeds, self.requester, query, position)
    }

    /// Parks a change of a group's worker, retries or drops some, or lists them. It may be repeated.
    pub async fn parking(self, request: ParkingRequest) -> Result<Vec<ParkedChange>, FeedError> {
        let is_change = request.is_change();
        let parked = crate::parking(&self.relay.feeds, self.requester, request).await;
        parked.map_err(|error| if is_change { in_doubt(error) } else { error })
    }

    /// How far behind the workers of a group are.
    pub async fn group_status(self, name: &GroupName) -> Result<GroupStatus, FeedError> {
        crate::group_status(&self.relay.feeds, self.requester, name).await
    }

    /// A page of the streams whose names begin with `prefix` and sort after `after`. It shows
    /// every change that was acknowledged before the call, and none that is not durable.
    pub async fn list(
        self,
        prefix: &str,
        after: Option<StreamName>,
        limit: usize,
    ) -> Result<ListPage, Refusal> {
        let names = NameRange { prefix: prefix.to_owned(), after };
        let mut page = self.relay.lists.list(self.requester, names, limit).await?;
        // An erasure adds nothing to a listing of all streams, and a script that deletes those spares its log.
        if !prefix.starts_with(StreamName::SYSTEM_PREFIX) {
            page.streams.retain(|listed| listed.name.as_str() != erasure_log::NAME);
        }
        Ok(page)
    }

    /// Like [`Self::list`], with the streams that the `view` shows, and what it includes of each.
    pub async fn view(
        self,
        names: NameRange,
        limit: usize,
        view: View,
    ) -> Result<PageOfView, ViewError> {
        let hides_log = !names.prefix.starts_with(StreamName::SYSTEM_PREFIX);
        let mut page = page_of_view(&self.relay.lists, self.requester, names, limit, view).await?;
        page.streams.retain(|it| !(hides_log && it.listed.name.as_str() == erasure_log::NAME));
        Ok(page)
    }

    /// A view that is kept up to date.
    pub fn live_view(self, query: ViewQuery) -> LiveView {
        let Relay { view_hints, lists, .. } = self.relay;
        LiveView::new(view_hints.clone(), lists.clone(), self.requester.tenant, query)
    }

    /// A page of the streams with these `names` that were deleted at the time `since` or later, and can be brought back.
    pub async fn deleted(self, names: NameRange, since: Timestamp) -> Result<DeletedPage, Refusal> {
        crate::undo::list_deleted(&self.relay.lists, self.requester, names, since).await
    }

    /// Undoes these deletions, and no later ones. After any error, it is safe to call this again.
    pub async fn undelete(self, deletions: Vec<Deletion>) -> Result<UndeletedPage, Refusal> {
        crate::undo::undelete(&self.relay.calls, self.for_steps().requester, deletions).await
    }

    /// Like [`Self::list`], but without the shards that are stopped or quarantined, for which that fails.
    pub async fn list_served(
        self,
        prefix: &str,
        after: Option<StreamName>,
    ) -> Result<ListPage, Refusal> {
        let names = NameRange { prefix: prefix.to_owned(), after };
        self.relay.lists.list_served(self.requester, names).await
    }

    /// The stream's source, and the first of its forks whose IDs come after `after`. The stream may be
    /// soft-deleted.
    pub async fn relatives(
        self,
        name: &StreamName,
        after: Option<StreamId>,
    ) -> Result<Relatives, Refusal> {
        let step = ForkStep::ListRelatives { after, limit: Relatives::MAX_FORK_REFS };
        crate::relatives(&self.relay.calls, self.requester, name, step).await
    }

    /// The streams and eras with whose records the stream with this `id` begins, for its
    /// [records' keys](freshet_core::feed::record_keys).
    pub async fn originals(self, name: &StreamName, id: StreamId) -> Result<Vec<Offset>, Refusal> {
        crate::originals(&self.relay.calls, self.requester, name, id).await
    }

    /// Deletes the stream, and all forks that descend from it through forks that `may_delete` allows.
    /// After any error, it is safe to call this again.
    pub async fn erase(
        self,
        name: StreamName,
        may_delete: &(dyn Fn(&StreamName) -> bool + Sync),
    ) -> Result<ErasedPage, Refusal> {
        let erasure = self.erasure(may_delete);
        let late = LateErasureCheck::new(&self.relay.calls, self.for_steps().requester);
        // Restores would take a later stream for erased once the name has been logged.
        late.run(std::slice::from_ref(&name)).await?;
        erasure.within_deadline(erasure.erase_name(&name, &late)).await
    }

    /// [Erases](Self::erase) these very streams, and so no later ones, however late it is called. If they
    /// were `planned` for a prefix, restores take all of that prefix for erased by the first such call.
    pub async fn erase_roots(
        self,
        roots: Vec<ErasureRoot>,
        planned: Option<&PlannedErasure>,
        may_delete: &(dyn Fn(&StreamName) -> bool + Sync),
    ) -> Result<ErasedPage, Refusal> {
        let this = self.for_steps();
        let late = LateErasureCheck::new(&self.relay.calls, this.requester);
        // Without roots, the call logs its whole scope and spares nothing. Restores would then leave out later streams.
        if let Some(PlannedErasure { scope, .. }) =
            planned.filter(|_| roots.is_empty() && late.has_begun_late)
        {
            let plan = match scope {
                ErasureScope::Name(name) => this.plan_erasure_of_name(name.clone()).await?,
                ErasureScope::Prefix(prefix) => this.plan_erasure(prefix, None).await?,
                ErasureScope::Range { prefix, after } => {
                    this.plan_erasure(prefix, Some(after.clone())).await?
                }
            };
            late.run(&names_in(&plan)).await?;
        }
        this.erase_found(roots, planned, may_delete).await
    }

    async fn erase_found(
        self,
        roots: Vec<ErasureRoot>,
        planned: Option<&PlannedErasure>,
        may_delete: &(dyn Fn(&StreamName) -> bool + Sync),
    ) -> Result<ErasedPage, Refusal> {
        let erasure = self.erasure(may_delete);
        let _memory = FanOut::new(&self.relay.context, self.requester).reserve(roots.len()).await?;
        erasure.within_deadline(erasure.erase(&self.relay.lists, roots, planned)).await
    }

    /// Makes each of these streams go with any later erasure of its ancestor's name. It may be repeated.
    pub async fn link_restored_forks(self, forks: Vec<RestoredFork>) -> Result<(), Refusal> {
        let requester = self.for_steps().requester;
        let _memory = FanOut::new(&self.relay.context, requester).reserve(forks.len()).await?;
        let link = |fork| crate::link_restored_fork(&self.relay.calls, requester, fork);
        try_join_all(forks.into_iter().map(link)).await.map(drop)
    }

    /// A page of the streams whose names begin with `prefix` and sort after `after`, those that are
    /// soft-deleted or kept included. Nothing is deleted.
    pub async fn plan_erasure(
        self,
        prefix: &str,
        after: Option<StreamName>,
    ) -> Result<ErasurePlan, Refusal> {
        let may_delete = &|_: &StreamName| false;
        let erasure = self.erasure(may_delete);
        let names = NameRange { prefix: prefix.to_owned(), after };
        self.in_time(erasure.plan(&self.relay.lists, names)).await
    }

    /// Like [`Self::plan_erasure`], for one name.
    pub async fn plan_erasure_of_name(self, name: StreamName) -> Result<ErasurePlan, Refusal> {
        self.in_time(self.erasure(&|_| false).plan_name(name)).await
    }

    async fn in_time<T>(
        self,
        step: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        let host = &self.relay.context.host;
        let now = host.now();
        host.timeout(self.requester.deadline(now) - now, step)
            .await
            .unwrap_or(Err(Refusal::Unavailable))
    }

    /// Like [`Self::plan_erasure`], but fails if the prefix ends inside a segment of a stored name. The first
    /// page looks for such names in all pages, so that nothing has been erased by then.
    pub async fn plan_erasure_of_segments(
        self,
        prefix: &str,
        after: Option<StreamName>,
    ) -> Result<ErasurePlan, PrefixError> {
        let this = self.for_steps();
        let checked_page = |after| async move {
            let plan = this.plan_erasure(prefix, after).await?;
            match plan.streams.iter().find(|root| !root.name.is_within(prefix)) {
                Some(ErasureRoot { name, .. }) => Err(PrefixError::InsideSegment {
                    prefix: prefix.into(),
                    neighbour: name.clone(),
                }),
                None => Ok(plan),
            }
        };
        let may_hide_neighbours = after.is_none() && !prefix.ends_with('/');
        let plan = checked_page(after).await?;
        let end_of_folder = StreamName::new(&format!("{prefix}/{}", char::MAX)).ok();
        let mut unseen_after = plan.next_after.clone().filter(|_| may_hide_neighbours);
        while let Some(last) = unseen_after {
            let skipped = end_of_folder.clone().filter(|_| last.is_within(&format!("{prefix}/")));
            unseen_after = checked_page(Some(last).max(skipped)).await?.next_after;
        }
        Ok(plan)
    }

    /// [Erases](Self::erase) the page that [`Self::plan_erasure_of_segments`] gives now.
    pub async fn erase_prefix(
        self,
        prefix: &str,
        after: Option<StreamName>,
        may_delete: &(dyn Fn(&StreamName) -> bool + Sync),
    ) -> Result<ErasedPage, PrefixError> {
        let this = self.for_steps();
        let late = LateErasureCheck::new(&self.relay.calls, this.requester);
        let mut plan = this.plan_erasure_of_segments(prefix, after.clone()).await?;
        let mut later = late.find_later(&names_in(&plan)).await?;
        let erasure = this.erasure(may_delete);
        let first_record =
            plan.planned.clone().map(|planned| (planned, erasure.new_request_mark()));
        let is_begun = first_record.is_some();
        if let Some((planned, request)) = &first_record {
            // The prefix is logged and fenced before the page is found. So a late first record or a restore's import
            // is either refused, or has created its stream in time for the page.
            let begin = erasure.begin(planned, *request);
            erasure.within_deadline(async { begin.await.map(|()| ErasedPage::default()) }).await?;
        }
        let erase_page = async {
            if let Some((_, request)) = first_record {
                plan = this.plan_erasure_of_segments(prefix, after).await?;
                later.extend(late.find_later(&names_in(&plan)).await?);
                this.in_time(erasure.spare(request, later.iter().copied())).await?;
            }
            plan.streams.retain(|root| !later.contains(&root.id));
            let ErasurePlan { streams, planned, next_after } = plan;
            let planned = planned.filter(|_| !streams.is_empty());
            let erased = this.erase_found(streams, planned.as_ref(), may_delete).await?;
            Ok(ErasedPage { next_after, ..erased })
        };
        erase_page.await.map_err(|error| match error {
            // The log and the fence are effects too.
            PrefixError::Refused(Refusal::Unavailable | Refusal::Overloaded(_)) if is_begun => {
                Refusal::Unknown.into()
            }
            error => error,
        })
    }

    /// A handle whose calls all have the deadline of a request that begins now.
    fn for_steps(self) -> Self {
        Self { requester: self.requester.for_steps(self.relay.context.host.now()), ..self }
    }

    fn erasure(self, may_delete: &'a (dyn Fn(&StreamName) -> bool + Sync)) -> Erasure<'a> {
        let Relay { calls, fencer, .. } = self.relay;
        // Its steps name their streams, and its log is no client's.
        let requester = Requester { arrival: None, ..self.for_steps().requester };
        Erasure { calls, fencer, requester, may_delete }
    }
}

fn names_in(plan: &ErasurePlan) -> Vec<StreamName> {
    plan.streams.iter().map(|root| root.name.clone()).collect()
}

/// The error of a change to a group. That appends to the group's stream and then reads it, so a step may be refused when the
/// change has been stored.
fn in_doubt(error: FeedError) -> FeedError {
    match error {
        FeedError::Refused(Refusal::Unavailable | Refusal::Overloaded(_)) => {
            Refusal::Unknown.into()
        }
        error => error,
    }
}
