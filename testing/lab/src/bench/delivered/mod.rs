//! `bench delivered`: batch calls and `/v1/tail`, from a generator that costs far less than a node.
//!
//! It checks the number that each append is given, and the number and bytes of each delivery.

mod lane;
mod tail;
mod wire;

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use freshet_core::StreamName;
use freshet_core::batch::Routes;
use freshet_harness::procfs;
use freshet_load::{Content, Latencies, Sizes, scattered_name};
use futures::future::try_join_all;
use serde_json::json;
use tokio::time::{Instant, sleep, sleep_until};

use self::lane::{Lane, Pace, Sent};
use self::tail::TailReader;
use self::wire::{Encoding, Endpoint, Stream};
use super::figures::{Figures, figures};
use super::options::Timing;
use super::peer_meter::PeerMeter;
use super::store_meter::StoreMeter;
use super::target::Target;

const STREAMS_PER_TAIL: usize = 5_000;

#[derive(Args, Clone, Copy, Debug)]
#[command(next_help_heading = "Load")]
pub struct DeliveredOptions {
    /// Appends per second, of one record each [default: as many as are taken]
    #[arg(long)]
    rate: Option<f64>,
    /// Without --rate, the appends in flight
    #[arg(long, default_value_t = 150_000)]
    in_flight: usize,
    /// Streams being written
    #[arg(long, default_value_t = 200_000, value_parser = clap::value_parser!(u64).range(1..))]
    streams: u64,
    /// Exponent of the Zipf distribution over the streams; 0 is uniform
    #[arg(long, default_value_t = 0.5)]
    zipf: f64,
    /// Have the streams take turns instead, in another order than that of their creation
    #[arg(long)]
    in_turn: bool,
    /// Percentage of the streams that are tailed
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u8).range(..=100))]
    tailed_percent: u8,
    /// Time between creating the streams and the load. The nodes' --idle-after makes them cold
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    rest: Duration,
    /// The node to which a stream's appends and its tail go
    #[arg(long, value_enum, default_value_t = Via::Owner)]
    via: Via,
    /// The encoding of the calls
    #[arg(long, value_enum, default_value_t = Encoding::Binary)]
    encoding: Encoding,
    /// Producers for each node, each with a connection and streams of its own
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u64).range(1..))]
    producers: u64,
    #[command(flatten)]
    timing: Timing,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Via {
    /// Its owner when the load begins
    Owner,
    /// Any node, as behind a load balancer
    Any,
}

/// The time that the generator's tasks share.
struct Clock {
    origin: Instant,
    /// The time after the warm-up, once the load has begun.
    measured: OnceLock<Range<Instant>>,
}

impl Clock {
    fn micros(&self, at: Instant) -> u64 {
        (at - self.origin).as_micros() as u64
    }

    fn is_measured(&self, at: Instant) -> bool {
        self.measured.get().is_some_and(|measured| measured.contains(&at))
    }
}

/// Fails unless every append is stored under the right number, and delivered if it is tailed.
pub async fn run(target: &Target, options: DeliveredOptions) -> Result<Figures> {
    let Timing { warm_up, duration, .. } = options.timing;
    let clock = Arc::new(Clock { origin: Instant::now(), measured: OnceLock::new() });
    let lanes = deal_streams(target, options, &clock).await?;
    let in_flight = options.in_flight.div_ceil(lanes.len());

    let (began, cpu_before) = (Instant::now(), procfs::cpu_time(&target.pids)?);
    let lanes = on_tasks(lanes, |lane| lane.create_streams()).await?;
    let creates_per_s = options.streams as f64 / began.elapsed().as_secs_f64();
    let create_cpu = procfs::cpu_time(&target.pids)? - cpu_before;

    let mut openings = Vec::new();
    for lane in &lanes {
        let endpoint = lane.endpoint.with_new_connection()?;
        let tailed = Vec::from_iter(lane.tailed(options.tailed_percent).cloned());
        let open = |part: &[Stream]| TailReader::open(endpoint.clone(), part.into(), clock.clone());
        openings.extend(tailed.chunks(STREAMS_PER_TAIL).map(open));
    }
    let tails = try_join_all(openings).await?;
    sleep(options.rest).await;

    let start = Instant::now();
    let measured = clock.measured.get_or_init(|| start + warm_up..start + warm_up + duration);
    eprintln!("The streams are open, and the load begins.");
    let all_weight: f64 = lanes.iter().map(Lane::weight).sum();
    let load = on_tasks(lanes, |lane| {
        let share = |rate| Pace::Rate(rate * lane.weight() / all_weight);
        let pace = options.rate.map_or(Pace::InFlight(in_flight), share);
        lane.run(pace, options.in_turn, start..measured.end)
    });
    let (outcomes, mut measures) = tokio::try_join!(load, meter(target, measured.clone()))?;

    let (mut sent, mut tailed_records) = (Sent::default(), 0);
    for (lane, lane_sent) in outcomes {
        lane.read_back().await?;
        tailed_records += lane.tailed_records(options.tailed_percent);
        sent += lane_sent;
    }
    let (deliveries, tails_reopened) = TailReader::finish(tails, tailed_records).await?;
    let appends = sent.latencies.count() as f64;
    ensure!(appends > 0.0, "no append was acknowledged while the load was measured");
    let per_s = |latencies: &Latencies| latencies.count() as f64 / duration.as_secs_f64();
    let micros_each = |cpu: Duration, count: f64| cpu.as_secs_f64() * 1e6 / count;
    measures.figures.extend(figures([
        ("appends_per_s", json!(per_s(&sent.latencies))),
        ("deliveries_per_s", json!(per_s(&deliveries))),
        ("node_us_per_append", json!(micros_each(measures.node_cpu, appends))),
        ("generator_us_per_append", json!(micros_each(measures.own_cpu, appends))),
        ("ack_p50_ms", json!(sent.latencies.percentile_ms(50.0))),
        ("ack_p99_ms", json!(sent.latencies.percentile_ms(99.0))),
        ("delivery_p50_ms", json!(deliveries.percentile_ms(50.0))),
        ("delivery_p99_ms", json!(deliveries.percentile_ms(99.0))),
        ("creates_per_s", json!(creates_per_s)),
        ("node_us_per_create", json!(micros_each(create_cpu, options.streams as f64))),
        ("appends_sent_again", json!(sent.again)),
        ("tails_reopened", json!(tails_reopened)),
    ]));
    Ok(measures.figures)
}

/// Divides the streams among the producers of each node.
async fn deal_streams(
    target: &Target,
    options: DeliveredOptions,
    clock: &Arc<Clock>,
) -> Result<Vec<Lane>> {
    let (nodes, mut lanes) = (target.urls.len(), Vec::new());
    for index in 0..nodes * options.producers as usize {
        let token = target.tokens.iter().cycle().nth(index).cloned();
        let endpoint = Endpoint::new(&target.urls[index % nodes], token, options.encoding)?;
        lanes.push(Lane::new(endpoint, clock.clone()));
    }
    let routes: Routes = lanes[0].endpoint.routes().await?;
    let owners = Vec::from_iter(
        routes
            .shards
            .iter()
            .map(|shard| target.urls.iter().position(|url| Some(url) == shard.url.as_ref())),
    );
    let seed: u64 = rand::random();
    let family = format!("{:08x}", seed as u32);
    for rank in 0..options.streams {
        let name = StreamName::new(&scattered_name(&family, rank))?;
        let node = match options.via {
            Via::Owner => routes.index_of(&name).and_then(|shard| owners[shard]),
            Via::Any => Some((rank / options.producers) as usize % nodes),
        };
        let node = node.with_context(|| format!("none of the nodes owns {name}"))?;
        let stream = Stream { name, content: Content::new(seed, rank, Sizes::Small) };
        let weight = if options.in_turn { 1.0 } else { ((rank + 1) as f64).powf(-options.zipf) };
        lanes[(rank % options.producers) as usize * nodes + node].add(stream, weight);
    }
    lanes.retain(|lane| lane.weight() > 0.0);
    Ok(lanes)
}

async fn on_tasks<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
    lanes: Vec<Lane>,
    work: impl Fn(Lane) -> F,
) -> Result<Vec<T>> {
    let tasks = Vec::from_iter(lanes.into_iter().map(|lane| tokio::spawn(work(lane))));
    try_join_all(tasks.into_iter().map(async |task| task.await?)).await
}

/// What the nodes, the store and the generator used after the warm-up.
struct Measures {
    node_cpu: Duration,
    own_cpu: Duration,
    figures: Figures,
}

async fn meter(target: &Target, measured: Range<Instant>) -> Result<Measures> {
    sleep_until(measured.start).await;
    eprintln!("Measuring begins.");
    let own = [std::process::id()];
    let (node_before, own_before) = (procfs::cpu_time(&target.pids)?, procfs::cpu_time(&own)?);
    let cpu = async {
        sleep_until(measured.end).await;
        let node_cpu = procfs::cpu_time(&target.pids)? - node_before;
        anyhow::Ok((node_cpu, procfs::cpu_time(&own)? - own_before))
    };
    let requests = async {
        let peers = PeerMeter::start(&target.admin_urls, target.admin_token.clone()).await?;
        let period = sleep_until(measured.end);
        let mut all = Figures::new();
        if let Some(url) = &target.store_url {
            let store = StoreMeter::connect(url).await?.during(period).await?;
            all = figures([
                ("bare_put_p99_ms", json!(store.bare_put.percentile_ms(99.0))),
                ("put_per_s", json!(store.per_s.put)),
                ("get_per_s", json!(store.per_s.get)),
                ("dollars_per_month", json!(store.dollars_per_month())),
            ]);
        } else {
            period.await;
        }
        all.extend(peers.stop().await.figures());
        Ok(all)
    };
    let ((node_cpu, own_cpu), mut figures) = tokio::try_join!(cpu, requests)?;
    let resident_mib = Vec::from_iter(target.resident_bytes()?.iter().map(|bytes| bytes >> 20));
    figures.insert("node_rss_mib".into(), json!(resident_mib));
    Ok(Measures { node_cpu, own_cpu, figures })
}
