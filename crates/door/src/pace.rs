//! Runs a door as a task, and decides when its next turn begins.
//!
//! | The door | Its next turn begins |
//! |---|---|
//! | Has work left, or its turn was as long as a tick | When the thread's other tasks have run, such as the WAL's writer and the links |
//! | Lets slow writes [gather](crate::gathering) | When an answer or an order comes, or else after a few milliseconds. No socket wakes it. |
//! | Is busy | At the next tick of the runtime's timer, in about a millisecond. Nothing wakes it before. |
//! | Is none of these | As soon as a socket, an order, an answer or a timer is ready |
//!
//! A tick gathers many requests for each system call, submission and wake-up.

use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use freshet_host::{Host, Instant, yield_now};
use futures::FutureExt;
use futures::future::{BoxFuture, select};

use crate::Application;
use crate::mailbox::Mailbox;
use crate::timing::{BUSY_WINDOW, LONG_TURN, TICK, UNTIL_NEXT_TICK};
use crate::turn::Turns;

/// The requests and pieces of responses in one [`BUSY_WINDOW`] from which a door is busy.
const BUSY_WORK: u32 = 64;
/// The fewest open requests of a busy door. With fewer, clients are waiting for one answer to send the next request,
/// and a tick would only slow them down.
const BUSY_OPEN_REQUESTS: usize = 128;

/// Takes turns until its port is dropped. A door without connections goes on, since its application may share work with
/// those of other doors.
pub(crate) async fn run(mut turns: Turns<impl Application>) {
    let mailbox = turns.door.mailbox.clone();
    let host = &mailbox.admission.host;
    let (mut meter, mut alarm) = (BusyMeter::default(), Alarm::default());
    let mut sockets = None;
    loop {
        let began = host.now();
        let work = turns.take_turn();
        if turns.door.is_over() {
            mailbox.emptied.cancel();
        }
        let is_busy =
            meter.count(work, turns.door.now()) && turns.door.open_requests() >= BUSY_OPEN_REQUESTS;
        let gathering = turns.door.gathering.gathering_time(began);
        if is_busy || gathering.is_some() {
            sockets = None;
        }
        if turns.door.has_work_left() || is_busy && host.now() - began >= LONG_TURN {
            yield_now().await;
            continue;
        }
        if let Some(time) = gathering {
            gather(&mailbox, began, time).await;
            continue;
        }
        if let Some(poller) = turns.door.poller().filter(|_| !is_busy && sockets.is_none()) {
            sockets = poller.watch_with_runtime().ok();
        }
        // A door whose sockets the runtime cannot watch ticks too.
        if is_busy || turns.door.poller().is_some() && sockets.is_none() {
            host.sleep(UNTIL_NEXT_TICK).await;
            continue;
        }
        if mailbox.is_rung() {
            yield_now().await;
            continue;
        }
        alarm.set(host, turns.door.earliest_timer());
        let mut has_slept = false;
        poll_fn(|context| {
            let sockets = sockets.as_ref().map(|it| it.poll_read_ready(context));
            let is_ready = match sockets {
                Some(Poll::Ready(ready)) => ready.map(|mut it| it.clear_ready()).is_ok(),
                _ => mailbox.poll_rung(context).is_ready() || alarm.poll(context).is_ready(),
            };
            has_slept |= !is_ready;
            if is_ready { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
        mailbox.stop_listening();
        if !has_slept {
            yield_now().await;
        }
    }
}

/// Lets requests gather until `time` after the last turn `began`. An answer or an order ends that, but not within a tick.
async fn gather(mailbox: &Mailbox, began: Instant, time: Duration) {
    let host = &mailbox.admission.host;
    let was_rung = mailbox.is_rung();
    if !was_rung {
        // The runtime's timer fires up to a tick late.
        let left = (began + time - host.now()).saturating_sub(TICK).max(UNTIL_NEXT_TICK);
        select(poll_fn(|context| mailbox.poll_rung(context)), host.sleep(left)).await;
        mailbox.stop_listening();
    }
    if host.now() - began < TICK {
        host.sleep(UNTIL_NEXT_TICK).await;
    } else if was_rung {
        yield_now().await;
    }
}

#[derive(Default)]
struct BusyMeter {
    began: Instant,
    work: u32,
    was_busy: bool,
}

impl BusyMeter {
    /// Counts a turn's work, and returns whether the last whole window had much.
    fn count(&mut self, work: u32, now: Instant) -> bool {
        self.work = self.work.saturating_add(work);
        let passed = now - self.began;
        if passed >= BUSY_WINDOW {
            let was_busy = BUSY_WINDOW * self.work >= passed * BUSY_WORK;
            *self = Self { began: now, work: 0, was_busy };
        }
        self.was_busy
    }
}

/// The runtime's one timer for all those of the door. It is set anew only if it would be late.
#[derive(Default)]
struct Alarm(Option<(Instant, BoxFuture<'static, ()>)>);

impl Alarm {
    fn set(&mut self, host: &Host, at: Option<Instant>) {
        if let Some(at) = at.filter(|at| self.0.as_ref().is_none_or(|(set, _)| at < set)) {
            self.0 = Some((at, host.sleep(at - host.now())));
        }
    }

    fn poll(&mut self, context: &mut std::task::Context<'_>) -> Poll<()> {
        let has_rung = self.0.take_if(|(_, sleep)| sleep.poll_unpin(context).is_ready()).is_some();
        if has_rung { Poll::Ready(()) } else { Poll::Pending }
    }
}
