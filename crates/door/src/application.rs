//! What the door asks of the application behind it.

use std::task::Context;
use std::time::Duration;

use freshet_admission::Tenant;

use crate::framing::Head;
use crate::{Body, BodyError, Door, Notice, RequestId};

/// The application behind a port. Each of the port's threads has one, with a [`Door`] of its own.
///
/// A request belongs to the application from [`Self::head`] until one of these:
///
/// - The application ends it, with [`Door::respond`], [`Door::finish`] or [`Door::reset`].
/// - The application passes it to an ordinary handler, with [`Door::hand_over`].
/// - The door says that it is [gone](Notice::Gone).
///
/// After that the application hears nothing more of the request, and the door ignores every call that names it. No
/// method of the door calls the application, so none of these methods is ever entered twice.
pub trait Application: Send + 'static {
    /// What the application keeps for each connection.
    type Client: Send;

    fn connect(&mut self) -> Self::Client;

    /// The tenant that is charged for a connection until [`Door::admit`] names another.
    fn first_tenant(&self) -> Tenant;

    /// A request's head has arrived. Call [`Door::admit`] first.
    fn head(&mut self, door: &mut Door, client: &mut Self::Client, request: RequestId, head: &Head);

    /// The body that [`Door::receive_body`] asked for has arrived, or will not. Bodies that lie whole in one read come
    /// in the order of their last bytes.
    fn body(&mut self, _door: &mut Door, _request: RequestId, _body: Result<Body<'_>, BodyError>) {}

    fn notice(&mut self, _door: &mut Door, _request: RequestId, _notice: Notice) {}

    /// Whether more of the tenant's requests may leave its [backlog](Door::wait_for_room).
    fn has_room(&mut self, _tenant: Tenant) -> bool {
        true
    }

    /// The turn's reads are done, and its writes come next. This is the time to submit what has gathered, and to
    /// collect answers. The waker of `context` is the same in every turn, and brings on another turn.
    fn end_turn(&mut self, _door: &mut Door, _context: &mut Context<'_>) {}

    /// The port can take no connection, or no handshake, and clients may be kept away for so long.
    fn note_kept_away(&mut self, _retry_after: Duration) {}
}
