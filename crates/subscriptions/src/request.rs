//! Routes and authorizes the requests under `__ds/`.

use std::sync::Arc;

use freshet_core::StreamName;
use freshet_door::framing::{Head, Name};
use http::StatusCode;

use super::config::MAX_TEXT_BYTES;
use super::handlers::SubscriptionHandler;
use super::service::SubscriptionService;
use super::state::MAX_REPORT_BYTES;
use super::store::{StateStream, WORKING_BYTES};
use freshet_request::auth::{Access, AuthResult, Right, SUBSCRIPTION_PREFIX};
use freshet_request::error::ApiError;
use freshet_request::handler::{RequestContext, Upload};
use freshet_request::response::ResponseBuilder;
use freshet_request::{notation, stream_path};

/// The limit on any body but a wake's report. It has room for the most named streams, however they are escaped.
const MAX_BODY_BYTES: usize = 256 << 10;
/// About how many times larger a body of acknowledgements is when decoded.
const DECODED_GROWTH: usize = 2;

pub enum SubscriptionRequest {
    PublicKeys,
    /// An operation on the subscription whose state is in this stream.
    On(StreamName, SubscriptionOperation),
}

pub enum SubscriptionOperation {
    Create {
        root_url: String,
    },
    Show,
    Delete,
    Link,
    Unlink(StreamName),
    Claim,
    /// A webhook's callback or a pull-wake's ack, with a valid token of this wake.
    Acknowledge {
        wake_id: String,
    },
    Release {
        wake_id: String,
    },
}

impl SubscriptionRequest {
    /// The part of `path` after `__ds/`, if it is a path of subscriptions.
    pub fn route_in(path: &str) -> Option<&str> {
        let route = stream_path::name_in(path)?.strip_prefix("__ds/")?;
        (route == "jwks.json" || route.starts_with("subscriptions/")).then_some(route)
    }

    /// The public keys need no token, and a wake has a token of its own, so `auth` may be an error.
    pub fn parse(
        route: &str,
        head: &Head,
        auth: AuthResult,
        service: &SubscriptionService,
        is_encrypted: bool,
    ) -> Result<(Self, Access), ApiError> {
        use SubscriptionOperation::*;
        let not_allowed = |allowed| Err(ApiError::MethodNotAllowed { allowed });
        let method = head.method().as_str();
        let Some(rest) = route.strip_prefix("subscriptions/") else {
            let keys = (Self::PublicKeys, Access::EVERYTHING);
            return if method == "GET" { Ok(keys) } else { not_allowed("GET") };
        };
        let (id, action) = rest.split_once('/').unwrap_or((rest, ""));
        let name = parse_name(&format!("{SUBSCRIPTION_PREFIX}{id}"))?;
        let (operation, right) = match (method, action) {
            ("POST", "callback" | "ack" | "release") => {
                let wake_id = verify_wake_token(head, &name, service)?;
                let operation =
                    if action == "release" { Release { wake_id } } else { Acknowledge { wake_id } };
                return Ok((Self::On(name, operation), Access::EVERYTHING));
            }
            ("PUT", "") => {
                let url = stream_path::location(head, is_encrypted);
                let root_url = String::from_utf8_lossy(&url[..url.len() - route.len()]);
                if root_url.len() > MAX_TEXT_BYTES {
                    return Err(ApiError::bad_request("send a shorter Host"));
                }
                (Create { root_url: root_url.into_owned() }, Right::Write)
            }
            ("GET", "") => (Show, Right::Read),
            ("DELETE", "") => (Delete, Right::Write),
            ("POST", "streams") => (Link, Right::Write),
            ("POST", "claim") => (Claim, Right::Append),
            ("DELETE", _) if let Some(stream) = action.strip_prefix("streams/") => {
                (Unlink(parse_name(stream)?), Right::Write)
            }
            (_, "") => return not_allowed("GET, PUT, DELETE"),
            (_, "callback" | "ack" | "release" | "streams" | "claim") => {
                return not_allowed("POST");
            }
            _ => return Err(ApiError::not_found("a subscription has no such path")),
        };
        let access = auth?;
        access.may_use_subscription(right, &name)?;
        Ok((Self::On(name, operation), access))
    }

    pub async fn respond(
        self,
        upload: Upload,
        access: &Access,
        service: &Arc<SubscriptionService>,
        context: &RequestContext,
    ) -> Result<ResponseBuilder, ApiError> {
        use SubscriptionOperation::*;
        let Self::On(name, operation) = self else {
            upload.ignore(freshet_admission::cost::REQUEST, context).await;
            return Ok(ResponseBuilder::new(StatusCode::OK)
                .static_header(Name::ContentType, "application/jwk-set+json")
                .static_header(Name::CacheControl, "public, max-age=300")
                .body(service.keys().jwks().to_string()));
        };
        let is_report = matches!(operation, Acknowledge { .. } | Release { .. });
        let limit_bytes = if is_report { MAX_REPORT_BYTES } else { MAX_BODY_BYTES };
        let body = upload.read(limit_bytes, context).await?;
        let _memory =
            context.reserve_response(WORKING_BYTES.max(DECODED_GROWTH * body.len())).await?;
        access.check_current().await?;
        let store = StateStream { streams: service.node.streams(context.requester()), name: &name };
        let handler = SubscriptionHandler { service, store, access, context };
        match operation {
            Create { root_url } => handler.create(parse_json(&body)?, root_url).await,
            Show => handler.show().await,
            Delete => handler.delete().await,
            Link => handler.link(parse_json(&body)?).await,
            Unlink(stream) => handler.unlink(&stream).await,
            Claim => handler.claim(parse_json(&body)?).await,
            Acknowledge { wake_id } => handler.acknowledge(&wake_id, parse_json(&body)?).await,
            Release { wake_id } => handler.release(&wake_id, parse_json(&body)?).await,
        }
    }
}

/// Returns the ID of the wake that the request's token is for.
fn verify_wake_token(
    head: &Head,
    name: &StreamName,
    service: &SubscriptionService,
) -> Result<String, ApiError> {
    let header =
        head.get(Name::Authorization).and_then(|it| str::from_utf8(it).ok()?.split_once(' '));
    let bearer = header.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
    let wake_id = bearer.and_then(|(_, token)| service.keys().verify(name, token.trim()));
    wake_id.map(str::to_owned).ok_or_else(|| {
        ApiError::unauthorized("send `Authorization: Bearer` and the token of the webhook or claim")
    })
}

fn parse_name(escaped: &str) -> Result<StreamName, ApiError> {
    StreamName::new(&notation::unescape(escaped)?).map_err(ApiError::bad_request)
}

fn parse_json<T: serde::de::DeserializeOwned>(body: &[u8]) -> Result<T, ApiError> {
    serde_json::from_slice(freshet_request::json_text::unmarked(body)?)
        .map_err(|error| ApiError::bad_request(format_args!("correct the JSON body: {error}")))
}
