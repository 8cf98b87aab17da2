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
//! `auth`, `inputs` and whatever else all routes share are in [`freshet_request`]. `admin` is the other port, with a door
//! of its own and the same `auth`. [`freshet_subscriptions`] wakes workers when streams have new records.

mod admin;
mod audit;
mod batch;
mod cluster_id;
mod compression;
mod envelope;
mod explain;
mod openapi;
mod records;
mod router;
mod streams;
mod turn;

use freshet_request::{
    auth, error, handler, inputs, json_text, notation, response, tenancy, timing, token_ends,
};
use freshet_subscriptions as subscriptions;

pub use admin::AdminServer;
pub use auth::{
    AllowedHosts, AllowedOrigins, BadGrantRule, BadHost, BadKeys, BadOrigin, BadScope, Grant,
    GrantRule, IdentityProvider, Keyring, Scope, TokenClaims,
};
pub use explain::export_spans_to;
pub use freshet_request::Port;
pub use json_text::JsonText;
pub use router::{MemoryPort, serve, serve_one};
pub use subscriptions::WebhookTargets;
pub use tenancy::{SubjectLimits, Tenants, USAGE_STREAM, UsageRecord, record_usage_now};
