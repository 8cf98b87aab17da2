//! One of the workers that share a change feed, with the cluster keeping their position.

use freshet_core::batch;
use freshet_core::feed::{Assignment, CommitRequest, FeedEvent, FeedRequest, FeedStart};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use http::Method;
use tokio::time::{Instant, timeout_at};

use crate::cluster::ClusterHandle;
use crate::timing::WORKER_COMMIT_INTERVAL;
use crate::{Error, feed};

/// A member of a group, which gets the changes to its share of the streams.
///
/// Calling [`Self::next`] says that all earlier events have been dealt with, and renews the lease. A worker
/// that takes longer than its lease over one change loses its streams, and another gets that change again.
pub struct FeedWorker {
    cluster: ClusterHandle,
    /// The next commit, with the last position that has been dealt with.
    commit: CommitRequest,
    with_records: bool,
    events: BoxStream<'static, Result<FeedEvent, Error>>,
    commit_due: Instant,
}

impl FeedWorker {
    pub(crate) fn new(cluster: ClusterHandle, join: CommitRequest, with_records: bool) -> Self {
        let events = stream::pending().boxed();
        Self { cluster, commit: join, with_records, events, commit_due: Instant::now() }
    }

    /// The next event. After an error it may be called again, and joins the group anew.
    pub async fn next(&mut self) -> Result<FeedEvent, Error> {
        loop {
            if Instant::now() >= self.commit_due {
                self.renew().await?;
            }
            let Ok(event) = timeout_at(self.commit_due, self.events.next()).await else { continue };
            match event.expect("a live feed ends only after an error") {
                Ok(FeedEvent::Position { position, up_to_date }) => {
                    self.commit.position = Some(position.clone());
                    return Ok(FeedEvent::Position { position, up_to_date });
                }
                Ok(event) => return Ok(event),
                Err(error) => {
                    self.commit.generation = None;
                    self.commit_due = Instant::now();
                    return Err(error);
                }
            }
        }
    }

    /// Saves the last position that [`Self::next`] has returned, and gives the streams to the other workers.
    pub async fn leave(mut self) -> Result<(), Error> {
        self.commit.leave = true;
        self.send_commit().await.map(drop)
    }

    async fn renew(&mut self) -> Result<(), Error> {
        let Assignment { generation, position, .. } = self.send_commit().await?;
        self.commit_due = Instant::now() + WORKER_COMMIT_INTERVAL;
        self.commit.position = None;
        if self.commit.generation.replace(generation) == Some(generation) {
            return Ok(());
        }
        let follow = |position| FeedRequest {
            prefix: self.commit.prefix.clone(),
            from: FeedStart::Position(position),
            records: self.with_records,
            live: None,
        };
        self.events = match position.map(follow) {
            Some(request) => feed::start(&self.cluster, request),
            None => stream::pending().boxed(),
        };
        Ok(())
    }

    async fn send_commit(&mut self) -> Result<Assignment, Error> {
        let mut body = Vec::new();
        batch::encode(&self.commit, &mut body);
        self.cluster.call_any(Method::POST, "/v1/feed/commit", body.into()).await
    }
}
