//! `bench target`: a part of the target's load, among the same part of its two billion streams.
//!
//! [`freshet_load::target`] is the load. This module seeds a cluster, runs the load on it, and reports.

mod costs;
mod meter;
mod options;
pub mod report;
mod site;
mod timeline;

use std::time::Instant;

use anyhow::{Result, anyhow};
use freshet_harness::Cores;
use freshet_load::target::{Population, seed};
use serde_json::json;

use self::meter::{Counter, Level};
use self::options::Step;
pub use self::options::TargetLoadOptions;
use self::site::Site;
use super::figures::{Figures, figures, publish_figures};
use super::storage::progress::progress;
use super::target::TargetOptions;

/// Prints what has been measured, also if a wrong answer has ended the run.
pub async fn run(target: TargetOptions, options: TargetLoadOptions) -> Result<()> {
    let (pinning, other_cores) = Cores::allowed()?.divide(target.nodes, options.cores)?;
    let run = async move || {
        let (mut site, mut all) = (Site::open(target, pinning).await?, Figures::new());
        let outcome = tokio::select! {
            outcome = take_steps(&mut site, &options, &mut all) => outcome,
            _ = tokio::signal::ctrl_c() => Err(anyhow!("interrupted")),
        };
        publish_figures(all, options.json);
        outcome?;
        site.close().await
    };
    other_cores.run(run).await
}

async fn take_steps(site: &mut Site, options: &TargetLoadOptions, all: &mut Figures) -> Result<()> {
    let traffic = options.traffic(site)?;
    if options.steps.contains(&Step::Seed) {
        all.extend(fill(site, traffic.population, options).await?);
    }
    if options.steps.contains(&Step::Costs) {
        costs::measure(site, options.for_step(Step::Costs, &traffic), options, all).await?;
    }
    if options.steps.contains(&Step::Load) {
        timeline::measure(site, options.for_step(Step::Load, &traffic), options, all).await?;
    }
    Ok(())
}

/// Seeds this share of the population, and waits for the compactions that this makes due.
async fn fill(
    site: &mut Site,
    population: Population,
    options: &TargetLoadOptions,
) -> Result<Figures> {
    let bar = progress("Creating streams", population.streams / options.share.count);
    let (began, before) = (Instant::now(), site.read().await?);
    let (urls, token) = (&site.target.urls, site.target.tokens.first().cloned());
    let in_flight = options.seeding_batches;
    seed(population, options.share, urls, token, in_flight, |count| bar.inc(count)).await?;
    let seeding = began.elapsed();
    drop(bar);
    let after = site.settle().await?;
    site.end_seeding().await?;
    let cpu_s = after.since(&before).get(Counter::NodeCpu);
    Ok(figures([
        ("streams", json!(population.streams)),
        ("seeding_s", json!(seeding.as_secs_f64())),
        ("settling_s", json!((began.elapsed() - seeding).as_secs_f64())),
        ("seeding_node_us_per_stream", json!(cpu_s * 1e6 / population.streams as f64)),
        ("seeded_runs", json!(after.level(Level::Runs))),
        ("seeded_gb", json!(after.level(Level::StoredBytes) / 1e9)),
    ]))
}
