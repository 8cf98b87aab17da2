//! HTTP/1.1 and HTTP/2, plain or in TLS, with admission control.
//!
//! A request is admitted on its head alone, and becomes an [`Exchange`]. Whatever it then holds or
//! does is charged to its tenant: memory in the pools of the port's [`Resources`], and processor
//! time in its [`scheduler`].

mod aging;
mod connection;
mod content;
mod exchange;
mod line;
mod listener;
mod lobby;
mod resources;
mod retry_after;
pub mod scheduler;
mod socket;
mod turns;
mod upload;

pub use connection::{Handler, Session};
pub use content::Content;
pub use exchange::{Exchange, SMALL_BYTES};
pub use listener::{serve, serve_one};
pub use resources::Resources;
pub use turns::Turns;
pub use upload::{Received, Upload};
