//! Keeps a copy of a live view, through any node. After a failure it begins again with a whole one.

use std::sync::Arc;

use freshet_core::stream::Refusal;
use freshet_core::view::{View, ViewUpdate};
use freshet_core::{Timestamp, rfc3339};
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use crate::Error;
use crate::cluster::ClusterHandle;
use crate::feed::next_node;
use crate::frames::FrameReader;
use crate::listing::ViewedStream;
use crate::node_client::NodeClient;

pub fn start(
    cluster: &ClusterHandle,
    prefix: &str,
    limit: usize,
    view: View,
) -> BoxStream<'static, Result<Vec<ViewedStream>, Error>> {
    let request = json!({"views": [{
        "prefix": prefix,
        "limit": limit,
        "meta": view.with_meta,
        "last": view.with_last,
        "depth": view.is_shallow.then_some(1),
        "since": (view.since > Timestamp(0)).then(|| rfc3339::write(view.since)),
    }]});
    let cluster = cluster.clone();
    let copy = ViewCopy { cluster, request, limit, response: None, node: None, streams: vec![] };
    stream::once(async { latest_copies(copy) }).flatten().boxed()
}

/// Reads the view in a task of its own. So a slow caller gets the latest copy, and not each that it has missed.
fn latest_copies(mut copy: ViewCopy) -> impl Stream<Item = Result<Vec<ViewedStream>, Error>> {
    let (sender, latest) = watch::channel(Vec::new());
    let reading = AbortOnDropHandle::new(tokio::spawn(async move {
        loop {
            match copy.next().await {
                Ok(streams) => _ = sender.send_replace(streams),
                Err(error) => return error,
            }
        }
    }));
    stream::try_unfold((latest, reading, None), async |(mut latest, reading, given)| {
        while latest.changed().await.is_ok() {
            let streams = latest.borrow_and_update().clone();
            if given.as_ref() != Some(&streams) {
                return Ok(Some((streams.clone(), (latest, reading, Some(streams)))));
            }
        }
        Err(reading.await.unwrap_or(Refusal::Unavailable.into()))
    })
}

struct ViewCopy {
    cluster: ClusterHandle,
    request: Value,
    limit: usize,
    response: Option<FrameReader>,
    /// The node that was last asked.
    node: Option<Arc<NodeClient>>,
    streams: Vec<ViewedStream>,
}

#[derive(Deserialize)]
struct ViewLine {
    #[serde(default)]
    whole: bool,
    #[serde(default)]
    streams: Vec<ViewedStream>,
    error: Option<ViewFailure>,
}

#[derive(Deserialize)]
struct ViewFailure {
    code: String,
    message: String,
}

impl ViewCopy {
    /// The view after its next line.
    async fn next(&mut self) -> Result<Vec<ViewedStream>, Error> {
        let mut backoff = None;
        loop {
            match self.receive().await {
                Ok(update) => {
                    backoff.take().into_iter().for_each(crate::retry::CallBackoff::succeed);
                    update.apply(&mut self.streams, self.limit);
                    return Ok(self.streams.clone());
                }
                Err(error) => {
                    self.response = None;
                    let backoff = backoff.get_or_insert_with(|| self.cluster.backoff());
                    if !(error.is_transient() && backoff.pause(&error).await) {
                        return Err(error);
                    }
                }
            }
        }
    }

    async fn receive(&mut self) -> Result<ViewUpdate<ViewedStream>, Error> {
        let response = match &mut self.response {
            Some(response) => response,
            None => {
                let node = next_node(&self.cluster, &mut self.node);
                self.response
                    .insert(FrameReader::open_json(node, "/v1/watch", &self.request).await?)
            }
        };
        match response.next_line().await? {
            ViewLine { whole, streams, error: None } => Ok(ViewUpdate { is_whole: whole, streams }),
            ViewLine { error: Some(ViewFailure { code, message }), .. } => Err(match &*code {
                "damaged" => Refusal::Damaged(message).into(),
                _ => Error::Rejected { status: 400, message },
            }),
        }
    }
}
