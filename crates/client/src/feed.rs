//! Follows a prefix through any node, and resumes from the last position after a failure.

use std::sync::Arc;

use freshet_core::Era;
use freshet_core::feed::{FeedEvent, FeedRequest, FeedStart};
use freshet_core::stream::Refusal;
use futures::StreamExt;
use futures::stream::{self, BoxStream};

use crate::Error;
use crate::cluster::ClusterHandle;
use crate::frames::FrameReader;
use crate::node_client::NodeClient;
use crate::retry::CallBackoff;

pub const PATH: &str = "/v1/feed";
pub const PATH_WITH_META: &str = "/v1/feed?meta=true";
pub const WORKERS_PATH: &str = "/v1/feed?leave_round=true";

pub fn start(
    cluster: &ClusterHandle,
    path: &'static str,
    request: FeedRequest,
    with_warnings: bool,
) -> BoxStream<'static, Result<FeedEvent, Error>> {
    let reader = FeedReader {
        cluster: cluster.clone(),
        path,
        request,
        response: None,
        node: None,
        backoff: None,
        changes: 0,
        most_changes: 0,
    };
    let events = stream::try_unfold(Some(reader), move |reader| async move {
        let Some(mut reader) = reader else { return Ok(None) };
        let event = reader.next().await?;
        if matches!(event, FeedEvent::DeletionsForgotten) && !with_warnings {
            return Err(Error::DeletionsForgotten);
        }
        let is_up_to_date = matches!(event, FeedEvent::Position { up_to_date: true, .. });
        let is_last = is_up_to_date && reader.request.live == Some(false);
        Ok(Some((event, (!is_last).then_some(reader))))
    });
    events.boxed()
}

/// Chooses a node for a live response, other than the `last`, which has failed.
pub fn next_node(cluster: &ClusterHandle, last: &mut Option<Arc<NodeClient>>) -> Arc<NodeClient> {
    let has_failed = |node: &_| last.as_ref().is_some_and(|it| Arc::ptr_eq(it, node));
    let node = cluster.router.view().any(|it| it.is_answering() && !has_failed(it));
    last.insert(node).clone()
}

struct FeedReader {
    cluster: ClusterHandle,
    path: &'static str,
    /// Its start is the last position that has come.
    request: FeedRequest,
    response: Option<FrameReader>,
    /// The node that was last asked.
    node: Option<Arc<NodeClient>>,
    /// The backoff, from a failure until the feed next gets further than before.
    backoff: Option<CallBackoff>,
    /// How many changes have followed the last position: in this response, and at most in any.
    changes: usize,
    most_changes: usize,
}

impl FeedReader {
    async fn next(&mut self) -> Result<FeedEvent, Error> {
        loop {
            let error = match self.step().await {
                Ok(event) => return Ok(event),
                Err(error) => error,
            };
            (self.response, self.changes) = (None, 0);
            let backoff = self.backoff.get_or_insert_with(|| self.cluster.backoff());
            if !(error.is_transient() && backoff.pause(&error).await) {
                return Err(error);
            }
        }
    }

    async fn step(&mut self) -> Result<FeedEvent, Error> {
        let response = match &mut self.response {
            Some(response) => response,
            None => {
                let node = next_node(&self.cluster, &mut self.node);
                self.response.insert(FrameReader::open(node, self.path, None, &self.request).await?)
            }
        };
        let mut event = response.next::<Result<FeedEvent, Refusal>>().await??;
        if let FeedEvent::Change(change) = &mut event {
            let era =
                response.headers.get("freshet-era").and_then(|it| it.to_str().ok()?.parse().ok());
            change.era = Era(era.unwrap_or_default());
            self.changes += 1;
            if self.changes > self.most_changes {
                self.note_progress();
            }
        }
        if let FeedEvent::Position { position, .. } = &event {
            let from = FeedStart::Position(position.clone());
            if from != self.request.from {
                (self.request.from, self.changes) = (from, 0);
                self.note_progress();
            }
        }
        Ok(event)
    }

    fn note_progress(&mut self) {
        self.most_changes = self.changes;
        if let Some(backoff) = self.backoff.take() {
            backoff.succeed();
        }
    }
}
