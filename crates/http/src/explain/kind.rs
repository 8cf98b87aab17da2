//! Tells a request's kind from its headers, so that it has one even if it is refused before it is parsed.

use freshet_door::framing::{Head, Name};
use freshet_metrics::RequestKind;
use http::Method;

use crate::subscriptions::SubscriptionRequest;
use crate::{openapi, streams};

pub fn of(head: &Head) -> RequestKind {
    match head.path() {
        _ if head.method() == Method::OPTIONS => RequestKind::Preflight,
        path if SubscriptionRequest::route_in(path).is_some() => RequestKind::Subscription,
        path if streams::name_in(path).is_some() => of_stream_request(head),
        "/v1/batch" => RequestKind::Batch,
        "/v1/tail" => RequestKind::Tail,
        "/v1/watch" => RequestKind::LiveViews,
        "/v1/feed" => RequestKind::Feed,
        "/v1/feed/commit" | "/v1/feed/parked" => RequestKind::FeedCommit,
        "/v1/feed/status" => RequestKind::FeedStatus,
        "/v1/streams" | "/v1/deleted" => RequestKind::List,
        "/v1/undelete" => RequestKind::Undelete,
        "/v1/erase" => RequestKind::Erase,
        "/v1/forks" => RequestKind::Forks,
        "/v1/map" => RequestKind::Map,
        openapi::PATH => RequestKind::OpenApi,
        _ => RequestKind::Unrouted,
    }
}

fn of_stream_request(head: &Head) -> RequestKind {
    let query = head.query();
    match *head.method() {
        Method::POST if head.contains(Name::FreshetClaim) => RequestKind::Claim,
        Method::POST => RequestKind::Append,
        Method::PUT if head.contains(Name::StreamForkedFrom) => RequestKind::Fork,
        Method::PUT => RequestKind::Create,
        Method::GET if query.is_some_and(|query| query.contains("live=")) => RequestKind::Live,
        Method::GET => RequestKind::Read,
        Method::HEAD => RequestKind::Inspect,
        Method::PATCH => RequestKind::Configure,
        Method::DELETE if query.is_some() => RequestKind::Trim,
        Method::DELETE => RequestKind::Delete,
        _ => RequestKind::Unrouted,
    }
}
