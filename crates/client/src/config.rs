//! The settings of a client.

use std::time::Duration;

use crate::{NodePattern, Token, Trust, timing};

/// How a [`crate::Client`] reaches a cluster, and how long it keeps trying.
#[derive(Clone, Debug)]
pub struct Config {
    /// How long a call is retried for, and how long a tail may go without a working connection.
    /// The time that a record spends in a producer's queue does not count.
    pub patience: Duration,
    /// Whether a call goes straight to its stream's owner, if that was given or is trusted.
    pub direct: bool,
    /// Further nodes that may get calls and the token, if the cluster names them as owners.
    pub trusted_nodes: Vec<NodePattern>,
    /// Sent with every request, for a cluster that asks for one.
    pub token: Option<Token>,
    /// Whose certificates are believed at `https://` URLs.
    pub trust: Trust,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            patience: timing::DEFAULT_PATIENCE,
            direct: true,
            trusted_nodes: Vec::new(),
            token: None,
            trust: Trust::default(),
        }
    }
}
