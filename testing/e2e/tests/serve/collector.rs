//! A collector of traces, which speaks OTLP over HTTP.

use std::sync::Arc;

use axum::Router;
use axum::routing::post;
use bytes::Bytes;
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use opentelemetry_proto::tonic::trace::v1::Span;
use prost::Message;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::solo::PATIENCE;

pub struct Collector {
    pub url: String,
    spans: Arc<watch::Sender<Vec<Span>>>,
}

impl Collector {
    pub async fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let spans = Arc::new(watch::Sender::new(Vec::new()));
        let received = spans.clone();
        let receive = async move |body: Bytes| {
            let resources = ExportTraceServiceRequest::decode(body).unwrap().resource_spans;
            let scopes = resources.into_iter().flat_map(|it| it.scope_spans);
            received.send_modify(|spans| spans.extend(scopes.flat_map(|it| it.spans)));
        };
        let routes = Router::new().route("/v1/traces", post(receive));
        tokio::spawn(axum::serve(listener, routes).into_future());
        Self { url, spans }
    }

    /// Waits for the span of the request that was made in this trace, and returns it with its children.
    pub async fn request_in(&self, trace: u128) -> (Span, Vec<Span>) {
        let is_whole = |it: &Span| it.trace_id == trace.to_be_bytes() && is_request(it);
        let mut spans = self.spans.subscribe();
        let spans = timeout(PATIENCE, spans.wait_for(|spans| spans.iter().any(is_whole)));
        let spans = spans.await.expect("the trace was never exported").unwrap();
        let whole = spans.iter().find(|it| is_whole(it)).unwrap();
        let children = spans.iter().filter(|it| it.parent_span_id == whole.span_id);
        (whole.clone(), children.cloned().collect())
    }

    /// How many requests of this trace have been exported so far.
    pub fn count_requests_in(&self, trace: u128) -> usize {
        let spans = self.spans.borrow();
        spans.iter().filter(|it| it.trace_id == trace.to_be_bytes() && is_request(it)).count()
    }
}

fn is_request(span: &Span) -> bool {
    span.kind().as_str_name() == "SPAN_KIND_SERVER"
}
