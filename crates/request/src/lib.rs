//! What every route of both HTTP ports needs: who asks, within which limits, and how a request is read and answered.
//!
//! `auth` checks a request's token, host and origin. `tenancy` keeps each subject's limits, revocations and usage.
//! `inputs` refuses what a route would ignore. `handler` has what a request needs that is answered by a future.

#![allow(rustdoc::private_intra_doc_links, reason = "only maintainers read these pages")]

pub mod auth;
pub mod error;
pub mod handler;
pub mod inputs;
pub mod json_text;
pub mod notation;
mod port;
pub mod response;
pub mod stream_path;
pub mod tenancy;
pub mod timing;
pub mod token_ends;

pub use port::Port;
