//! Keeps a copy of a live view, through any node. After a failure it begins again with a whole one.

use std::sync::Arc;

use freshet_core::stream::Refusal;
use freshet_core::view::{View, ViewUpdate};
use freshet_core::{Timestamp, rfc3339};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use serde::Deserialize;
use serde_json::{Value, json};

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
    let copy = ViewCopy { cluster, request, limit, response: None, node: None, streams: None };
    let copies = stream::try_unfold(copy, async |mut copy| Ok(Some((copy.next().await?, copy))));
    copies.boxed()
}

struct ViewCopy {
    cluster: ClusterHandle,
    request: Value,
    limit: usize,
    response: Option<FrameReader>,
    /// The node that was last asked.
    node: Option<Arc<NodeClient>>,
    /// What the caller was last given.
    streams: Option<Vec<ViewedStream>>,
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
    /// The view, once it differs from the last that was given.
    async fn next(&mut self) -> Result<Vec<ViewedStream>, Error> {
        let mut backoff = None;
        loop {
            match self.receive().await {
                Ok(update) => {
                    backoff.take().into_iter().for_each(crate::retry::CallBackoff::succeed);
                    let mut streams = self.streams.clone().unwrap_or_default();
                    update.apply(&mut streams, self.limit);
                    if self.streams.as_ref() != Some(&streams) {
                        return Ok(self.streams.insert(streams).clone());
                    }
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
