//! The flags that describe a load, and how long to run it.

use std::num::NonZeroUsize;
use std::time::{Duration, SystemTime};

use clap::Args;
use freshet_load::{
    ClientKind, Clients, Connections, Http, IMPATIENT_TIMEOUT, Plan, Share, Sizes, Workload,
};

use super::target::Target;
use crate::log_bucket_fault::LogBucketFault;

/// Quantities are for the whole cluster and for all shares together.
#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "Load")]
pub struct LoadOptions {
    /// Appends per second [default: 3,125 per node]
    #[arg(long)]
    pub rate: Option<f64>,
    /// Tailing readers, dealt out to the busiest streams first [default: 3,750 per node]
    #[arg(long)]
    pub tailers: Option<u64>,
    /// Streams being written [default: 25,000 per node; for conversations, one per tailer]
    #[arg(long)]
    pub streams: Option<u64>,
    /// Percentage of tailers that use SSE; the others long-poll
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u8).range(..=100))]
    pub sse_percent: u8,
    /// Exponent of the Zipf distribution over the streams; 0 is uniform
    #[arg(long, default_value_t = 0.8)]
    pub zipf: f64,
    /// Sizes of the records
    #[arg(long, value_enum, default_value_t = Sizes::Small)]
    pub sizes: Sizes,
    /// Most appends in flight on one stream
    #[arg(long, default_value_t = 512)]
    pub pipeline: usize,
    /// The kind of client, spread over the nodes as by a load balancer [default: ones that wait
    /// for ever and retry at once; with --timeout, impatient]
    #[arg(long, value_enum)]
    pub clients: Option<Clients>,
    /// After how long impatient clients give up on an append [default: 3s]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    pub timeout: Option<Duration>,
    /// Version of HTTP; with 1.1, every tailer and append in flight takes a connection
    #[arg(long, value_enum, default_value_t = Http::V2)]
    pub http: Http,
    /// Speak TLS, and trust the certificate in this PEM file. Only the default clients can
    #[arg(long, value_name = "FILE", value_parser = trusting, conflicts_with = "clients")]
    pub tls_ca: Option<Connections>,
    /// Act as many small clients: a connection carries this many requests at once, with a token that it draws
    #[arg(long, value_name = "N")]
    pub requests_per_connection: Option<NonZeroUsize>,
    /// Send clients whose connection a node closes to any node, as a balancer of TCP connections does
    #[arg(long)]
    pub follow_goaway: bool,
    /// Threads that generate the load
    #[arg(long, default_value_t = 4)]
    pub workers: usize,
    /// Decides the streams' names and contents [default: fresh]
    #[arg(long)]
    pub seed: Option<u64>,
    /// This machine's part of a load that several generate, as in 0/4; see `bench merge`
    #[arg(long, default_value = "0/1")]
    pub share: Share,
    #[command(flatten)]
    pub timing: Timing,
}

/// When a load begins, and which part of it counts.
#[derive(Args, Clone, Copy, Debug)]
pub struct Timing {
    /// Time under load before measuring starts
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    pub warm_up: Duration,
    /// Time to measure for
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// Begin at this time (as in 2027-01-04T10:30:00Z), so that shares begin together
    #[arg(long, value_parser = humantime::parse_rfc3339)]
    pub begin_at: Option<SystemTime>,
    /// With --log-stores 3, make the first log bucket fail just as measuring starts
    #[arg(long, value_enum, value_name = "FAULT")]
    pub log_bucket_fault: Option<LogBucketFault>,
}

fn trusting(file: &str) -> anyhow::Result<Connections> {
    Connections::trusting(file.as_ref())
}

impl LoadOptions {
    pub fn plan(&self, workload: Workload, target: &Target) -> Plan {
        let usual = Plan::for_nodes(target.urls.len());
        let usual_tailers = if workload == Workload::Creates { 0 } else { usual.tailers };
        let tailers = self.tailers.unwrap_or(usual_tailers);
        let one_each = (workload == Workload::Conversations && tailers > 0).then_some(tailers);
        Plan {
            seed: self.seed.unwrap_or(usual.seed),
            workload,
            appends_per_s: self.rate.unwrap_or(usual.appends_per_s),
            streams: self.streams.or(one_each).unwrap_or(usual.streams),
            tailers,
            sse_fraction: f64::from(self.sse_percent) / 100.0,
            zipf_exponent: self.zipf,
            sizes: self.sizes,
            pipeline: self.pipeline,
            http: self.http,
            connections: Connections {
                small_client_requests: self.requests_per_connection,
                ..self.tls_ca.clone().unwrap_or_default()
            },
            clients: match self.clients.or(self.timeout.map(|_| Clients::Impatient)) {
                Some(clients) => clients.kinds(self.timeout.unwrap_or(IMPATIENT_TIMEOUT)),
                None => vec![ClientKind::Patient],
            },
            follows_goaway: self.follow_goaway,
            tokens: target.tokens.clone(),
            share: self.share,
            workers: self.workers,
            ..usual
        }
    }
}
