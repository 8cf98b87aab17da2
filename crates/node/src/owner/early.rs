//! Appends that have overtaken their predecessors, as pipelined ones do. Refusing them would turn
//! a burst into stop-and-wait at the store's latency, so they wait a little.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::stream::{Append, Head, Op};
use freshet_core::{StreamId, StreamName};
use freshet_host::{Event, Instant};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Owner;
use super::accept::Job;
use super::streams::Stream;
use crate::peer::wire::Errand;

const PATIENCE: Duration = Duration::from_secs(1);
const MOST_PER_STREAM: usize = 4096;

pub(super) struct EarlyAppend {
    pub job: Job,
    /// The stream that it waits on. If that goes, so does the reason to wait.
    stream: Option<StreamId>,
    deadline: Instant,
}

/// The streams that have had early appends, in the order in which those fall due.
#[derive(Default)]
pub(super) struct Deadlines {
    due: Mutex<VecDeque<(Instant, StreamName)>>,
    added: Notify,
}

fn existing(head: &Head) -> Option<StreamId> {
    head.settings().map(|_| head.id)
}

impl Stream {
    /// An early append that has nothing to wait for any more.
    pub fn take_early_append(&mut self) -> Option<Job> {
        let at = self.early.iter().position(|early| match &early.job.call.errand {
            Errand::Do(Op::Append(Append { stamp: Some(stamp), .. })) => {
                early.stream != existing(&self.head) || !self.head.awaits_predecessor_of(stamp)
            }
            _ => unreachable!("only a stamped append can be early"),
        })?;
        let job = self.early.remove(at).job;
        if self.early.is_empty() {
            self.early.shrink_to_fit();
        }
        Some(job)
    }
}

impl Owner {
    pub(super) fn set_aside(&self, stream: &mut Stream, job: Job) {
        if stream.early.len() >= MOST_PER_STREAM {
            return self.overloaded(job.reply);
        }
        let Some(job) = self.let_wait(job) else { return };
        self.base.host.note(Event::AppendWaited);
        let deadline = self.base.host.now() + PATIENCE;
        stream.early.push(EarlyAppend { job, stream: existing(&stream.head), deadline });
        self.early.due.lock().push_back((deadline, stream.name.clone()));
        self.early.added.notify_one();
    }

    pub(super) async fn refuse_early_appends(self: Arc<Self>) {
        let host = &self.base.host;
        loop {
            let next = self.early.due.lock().pop_front();
            let Some((deadline, name)) = next else {
                self.early.added.notified().await;
                continue;
            };
            if deadline > host.now() {
                host.sleep(deadline - host.now() + PATIENCE / 16).await;
            }
            let hash = self.base.hash(&name);
            let stripe = &mut *self.streams.lock(hash);
            let Some(stream) = stripe.find(&name, hash) else { continue };
            let overdue: Vec<_> =
                stream.early.extract_if(.., |early| early.deadline <= deadline).collect();
            for early in overdue {
                self.take_up(stripe, Job { patient: false, ..early.job });
            }
        }
    }
}
