//! One load from its start to its end, with what the nodes and the store used for it.

use std::time::SystemTime;

use anyhow::Context;
use freshet_fake_s3::StoreControl;
use freshet_harness::procfs;
use freshet_load::{ClientKind, Load, Plan, Share};
use futures::FutureExt;

use super::options::Timing;
use super::peer_meter::PeerMeter;
use super::report::{NodeUse, Report};
use super::store_meter::StoreMeter;
use super::target::Target;

/// Runs a load to its end. Wrong answers are in the report, and are not an error here.
pub async fn measure(target: &Target, plan: Plan, timing: Timing) -> anyhow::Result<Report> {
    let Plan { seed, workload, appends_per_s, streams, tailers, share, .. } = plan;
    eprintln!(
        "{workload:?}: {appends_per_s} appends/s, {streams} streams, {tailers} tailers, {} nodes, \
         seed {seed}",
        target.urls.len()
    );
    let unmetered = |error: &_| eprintln!("The store's requests are not counted: {error}");
    let store_meter = match &target.store_url {
        Some(url) => StoreMeter::connect(url).await.inspect_err(unmetered).ok(),
        None => None,
    };
    if target.admin_urls.is_empty() {
        eprintln!("The writers and the bytes between zones are not counted without --admin-urls.");
    }
    let is_balanced = plan.clients != [ClientKind::Patient] && !target.admin_urls.is_empty();
    let mut load = Load::prepare(plan, &target.urls).await?;
    if is_balanced {
        load.route_to_checked(&target.urls, &target.admin_urls)?;
    }
    if let Some(time) = timing.begin_at {
        eprintln!("The streams are open. Waiting for --begin-at.");
        let wait = time.duration_since(SystemTime::now());
        load.run_for(wait.context("the streams were not ready by --begin-at")?).await;
    }
    load.begin();
    load.run_for(timing.warm_up).await;

    let peer_meter = PeerMeter::start(&target.admin_urls, target.admin_token.clone()).await?;
    let cpu_before = procfs::cpu_time(&target.pids);
    if let Some(fault) = timing.log_bucket_fault {
        let url = target.store_url.as_deref().context("a fault needs the stand-in store")?;
        fault.inflict(&StoreControl::new(url)?.log_bucket(0)).await?;
    }
    load.measure();
    let period = load.run_for(timing.duration).shared();
    let store = match store_meter {
        Some(meter) => meter.during(period.clone()).await.inspect_err(unmetered).ok(),
        None => None,
    };
    // The load runs its time even if the store could not be asked for its counts.
    period.await;
    // A node that was killed on the way leaves these figures unknown, and the run still counts.
    let nodes = cpu_before.and_then(|before| {
        let cpu_s = procfs::cpu_time(&target.pids)?.saturating_sub(before).as_secs_f64();
        Ok(NodeUse { cpu_s, resident_bytes: target.resident_bytes()? })
    });
    let nodes = nodes.ok().filter(|_| !target.pids.is_empty() && share == Share::WHOLE);
    // The meter's last readings must not lengthen the load.
    let (peers, tally) = tokio::join!(peer_meter.stop(), load.finish());
    Ok(Report { seed, tally: tally?, nodes, store, peers })
}
