//! One live view, which reads what its hints have marked.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};

use freshet_admission::{Patience, Tenant, cost};
use freshet_core::cluster::ClusterVersion;
use freshet_core::listing::NameRange;
use freshet_core::stream::Refusal;
use freshet_core::view::{StreamInView, ViewError, ViewQuery, ViewUpdate};
use freshet_core::{StreamName, Timestamp};
use freshet_host::Instant;
use freshet_membership::timing::relay::{LONGEST_VIEW_LISTING_PAUSE, VIEW_RETRY_PAUSE};
use futures::future::try_join_all;

use super::hints::{ViewHints, ViewKey};
use super::marks::{StalePart, ViewMarks};
use crate::forks::FanOut;
use crate::list::{ListClient, as_listed};
use crate::view::{in_view, page_of_view};

/// Gives the updates that keep a copy of a view up to date. `docs/views.md` says what it promises.
pub struct LiveView {
    hints: Arc<ViewHints>,
    lists: Arc<ListClient>,
    marks: Arc<ViewMarks>,
    key: ViewKey,
    tenant: Tenant,
    /// Whether the next update must be a whole one, whatever the marks say. It is set while a round of reads is
    /// under way, so a round that fails or is dropped loses no mark.
    must_list: bool,
    /// Keeps a view under a busy prefix from listing without a break.
    lists_from: Instant,
    /// The latest time of a change in the client's copy.
    newest: Timestamp,
}

impl LiveView {
    pub(crate) fn new(
        hints: Arc<ViewHints>,
        lists: Arc<ListClient>,
        tenant: Tenant,
        query: ViewQuery,
    ) -> Self {
        let marks = Arc::new(ViewMarks::new(query));
        let key = hints.add(marks.clone());
        let (lists_from, newest) = Default::default();
        Self { hints, lists, marks, key, tenant, must_list: false, lists_from, newest }
    }

    /// Ready once [`Self::next`] has something to read.
    pub fn poll_stale(&self, context: &Context<'_>) -> Poll<()> {
        if self.must_list { Poll::Ready(()) } else { self.marks.poll_stale(context) }
    }

    /// Makes the next update a whole one, for a caller that has had to drop the last.
    pub fn start_again(&mut self) {
        self.must_list = true;
    }

    /// Waits for the next update, through any failover or overload. The first is a whole one.
    pub async fn next(&mut self) -> Result<ViewUpdate, ViewError> {
        poll_fn(|context| self.poll_stale(context)).await;
        let host = self.lists.calls.context.host.clone();
        let mut names = match self.marks.take() {
            StalePart::Names(names) => Some(names).filter(|_| !self.must_list),
            StalePart::All => None,
            StalePart::Failed(refusal) => return Err((*refusal).into()),
            StalePart::Unarmed => unreachable!("a view is stale only once it is armed"),
        };
        self.must_list = true;
        loop {
            let read = match &names {
                Some(names) => self.read_streams(names).await.map_err(ViewError::from),
                None => self.list().await.map(Some),
            };
            match read {
                Ok(Some(streams)) => {
                    self.must_list = false;
                    let kept = if names.is_some() { self.newest } else { Timestamp::default() };
                    self.newest =
                        streams.iter().map(|it| it.listed.changed_ms).fold(kept, Ord::max);
                    return Ok(ViewUpdate { is_whole: names.is_none(), streams });
                }
                // Only a listing can tell which stream takes the place of one that has gone or fallen.
                Ok(None) => names = None,
                Err(ViewError::Refused(Refusal::Unavailable | Refusal::Overloaded(_))) => {
                    host.sleep_about(VIEW_RETRY_PAUSE).await
                }
                Err(error) => return Err(error),
            }
        }
    }

    async fn list(&mut self) -> Result<Vec<StreamInView>, ViewError> {
        let context = &self.lists.calls.context;
        let host = &context.host;
        if host.now() < self.lists_from {
            host.sleep(self.lists_from - host.now()).await;
        }
        context.admission.scheduler.acquire_cpu(self.tenant, Patience::Waits, cost::LISTING).await;
        if let StalePart::Failed(refusal) = self.marks.take() {
            return Err((*refusal).into());
        }
        let (query, began) = (&self.marks.query, host.now());
        let names = NameRange { prefix: query.prefix().to_owned(), after: None };
        let page =
            page_of_view(&self.lists, self.tenant.into(), names, query.limit(), query.view()).await;
        self.lists_from = host.now() + (2 * (host.now() - began)).min(LONGEST_VIEW_LISTING_PAUSE);
        Ok(page?.streams)
    }

    /// Gives `None` if any of the streams is gone, or may have fallen in the view's order.
    async fn read_streams(
        &self,
        names: &[StreamName],
    ) -> Result<Option<Vec<StreamInView>>, Refusal> {
        let (context, query) = (&self.lists.calls.context, &self.marks.query);
        let (requester, view) = (self.tenant.into(), query.view());
        let calls = names.len() as u32 * (1 + u32::from(view.with_last));
        let cost = cost::REQUEST + cost::BATCH_ITEM * calls;
        context.admission.scheduler.acquire_cpu(self.tenant, Patience::Waits, cost).await;
        let _memory = FanOut::new(context, requester).reserve(names.len()).await?;
        // Before version 4, an inspection does not tell of an undo.
        let tells_of_undo = context.map().version() >= ClusterVersion::V4;
        let read = async |name: &StreamName| {
            let Some(info) = self.lists.inspect(self.tenant, name.clone()).await? else {
                return Ok(None);
            };
            let undeleted = info.undeleted();
            let (listed, details) = as_listed(name.clone(), info);
            // A name's time falls only if an older stream has come back, and has not changed since.
            let may_be_back = !tells_of_undo || undeleted > Some(listed.changed_ms);
            if may_be_back && listed.changed_ms < self.newest {
                return Ok(None);
            }
            in_view(&self.lists, requester, view, listed, &details).await.map(Some)
        };
        let streams: Option<Vec<_>> =
            try_join_all(names.iter().map(read)).await?.into_iter().collect();
        Ok(streams.map(|mut streams| {
            streams.retain(|stream| view.shows(query.prefix(), &stream.listed));
            streams
        }))
    }
}

impl Drop for LiveView {
    fn drop(&mut self) {
        self.hints.remove(self.key);
    }
}
