//! The settings of a client.

use std::time::Duration;

use crate::{LastRefusal, Token, Trust, timing};

/// How a [`crate::Client`] reaches a cluster, and how long it keeps trying.
#[derive(Clone, Debug)]
pub struct Config {
    /// How long a call is retried for, and how long a tail may go without a working connection.
    /// The time that a record spends in a producer's queue does not count.
    pub patience: Duration,
    /// Whether to go straight to owners, rather than only to the URLs that were given.
    pub direct: bool,
    /// Sent with every request, for a cluster that asks for one.
    pub token: Option<Token>,
    /// Whose certificates are believed at `https://` URLs.
    pub trust: Trust,
    /// Keep a clone, to learn the ID of a request that an overloaded or failing cluster has refused.
    pub last_refusal: LastRefusal,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            patience: timing::DEFAULT_PATIENCE,
            direct: true,
            token: None,
            trust: Trust::default(),
            last_refusal: LastRefusal::default(),
        }
    }
}
