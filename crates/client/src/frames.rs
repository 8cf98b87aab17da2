//! The response to a request for a tail or a feed, decoded as it arrives.

use std::sync::Arc;

use freshet_core::stream::Refusal;
use freshet_core::{Salted, batch};
use http::header::CONTENT_TYPE;
use http::{HeaderMap, Method};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Error;
use crate::node_client::{IncomingBody, NodeClient};

pub struct FrameReader {
    pub node: Arc<NodeClient>,
    pub headers: HeaderMap,
    body: IncomingBody,
    arrived: Vec<u8>,
    taken: usize,
}

impl FrameReader {
    pub async fn open(
        node: Arc<NodeClient>,
        path: &str,
        header: Option<(&str, &str)>,
        request: &impl Serialize,
    ) -> Result<Self, Error> {
        let mut bytes = Vec::new();
        batch::encode(request, &mut bytes);
        let content_type = (CONTENT_TYPE.as_str(), batch::SALTED_MEDIA_TYPE);
        let headers = Vec::from_iter(header.into_iter().chain([content_type]));
        let response = node.send(Method::POST, path, &headers, bytes.into(), None).await;
        let (headers, body) = response.map_err(|failure| failure.error)?;
        Ok(Self { node, headers, body, arrived: Vec::new(), taken: 0 })
    }

    /// The next message. The end of the response counts as the node's becoming unavailable.
    pub async fn next<T: DeserializeOwned + Salted>(&mut self) -> Result<T, Error> {
        loop {
            let mut rest = &self.arrived[self.taken..];
            let message =
                batch::unframe(&mut rest).map_err(|e| self.node.mark_unreachable(e).error)?;
            self.taken = self.arrived.len() - rest.len();
            if let Some(message) = message {
                return Ok(message);
            }
            self.arrived.drain(..std::mem::take(&mut self.taken));
            if !self.node.receive(&mut self.body, &mut self.arrived).await.map_err(|f| f.error)? {
                return Err(Refusal::Unavailable.into());
            }
        }
    }
}
