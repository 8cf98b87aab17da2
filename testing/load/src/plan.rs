//! What a load is made of. Every quantity is for the whole load, over all of its shares.

use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, ensure};
use clap::ValueEnum;
use freshet_client::Token;

use crate::{ClientKind, Connections, scattered_name};

/// The description of a load.
#[derive(Clone, Debug)]
pub struct Plan {
    /// Decides the streams' names and every byte in them.
    pub seed: u64,
    pub workload: Workload,
    pub appends_per_s: f64,
    /// How many streams are being written at any one time.
    pub streams: u64,
    /// Tailers are dealt out to the streams one by one, busiest stream first.
    pub tailers: u64,
    /// The fraction of tailers that use SSE. The others long-poll.
    pub sse_fraction: f64,
    /// The stream of rank `r` is written in proportion to `r` to the power of minus this.
    pub zipf_exponent: f64,
    pub sizes: Sizes,
    /// The most appends that one stream has in flight.
    pub pipeline: usize,
    pub crowd: Option<Crowd>,
    /// For each stream, the node that gets its appends. Otherwise the streams take turns.
    pub entry_nodes: Option<Arc<[usize]>>,
    pub http: Http,
    pub connections: Connections,
    /// Whether clients whose connection is closed get any node for the next, as behind a balancer of TCP connections.
    /// Otherwise they return to the same node.
    pub follows_goaway: bool,
    /// The kinds of client, which each write an equal part of every worker's streams.
    pub clients: Vec<ClientKind>,
    /// The workers take one each, in turn. None, for a cluster that asks for no tokens.
    pub tokens: Vec<Token>,
    /// How many streams each worker creates, or reads back, at a time.
    pub setup_concurrency: usize,
    pub share: Share,
    /// Threads on this machine, each with its own streams and connections.
    pub workers: usize,
}

impl Plan {
    /// The target load's share for this many nodes, with a fresh seed.
    pub fn for_nodes(nodes: usize) -> Self {
        Self {
            seed: rand::random(),
            workload: Workload::Steady,
            appends_per_s: 3_125.0 * nodes as f64,
            streams: 25_000 * nodes as u64,
            tailers: 3_750 * nodes as u64,
            sse_fraction: 0.5,
            zipf_exponent: 0.8,
            sizes: Sizes::Small,
            pipeline: 512,
            crowd: None,
            entry_nodes: None,
            follows_goaway: false,
            http: Http::V2,
            connections: Connections::default(),
            clients: vec![ClientKind::Patient],
            tokens: Vec::new(),
            setup_concurrency: 512,
            share: Share::WHOLE,
            workers: 4,
        }
    }

    /// The name of a stream. Those written from the start are numbered by rank, busiest first.
    pub fn stream_name(&self, stream: u64) -> String {
        scattered_name(&format!("load-{:x}", self.seed), stream)
    }
}

/// How streams are written, and for how long.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Workload {
    /// Streams last for the whole run and get one append at a time.
    Steady,
    /// Streams get appends in bursts, and are soon closed, replayed and replaced by new ones.
    Conversations,
    /// Each append that would be due creates a new stream instead. The latest are read back.
    Creates,
    /// Each append that is due is tried once, on any stream that has none in flight. No tailers.
    Surge,
    /// The appends of `Steady` and nothing else, for a server that keeps nothing.
    Bare,
}

/// How large records are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Sizes {
    /// From 80 to 120 bytes.
    Small,
    /// Mostly 48 to 160 bytes; one in 50 up to 4 KiB, one in 10,000 up to 1 MiB.
    Mixed,
    /// From 160 to 320 bytes, which compress about threefold.
    Messages,
}

/// One more stream, with very many readers.
#[derive(Clone, Copy, Debug)]
pub struct Crowd {
    pub readers: u32,
    pub appends_per_s: f64,
    /// The crowd has threads of its own, so that it delays other streams only inside the server.
    pub workers: usize,
}

/// The version of HTTP to speak, in cleartext.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Http {
    #[value(name = "1.1")]
    V1,
    #[value(name = "2")]
    V2,
}

/// One machine's part of a load that several machines generate together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    pub index: u64,
    pub count: u64,
}

impl Share {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// Divides this share among `parts`, and returns one of them.
    pub fn part(self, part: usize, parts: usize) -> Self {
        Self { index: self.index + self.count * part as u64, count: self.count * parts as u64 }
    }

    /// The numbers below `end` that fall to this share.
    pub(super) fn of(self, end: u64) -> impl Iterator<Item = u64> {
        (self.index..end).step_by(self.count as usize)
    }
}

impl FromStr for Share {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (index, count) = text.split_once('/').context("write a share as in 0/4")?;
        let share = Self { index: index.parse()?, count: count.parse()? };
        ensure!(share.index < share.count, "shares are numbered from 0");
        Ok(share)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_stream_falls_to_one_worker_even_if_machines_differ_in_size() {
        let mut streams = Vec::new();
        for (share, workers) in [("0/2", 3), ("1/2", 5)] {
            let share: Share = share.parse().unwrap();
            streams.extend((0..workers).flat_map(|worker| share.part(worker, workers).of(100)));
        }
        streams.sort_unstable();
        assert_eq!(streams, Vec::from_iter(0..100));
    }
}
