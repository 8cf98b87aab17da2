//! Ages a new cluster quickly, by filling it with idle streams through the batch call.
//!
//! In an empty cluster a shard moves for nothing and a compaction is over at once, which hides
//! most of what a failure costs.

use std::ops::Range;

use anyhow::Result;
use freshet_client::{Client, Config, Expiry, StreamName};
use freshet_harness::wait::wait_for;
use freshet_harness::{Cluster, State};
use futures::{StreamExt, TryStreamExt, stream};

use crate::bench::{Shelf, write};

const STREAMS_PER_BATCH: u64 = 2_000;
const BATCHES_PER_NODE: usize = 8;
const STREAMS_READ_BACK: u64 = 2_000;

/// Streams that have one record each, and that the load never touches.
#[derive(Clone, Copy, Debug)]
pub struct IdleStreams {
    shelf: Shelf,
    count: u64,
}

impl IdleStreams {
    /// Creates the streams, and waits until no compaction is due.
    pub async fn create(cluster: &Cluster, count: u64) -> Result<Self> {
        let idle = Self { shelf: Shelf::new("idle", rand::random()), count };
        let state = cluster.state();
        let nodes = state.nodes.len();
        idle.fill(&connect(&state).await?, 0..count, nodes * BATCHES_PER_NODE).await?;
        let compacted = async || {
            let mut due = 0;
            for node in 0..nodes {
                due += cluster.gauges(node).await?.merges_due;
            }
            Ok((due == 0).then_some(()))
        };
        wait_for("the compactions after ageing", compacted).await?;
        Ok(idle)
    }

    /// One of the streams, at random.
    pub fn any(&self) -> StreamName {
        self.shelf.name(rand::random_range(0..self.count))
    }

    async fn fill(&self, client: &Client, streams: Range<u64>, in_flight: usize) -> Result<()> {
        let (shelf, end) = (self.shelf, streams.end);
        let send = |first: u64| {
            let client = client.clone();
            let batch = first..end.min(first + STREAMS_PER_BATCH);
            let creates = batch.map(move |stream| shelf.create(stream, 1, Expiry::Never));
            tokio::spawn(async move { write(&client, creates).await.map(drop) })
        };
        let batches = stream::iter(streams.step_by(STREAMS_PER_BATCH as usize)).map(send);
        batches.buffer_unordered(in_flight).map(|joined| joined?).try_collect().await
    }

    /// Reads a sample of the streams, and checks every byte of it.
    pub async fn read_back(&self, state: &State) -> Result<()> {
        let client = connect(state).await?;
        let samples = STREAMS_READ_BACK.min(self.count / 100);
        let read = |_| self.shelf.read_back(&client, rand::random_range(0..self.count), 0..1);
        stream::iter(0..samples).map(read).buffer_unordered(512).try_collect().await
    }
}

async fn connect(state: &State) -> Result<Client> {
    let config = Config { token: state.tokens()?.into_iter().next(), ..Config::default() };
    Ok(Client::connect_with(state.urls(), config).await?)
}
