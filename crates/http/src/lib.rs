//! A node's two HTTP ports: the clients' port, which serves streams, and the operators' admin port.
//!
//! A client's request passes through these modules in order:
//!
//! 1. The [door](freshet_door) accepts the connection, and decodes the request.
//! 2. `auth` checks the request's token, host and origin.
//! 3. `router` picks the module for the path, and `inputs` refuses what that module would ignore.
//! 4. `streams` (the Durable Streams protocol) or `batch` (the batch calls) calls the node. For an
//!    append, start at `streams/append.rs`.
//! 5. `explain` gives the response its ID and timing, and counts, logs and traces the request.
//!
//! `handler` has what a request needs that is answered by a future. `admin` is the other port, with a door of its own
//! and the same `auth`. `tenancy` keeps each subject's
//! limits, revocations and usage. `subscriptions` wakes workers when streams have new records.

mod admin;
mod auth;
mod batch;
mod cluster_id;
mod compression;
mod envelope;
mod error;
mod explain;
mod handler;
mod held;
mod inputs;
mod json_text;
mod notation;
mod openapi;
mod port;
mod records;
mod response;
mod router;
mod streams;
mod subscriptions;
mod tenancy;
mod timing;
mod token_ends;
mod turn;

pub use admin::AdminServer;
pub use auth::{
    AllowedHosts, AllowedOrigins, BadGrantRule, BadHost, BadKeys, BadOrigin, BadScope, Grant,
    GrantRule, IdentityProvider, Keyring, Scope, TokenClaims,
};
pub use explain::export_spans_to;
pub use json_text::JsonText;
pub use port::Port;
pub use router::{MemoryPort, serve, serve_one};
pub use subscriptions::WebhookTargets;
pub use tenancy::{SubjectLimits, Tenants, USAGE_STREAM, UsageRecord, record_usage_now};
