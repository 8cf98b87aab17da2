//! The protocol's subscriptions (its sections 6 and 7): durable cursors over a set of streams, which
//! wake a worker by a webhook or through a wake stream.
//!
//! A subscription's whole `state` is the last record of a stream of its own, and every change is a
//! compare-and-swap on that stream (`store`). So any node can answer a `request`, with `handlers`.
//! One node runs the subscription's `dispatcher`, which follows the change feed and sends the wakes.
//! When that node is gone or `cut_off`, another takes over (`takeover`). A restored copy
//! is away from its `home`, and sends nothing by itself.

mod answer;
mod backlog;
mod config;
mod cut_off;
mod dispatcher;
mod handlers;
mod home;
mod keys;
mod pattern;
mod quota;
mod request;
mod rotation;
mod service;
mod state;
mod store;
mod takeover;
mod wake_memory;
mod webhook;

pub use self::request::SubscriptionRequest;
pub use self::service::SubscriptionService;
pub use self::takeover::take_over_forever;
pub use self::webhook::WebhookTargets;
