//! HTTP/1.1 and HTTP/2, plain or in TLS, with bounds on what a client can make the node hold.

mod budget;
mod connection;
mod content;
mod line;
mod listener;
mod seats;
mod socket;
mod turns;
mod turnstile;
mod upload;

pub use budget::{Budgets, SMALL_BYTES};
pub use connection::{Handler, Session};
pub use content::Content;
pub use line::{Line, ReadAhead};
pub use listener::{serve, serve_one};
pub use seats::Ticket;
pub use turns::Turns;
pub use upload::Upload;
