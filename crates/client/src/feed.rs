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

pub fn start(
    cluster: &ClusterHandle,
    request: FeedRequest,
    with_warnings: bool,
) -> BoxStream<'static, Result<FeedEvent, Error>> {
    let reader =
        FeedReader { cluster: cluster.clone(), request, response: None, node: None, backoff: None };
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

struct FeedReader {
    cluster: ClusterHandle,
    /// Its start is the last position that has come.
    request: FeedRequest,
    response: Option<FrameReader>,
    /// The node that was last asked.
    node: Option<Arc<NodeClient>>,
    /// The backoff, from a failure until the position next moves.
    backoff: Option<CallBackoff>,
}

impl FeedReader {
    async fn next(&mut self) -> Result<FeedEvent, Error> {
        loop {
            let error = match self.step().await {
                Ok(event) => return Ok(event),
                Err(error) => error,
            };
            self.response = None;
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
                let has_failed =
                    |node: &_| self.node.as_ref().is_some_and(|it| Arc::ptr_eq(it, node));
                let node =
                    self.cluster.router.view().any(|it| it.is_answering() && !has_failed(it));
                self.node = Some(node.clone());
                self.response
                    .insert(FrameReader::open(node, "/v1/feed", None, &self.request).await?)
            }
        };
        let mut event = response.next::<Result<FeedEvent, Refusal>>().await??;
        if let FeedEvent::Change(change) = &mut event {
            let era =
                response.headers.get("freshet-era").and_then(|it| it.to_str().ok()?.parse().ok());
            change.era = Era(era.unwrap_or_default());
        }
        if let FeedEvent::Position { position, .. } = &event {
            let from = FeedStart::Position(position.clone());
            if let Some(backoff) = self.backoff.take_if(|_| from != self.request.from) {
                backoff.succeed();
            }
            self.request.from = from;
        }
        Ok(event)
    }
}
