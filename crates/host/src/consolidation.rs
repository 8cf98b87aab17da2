//! Runs a pool's tasks on one thread while one is ample.
//!
//! The runtime wakes another thread whenever two tasks are ready at once. On a lightly loaded node, the doors and the links
//! therefore wander among the threads, and each finds its code and its data in another core's cache. So while the
//! pool's load is *light*, a task that is woken is polled by one *runner*, which the runtime sees as a single task.
//! Otherwise it is polled by a task of its own, as if this module were not there. See `journal/decisions/gathering.md`.
#![allow(clippy::disallowed_methods, reason = "this is a part of the real machine")]

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};
use std::task::{Context, Poll, Wake};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::timing::{LIGHT_LOAD_WINDOW, LONGEST_SHARED_RUN, STAY_SPREAD_FOR};

/// The load is light while it takes no more than this part of one thread's time.
const LIGHT_DIVISOR: u32 = 2;
/// Values of [`Consolidator::shares_until`].
const NEVER: u64 = 0;
const ALWAYS: u64 = u64::MAX;

pub(crate) struct Consolidator {
    started: Instant,
    /// The microseconds after `started` until which a task that is woken joins `ready`.
    shares_until: AtomicU64,
    ready: Mutex<VecDeque<Arc<SharedTask>>>,
    runner: AtomicWaker,
}

struct SharedTask {
    consolidator: Arc<Consolidator>,
    state: Mutex<WorkState>,
    /// Whether it is among the consolidator's `ready` tasks.
    is_ready: AtomicBool,
    own_task: AtomicWaker,
}

enum WorkState {
    Waiting(BoxFuture<'static, ()>),
    Running,
    /// Another thread has come to poll it meanwhile, and has left that to the thread that has it.
    RunningAndDue,
    Ended,
}

impl Consolidator {
    pub fn new() -> Arc<Self> {
        let (ready, runner) = Default::default();
        Arc::new(Self { started: Instant::now(), shares_until: NEVER.into(), ready, runner })
    }

    /// The work's own task, which the caller must spawn. It makes the first poll.
    pub fn own_task(
        self: &Arc<Self>,
        work: BoxFuture<'static, ()>,
    ) -> impl Future<Output = ()> + use<> {
        let task = Arc::new(SharedTask::new(self, work));
        poll_fn(move |context| {
            task.own_task.register(context.waker());
            task.poll()
        })
    }

    /// The runner, which never ends. `busy_time` is the time for which the pool's threads have had work, in sum.
    pub async fn run(self: Arc<Self>, busy_time: impl Fn() -> Duration) {
        loop {
            let before = busy_time();
            let mut spread = std::pin::pin!(tokio::time::sleep(STAY_SPREAD_FOR));
            // A task may have joined just as the load became heavy.
            poll_fn(|context| {
                self.runner.register(context.waker());
                self.spread_ready();
                spread.poll_unpin(context)
            })
            .await;
            if busy_time().saturating_sub(before) * LIGHT_DIVISOR <= STAY_SPREAD_FOR {
                self.run_while_light().await;
            }
        }
    }

    async fn run_while_light(&self) {
        let (mut window_began, mut busy) = (Instant::now(), Duration::ZERO);
        poll_fn(|context| {
            let began = Instant::now();
            let until = self.micros_at(began + LONGEST_SHARED_RUN);
            self.shares_until.store(until, Relaxed);
            while self.is_sharing()
                && let Some(task) = self.pop_ready()
            {
                if task.poll().is_ready() {
                    task.own_task.wake();
                }
            }
            if !self.is_sharing() {
                self.spread_ready();
            }
            if began - window_began >= LIGHT_LOAD_WINDOW {
                (window_began, busy) = (began, Duration::ZERO);
            }
            busy += began.elapsed();
            let is_light = busy * LIGHT_DIVISOR <= LIGHT_LOAD_WINDOW;
            self.shares_until.store(if is_light { ALWAYS } else { NEVER }, Relaxed);
            if !is_light {
                return Poll::Ready(());
            }
            // The runner listens only now. If it were woken while it runs, the runtime would rouse another thread.
            self.runner.register(context.waker());
            if !self.ready.lock().is_empty() {
                self.runner.wake();
            }
            Poll::Pending
        })
        .await
    }

    fn micros_at(&self, time: Instant) -> u64 {
        (time - self.started).as_micros() as u64
    }

    fn is_sharing(&self) -> bool {
        match self.shares_until.load(Relaxed) {
            NEVER => false,
            ALWAYS => true,
            until => self.micros_at(Instant::now()) < until,
        }
    }

    fn pop_ready(&self) -> Option<Arc<SharedTask>> {
        self.ready.lock().pop_front().inspect(|task| task.is_ready.store(false, SeqCst))
    }

    fn spread_ready(&self) {
        std::iter::from_fn(|| self.pop_ready()).for_each(|task| task.own_task.wake());
    }
}

impl SharedTask {
    fn new(consolidator: &Arc<Consolidator>, work: BoxFuture<'static, ()>) -> Self {
        Self {
            consolidator: consolidator.clone(),
            state: WorkState::Waiting(work).into(),
            is_ready: false.into(),
            own_task: AtomicWaker::new(),
        }
    }

    fn poll(self: &Arc<Self>) -> Poll<()> {
        let mut state = self.state.lock();
        let mut work = match std::mem::replace(&mut *state, WorkState::Running) {
            WorkState::Waiting(work) => work,
            WorkState::Running | WorkState::RunningAndDue => {
                *state = WorkState::RunningAndDue;
                return Poll::Pending;
            }
            WorkState::Ended => {
                *state = WorkState::Ended;
                return Poll::Ready(());
            }
        };
        drop(state);
        let polled = work.poll_unpin(&mut Context::from_waker(&self.clone().into()));
        let next = if polled.is_ready() { WorkState::Ended } else { WorkState::Waiting(work) };
        let earlier = std::mem::replace(&mut *self.state.lock(), next);
        if matches!(earlier, WorkState::RunningAndDue) {
            self.wake_by_ref();
        }
        polled
    }
}

impl Wake for SharedTask {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let consolidator = &self.consolidator;
        if !consolidator.is_sharing() {
            self.own_task.wake();
        } else if !self.is_ready.swap(true, SeqCst) {
            consolidator.ready.lock().push_back(self.clone());
            consolidator.runner.wake();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Weak, mpsc};

    use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
    use tokio::sync::oneshot;
    use tokio::task::Id;
    use tokio::time::{sleep, timeout};

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(30);

    type Job = Box<dyn FnOnce() + Send>;

    /// A task that runs each job that it is sent.
    struct Worker(UnboundedSender<Job>);

    impl Worker {
        fn start(consolidator: &Arc<Consolidator>) -> Self {
            let (jobs, mut sent) = unbounded_channel::<Job>();
            let work = async move {
                while let Some(job) = sent.recv().await {
                    job();
                }
            };
            tokio::spawn(consolidator.own_task(work.boxed()));
            Self(jobs)
        }

        /// Returns the runtime's task that has run the job.
        fn run(&self, job: impl FnOnce() + Send + 'static) -> impl Future<Output = Id> {
            let (done, id) = oneshot::channel();
            let job = move || {
                job();
                _ = done.send(tokio::task::id());
            };
            self.0.send(Box::new(job)).unwrap();
            timeout(PATIENCE, id).map(|id| id.expect("the task was not polled").unwrap())
        }
    }

    /// Two workers, once the runner polls both, and the runner's ID.
    async fn consolidated(is_busy: Arc<AtomicBool>) -> ([Worker; 2], Id) {
        let (consolidator, began) = (Consolidator::new(), Instant::now());
        let busy_time = move || began.elapsed() * u32::from(is_busy.load(Relaxed));
        let runner = tokio::spawn(consolidator.clone().run(busy_time)).id();
        let workers = [(); 2].map(|()| Worker::start(&consolidator));
        for worker in &workers {
            until_run_by(worker, runner).await;
        }
        (workers, runner)
    }

    async fn until_run_by(worker: &Worker, runner: Id) {
        let running = async {
            while worker.run(|| ()).await != runner {
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(PATIENCE, running).await.expect("the runner takes light tasks");
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn tasks_leave_the_runner_under_load_and_come_back_afterwards() {
        let is_busy = Arc::new(AtomicBool::new(false));
        let ([busy, other], runner) = consolidated(is_busy.clone()).await;
        is_busy.store(true, Relaxed);
        // On a crowded machine, one of them may miss the runner.
        for _ in 0..5 {
            busy.run(|| std::thread::sleep(LIGHT_LOAD_WINDOW)).await;
            sleep(LONGEST_SHARED_RUN).await;
        }
        sleep(STAY_SPREAD_FOR * 3 / 2).await;
        assert_ne!(other.run(|| ()).await, runner);
        is_busy.store(false, Relaxed);
        until_run_by(&other, runner).await;
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_task_that_computes_for_long_does_not_hold_up_another() {
        let ([blocked, other], _) = consolidated(Arc::default()).await;
        let ((release, released), (begin, begun)) = (mpsc::channel(), mpsc::channel());
        let blocking = blocked.run(move || {
            begin.send(()).unwrap();
            released.recv_timeout(PATIENCE).expect("the other task has run meanwhile");
        });
        begun.recv().unwrap();
        std::thread::sleep(LONGEST_SHARED_RUN);
        other.run(move || release.send(()).unwrap()).await;
        blocking.await;
    }

    #[test]
    fn a_task_that_is_due_again_during_its_poll_is_woken_afterwards() {
        let consolidator = Consolidator::new();
        consolidator.shares_until.store(ALWAYS, Relaxed);
        let task = Arc::new_cyclic(|task: &Weak<SharedTask>| {
            let task = task.clone();
            let work = poll_fn(move |_| task.upgrade().unwrap().poll());
            SharedTask::new(&consolidator, work.boxed())
        });
        assert!(task.poll().is_pending());
        assert!(consolidator.pop_ready().is_some());
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn no_wake_up_is_lost_while_tasks_change_between_the_runner_and_their_own() {
        let consolidator = Consolidator::new();
        tokio::spawn(consolidator.clone().run(Duration::default));
        let callers = (0..4).map(|_| {
            let (worker, consolidator) = (Worker::start(&consolidator), consolidator.clone());
            tokio::spawn(async move {
                for round in 0..5_000 {
                    let first = worker.run(|| ());
                    consolidator.shares_until.store([NEVER, ALWAYS][round % 2], Relaxed);
                    futures::join!(first, worker.run(|| ()));
                }
            })
        });
        futures::future::try_join_all(callers).await.unwrap();
    }
}
