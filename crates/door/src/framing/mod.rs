//! Turns a client's bytes into requests, and responses into bytes: HTTP/1.1 and HTTP/2, plain or in
//! TLS. It has no socket, clock or task.
//!
//! ```text
//! let mut input = connection.receive(&mut workspace, bytes_from_the_socket);
//! while let Some(event) = connection.next_event(&mut input) { ... }
//! connection.respond(id, &head, Some(body.len() as u64), &date);
//! connection.send(id, body, true);
//! connection.write_to(&mut socket)?;
//! if connection.has_events() { receive no bytes, and take the events }
//! if connection.is_finished() { close the socket }
//! ```
//!
//! A request is open from its [`ClientEvent::Request`] until its response's last bytes have been given, or
//! either side has reset it. Calls that name it do nothing after that. Only [`ClientEvent::Unblocked`] and
//! [`ClientEvent::Reset`] can still name it, if some of the response had to be queued. If the
//! response ends before the request's body, the connection discards the rest of that body.

mod events;
mod framer;
mod head;
mod hpack;
mod http1;
mod http2;
mod name;
mod output;
mod response;
mod tls;

pub use events::{ClientEvent, Limits, ResetReason, WireId};
pub use framer::{Framer, Input, Workspace};
pub use head::{Head, MAX_HEADERS};
pub use http2::AsideNews;
pub use name::Name;
pub use response::{Date, ResponseHead};
