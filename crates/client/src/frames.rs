//! The response to a request for a tail, a feed or a live view, decoded as it arrives.

use std::sync::Arc;

use freshet_core::stream::Refusal;
use freshet_core::{Salted, batch};
use http::header::CONTENT_TYPE;
use http::{HeaderMap, Method};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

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
        Self::post(node, path, &headers, bytes).await
    }

    /// Makes a request in JSON, whose response has [lines](Self::next_line).
    pub async fn open_json(
        node: Arc<NodeClient>,
        path: &str,
        request: &Value,
    ) -> Result<Self, Error> {
        let headers = [(CONTENT_TYPE.as_str(), "application/json")];
        Self::post(node, path, &headers, request.to_string().into()).await
    }

    async fn post(
        node: Arc<NodeClient>,
        path: &str,
        headers: &[(&str, &str)],
        bytes: Vec<u8>,
    ) -> Result<Self, Error> {
        let response = node.send(Method::POST, path, headers, bytes.into(), None).await;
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
            self.receive().await?;
        }
    }

    /// Like [`Self::next`], for lines of JSON. It passes over the empty ones.
    pub async fn next_line<T: DeserializeOwned>(&mut self) -> Result<T, Error> {
        let mut searched = 0;
        loop {
            let rest = &self.arrived[self.taken..];
            let Some(length) = rest[searched..].iter().position(|&byte| byte == b'\n') else {
                searched = rest.len();
                self.receive().await?;
                continue;
            };
            let line = &rest[..std::mem::take(&mut searched) + length];
            self.taken += line.len() + 1;
            if !line.is_empty() {
                return serde_json::from_slice(line)
                    .map_err(|e| self.node.mark_unreachable(e).error);
            }
        }
    }

    async fn receive(&mut self) -> Result<(), Error> {
        self.arrived.drain(..std::mem::take(&mut self.taken));
        let has_more = self.node.receive(&mut self.body, &mut self.arrived).await;
        has_more.map_err(|failure| failure.error)?.then_some(()).ok_or(Refusal::Unavailable.into())
    }
}
