//! Answers that log nothing wait here until a check, begun after their calls came, shows that this
//! node epoch is still live. A node that was paused cannot tell by itself that it has been replaced.
//!
//! A shard leaves a live epoch only by its own release, so nothing else needs checking.

use std::sync::Arc;

use freshet_core::stream::{Outcome, Refusal};
use freshet_host::Event;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};

use crate::owner::{Owner, Responder};
use crate::peer::Caller;
use crate::peer::wire::PeerResponse;

#[derive(Default)]
pub(crate) struct ReadBarrier {
    answers: Mutex<Vec<(Responder, Outcome)>>,
    added: Notify,
}

impl ReadBarrier {
    pub fn push(&self, reply: Responder, outcome: Outcome) {
        let mut answers = self.answers.lock();
        answers.push((reply, outcome));
        if answers.len() == 1 {
            self.added.notify_one();
        }
    }
}

impl Owner {
    /// The same wait, for what is no stream's answer. If the epoch is over, it never ends.
    pub(crate) async fn confirmed(&self) -> Result<(), Refusal> {
        let (sender, mut sent) = mpsc::unbounded_channel();
        let (caller, (ticket, class)) = (Caller::Local(sender), Default::default());
        let reply = Responder { caller, ticket, class, is_tail: false, share: None };
        self.unconfirmed.push(reply, Err(Refusal::NotFound));
        match sent.recv().await {
            Some(PeerResponse::Answer(_, Err(Refusal::NotFound))) => Ok(()),
            _ => Err(Refusal::Unavailable),
        }
    }

    pub(crate) async fn confirm_ownership(self: Arc<Self>) {
        loop {
            self.unconfirmed.added.notified().await;
            let answers = std::mem::take(&mut *self.unconfirmed.answers.lock());
            match self.context.map_watcher.current().await {
                Some(map) if map.is_live(self.epoch) => {
                    answers.into_iter().for_each(|(reply, outcome)| reply.send(outcome));
                }
                Some(_) => return,
                // No heir starts before the log is fenced, and after that no new batch gets through.
                None => {
                    self.context.host.note(Event::ReadBarrierPassedByBatch);
                    let mut batch = self.log.open();
                    answers
                        .into_iter()
                        .for_each(|(reply, outcome)| self.answer_after(&mut batch, reply, outcome));
                }
            }
        }
    }
}
