//! Forks over HTTP on a real cluster, through the death of a node.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use reqwest::{Client, Method};

use crate::balanced_cluster;

/// Enough for every node to own some sources, and some forks of other nodes' sources.
const FAMILIES: usize = 24;

struct Api {
    http: Client,
    url: String,
}

impl Api {
    /// The first answer that is no request to try again.
    async fn ask(
        &self,
        method: Method,
        name: &str,
        headers: &[(&str, &str)],
        body: &str,
    ) -> Result<(u16, String)> {
        let began = Instant::now();
        loop {
            let request =
                self.http.request(method.clone(), format!("{}/v1/stream/{name}", self.url));
            let request = headers.iter().fold(request, |request, (k, v)| request.header(*k, *v));
            let response = request.body(body.to_owned()).send().await?;
            if !response.headers().contains_key("retry-after") {
                return Ok((response.status().as_u16(), response.text().await?));
            }
            ensure!(began.elapsed() < Duration::from_secs(60), "{name} is not served");
        }
    }

    /// A chat, a fork within its first append, and a fork of that. Only the last is not deleted.
    async fn found(&self, family: usize) -> Result<()> {
        let [root, child, grandchild] = names(family);
        let json = [("content-type", "application/json")];
        assert_eq!(self.ask(Method::PUT, &root, &json, "[1,2,3]").await?.0, 201);
        for (name, source, offset, body) in
            [(&child, &root, 2, "[4]"), (&grandchild, &child, 3, "5")]
        {
            let (source, offset) =
                (format!("/v1/stream/{source}"), format!("{offset:016}_{:016}", 0));
            let headers = [("stream-forked-from", &*source), ("stream-fork-offset", &offset)];
            assert_eq!(self.ask(Method::PUT, name, &headers, body).await?.0, 201);
        }
        for name in [&root, &child] {
            assert_eq!(self.ask(Method::DELETE, name, &[], "").await?.0, 204);
        }
        // A request that is sent again still finds its work, but no new fork can be made.
        let source = [("stream-forked-from", &*format!("/v1/stream/{child}"))];
        assert_eq!(self.ask(Method::PUT, &grandchild, &source, "5").await?.0, 200);
        assert_eq!(self.ask(Method::PUT, "latecomer", &source, "5").await?.0, 409);
        Ok(())
    }

    async fn read_and_end(&self, family: usize) -> Result<()> {
        let [root, _, grandchild] = names(family);
        assert_eq!(self.ask(Method::GET, &grandchild, &[], "").await?, (200, "[1,2,4,5]".into()));
        assert_eq!(self.ask(Method::GET, &root, &[], "").await?.0, 410);
        assert_eq!(self.ask(Method::DELETE, &grandchild, &[], "").await?.0, 204);
        let began = Instant::now();
        while self.ask(Method::HEAD, &root, &[], "").await?.0 != 404 {
            ensure!(began.elapsed() < Duration::from_secs(60), "{root} outlasts its forks");
        }
        Ok(())
    }
}

fn names(family: usize) -> [String; 3] {
    ["root", "child", "grandchild"].map(|member| format!("{family}/{member}"))
}

#[tokio::test]
async fn a_chain_of_forks_outlives_its_deleted_sources_and_a_killed_node() -> Result<()> {
    let mut cluster = balanced_cluster(3).await?;
    let (http, urls) = (Client::builder().no_proxy().build()?, cluster.state().urls());
    let doors =
        Vec::from_iter(urls.iter().map(|url| Api { http: http.clone(), url: url.to_string() }));

    try_join_all((0..FAMILIES).map(|family| doors[family % 3].found(family))).await?;
    cluster.kill(2).await?;
    try_join_all((0..FAMILIES).map(|family| doors[family % 2].read_and_end(family))).await?;
    cluster.stop().await
}
