//! A machine with one slow core, which its lanes share as threads would.
//!
//! Each lane polls its tasks in the order of their wake-ups, as tokio does. A poll takes effect at
//! once, and its lane then runs nothing else until the core has worked off what the poll cost. The
//! core goes to the lanes in time slices, by weighted fair queueing. The vital lane is not here: its
//! thread needs so little time that an operating system runs it promptly.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use freshet_host::ThreadPool;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::executor::Process;

/// What work costs. The core is about a hundred times slower than a real one, so that a few hundred
/// requests a second keep a cluster busy and a seed stays cheap.
pub mod cost {
    use std::time::Duration;

    pub const POLL: Duration = Duration::from_micros(150);
    /// Of parsing a client's request and writing the response.
    pub const REQUEST: Duration = Duration::from_millis(2);
    pub const REFUSAL: Duration = Duration::from_micros(100);

    /// Of sending or receiving, with the encoding, checksums and compression that go with it.
    pub fn of_bytes(bytes: usize) -> Duration {
        Duration::from_micros(bytes as u64)
    }
}

const TIME_SLICE: Duration = Duration::from_millis(3);
/// How much more time Linux gives an ordinary thread than one with the spare lane's niceness of 10.
const SPARE_HANDICAP: u32 = 9;

thread_local! {
    static CHARGED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Adds to the cost of the current poll. It is free unless the task runs on a [`Core`].
pub fn charge(cost: Duration) {
    CHARGED.set(CHARGED.get() + cost);
}

/// A machine's core, which outlasts its processes.
pub struct Core {
    slowdown: AtomicU32,
    busy: Mutex<Duration>,
    requests_busy: Mutex<Duration>,
}

impl Core {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            slowdown: 1.into(),
            busy: Mutex::default(),
            requests_busy: Mutex::default(),
        })
    }

    /// Makes all work take `factor` times as long as usual. With 0, it takes no time.
    pub fn set_slowdown(&self, factor: u32) {
        self.slowdown.store(factor, Relaxed);
    }

    /// For how long it has worked in all.
    pub fn busy(&self) -> Duration {
        *self.busy.lock()
    }

    /// For how long the lane of requests has had work in all, whether or not it had the core.
    pub fn requests_busy(&self) -> Duration {
        *self.requests_busy.lock()
    }
}

/// Runs one process's tasks on a core. They pause and die with the process.
#[derive(Clone)]
pub struct Scheduler(mpsc::UnboundedSender<Message>);

enum Message {
    Spawn(ThreadPool, BoxFuture<'static, ()>),
    Wake(TaskId),
}

impl Scheduler {
    pub fn start(process: Process, core: Arc<Core>) -> Self {
        let (sender, inbox) = mpsc::unbounded_channel();
        let (tasks, threads, last_id) = Default::default();
        let lanes = Lanes { scheduler: Self(sender.clone()), tasks, threads, last_id };
        process.spawn(0, lanes.run(inbox, process, core).boxed());
        Self(sender)
    }

    pub fn spawn(&self, pool: ThreadPool, work: BoxFuture<'static, ()>) {
        let _ = self.0.send(Message::Spawn(pool, work));
    }
}

type TaskId = u64;

struct Task {
    pool: ThreadPool,
    work: BoxFuture<'static, ()>,
    waker: Waker,
    is_queued: bool,
}

struct WakeTask(Scheduler, TaskId);

impl Wake for WakeTask {
    fn wake(self: Arc<Self>) {
        let _ = self.0.0.send(Message::Wake(self.1));
    }
}

/// The thread of one lane.
#[derive(Default)]
struct Thread {
    run_queue: VecDeque<TaskId>,
    /// What is left of the cost of its last poll.
    debt: Duration,
    /// Its weighted time on the core. The thread with the least goes next.
    virtual_time: Duration,
}

impl Thread {
    fn has_work(&self) -> bool {
        !self.debt.is_zero() || !self.run_queue.is_empty()
    }
}

struct Lanes {
    scheduler: Scheduler,
    tasks: BTreeMap<TaskId, Task>,
    /// By the number of the lane.
    threads: BTreeMap<u8, Thread>,
    last_id: TaskId,
}

impl Lanes {
    async fn run(
        mut self,
        mut inbox: mpsc::UnboundedReceiver<Message>,
        process: Process,
        core: Arc<Core>,
    ) {
        let mut virtual_now = Duration::ZERO;
        loop {
            while let Ok(message) = inbox.try_recv() {
                self.enqueue(message);
            }
            // A thread that has been idle gets no credit for that.
            let start = |thread: &Thread| thread.virtual_time.max(virtual_now);
            let has_requests =
                self.threads.get(&(ThreadPool::Requests as u8)).is_some_and(Thread::has_work);
            let runnable = self.threads.iter_mut().filter(|(_, thread)| thread.has_work());
            let Some((&pool, thread)) = runnable.min_by_key(|(_, thread)| start(thread)) else {
                self.enqueue(inbox.recv().await.expect("the lanes hold a sender"));
                continue;
            };
            if thread.debt.is_zero() {
                let id = thread.run_queue.pop_front().expect("the thread is runnable");
                thread.debt = poll(&mut self.tasks, id) * core.slowdown.load(Relaxed);
            }
            let slice = thread.debt.min(TIME_SLICE);
            virtual_now = start(thread);
            let handicap = if pool == ThreadPool::Background as u8 { SPARE_HANDICAP } else { 1 };
            let elapsed = slice.max(Duration::from_micros(1));
            thread.virtual_time = virtual_now + elapsed * handicap;
            thread.debt -= slice;
            *core.busy.lock() += slice;
            *core.requests_busy.lock() += slice * u32::from(has_requests);
            process.sleep(elapsed).await;
        }
    }

    fn enqueue(&mut self, message: Message) {
        let id = match message {
            Message::Wake(id) => id,
            Message::Spawn(pool, work) => {
                self.last_id += 1;
                let waker = Arc::new(WakeTask(self.scheduler.clone(), self.last_id)).into();
                self.tasks.insert(self.last_id, Task { pool, work, waker, is_queued: false });
                self.last_id
            }
        };
        if let Some(task) = self.tasks.get_mut(&id).filter(|task| !task.is_queued) {
            task.is_queued = true;
            self.threads.entry(task.pool as u8).or_default().run_queue.push_back(id);
        }
    }
}

/// Polls a task, and returns what that cost.
fn poll(tasks: &mut BTreeMap<TaskId, Task>, id: TaskId) -> Duration {
    let task = tasks.get_mut(&id).expect("a queued task exists");
    task.is_queued = false;
    CHARGED.set(cost::POLL);
    if task.work.poll_unpin(&mut Context::from_waker(&task.waker)).is_ready() {
        tasks.remove(&id);
    }
    CHARGED.get()
}

#[cfg(test)]
mod tests {
    use futures::channel::oneshot;
    use futures::future::join_all;

    use super::super::executor;
    use super::*;

    /// Spawns a second's work on each lane, and says after how many tenths of one each has ended.
    fn tenths_until_done(lanes: &'static [ThreadPool]) -> Vec<u128> {
        executor::run(async move {
            let scheduler = Scheduler::start(Process::new("test".into()), Core::new());
            let work = |&pool| {
                let (done, ended) = oneshot::channel();
                let work = async move {
                    charge(Duration::from_secs(1));
                    freshet_host::yield_now().await;
                    done.send(executor::now().as_millis() / 100).unwrap();
                };
                scheduler.spawn(pool, work.boxed());
                ended.map(Result::unwrap)
            };
            join_all(lanes.iter().map(work)).await
        })
    }

    #[test]
    fn the_live_and_bulk_lanes_share_the_core_evenly() {
        assert_eq!(tenths_until_done(&[ThreadPool::Requests, ThreadPool::Compute]), [20, 20]);
    }

    #[test]
    fn the_spare_lane_gets_a_tenth_of_a_busy_core() {
        assert_eq!(tenths_until_done(&[ThreadPool::Requests, ThreadPool::Background]), [11, 20]);
    }
}
