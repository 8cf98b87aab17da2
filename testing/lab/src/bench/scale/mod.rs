//! `bench scale`: very many light nodes on one PostgreSQL behind PgBouncer. They start together,
//! balance, rest, serve a light load, and then a tenth of them are killed at once, with at least a
//! tenth of the writers.

mod roll_call;
mod usage;

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::Args;
use freshet_harness::{Cluster, ClusterOptions, ClusterView};
use freshet_load::{Load, Plan};
use rand::seq::{IndexedRandom, IteratorRandom};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use self::roll_call::RollCall;
use super::figures::{Figures, figures, print_figures};
use super::peer_meter::PeerMeter;
use super::target::OwnCluster;

/// The longest that a stream may be out of service.
const PROMISE: Duration = Duration::from_secs(10);
const BALANCE_LIMIT: Duration = Duration::from_secs(120);
/// Only the machine's sake asks for these. Nothing is set for the size of the cluster.
const LIGHT: [&str; 2] = ["--threads=1", "--memory=64MiB"];

#[derive(Args, Debug)]
pub struct ScaleOptions {
    /// Node processes to start
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(2..))]
    nodes: u16,
    /// Appends per second for each node, spread evenly over 8 streams of which 2 are tailed
    #[arg(long, default_value_t = 2.0)]
    rate_per_node: f64,
    /// Time to measure for, at rest and again under load
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Freeze the tenth instead of killing it, so that it vanishes as machines do: in silence
    #[arg(long)]
    freeze: bool,
    /// End with the figures as one line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: OwnCluster,
}

pub async fn run(options: ScaleOptions) -> anyhow::Result<()> {
    let mut own = options.cluster.clone();
    own.node_flags.extend(LIGHT.map(String::from));
    // Otherwise PgBouncer's one thread would get no more of a busy machine than one node does.
    let empty = ClusterOptions { pgbouncer: true, nice_nodes: true, ..own.options(0) };
    let mut cluster = Cluster::start(empty).await?;
    let mut drill = Drill { options: &options, cluster: &mut cluster, found: Figures::new() };
    let outcome = drill.run().await;
    if options.json {
        println!("{}", Value::from(drill.found));
    }
    outcome?;
    cluster.stop().await
}

/// A tenth of the `writers`, and as many of the other nodes as make a tenth of all.
fn draw_a_tenth(nodes: usize, writers: &[usize]) -> Vec<usize> {
    let rng = &mut rand::rng();
    let mut victims = Vec::from_iter(writers.sample(rng, writers.len().div_ceil(10)).copied());
    let others = (0..nodes).filter(|node| !victims.contains(node));
    victims.extend(others.sample(rng, nodes.div_ceil(10) - victims.len()));
    victims
}

struct Drill<'a> {
    options: &'a ScaleOptions,
    cluster: &'a mut Cluster,
    found: Figures,
}

impl Drill<'_> {
    async fn run(&mut self) -> anyhow::Result<()> {
        let (nodes, duration) = (usize::from(self.options.nodes), self.options.duration);
        let everyone = Vec::from_iter(0..nodes);
        self.gather(&everyone).await?;
        self.note(usage::over(self.cluster, "idle", duration).await?);

        let urls = self.cluster.state().urls();
        let load = Load::prepare(self.plan(), &urls).await?;
        load.begin();
        // Long enough for the first checkpoints.
        load.run_for(duration / 2).await;
        load.measure();
        let peer_meter = PeerMeter::start(&self.cluster.state().admin_urls(), None).await?;
        self.note(usage::over(self.cluster, "loaded", duration).await?);
        self.note(peer_meter.stop().await.figures());

        let writers = self.cluster.writers().await?;
        let victims = draw_a_tenth(nodes, &writers);
        let survivors = Vec::from_iter(everyone.into_iter().filter(|n| !victims.contains(n)));
        let urls_of = |nodes: &[usize]| Vec::from_iter(nodes.iter().map(|&n| urls[n].clone()));
        let roll_call = RollCall::enrol(&urls_of(&victims), urls_of(&survivors)).await?;
        let mut wrongful_seals = self.cluster.rejoins(&victims).await?;

        let killed = Instant::now();
        let (ended, back) = tokio::join!(biased; self.lose(&victims), roll_call.call());
        let back = ended.and(back)?;
        load.route_to(&urls_of(&survivors))?;
        self.note(figures([
            ("nodes_lost", json!(victims.len())),
            ("writers_lost", json!(victims.iter().filter(|node| writers.contains(node)).count())),
            ("shards_lost", json!(back.len())),
            ("median_shard_back_s", json!(back[back.len() / 2].as_secs_f64())),
            ("last_shard_back_s", json!(back[back.len() - 1].as_secs_f64())),
        ]));
        self.balance(&survivors).await?;
        self.note(figures([("rebalance_s", json!(killed.elapsed().as_secs_f64()))]));

        let tally = load.finish().await?;
        wrongful_seals += self.cluster.rejoins(&survivors).await?;
        let unavailable = tally.longest_wait.max(back[back.len() - 1]);
        self.note(figures([
            ("ack_p50_ms", json!(tally.ack.percentile_ms(50.0))),
            ("wrongful_seals", json!(wrongful_seals)),
            ("longest_unavailable_s", json!(unavailable.as_secs_f64())),
        ]));
        tally.verdict()?;
        ensure!(unavailable < PROMISE, "a stream was out of service for {unavailable:?}");
        Ok(())
    }

    /// Starts all of the nodes at once, and waits until no shard moves.
    async fn gather(&mut self, nodes: &[usize]) -> anyhow::Result<()> {
        let begun = Instant::now();
        self.cluster.add_nodes(nodes.len()).await?;
        self.note(figures([
            ("nodes", json!(nodes.len())),
            ("join_s", json!(begun.elapsed().as_secs_f64())),
        ]));
        let view = self.balance(nodes).await?;
        let shards = view.nodes.iter().map(|node| node.shards).filter(|&shards| shards > 0);
        self.note(figures([
            ("balance_s", json!(begun.elapsed().as_secs_f64())),
            ("commands", json!(view.position)),
            ("shards", json!(view.shards.len())),
            ("fewest_shards_per_writer", json!(shards.clone().min())),
            ("most_shards_per_writer", json!(shards.max())),
        ]));
        Ok(())
    }

    async fn lose(&mut self, victims: &[usize]) -> anyhow::Result<()> {
        if self.options.freeze {
            self.cluster.pause_together(victims)
        } else {
            self.cluster.kill_together(victims).await
        }
    }

    /// Only the coordinator is asked: its survey is the freshest, and all the maps together are gigabytes.
    async fn balance(&mut self, nodes: &[usize]) -> anyhow::Result<ClusterView> {
        let (urls, mut asked) = (self.cluster.state().urls(), nodes[0]);
        let balanced = async {
            loop {
                self.cluster.ensure_no_crash()?;
                if let Ok(view) = self.cluster.view(asked).await {
                    let live = Vec::from_iter(view.nodes.iter().filter(|node| !node.sealed));
                    let is_coordinator =
                        |&&n: &&usize| live.first().is_some_and(|s| s.url == urls[n]);
                    let coordinator = nodes.iter().find(is_coordinator).copied();
                    if coordinator == Some(asked) && view.balanced && live.len() == nodes.len() {
                        return Ok(view);
                    }
                    asked = coordinator.unwrap_or(asked);
                }
                sleep(Duration::from_millis(250)).await;
            }
        };
        timeout(BALANCE_LIMIT, balanced).await.context("the cluster does not balance")?
    }

    fn plan(&self) -> Plan {
        let nodes = self.options.nodes;
        Plan {
            appends_per_s: self.options.rate_per_node * f64::from(nodes),
            streams: 8 * u64::from(nodes),
            tailers: 2 * u64::from(nodes),
            zipf_exponent: 0.0,
            // Each worker has a connection to every node.
            workers: 1,
            ..Plan::for_nodes(nodes.into())
        }
    }

    /// Figures are shown as they come, since a run that fails has most need of them.
    fn note(&mut self, mut figures: Figures) {
        print_figures(&figures);
        self.found.append(&mut figures);
    }
}
