//! What an ordinary handler of either port has: a [`RequestContext`], through which all the memory and CPU that it
//! uses are charged to its tenant, and the request's [`Upload`]. The [door](freshet_door) polls the handler.

mod context;
mod keep_alive;
mod live;
mod metering;
mod upload;

use std::sync::Arc;

use freshet_admission::{Patience, Tenant, cost};
pub use freshet_door::EvictableMemory;
use freshet_door::framing::{Head, Name};
pub use freshet_door::priority::SMALL_BODY_BYTES;
use freshet_door::{Door, HandlerResponse, RequestId, priority};
use futures::{FutureExt, StreamExt};
use http::StatusCode;

pub use self::context::RequestContext;
use self::keep_alive::KeptAliveLines;
pub use self::metering::{CountedConnection, RequestMeter};
pub use self::upload::{ReceivedBody, Upload};
use crate::auth::Authentication;
use crate::response::{ResponseBody, ResponseBuilder};
use crate::timing::PATIENT_FROM_S;

/// Tells the door whose request this is, and what finding that out has cost.
pub fn admit(door: &mut Door, request: RequestId, authentication: &Authentication) {
    door.admit(request, authentication.tenant);
    if authentication.missed_cache {
        door.charge_cpu(request, cost::VERIFY_SIGNATURE);
    }
}

/// Whether the tenant has the memory for another ordinary request, or at least for its wait.
pub fn has_room(door: &Door, tenant: Tenant) -> bool {
    let admission = door.admission();
    admission.requests.admits(tenant, priority::MORE_REQUESTS)
        || admission.uploads.admits(tenant, priority::WAITING_REQUEST)
}

/// Has the request answered by the future that `handler` makes. That must [begin](RequestContext::begin) its context.
pub fn hand_over<F>(
    door: &mut Door,
    request: RequestId,
    head: &Head,
    tenant: Tenant,
    handler: impl FnOnce(Arc<RequestContext>, Upload) -> F,
) where
    F: Future<Output = ResponseBuilder> + Send + 'static,
{
    let arrival = door.arrival(request);
    door.hand_over(request, |handle| {
        let context = RequestContext::new(handle, arrival, tenant, patience(head));
        handler(context.clone(), Upload::new(head)).map(|response| meter(response, context))
    });
}

/// Charges the response's body to its subject's account. A 401 goes without its body while too many of those lie
/// unread: they cannot be refused, and would keep others waiting for evictions.
fn meter(mut response: ResponseBuilder, context: Arc<RequestContext>) -> HandlerResponse {
    let kept_alive_by = response.take_keep_alive();
    let (head, body) = response.into_parts();
    let lacks_room = head.status == StatusCode::UNAUTHORIZED
        && !context
            .admission()
            .responses
            .admits(context.requester().tenant, priority::UNAUTHORIZED_BODY);
    let body = match body {
        _ if lacks_room => ResponseBody::default(),
        ResponseBody::Streaming(frames) => {
            let frames = match context.meter.get() {
                Some(meter) => meter.pace(frames),
                None => frames,
            };
            context.stop_counting_as_request();
            let frames = frames.inspect(move |frame| context.note_sent(frame.len())).boxed();
            ResponseBody::Streaming(match kept_alive_by {
                Some(node) => KeptAliveLines::new(frames, node).boxed(),
                None => frames,
            })
        }
        whole => {
            context.note_sent(whole.size().unwrap_or(0));
            whole
        }
    };
    HandlerResponse { head, body }
}

/// The patience that the client declares with `Prefer: wait=SECONDS` (RFC 7240).
pub fn declared_patience(head: &Head) -> Option<Patience> {
    let mut preferences = str::from_utf8(head.get(Name::Prefer)?).ok()?.split([',', ';']);
    let seconds: u64 = preferences.find_map(|it| it.trim().strip_prefix("wait="))?.parse().ok()?;
    Some(if seconds < PATIENT_FROM_S { Patience::GivesUp } else { Patience::Waits })
}

/// A client that declares nothing waits.
pub fn patience(head: &Head) -> Patience {
    declared_patience(head).unwrap_or(Patience::Waits)
}
