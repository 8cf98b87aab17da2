//! A subscription's configuration, which is the body of the `PUT` that creates it.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_core::StreamName;
use serde::{Deserialize, Serialize};

use super::pattern::NamePattern;
use freshet_request::auth::{Access, Right};
use freshet_request::error::ApiError;
use freshet_request::timing::{DEFAULT_WAKE_LEASE, MAX_WAKE_LEASE, MIN_WAKE_LEASE};

/// The most streams that a subscription may name. Each of them is polled.
pub const MAX_EXPLICIT_STREAMS: usize = 64;
/// The longest URL, description or worker's name.
pub const MAX_TEXT_BYTES: usize = 2048;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubscriptionConfig {
    /// It gets all fields that the others leave, and refuses those that it does not know.
    #[serde(flatten)]
    pub delivery: WakeDelivery,
    pub pattern: Option<NamePattern>,
    #[serde(default)]
    pub streams: BTreeSet<StreamName>,
    #[serde(default = "default_lease_ttl_ms")]
    pub lease_ttl_ms: u64,
    pub description: Option<String>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "kebab-case", deny_unknown_fields)]
pub enum WakeDelivery {
    Webhook { webhook: WebhookConfig },
    PullWake { wake_stream: StreamName },
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WebhookConfig {
    pub url: String,
}

fn default_lease_ttl_ms() -> u64 {
    DEFAULT_WAKE_LEASE.as_millis() as u64
}

impl SubscriptionConfig {
    pub fn lease(&self) -> Duration {
        Duration::from_millis(self.lease_ttl_ms)
    }

    /// Whether the pattern links this stream. It never links the subscription's own wake stream.
    pub fn matches(&self, name: &StreamName) -> bool {
        self.pattern.as_ref().is_some_and(|it| it.matches(name)) && self.wake_stream() != Some(name)
    }

    /// The most CPU time that [`Self::matches`] can take for all of these names.
    pub fn cost_of_matching<'a>(&self, names: impl IntoIterator<Item = &'a StreamName>) -> u32 {
        let cost = |name| self.pattern.as_ref().map_or(0, |it| it.cost_of_matching(name));
        names.into_iter().map(cost).sum()
    }

    pub fn wake_stream(&self) -> Option<&StreamName> {
        match &self.delivery {
            WakeDelivery::PullWake { wake_stream } => Some(wake_stream),
            WakeDelivery::Webhook { .. } => None,
        }
    }

    pub fn validate(&self) -> Result<(), ApiError> {
        let advice = if self.pattern.is_none() && self.streams.is_empty() {
            "give a pattern, or streams, or both"
        } else if self.pattern.as_ref().is_some_and(|it| !it.is_valid()) {
            "use * and ** only as whole segments of the pattern"
        } else if !(MIN_WAKE_LEASE..=MAX_WAKE_LEASE).contains(&self.lease()) {
            "give a lease_ttl_ms from 1 second to 10 minutes"
        } else if self.description.as_ref().is_some_and(|it| it.len() > MAX_TEXT_BYTES) {
            "give a shorter description"
        } else {
            return check_named_streams(self.streams.iter().chain(self.wake_stream()));
        };
        Err(ApiError::bad_request(advice))
    }

    /// Requires the right to read every stream that the configuration links.
    pub fn authorize(&self, access: &Access) -> Result<(), ApiError> {
        self.pattern.iter().try_for_each(|it| access.may_list(it.prefix()))?;
        self.streams.iter().try_for_each(|name| access.may(Right::Read, name))
    }
}

pub fn check_named_streams<'a>(
    mut names: impl Iterator<Item = &'a StreamName>,
) -> Result<(), ApiError> {
    match names.find(|name| name.as_str().starts_with(StreamName::SYSTEM_PREFIX)) {
        Some(name) => Err(ApiError::bad_request(format_args!("{name} is the cluster's own"))),
        None => Ok(()),
    }
}
