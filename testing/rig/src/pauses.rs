//! A machine that a test can pause, as `SIGSTOP` does. Its clocks go on, and none of its tasks runs.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use freshet_core::Timestamp;
use freshet_host::{Host, Instant, Machine, ThreadPool};
use freshet_node::Node;
use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::Rig;

#[derive(Clone)]
pub struct Pausable {
    sound: Host,
    /// While the machine is paused: the tasks that have been woken.
    woken: Arc<Mutex<Option<Vec<Waker>>>>,
}

/// The machine goes on when this is dropped.
pub struct Paused(Pausable);

impl Pausable {
    pub async fn start(rig: &mut Rig) -> (Node, Self) {
        let machine = Self { sound: rig.host.clone(), woken: Arc::default() };
        let shared = std::mem::replace(&mut rig.host, Host::new(machine.clone()));
        let node = rig.start(1).await.remove(0);
        rig.host = shared;
        (node, machine)
    }

    pub fn pause(&self) -> Paused {
        *self.woken.lock() = Some(Vec::new());
        Paused(self.clone())
    }
}

impl Drop for Paused {
    fn drop(&mut self) {
        let woken = self.0.woken.lock().take();
        woken.into_iter().flatten().for_each(Waker::wake);
    }
}

impl Machine for Pausable {
    fn now(&self) -> Instant {
        self.sound.now()
    }

    fn wall(&self) -> Timestamp {
        self.sound.wall()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.sound.sleep(duration)
    }

    fn spawn(&self, _: ThreadPool, mut task: BoxFuture<'static, ()>) {
        let woken = self.woken.clone();
        self.sound.detach(poll_fn(move |context| {
            if let Some(woken) = &mut *woken.lock() {
                woken.push(context.waker().clone());
                return Poll::Pending;
            }
            task.as_mut().poll(context)
        }));
    }

    fn random(&self) -> u64 {
        self.sound.random()
    }
}
