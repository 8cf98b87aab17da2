//! An executor for jobs that come in thousands at once, such as loads of cold streams.
//!
//! As tasks of their own they would fill the runtime's queue, and every step of the WAL's writer or
//! of a warm request would wait behind them all. Here they share one task for each thread, which
//! polls a few of them, from each tenant in turn, and then yields.
//!
//! While jobs wait, that task runs for as long as the thread's other tasks have. Those take longer rounds when they are
//! behind, so with a fixed number of polls, the streams of a failover would wait for seconds on a busy node.

use std::collections::{BTreeMap, VecDeque};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use freshet_host::{Host, Task, ThreadPool, yield_now};
use slab::Slab;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::unconstrained;

use crate::Tenant;
use crate::timing::LONGEST_EXECUTOR_ROUND;

/// The fewest polls that a worker makes before it yields. For cold loads that is about a millisecond, like
/// one round of the [`Scheduler`](crate::Scheduler).
const FEWEST_POLLS: usize = 64;
/// The most, which also ends a round on a clock that stands still.
const MOST_POLLS: usize = 1024;

type JobFuture = Pin<Box<dyn Future<Output = ()> + Send>>;

/// Runs jobs on the threads that serve requests, fairly by tenant. The caller bounds their number.
pub struct FairExecutor {
    workers: Vec<(UnboundedSender<WorkerMessage>, Task<()>)>,
    spawned: AtomicUsize,
}

enum WorkerMessage {
    Start(Tenant, JobFuture),
    /// The job with this key can go on.
    Resume(usize),
}

struct Worker {
    /// The sender of the worker's own messages, for its jobs' wakers.
    inbox: UnboundedSender<WorkerMessage>,
    jobs: Slab<(JobFuture, Arc<JobWaker>)>,
    /// The keys of each tenant's jobs that can go on, oldest first. No queue is empty.
    ready: BTreeMap<Tenant, VecDeque<usize>>,
    /// The tenants in `ready`, in the order of their next turns.
    turns: VecDeque<Tenant>,
}

struct JobWaker {
    inbox: UnboundedSender<WorkerMessage>,
    key: usize,
    tenant: Tenant,
    /// Whether waking is needless, because the job is queued already or has ended.
    is_woken: AtomicBool,
}

impl FairExecutor {
    pub(crate) fn new(host: &Host, threads: usize) -> Self {
        let start_worker = |_| {
            let (inbox, messages) = unbounded_channel();
            let (jobs, ready, turns) = Default::default();
            let worker = Worker { inbox: inbox.clone(), jobs, ready, turns };
            // Beyond tokio's budget for one task, each further job would be polled in vain, and lose its place.
            let work = unconstrained(worker.run_forever(host.clone(), messages));
            (inbox, host.spawn(ThreadPool::Requests, work))
        };
        Self { workers: (0..threads).map(start_worker).collect(), spawned: 0.into() }
    }

    /// Runs `job` to its end in the background.
    pub fn spawn(&self, tenant: Tenant, job: impl Future<Output = ()> + Send + 'static) {
        let number = self.spawned.fetch_add(1, Ordering::Relaxed);
        let (inbox, _) = &self.workers[number % self.workers.len()];
        _ = inbox.send(WorkerMessage::Start(tenant, Box::pin(job)));
    }
}

impl Worker {
    async fn run_forever(mut self, host: Host, mut messages: UnboundedReceiver<WorkerMessage>) {
        let mut others_took = Duration::ZERO;
        loop {
            let round_ends = host.now() + others_took.min(LONGEST_EXECUTOR_ROUND);
            let mut polls = 0;
            while polls < FEWEST_POLLS || polls < MOST_POLLS && host.now() < round_ends {
                if self.turns.is_empty() {
                    self.receive(messages.recv().await.expect("the worker has a sender itself"));
                }
                while let Ok(message) = messages.try_recv() {
                    self.receive(message);
                }
                if let Some(key) = self.take_turn() {
                    self.poll_job(key);
                }
                polls += 1;
            }
            let yielded = host.now();
            yield_now().await;
            others_took = host.now() - yielded;
        }
    }

    fn receive(&mut self, message: WorkerMessage) {
        let key = match message {
            WorkerMessage::Resume(key) => key,
            WorkerMessage::Start(tenant, future) => {
                let key = self.jobs.vacant_key();
                let inbox = self.inbox.clone();
                let waker = JobWaker { inbox, key, tenant, is_woken: true.into() };
                self.jobs.insert((future, Arc::new(waker)))
            }
        };
        // A job may be woken during its last poll. If another has its key by now, that one is only
        // polled once too often.
        let Some((_, waker)) = self.jobs.get(key) else { return };
        let queue = self.ready.entry(waker.tenant).or_default();
        if queue.is_empty() {
            self.turns.push_back(waker.tenant);
        }
        queue.push_back(key);
    }

    /// The key of the next tenant's oldest job that can go on.
    fn take_turn(&mut self) -> Option<usize> {
        let tenant = self.turns.pop_front()?;
        let queue = self.ready.get_mut(&tenant).expect("a tenant with a turn has a queue");
        let key = queue.pop_front();
        if queue.is_empty() {
            self.ready.remove(&tenant);
        } else {
            self.turns.push_back(tenant);
        }
        key
    }

    fn poll_job(&mut self, key: usize) {
        let Some((future, waker)) = self.jobs.get_mut(key) else { return };
        // The swap makes visible whatever was done before a wake that it has made needless.
        waker.is_woken.swap(false, Ordering::AcqRel);
        if future.as_mut().poll(&mut Context::from_waker(&Waker::from(waker.clone()))).is_ready() {
            waker.is_woken.store(true, Ordering::Release);
            drop(self.jobs.remove(key));
        }
    }
}

impl Wake for JobWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_woken.swap(true, Ordering::AcqRel) {
            _ = self.inbox.send(WorkerMessage::Resume(self.key));
        }
    }
}

#[cfg(test)]
mod tests {
    use freshet_host::{RealMachine, watch};

    use super::*;

    #[tokio::test]
    async fn a_flood_that_is_woken_at_once_holds_up_neither_other_tenants_nor_other_tasks() {
        let host = Host::new(RealMachine::on_current_runtime());
        let executor = FairExecutor::new(&host, 1);
        let [noisy, quiet] = [1, 2].map(Tenant::from_hash);
        let (ended, mut endings) = unbounded_channel();
        let block = watch::Sender::new(());
        let job = |name| {
            let ended = ended.clone();
            let mut block = block.subscribe();
            async move {
                block.changed().await;
                ended.send(name).unwrap();
            }
        };
        (0..5000).for_each(|_| executor.spawn(noisy, job("flood")));
        executor.spawn(quiet, job("other tenant"));
        host.detach(job("other task"));
        for _ in 0..5000 {
            yield_now().await;
        }

        block.send_modify(|()| {});
        let mut order = Vec::new();
        while order.len() < 5002 {
            order.extend(endings.recv().await);
        }
        assert_eq!(order[..200].iter().filter(|&&name| name != "flood").count(), 2);
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_jobs_is_worked_off_in_order_beside_a_task_that_takes_long_turns() {
        let host = Host::new(RealMachine::on_current_runtime());
        let executor = FairExecutor::new(&host, 1);
        let (ended, mut endings) = unbounded_channel();
        for number in 0..10_000 {
            let ended = ended.clone();
            executor.spawn(Tenant::DEFAULT, async move {
                // Every channel and lock of tokio's does this.
                tokio::task::consume_budget().await;
                ended.send(number).unwrap();
            });
        }

        let mut turns = 0;
        while endings.len() < 10_000 {
            tokio::time::advance(Duration::from_millis(5)).await;
            turns += 1;
        }
        assert!(turns < 40, "the other task has had {turns} turns");
        assert!(std::iter::from_fn(|| endings.try_recv().ok()).is_sorted());
    }
}
