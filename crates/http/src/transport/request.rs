//! Admits or refuses a request by its headers, and passes an admitted one to the port's handler.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_admission::{Patience, Tenant, cost};
use freshet_door::framing::{Head, Name};
use futures::FutureExt;
use http::header::RETRY_AFTER;
use http::{Request, Response, StatusCode};
use hyper::body::Incoming;

use super::body::MeteredBody;
use super::executor::ResetHandle;
use super::state::ConnectionState;
use super::{RequestContext, Upload, priority};
use crate::auth::{AuthResult, Authentication, ConnectionAuthCache};
use crate::response::{ResponseBody, ResponseBuilder};
use crate::timing::PATIENT_FROM_S;

/// The application behind a port. Each connection gets a clone.
pub trait RequestHandler: Clone + Send + Sync + 'static {
    /// This connection's cache of its last token.
    fn auth_cache(&self) -> &ConnectionAuthCache;

    fn authenticate(&self, head: &Head) -> Authentication {
        self.auth_cache().authenticate(head)
    }

    /// Responds to a request that has been admitted.
    fn handle(
        handler: Arc<ConnectionHandler<Self>>,
        context: Arc<RequestContext>,
        auth: AuthResult,
        head: Head,
        upload: Upload,
    ) -> impl Future<Output = Response<ResponseBody>> + Send + 'static;

    /// The response to a request that is not admitted. It has no body, so that it holds no memory.
    fn refuse(&self, head: &Head) -> ResponseBuilder;

    /// Is told that an authenticated client has got that response, and has been asked to wait this long. So it is if
    /// the port can take no connection.
    fn note_refused_unread(&self, _tenant: Tenant, _retry_after: Duration) {}
}

/// A connection's own clone of the handler, so that its requests share a reference count only with
/// each other, and not with every other core.
pub struct ConnectionHandler<H>(H);

impl<H> ConnectionHandler<H> {
    pub(super) fn new(handler: H) -> Arc<Self> {
        Arc::new(Self(handler))
    }

    pub fn get(&self) -> &H {
        &self.0
    }
}

/// Admits the request and has it handled, or else refuses it at the least possible cost. `reset`
/// gives the handle that resets the request's HTTP/2 stream, and `None` over HTTP/1.1.
pub(super) fn admit_and_handle<H: RequestHandler>(
    handler: &Arc<ConnectionHandler<H>>,
    connection: &Arc<ConnectionState>,
    request: Request<Incoming>,
    reset: &dyn Fn() -> Option<ResetHandle>,
) -> impl Future<Output = Response<MeteredBody>> + use<H> {
    let (head, body) = request.into_parts();
    let upload = Upload::new(&head, body);
    let head = Head::from_parts(&head).unwrap_or_default();
    let Authentication { tenant, auth, missed_cache } = handler.get().authenticate(&head);
    let signature = if missed_cache { cost::VERIFY_SIGNATURE } else { 0 };
    connection.cpu_debt.fetch_add(cost::PARSE_HEADERS + signature, Relaxed);
    let open = connection.open_request(tenant);
    let declared = preference(&head);
    if declared == Some(Patience::Waits) {
        connection.note_patient_client();
    }
    // Both futures are boxed. Otherwise hyper would move the larger one several times for every
    // request, and keep room for it for as long as a response streams.
    match RequestContext::admit(open, tenant, declared, reset) {
        Ok(context) => H::handle(handler.clone(), context.clone(), auth, head, upload)
            .boxed()
            .map(|response| meter(response, context))
            .left_future(),
        Err((open, retry_after_s)) => {
            let mut refusal =
                Response::from(handler.get().refuse(&head)).map(|_| MeteredBody::default());
            if let Some(seconds) = refusal.headers_mut().get_mut(RETRY_AFTER) {
                *seconds = retry_after_s.into();
                if auth.is_ok() {
                    let retry_after = Duration::from_secs(retry_after_s.into());
                    handler.get().note_refused_unread(tenant, retry_after);
                }
            }
            upload.discard().map(move |()| (refusal, open).0).boxed().right_future()
        }
    }
}

/// Charges the response's body to the request's tenant. A 401 goes without its body while too many
/// of those lie unread: they cannot be refused, and would keep others waiting for evictions.
fn meter(response: Response<ResponseBody>, context: Arc<RequestContext>) -> Response<MeteredBody> {
    let responses = &context.admission().responses;
    let lacks_room = response.status() == StatusCode::UNAUTHORIZED
        && !responses.admits(context.requester().tenant, priority::UNAUTHORIZED_BODY);
    response.map(|content| {
        MeteredBody::new(if lacks_room { ResponseBody::default() } else { content }, context)
    })
}

/// The patience that the client declares with `Prefer: wait=SECONDS` (RFC 7240), if it does.
fn preference(head: &Head) -> Option<Patience> {
    let mut preferences = str::from_utf8(head.get(Name::Prefer)?).ok()?.split([',', ';']);
    let seconds: u64 = preferences.find_map(|it| it.trim().strip_prefix("wait="))?.parse().ok()?;
    Some(if seconds < PATIENT_FROM_S { Patience::GivesUp } else { Patience::Waits })
}
