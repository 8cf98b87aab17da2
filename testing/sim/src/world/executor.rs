//! Runs every task of a seed on one thread, in an order that the seed alone decides.
//!
//! The next task is drawn from an ordered set, so the order of wake-ups cannot leak in. Time stands
//! still but for a microsecond a step, and jumps to the next timer when nothing is ready.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{BoxFuture, Either, select};

use super::{dice, trace};

const STEP: Duration = Duration::from_micros(1);
/// So many steps without a moment's rest mean that something spins.
const MOST_BUSY_STEPS: u32 = 1_000_000;

/// Tasks that pause and die together, and share a clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Process(usize);

#[derive(Default)]
struct ProcessState {
    name: String,
    dead: bool,
    paused: bool,
    /// Tasks that were woken during the pause.
    woken: Vec<TaskId>,
    /// How long its clock has stood still.
    lost: Duration,
}

type TaskId = u64;

struct Task {
    process: Process,
    /// The chance in a thousand that a turn comes late, as on a busy processor.
    sloth: u64,
    work: BoxFuture<'static, ()>,
    waker: Waker,
}

#[derive(Default)]
struct Executor {
    now: Duration,
    serial: u64,
    current: Process,
    processes: Vec<ProcessState>,
    tasks: BTreeMap<TaskId, Task>,
    /// Sorted.
    ready: Vec<TaskId>,
    timers: BTreeMap<(Duration, u64), Waker>,
    busy_steps: u32,
}

thread_local! {
    static EXECUTOR: RefCell<Executor> = RefCell::default();
}

/// `act` must not poll or drop a task, since either may come back here.
fn with<T>(act: impl FnOnce(&mut Executor) -> T) -> T {
    EXECUTOR.with_borrow_mut(act)
}

impl Executor {
    fn wake(&mut self, id: TaskId) {
        if let Err(at) = self.ready.binary_search(&id) {
            self.ready.insert(at, id);
        }
    }

    fn set_timer(&mut self, at: Duration, waker: Waker) -> (Duration, u64) {
        self.serial += 1;
        self.timers.insert((at, self.serial), waker);
        (at, self.serial)
    }

    fn due_timer(&mut self) -> Option<Waker> {
        let timer = self.timers.first_entry()?;
        if self.ready.is_empty() && timer.key().0 > self.now {
            (self.now, self.busy_steps) = (timer.key().0, 0);
        }
        (timer.key().0 <= self.now).then(|| timer.remove())
    }

    fn next_task(&mut self) -> Option<(TaskId, Task)> {
        assert!(!self.ready.is_empty(), "every task waits, and no timer is set");
        let id = self.ready.remove(dice::below(self.ready.len()));
        let task = self.tasks.get(&id)?;
        let process = &mut self.processes[task.process.0];
        if process.paused {
            process.woken.push(id);
            return None;
        }
        if dice::per_mille(task.sloth) {
            self.set_timer(self.now + dice::millis(0..20), task.waker.clone());
            return None;
        }
        self.busy_steps += 1;
        assert!(self.busy_steps < MOST_BUSY_STEPS, "{} spins", process.name);
        (self.now, self.current) = (self.now + STEP, task.process);
        trace::record((id, self.now));
        self.tasks.remove_entry(&id)
    }
}

struct WakeTask(TaskId);

impl Wake for WakeTask {
    fn wake(self: Arc<Self>) {
        with(|executor| executor.wake(self.0));
    }
}

/// Runs until `main` ends, and then ends every other task. Once for each thread.
pub fn run<T: Send + 'static>(main: impl Future<Output = T> + Send + 'static) -> T {
    /// Tasks must go before the executor does, even after a panic: dropping them wakes others.
    struct Doom;
    impl Drop for Doom {
        fn drop(&mut self) {
            (0..with(|executor| executor.processes.len())).for_each(|id| Process(id).kill());
            drop(with(|executor| std::mem::take(&mut executor.timers)));
        }
    }

    let _doom = Doom;
    let mut result = Process::new("world".into()).ask(main);
    loop {
        while let Some(waker) = with(Executor::due_timer) {
            waker.wake();
        }
        let Some((id, mut task)) = with(Executor::next_task) else { continue };
        if task.work.poll_unpin(&mut Context::from_waker(&task.waker)).is_pending() {
            with(|executor| executor.tasks.insert(id, task));
        } else if let Ok(Some(result)) = result.try_recv() {
            return result;
        }
    }
}

impl Process {
    /// Clients, the store and the database, which never pause or die.
    pub const WORLD: Self = Self(0);

    pub fn new(name: String) -> Self {
        with(|executor| {
            executor.processes.push(ProcessState { name, ..ProcessState::default() });
            Self(executor.processes.len() - 1)
        })
    }

    /// The name of the process whose task is running.
    pub fn current_name() -> String {
        with(|executor| executor.processes[executor.current.0].name.clone())
    }

    pub fn spawn(self, sloth: u64, work: BoxFuture<'static, ()>) {
        if self.is_dead() {
            return;
        }
        with(|executor| {
            executor.serial += 1;
            let (id, waker) = (executor.serial, Arc::new(WakeTask(executor.serial)).into());
            executor.tasks.insert(id, Task { process: self, sloth, work, waker });
            executor.wake(id);
        });
    }

    /// Runs `work` to its end, unless the process dies first.
    pub fn ask<T: Send + 'static>(
        self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (done, result) = oneshot::channel();
        self.spawn(0, work.map(|value| drop(done.send(value))).boxed());
        result
    }

    /// Only for a task of another process to call.
    pub fn kill(self) {
        drop(with(|executor| {
            executor.processes[self.0].dead = true;
            executor.tasks.extract_if(.., |_, task| task.process == self).collect::<Vec<_>>()
        }));
    }

    pub fn pause(self) {
        with(|executor| executor.processes[self.0].paused = true);
    }

    /// The process's clock will have missed `unnoticed` of the pause.
    pub fn resume(self, unnoticed: Duration) {
        with(|executor| {
            let process = &mut executor.processes[self.0];
            (process.paused, process.lost) = (false, process.lost + unnoticed);
            std::mem::take(&mut process.woken).into_iter().for_each(|id| executor.wake(id));
        });
    }

    pub fn is_dead(self) -> bool {
        with(|executor| executor.processes[self.0].dead)
    }

    pub fn is_paused(self) -> bool {
        with(|executor| executor.processes[self.0].paused)
    }

    pub fn clock(self) -> Duration {
        with(|executor| executor.now - executor.processes[self.0].lost)
    }

    pub fn sleep(self, duration: Duration) -> Sleep {
        Sleep { process: self, until: self.clock().saturating_add(duration), timer: None }
    }
}

/// The true time since the seed began.
pub fn now() -> Duration {
    with(|executor| executor.now)
}

pub fn sleep(duration: Duration) -> Sleep {
    Process::WORLD.sleep(duration)
}

pub fn spawn(work: impl Future<Output = ()> + Send + 'static) {
    Process::WORLD.spawn(0, work.boxed());
}

pub async fn timeout<T>(limit: Duration, work: impl Future<Output = T>) -> Option<T> {
    match select(pin!(work), sleep(limit)).await {
        Either::Left((done, _)) => Some(done),
        Either::Right(_) => None,
    }
}

pub struct Sleep {
    process: Process,
    /// By the process's clock.
    until: Duration,
    timer: Option<(Duration, u64)>,
}

impl Sleep {
    fn cancel(&mut self) {
        if let Some(timer) = self.timer.take() {
            drop(with(|executor| executor.timers.remove(&timer)));
        }
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        self.cancel();
        let left = self.until.saturating_sub(self.process.clock());
        if left.is_zero() {
            return Poll::Ready(());
        }
        let (at, waker) = (now().saturating_add(left), context.waker().clone());
        self.timer = Some(with(|executor| executor.set_timer(at, waker)));
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        self.cancel();
    }
}
