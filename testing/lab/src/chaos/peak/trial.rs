//! An aged cluster under load, and the record of what was done to it when.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use freshet_harness::{Cluster, Direction, Link, State, procfs};
use freshet_load::{Load, Plan, Tally};
use tokio::time::{Instant, sleep, sleep_until};

use super::ageing::IdleStreams;
use super::rate::rate_factor;
use super::report::{CPU_TOLERANCE, PeakReport, PhaseKind, PhaseStart, RECOVERY_LIMIT, Record};
use super::seals::{self, Injury};
use super::stage::Stage;
use crate::chaos::Size;

/// A cluster that has not answered everything by this time after the end has collapsed.
const FINISH_WITHIN: Duration = Duration::from_secs(45);
/// A recovery is watched for this much longer than it may take, to see that it lasts.
const STAYS_NORMAL_FOR: Duration = Duration::from_secs(6);
const MOST_QUIET_REPEATS: usize = 2;
/// A repeat raises the rate by at most this factor, since the shortfall is mostly chance.
const LARGEST_RAISE: f64 = 1.1;

pub struct Trial {
    pub size: Size,
    pub cluster: Cluster,
    /// The ordinary clients. The report's latencies and unavailability are theirs.
    pub load: Load,
    pub(super) cores_per_node: f64,
    /// What the load was calibrated to, if it was.
    pub(super) wanted_cpu: Option<f64>,
    pub(super) idle: IdleStreams,
    /// What the ordinary clients saw, if others have replaced them since.
    earlier: Tally,
    /// The nodes that are hurt just now, and since when.
    harms: BTreeMap<usize, (Harm, SystemTime)>,
    /// The nodes that have left for good.
    retired: BTreeSet<usize>,
    record: Record,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    Kill,
    Pause,
    /// From its peers, the database and the store. Clients still reach it. The stage's cluster
    /// must be `cuttable`.
    Cut,
    /// The same, but from the store alone.
    CutFromStore,
}

impl Trial {
    /// Starts and ages the cluster, and begins the load.
    pub async fn start(stage: Stage) -> Result<Self> {
        let Stage { name, size, cluster, load, idle_streams, cores_per_node, .. } = stage;
        let mut record = Record::new(name, size);
        record.figures.extend([
            ("nodes", cluster.nodes as f64),
            ("pinned_nodes", cluster.pinning.as_ref().map_or(0, |_| cluster.nodes) as f64),
            ("idle_streams", idle_streams as f64),
            ("active_streams", load.streams as f64),
            ("tailers", load.tailers as f64),
        ]);
        let mut cluster = Cluster::start(cluster).await?;
        cluster.wait_balanced().await?;
        record.announce("ageing");
        let idle = IdleStreams::create(&cluster, idle_streams).await?;
        record.announce("opening streams");
        let load = open(load, &cluster.state()).await?;
        load.begin();
        let (earlier, harms, retired, wanted_cpu) = Default::default();
        Ok(Self {
            size,
            cluster,
            load,
            cores_per_node,
            wanted_cpu,
            idle,
            earlier,
            harms,
            retired,
            record,
        })
    }

    /// Prepares a further load on the same nodes, which the scenario begins and finishes itself.
    /// If its plan has no tokens, it gets the ordinary clients'.
    pub async fn open_load(&self, plan: Plan) -> Result<Load> {
        open(plan, &self.serving()).await
    }

    /// Replaces the ordinary clients with others, whose use of the CPU is not calibrated.
    pub async fn replace_load(&mut self, plan: Plan) -> Result<()> {
        let new = self.open_load(plan).await?;
        new.begin();
        self.earlier += finish(std::mem::replace(&mut self.load, new)).await?;
        self.wanted_cpu = None;
        self.earlier.verdict()
    }

    /// The cluster without the nodes that have retired.
    pub fn serving(&self) -> State {
        let state = self.cluster.state();
        let nodes = state.nodes.iter().enumerate().filter(|(node, _)| !self.retired.contains(node));
        State { nodes: nodes.map(|(_, node)| node.clone()).collect(), ..state }
    }

    /// Lets the load run. Fails at once if an answer is wrong.
    pub async fn run_for(&self, time: Duration) -> Result<()> {
        self.load.run_for(time).await;
        ensure!(!self.load.has_failed(), "the load has stopped at a wrong answer");
        Ok(())
    }

    /// Lets the load run until the next phase, if begun at once, will be `length` after this one.
    pub async fn run_phase_for(&self, length: Duration) -> Result<()> {
        let start = self.record.phases.last().map_or(0, |phase| phase.unix_second);
        let in_last_second = Duration::from_secs(start) + length - Duration::from_millis(900);
        self.run_for(in_last_second.saturating_sub(unix_time())).await
    }

    pub fn note(&mut self, figure: &'static str, value: f64) {
        self.record.figures.insert(figure, value);
    }

    /// Says that the ordinary clients will ask for more than can be done. No time is promised then,
    /// so how long a stream was unavailable is not held to P4's limit.
    pub fn expect_refusals(&mut self) {
        self.record.expects_refusals = true;
    }

    /// Begins a phase at the next whole second, since the load's timeline is kept by the second.
    pub async fn phase(&mut self, name: &str) {
        self.begin_phase(name, PhaseKind::Other).await;
    }

    /// Runs the phase against whose latency the others are measured.
    ///
    /// If the nodes use too little of their CPU in it, it counts as one more step of calibration,
    /// and is run again at a higher rate.
    pub async fn be_quiet(&mut self) -> Result<()> {
        for repeats_left in (0..=self.size.pick(0, MOST_QUIET_REPEATS)).rev() {
            self.begin_phase("quiet", PhaseKind::Quiet).await;
            let length = self.size.seconds(2, 11) - Duration::from_millis(200);
            let cpu = self.cpu_during(length).await?;
            self.record.cpu = Some((cpu, self.wanted_cpu));
            let least = self.wanted_cpu.map_or(0.0, |wanted| wanted - CPU_TOLERANCE);
            if cpu >= least || repeats_left == 0 {
                break;
            }
            let phase = self.record.phases.last_mut().expect("just begun");
            (phase.name, phase.kind) = ("calibration".to_owned(), PhaseKind::TooQuiet);
            self.load.set_rate(self.load.rate() * rate_factor(cpu, least).min(LARGEST_RAISE));
        }
        self.note("appends_per_s", self.load.rate());
        self.note("writers", self.cluster.writers().await?.len() as f64);
        let (mut runs, shards) = (0, self.cluster.view(0).await?.shards.len());
        for node in 0..self.cluster.state().nodes.len() {
            runs += self.cluster.gauges(node).await?.runs;
        }
        self.note("runs_per_shard", runs as f64 / shards as f64);
        Ok(())
    }

    /// Lets the load run, and returns the part of their CPU that the nodes used meanwhile.
    pub async fn cpu_during(&self, time: Duration) -> Result<f64> {
        let pids = Vec::from_iter(self.serving().nodes.iter().map(|node| node.pid));
        let (before, began) = (procfs::cpu_time(&pids)?, std::time::Instant::now());
        self.run_for(time).await?;
        let cores = (procfs::cpu_time(&pids)? - before).div_duration_f64(began.elapsed());
        Ok(cores / pids.len() as f64 / self.cores_per_node)
    }

    /// Runs a phase that begins with `end_trouble`, and in which latency must return to normal.
    pub async fn recover(
        &mut self,
        end_trouble: impl AsyncFnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        self.recover_within(RECOVERY_LIMIT, end_trouble).await
    }

    /// The same with another `limit`.
    pub async fn recover_within(
        &mut self,
        limit: Duration,
        end_trouble: impl AsyncFnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        self.begin_phase("  afterwards", PhaseKind::Recovery).await;
        self.record.phases.last_mut().expect("just begun").recovery_limit = Some(limit);
        end_trouble(self).await?;
        let length = limit + STAYS_NORMAL_FOR;
        self.run_phase_for(self.size.pick(Duration::from_secs(3), length)).await
    }

    async fn begin_phase(&mut self, name: &str, kind: PhaseKind) {
        let now = unix_time();
        let next_second = now.as_secs() + 1;
        sleep(Duration::from_secs(next_second) - now).await;
        self.record.announce(name.trim());
        self.record.phases.push(PhaseStart {
            name: name.to_owned(),
            kind,
            unix_second: next_second,
            recovery_limit: None,
            victims: Vec::new(),
        });
    }

    /// Fails unless a writer is among the `nodes`, since no stream would miss a standby.
    pub async fn hurt(&mut self, nodes: &[usize], harm: Harm) -> Result<()> {
        let writers = self.cluster.writers().await?;
        let hits_a_writer = nodes.iter().any(|node| writers.contains(node));
        ensure!(hits_a_writer, "none of {nodes:?} is among the writers, {writers:?}");
        self.harms.extend(nodes.iter().map(|&node| (node, (harm, SystemTime::now()))));
        if let Some(phase) = self.record.phases.last_mut() {
            phase.victims.extend(nodes);
        }
        match harm {
            Harm::Kill => self.cluster.kill_together(nodes).await,
            Harm::Pause => self.cluster.pause_together(nodes),
            Harm::Cut => nodes.iter().try_for_each(|&node| {
                let cut = |link| self.cluster.cut(node, link, Direction::Both);
                [Link::Peers, Link::Sql, Link::Store].into_iter().try_for_each(cut)
            }),
            Harm::CutFromStore => nodes
                .iter()
                .try_for_each(|&node| self.cluster.cut(node, Link::Store, Direction::Both)),
        }
    }

    /// Restarts, resumes or reconnects every node that is hurt, and does not wait for it.
    pub async fn mend(&mut self) -> Result<()> {
        self.mend_over(Duration::ZERO).await
    }

    /// The same, one node after another, evenly over `time`.
    pub async fn mend_over(&mut self, time: Duration) -> Result<()> {
        let (mut due, gap) = (Instant::now(), time / self.harms.len().max(1) as u32);
        while let Some((node, (harm, since))) = self.harms.pop_first() {
            sleep_until(due).await;
            due += gap;
            let time = since..SystemTime::now();
            self.record.injuries.push(Injury { node, time, is_kill: harm == Harm::Kill });
            match harm {
                Harm::Kill => self.cluster.spawn(node).await?,
                Harm::Pause => self.cluster.resume(node)?,
                Harm::Cut | Harm::CutFromStore => self.cluster.heal(node),
            }
        }
        Ok(())
    }

    /// Starts more nodes together, and puts them behind the load balancer.
    pub async fn grow(&mut self, count: usize) -> Result<()> {
        self.cluster.add_nodes(count).await?;
        self.route()
    }

    /// Takes nodes from behind the load balancer, and stops them together with SIGTERM.
    pub async fn retire(&mut self, nodes: &[usize]) -> Result<()> {
        self.retired.extend(nodes);
        self.route()?;
        self.cluster.terminate_together(nodes).await
    }

    fn route(&mut self) -> Result<()> {
        let state = self.serving();
        self.load.route_to_checked(&state.urls(), &state.admin_urls())
    }

    /// Ends the load, reads everything back, and judges what all scenarios have in common.
    ///
    /// `outcome` is how the scenario's own steps went. `judge` adds the scenario's own targets. A
    /// run that fails keeps its logs.
    pub async fn finish(
        mut self,
        outcome: Result<()>,
        judge: impl AsyncFnOnce(&mut PeakReport) -> Result<()>,
    ) -> Result<PeakReport> {
        self.phase("reading back").await;
        let mut outcomes = vec![outcome, self.mend().await];
        let state = self.serving();
        let Self { mut cluster, load, idle, earlier: mut tally, mut record, .. } = self;
        tally += finish(load).await?;
        if tally.wrong_answers.is_empty() {
            let (sample, bucket) = tokio::join!(idle.read_back(&state), verify(&cluster));
            outcomes.extend([sample, bucket]);
        }
        outcomes.push(cluster.ensure_no_crash());
        let errors = outcomes.into_iter().filter_map(Result::err);
        record.failures.extend(errors.map(|error| format!("{error:#}")));
        record.announce("done");

        let logs = (0..cluster.state().nodes.len()).map(|node| cluster.log_of(node));
        let seals = seals::read(&logs.collect::<Result<Vec<_>>>()?, record.began)?;
        let mut report = PeakReport::new(record, tally, &seals);
        if let Err(error) = judge(&mut report).await {
            report.failures.push(format!("{error:#}"));
        }
        if report.has_passed() {
            cluster.stop().await?;
        } else {
            eprintln!("The logs are in {}.", cluster.abandon().display());
        }
        Ok(report)
    }
}

/// Stops a load and reads it back. Wrong answers are in the tally.
pub async fn finish(load: Load) -> Result<Tally> {
    load.finish_within(FINISH_WITHIN).await
}

async fn open(mut plan: Plan, state: &State) -> Result<Load> {
    if plan.tokens.is_empty() {
        plan.tokens = state.tokens()?;
    }
    let mut load = Load::prepare(plan, &state.urls()).await?;
    load.route_to_checked(&state.urls(), &state.admin_urls())?;
    load.measure();
    Ok(load)
}

fn unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

async fn verify(cluster: &Cluster) -> Result<()> {
    let found = cluster.verify().await?;
    ensure!(found.clean, "`freshet verify` found {:?}", found.problems);
    Ok(())
}
