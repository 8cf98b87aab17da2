//! The addresses and process IDs of a cluster, as `freshet-lab up` writes them to its state file.

use anyhow::Result;
use freshet_client::Token;
use serde::{Deserialize, Serialize};

/// A process ID is the latest that the part had, even if it has been killed since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    pub nodes: Vec<NodeState>,
    pub store_url: String,
    pub store_pid: u32,
    pub sql_url: String,
    pub sql_pid: u32,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub balancer_url: Option<String>,
    /// One for each tenant, if the nodes ask for tokens.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tokens: Vec<String>,
    /// For the admin ports, if the nodes ask for tokens.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub admin_token: Option<String>,
    /// The key that signs those tokens, for a test that mints its own: PKCS #8 in hexadecimal, with
    /// the ID `lab`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub signing_key: Option<String>,
}

impl State {
    /// Where clients reach each node.
    pub fn urls(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.url.clone()).collect()
    }

    pub fn admin_urls(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.admin_url.clone()).collect()
    }

    pub fn admin_token(&self) -> Result<Option<Token>> {
        Ok(self.admin_token.as_deref().map(str::parse).transpose()?)
    }

    pub fn tokens(&self) -> Result<Vec<Token>> {
        Ok(self.tokens.iter().map(|token| token.parse()).collect::<Result<_, _>>()?)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeState {
    pub url: String,
    pub admin_url: String,
    pub pid: u32,
}
