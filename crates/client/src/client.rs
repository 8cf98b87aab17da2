//! The client, from which every call starts.

use freshet_core::StreamName;
use freshet_core::Timestamp;
use freshet_core::batch::{ConditionalItem, Item};
use freshet_core::erasure::{ErasedPage, RestoredFork};
use freshet_core::feed::{CommitRequest, FeedEvent, FeedRequest, GroupName, GroupStatus};
use freshet_core::listing::{ListPage, ListedStream};
use freshet_core::stream::{Answer, Chunk, Start};
use freshet_core::undo::{DeletedPage, Deletion, UndeletedPage};
use freshet_core::view::View;
use futures::stream::BoxStream;

use crate::cluster::ClusterHandle;
use crate::listing::{ViewPage, ViewedStream};
use crate::producer::SharedDispatchers;
use crate::{
    Config, Error, FeedWorker, Producer, ProducerConfig, Stream, batch, erasure, feed, listing,
    tail, watch, worker,
};

/// A connection to a cluster. Cheap to clone, and needs a tokio runtime.
#[derive(Clone)]
pub struct Client {
    cluster: ClusterHandle,
    dispatchers: SharedDispatchers,
}

impl Client {
    /// Connects through any of `urls`: a load balancer, or some of the nodes.
    pub async fn connect(urls: impl IntoIterator<Item: Into<String>>) -> Result<Self, Error> {
        Self::connect_with(urls, Config::default()).await
    }

    pub async fn connect_with(
        urls: impl IntoIterator<Item: Into<String>>,
        config: Config,
    ) -> Result<Self, Error> {
        let urls = urls.into_iter().map(Into::into).collect();
        let cluster = ClusterHandle::connect(urls, &config).await?;
        Ok(Self { cluster, dispatchers: SharedDispatchers::default() })
    }

    /// A handle on the stream called `name`, which need not exist yet. Nothing is sent.
    pub fn stream(&self, name: &str) -> Result<Stream, Error> {
        Ok(Stream::new(self.cluster.clone(), StreamName::new(name)?))
    }

    /// Makes a producer, which is cheap: those with equal configurations share their calls and their
    /// buffer. A failure stays with its producer, so make one for each request or job.
    pub fn producer(&self, config: ProducerConfig) -> Producer {
        self.dispatchers.producer(&self.cluster, config)
    }

    /// Does each item and returns their results, in order. One stream's changes are done in order
    /// too, but nothing is atomic: each succeeds or fails alone.
    ///
    /// An item is retried only if that can neither store it twice nor put it out of order. A change
    /// that could overtake an earlier one which is in doubt is not sent, and fails.
    pub async fn batch(&self, items: impl IntoIterator<Item = Item>) -> Vec<Result<Answer, Error>> {
        self.batch_with_conditions(items.into_iter().map(Into::into)).await
    }

    /// Like [`Self::batch`]. An item with the last deletion that an [`Op::LookUp`](crate::Op::LookUp) has
    /// returned is for the stream that was looked up, and fails with `NotFound` once that is gone.
    pub async fn batch_with_conditions(
        &self,
        items: impl IntoIterator<Item = ConditionalItem>,
    ) -> Vec<Result<Answer, Error>> {
        batch::send(&self.cluster, items).await
    }

    /// Tails each stream from its own position. A stream's first chunk comes at once, perhaps with
    /// no records; its last is a final chunk or an error. The tail ends when every stream has.
    ///
    /// No record is repeated or missed when a node fails. Nothing is read while nobody polls.
    pub fn tail(
        &self,
        streams: impl IntoIterator<Item = (StreamName, Start)>,
    ) -> BoxStream<'static, (StreamName, Result<Chunk, Error>)> {
        tail::start(&self.cluster, streams)
    }

    /// Follows every stream under a prefix, as `docs/feed.md` describes. When a node fails, the feed goes
    /// on from its last position, so it may repeat changes but misses none. It ends after an error.
    pub fn feed(&self, request: FeedRequest) -> BoxStream<'static, Result<FeedEvent, Error>> {
        feed::start(&self.cluster, feed::PATH, request, false)
    }

    /// Like [`Self::feed`], for a caller that deals with [`FeedEvent::DeletionsForgotten`]. It gets that
    /// event in place of [`Error::DeletionsForgotten`], and the feed goes on.
    pub fn feed_with_warnings(
        &self,
        request: FeedRequest,
    ) -> BoxStream<'static, Result<FeedEvent, Error>> {
        feed::start(&self.cluster, feed::PATH, request, true)
    }

    /// Like [`Self::feed_with_warnings`], and also gives a [`FeedEvent::Meta`] when a stream's metadata has changed.
    pub fn feed_with_meta(
        &self,
        request: FeedRequest,
    ) -> BoxStream<'static, Result<FeedEvent, Error>> {
        feed::start(&self.cluster, feed::PATH_WITH_META, request, true)
    }

    /// A worker of a group that shares a feed. It joins at the first call of [`FeedWorker::receive`].
    pub fn feed_worker(&self, join: CommitRequest, with_records: bool) -> FeedWorker {
        FeedWorker::new(self.cluster.clone(), join, with_records)
    }

    /// The changes that the workers of a group have set aside, and the way to add to them.
    pub fn parked(&self, name: GroupName) -> crate::ParkedChanges {
        crate::ParkedChanges::new(self.cluster.clone(), name)
    }

    /// How far behind the workers of a group are.
    pub async fn group_status(&self, name: &GroupName) -> Result<GroupStatus, Error> {
        worker::group_status(&self.cluster, name).await
    }

    /// One page of up to `limit` streams whose names begin with `prefix` and sort after `after`.
    /// A page may be short, or empty: the listing ends when `next_after` is `None`.
    pub async fn list(
        &self,
        prefix: &str,
        after: Option<StreamName>,
        limit: usize,
    ) -> Result<ListPage, Error> {
        listing::page(&self.cluster, prefix, after, limit).await
    }

    /// Like [`Self::list`], with the streams that the `view` shows, and what it includes of each.
    pub async fn view(
        &self,
        prefix: &str,
        after: Option<StreamName>,
        limit: usize,
        view: View,
    ) -> Result<ViewPage, Error> {
        listing::fetch(&self.cluster, prefix, after, limit, view).await
    }

    /// The `limit` streams under `prefix` that have changed last, newest first: at once, and again whenever they
    /// differ. The prefix must end in `/` or `:`. It goes on through another node when one fails, and ends after an error.
    pub fn watch(
        &self,
        prefix: &str,
        limit: usize,
        view: View,
    ) -> BoxStream<'static, Result<Vec<ViewedStream>, Error>> {
        watch::start(&self.cluster, prefix, limit, view)
    }

    /// [Erases](Stream::erase) one page of the streams whose names begin with `prefix`, which must not
    /// be empty, and sort after `after`. The erasure ends when `next_after` is `None`. A prefix that ends
    /// inside a segment of a stream's name, as `users/4` does in `users/42`, is rejected with 409.
    pub async fn erase(
        &self,
        prefix: &str,
        after: Option<StreamName>,
    ) -> Result<ErasedPage, Error> {
        erasure::erase_page(&self.cluster, prefix, after).await
    }

    /// One page of the streams under `prefix` that were deleted at the time `since` or later, and can be brought back.
    pub async fn deleted(
        &self,
        prefix: &str,
        after: Option<StreamName>,
        since: Timestamp,
    ) -> Result<DeletedPage, Error> {
        erasure::deleted(&self.cluster, prefix, after, since).await
    }

    /// Undoes up to 1,000 deletions of streams under `prefix`, at most one of each name. It may be repeated.
    pub async fn undelete(
        &self,
        prefix: &str,
        deletions: &[Deletion],
    ) -> Result<UndeletedPage, Error> {
        erasure::undelete(&self.cluster, prefix, deletions).await
    }

    /// Makes each of these streams go with any later erasure of its ancestor's name, as a restore must. It
    /// takes an admin's token.
    pub async fn link_restored_forks(&self, forks: &[RestoredFork]) -> Result<(), Error> {
        erasure::link_restored_forks(&self.cluster, forks).await
    }

    /// The seed with which the cluster hashes names, as in its log of erasures.
    pub async fn hash_seed(&self) -> Result<freshet_core::HashSeed, Error> {
        Ok(freshet_core::HashSeed(erasure::routes(&self.cluster).await?.seed))
    }

    /// For a restore, which sends only what all of the cluster's nodes understand.
    #[doc(hidden)]
    pub async fn cluster_version(&self) -> Result<freshet_core::cluster::ClusterVersion, Error> {
        Ok(erasure::routes(&self.cluster).await?.version)
    }

    /// Every stream whose name begins with `prefix`, in order, fetched a page at a time.
    pub fn list_all(&self, prefix: &str) -> BoxStream<'static, Result<ListedStream, Error>> {
        listing::all(&self.cluster, prefix)
    }
}
