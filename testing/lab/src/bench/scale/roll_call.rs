//! A stream in every shard that is about to be lost. A load's streams fall where they may, and are
//! written when they happen to be; these are all written at the moment of the loss.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use freshet_core::StreamName;
use freshet_core::batch::{Routes, ShardRoute};
use freshet_load::content::Framing;
use freshet_load::protocol::{self, stream_uri};
use freshet_load::scattered_name;
use futures::future::try_join_all;
use http::{Request, StatusCode};
use tokio::time::{sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(60);

pub struct RollCall {
    http: reqwest::Client,
    survivors: Vec<String>,
    streams: Vec<String>,
}

impl RollCall {
    /// Makes a stream of one record in each shard of the `victims`. Nodes are given by their URLs.
    pub async fn enrol(victims: &[String], survivors: Vec<String>) -> anyhow::Result<Self> {
        let http = reqwest::Client::builder().no_proxy().http2_prior_knowledge().build()?;
        let routes = http.get(format!("{}/v1/map", survivors[0])).send().await?;
        let routes: Routes = routes.error_for_status()?.json().await?;
        let is_lost = |route: &&_| matches!(route, ShardRoute { url: Some(url), .. } if victims.contains(url));
        let lost = routes.shards.iter().filter(is_lost).count();
        ensure!(lost > 0, "the nodes to be killed have no shards");

        let (mut streams, mut names) = (BTreeMap::new(), (0..).map(|n| scattered_name("roll", n)));
        while let Some(name) = names.next().filter(|_| streams.len() < lost) {
            let shard = routes.index_of(&StreamName::new(&name)?).context("no routes")?;
            if is_lost(&&routes.shards[shard]) {
                streams.entry(shard).or_insert(name);
            }
        }
        let roll = Self { http, survivors, streams: streams.into_values().collect() };
        let create = |n: usize| {
            roll.retry_until_done(n, protocol::create(stream_uri(&roll.streams[n]), Framing::Text))
        };
        try_join_all((0..lost).map(create)).await?;
        try_join_all((0..lost).map(|n| roll.append(n, 0))).await?;
        Ok(roll)
    }

    /// How long each stream takes to acknowledge a second record, shortest first. There is one
    /// time for each lost shard.
    pub async fn call(&self) -> anyhow::Result<Vec<Duration>> {
        let begun = Instant::now();
        let answer = async |n| self.append(n, 1).await.map(|()| begun.elapsed());
        let mut times = try_join_all((0..self.streams.len()).map(answer)).await?;
        times.sort();
        Ok(times)
    }

    async fn append(&self, stream: usize, counter: u64) -> anyhow::Result<()> {
        let name = &self.streams[stream];
        let append = protocol::append(stream_uri(name), counter, Framing::Text, b"here".to_vec());
        let answer = self.retry_until_done(stream, append).await?;
        let next = answer.headers().get("stream-next-offset").and_then(|it| it.to_str().ok());
        let next = next.and_then(protocol::offset);
        ensure!(next == Some(counter + 1), "{name} ends at {next:?} after record {counter}");
        Ok(())
    }

    async fn retry_until_done(
        &self,
        stream: usize,
        request: Request<bytes::Bytes>,
    ) -> anyhow::Result<reqwest::Response> {
        let url = format!("{}{}", self.survivors[stream % self.survivors.len()], request.uri());
        let attempts = async {
            loop {
                let attempt = self.http.request(request.method().clone(), &url);
                let attempt = attempt.headers(request.headers().clone());
                let answer = attempt.body(request.body().clone()).send().await?;
                match answer.status() {
                    StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS => {
                        sleep(Duration::from_millis(50)).await;
                    }
                    _ => return Ok(answer.error_for_status()?),
                }
            }
        };
        timeout(PATIENCE, attempts).await.with_context(|| format!("{url} stays out of service"))?
    }
}
