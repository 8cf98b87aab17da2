//! What the lab asks a node's admin port.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshet_client::Token;
use freshet_core::{HashRange, NameHash};
use http::header::AUTHORIZATION;
use serde::Deserialize;
use serde::de::DeserializeOwned;

/// One node's idea of the cluster: its answer to `/cluster`.
#[derive(Clone, Debug, Deserialize)]
pub struct ClusterView {
    pub position: u64,
    /// The epoch of the node that answered, once it has joined.
    pub node_epoch: Option<u64>,
    pub balanced: bool,
    /// The cluster's version. Release 0.1.0 has none.
    #[serde(default)]
    pub version: u16,
    pub nodes: Vec<NodeView>,
    pub shards: Vec<ShardView>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct NodeView {
    pub epoch: u64,
    pub url: String,
    #[serde(default)]
    pub peer_address: String,
    pub sealed: bool,
    pub shards: usize,
}

#[derive(Clone, Debug, Deserialize)]
pub struct ShardView {
    pub start: String,
    pub stream_epoch: u64,
    pub owner: Option<u64>,
}

impl ClusterView {
    /// Each shard with its hashes, which end where the next shard's begin.
    pub fn ranges(&self) -> Result<Vec<(&ShardView, HashRange)>> {
        let (mut ranges, mut last) = (Vec::new(), u64::MAX);
        for shard in self.shards.iter().rev() {
            let start = u64::from_str_radix(&shard.start, 16)?;
            ranges.push((shard, HashRange { start: NameHash(start), last: NameHash(last) }));
            last = start.saturating_sub(1);
        }
        Ok(ranges)
    }
}

#[derive(Clone)]
pub struct Admin {
    http: reqwest::Client,
}

impl Admin {
    pub fn new() -> Result<Self> {
        Self::with_token(None)
    }

    pub fn with_token(token: Option<Token>) -> Result<Self> {
        let headers = token.map(|token| (AUTHORIZATION, token.header())).into_iter().collect();
        let builder = reqwest::Client::builder().no_proxy().default_headers(headers);
        Ok(Self { http: builder.timeout(Duration::from_secs(2)).build()? })
    }

    pub async fn ready(&self, admin_url: &str) -> Result<()> {
        self.http.get(format!("{admin_url}/ready")).send().await?.error_for_status()?;
        Ok(())
    }

    pub async fn view(&self, admin_url: &str) -> Result<ClusterView> {
        self.get(admin_url, "/cluster").await
    }

    /// Where clients reach the stream's owner, if it has one.
    pub async fn owner_url(&self, admin_url: &str, stream: &str) -> Result<Option<String>> {
        #[derive(Deserialize)]
        struct Owner {
            url: Option<String>,
        }
        Ok(self.get::<Owner>(admin_url, &format!("/owner/{stream}")).await?.url)
    }

    /// Keeps a shard on the node with this epoch.
    pub async fn pin(&self, admin_url: &str, shard: &str, node_epoch: u64) -> Result<()> {
        let url = format!("{admin_url}/pin/{shard}/{node_epoch}");
        self.http.post(url).send().await?.error_for_status()?;
        Ok(())
    }

    /// The values of these metrics, which have no labels.
    pub async fn metrics<const N: usize>(
        &self,
        admin_url: &str,
        names: [&str; N],
    ) -> Result<[f64; N]> {
        let response = self.http.get(format!("{admin_url}/metrics")).send().await?;
        let (text, mut values) = (response.error_for_status()?.text().await?, [0.0; N]);
        for (value, name) in values.iter_mut().zip(names) {
            let found = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
            *value = found.with_context(|| format!("{admin_url} has no metric {name}"))?.parse()?;
        }
        Ok(values)
    }

    pub async fn get<T: DeserializeOwned>(&self, admin_url: &str, path: &str) -> Result<T> {
        let response = self.http.get(format!("{admin_url}{path}")).send().await?;
        Ok(response.error_for_status()?.json().await?)
    }
}

/// Checks that the nodes who gave `views` agree that only they are live, and that no shard will move.
pub fn ensure_balanced(views: &[ClusterView]) -> Result<()> {
    let serving: BTreeSet<_> = views.iter().map(|view| view.node_epoch).collect();
    for view in views {
        let who = view.node_epoch;
        let live = view.nodes.iter().filter(|node| !node.sealed);
        let live: BTreeSet<_> = live.map(|node| Some(node.epoch)).collect();
        ensure!(live == serving, "{who:?} takes epochs {live:?} for live, not {serving:?}");
        for ShardView { start, owner, .. } in &view.shards {
            ensure!(live.contains(owner), "{who:?} sees no live owner of shard {start}");
        }
        ensure!(view.balanced, "{who:?} still expects shards to move");
    }
    Ok(())
}
