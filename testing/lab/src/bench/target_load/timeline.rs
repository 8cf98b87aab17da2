//! Runs the whole load, with its kill, and measures it line by line.

use std::fs;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use freshet_harness::Cluster;
use freshet_load::target::{TargetLoad, Traffic};
use futures::future::OptionFuture;
use tokio::time::{Instant, sleep, sleep_until};

use super::options::TargetLoadOptions;
use super::report::{Line, Phase, Timeline};
use super::site::Site;
use crate::bench::figures::Figures;
use crate::bench::store_meter::StoreMeter;

const RESTART_AFTER: Duration = Duration::from_secs(10);
/// The lines that overlap so much time after a kill count as the kill's.
const KILL_LASTS: Duration = Duration::from_secs(30);

/// Adds to `all` even if a wrong answer ends the load.
pub async fn measure(
    site: &mut Site,
    traffic: Traffic,
    options: &TargetLoadOptions,
    all: &mut Figures,
) -> Result<()> {
    eprintln!("Connecting {} devices", traffic.online_devices);
    let load = TargetLoad::prepare(traffic, &site.target.urls).await?;
    if let Some(time) = options.begin_at {
        sleep(time.duration_since(SystemTime::now()).context("--begin-at has passed")?).await;
    }
    let mut timeline = Timeline::default();
    let mut outcome = record(site, &load, options, &mut timeline).await;
    if outcome.is_ok() {
        outcome = load.drain().await.map(|rest| timeline.after_the_end = rest);
    }
    all.extend(timeline.figures());
    if let Some(file) = &options.save {
        fs::write(file, serde_json::to_vec(&timeline)?)
            .with_context(|| format!("writing {}", file.display()))?;
    }
    outcome?;
    load.read_back().await
}

async fn record(
    site: &mut Site,
    load: &TargetLoad,
    options: &TargetLoadOptions,
    timeline: &mut Timeline,
) -> Result<()> {
    let store = OptionFuture::from(site.target.store_url.as_deref().map(StoreMeter::connect));
    let store = store.await.transpose()?;
    let (mut before, start) = (site.read().await?, Instant::now());
    let measured = start + options.warm_up..start + options.warm_up + options.duration;
    let kill_at = options.kill_after.map(|after| measured.start + after);
    let mut fault = kill_at.map(|at| (at, Fault::Kill));
    load.begin();
    println!("{}", Line::heading());
    let mut from = start;
    while from < measured.end {
        let limit = if from < measured.start { measured.start } else { measured.end };
        let until = limit.min(from + options.line_every);
        let metering = OptionFuture::from(store.as_ref().map(|it| it.during(sleep_until(until))));
        let faults = cause_faults(site.cluster.as_mut(), &mut fault, until);
        let period = async { tokio::join!(metering, faults, sleep_until(until)) };
        let (seen, (store, faults, ())) = load.observe(period).await?;
        faults?;
        let now = site.read().await?;
        let phase = match kill_at {
            _ if from < measured.start => Phase::WarmUp,
            Some(at) if at < until && from < at + KILL_LASTS => Phase::Kill,
            _ => Phase::Steady,
        };
        let (used, levels, store) = (now.since(&before), now.levels.clone(), store.transpose()?);
        let line = Line { end: until - start, phase, seen, used, levels, store };
        println!("{line}");
        timeline.lines.push(line);
        (before, from) = (now, until);
    }
    Ok(())
}

enum Fault {
    Kill,
    Restart(usize),
}

/// Causes the faults that are due before `until`, and leaves the following one in `next`.
async fn cause_faults(
    cluster: Option<&mut Cluster>,
    next: &mut Option<(Instant, Fault)>,
    until: Instant,
) -> Result<()> {
    let Some(cluster) = cluster else { return Ok(()) };
    while let Some((at, fault)) = next.take_if(|(at, _)| *at < until) {
        sleep_until(at).await;
        match fault {
            Fault::Kill => {
                let node = cluster.writer_from(1).await?;
                cluster.kill(node).await?;
                *next = Some((at + RESTART_AFTER, Fault::Restart(node)));
            }
            Fault::Restart(node) => cluster.spawn(node).await?,
        }
    }
    Ok(())
}
