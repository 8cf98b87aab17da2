//! The cluster's own streams, whose records are JSON.

use freshet_admission::Tenant;
use freshet_core::stream::{
    Append, Chunk, ContentType, Create, Expiry, Op, Outcome, Refusal, Retention, Settings, Start,
    Terms,
};
use freshet_core::{Bodies, StreamName};
use freshet_node::{Node, Tail};
use serde::Serialize;
use serde::de::DeserializeOwned;

#[derive(Clone, Copy)]
pub(super) struct SystemStream<'a> {
    pub name: &'a str,
    pub retention_s: Option<u64>,
}

impl<'a> SystemStream<'a> {
    /// An append of these values, which creates the stream if need be.
    pub fn append_of(self, values: &[impl Serialize]) -> Append {
        let encode = |value| serde_json::to_vec(value).expect("it is plain data");
        Append {
            content_type: ContentType::JSON,
            bodies: Bodies::new(&Vec::from_iter(values.iter().map(encode))).expect("each is small"),
            or_create: Some(Expiry::Never),
            retention: self.retention(),
            ..Append::default()
        }
    }

    pub async fn call(self, node: &Node, op: Op) -> Outcome {
        self.call_conditional(node, op, Terms::default()).await
    }

    pub async fn call_conditional(self, node: &Node, op: Op, terms: Terms) -> Outcome {
        let streams = node.streams(Tenant::DEFAULT);
        match (streams.call_conditional(self.stream_name(), op.clone(), terms.clone()).await, op) {
            // A salvage that loses the stream's creation gives it another type.
            (Err(Refusal::WrongContentType { expected }), Op::Append(append)) => {
                let append = Append { content_type: expected, ..append };
                streams.call_conditional(self.stream_name(), Op::Append(append), terms).await
            }
            (outcome, _) => outcome,
        }
    }

    /// Creates the stream if need be, and begins a tail of it.
    pub async fn tail(self, node: &Node, from: Start) -> Result<SystemTail<'a>, Refusal> {
        let retention = self.retention();
        let settings =
            Settings { content_type: ContentType::JSON, expiry: Expiry::Never, retention };
        match self.call(node, Op::Create(Create { settings, ..Create::default() })).await {
            Ok(_) | Err(Refusal::Exists) => {}
            Err(refusal) => return Err(refusal),
        }
        let tail = node.tail(self.stream_name(), from);
        Ok(SystemTail { stream: self, node: node.clone(), tail })
    }

    /// The values in a chunk. A record that an operator has put there by mistake is passed over.
    pub fn values<T: DeserializeOwned>(self, chunk: &Chunk) -> impl Iterator<Item = T> {
        let warn = move |error| tracing::warn!(stream = self.name, %error, "ignoring a record");
        chunk.bodies().filter_map(move |body| serde_json::from_slice(body).map_err(warn).ok())
    }

    fn stream_name(self) -> StreamName {
        StreamName::new(self.name).expect("the cluster has chosen it")
    }

    fn retention(self) -> Option<Retention> {
        self.retention_s.map(|seconds| Retention::from_secs(seconds).expect("it is a constant"))
    }
}

/// A tail that steps over records whose loss an operator has accepted.
pub(super) struct SystemTail<'a> {
    stream: SystemStream<'a>,
    node: Node,
    tail: Tail,
}

impl SystemTail<'_> {
    pub async fn next(&mut self) -> Result<Chunk, Refusal> {
        loop {
            match self.tail.next().await {
                Err(Refusal::Lost { first, next }) => {
                    let stream = self.stream.name;
                    tracing::warn!(stream, %first, %next, "going on past records that may be lost");
                    self.tail = self.node.tail(self.stream.stream_name(), Start::At(next));
                }
                outcome => return outcome,
            }
        }
    }
}
