//! The ownership check that makes reads linearizable. It is Raft's ReadIndex.
//!
//! A node that was paused cannot tell by itself that it has been replaced. So an answer that writes
//! no WAL entry waits here until a check, begun after its call arrived, shows that this node epoch
//! is still live. All waiting answers share one check. A shard leaves a live epoch only by the
//! owner's own release, so nothing else needs checking.

use std::sync::Arc;

use freshet_core::StreamTag;
use freshet_core::stream::{Answer, Outcome, Refusal, Shortage};
use freshet_core::{NodeEpoch, Salts};
use freshet_host::{Backoff, Event};
use freshet_membership::context::NodeContext;
use freshet_membership::timing::control::LONGEST_DATABASE_TIMEOUT;
use freshet_membership::timing::owner::UPLOAD_CHECK_PATIENCE;
use freshet_peer::Caller;
use freshet_peer::admission::TrafficClass;
use freshet_peer::waits::{CallWait, CallWaits};
use freshet_peer::wire::{CallKey, PeerResponse};
use freshet_storage::EpochLiveness;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};

use crate::responder::Responder;
use crate::wal::{OpenBatch, WalBuffer};

/// An answer of this size is worth a check of its own. A replay would otherwise get only one chunk
/// in each interval between checks.
const LARGE_ANSWER_BYTES: usize = 1 << 20;
/// The most answers for which room is kept between two checks.
const MOST_EXPECTED_ANSWERS: usize = 1024;

pub struct ReadBarrier {
    context: Arc<NodeContext>,
    epoch: NodeEpoch,
    wal: Arc<WalBuffer>,
    /// The answers that wait for the next check to begin.
    answers: Mutex<Vec<(Responder, Outcome)>>,
    added: Notify,
}

impl ReadBarrier {
    pub fn new(context: &Arc<NodeContext>, epoch: NodeEpoch, wal: &Arc<WalBuffer>) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            epoch,
            wal: wal.clone(),
            answers: Mutex::default(),
            added: Notify::new(),
        })
    }

    /// Sends an answer once the next check has passed.
    pub fn send_after_check(&self, mut responder: Responder, outcome: Outcome) {
        responder.waits.current = CallWait::Check;
        // The check for earlier answers may have to pass before this one's can begin.
        self.hurry_if_large(&responder);
        let mut answers = self.answers.lock();
        answers.push((responder, outcome));
        if answers.len() == 1 {
            self.added.notify_one();
        }
    }

    /// Sends an answer once the open batch is durable, which proves ownership as well as a check: a
    /// new owner starts only after the WAL is fenced, and no batch becomes durable after that.
    pub fn send_after_batch(&self, batch: &mut OpenBatch, responder: Responder, outcome: Outcome) {
        if batch.is_oversized() {
            responder.send_overloaded(Shortage::Log, &self.context.host)
        } else {
            batch.add_answer(responder, outcome)
        }
    }

    /// Waits for the next check to pass. If the epoch is over, the wait fails or never ends.
    pub async fn wait(&self) -> Result<(), Refusal> {
        let (sender, mut responses) = mpsc::unbounded_channel();
        let responder = Responder {
            caller: Caller::Local(sender),
            key: CallKey::default(),
            tag: StreamTag::unknown(),
            salts: Salts::default(),
            class: TrafficClass::default(),
            is_tail: false,
            is_change: false,
            memory: None,
            waits: CallWaits::default(),
        };
        // The barrier passes answers, so it is sent one that has no content.
        self.send_after_check(responder, Ok(Answer::Deleted));
        match responses.recv().await {
            Some(PeerResponse::Answer(_, Ok(_), ..)) => Ok(()),
            _ => Err(Refusal::Unavailable),
        }
    }

    fn hurry_if_large(&self, responder: &Responder) {
        if responder.memory.as_ref().is_some_and(|memory| memory.bytes() >= LARGE_ANSWER_BYTES) {
            self.context.map_watcher.hurry();
        }
    }

    /// Takes the waiting answers, and leaves room for somewhat more, so that the next ones are not moved as they come.
    fn take_answers(&self) -> Vec<(Responder, Outcome)> {
        let mut answers = self.answers.lock();
        let room = Vec::with_capacity((answers.len() * 5 / 4).min(MOST_EXPECTED_ANSWERS));
        std::mem::replace(&mut answers, room)
    }

    /// Runs checks until one shows that the epoch is sealed.
    pub async fn run(self: Arc<Self>) {
        loop {
            self.added.notified().await;
            let answers = self.take_answers();
            answers.iter().for_each(|(responder, _)| self.hurry_if_large(responder));
            let claims = &self.context.claims;
            match self.context.map_watcher.current().await {
                Some((map, _)) if !map.is_live(self.epoch) => return,
                Some((_, incarnation)) if claims.is_held_by(incarnation).await => {
                    let now = self.context.host.now();
                    for (mut responder, outcome) in answers {
                        responder.waits.count_until(now);
                        responder.send(outcome);
                    }
                }
                // The database is slow, may have forgotten a seal, or may have lost the bucket. A WAL
                // batch serves as the check.
                _ => {
                    self.context.host.note(Event::ReadBarrierPassedByBatch);
                    for (responder, outcome) in answers {
                        let mut batch = self.wal.open_batch(responder.key.hash);
                        // Later changes of its stream may have been answered by now. After an overload
                        // the relay would send this one again, behind those.
                        if responder.is_change && batch.is_oversized() {
                            responder.send(Err(Refusal::Unavailable));
                        } else {
                            self.send_after_batch(&mut batch, responder, outcome);
                        }
                    }
                }
            }
        }
    }
}

impl EpochLiveness for ReadBarrier {
    fn confirm(&self) -> BoxFuture<'_, ()> {
        let by_barrier = async {
            let mut backoff = Backoff::new(&self.context.host, "the check before an upload");
            while let Err(refusal) = self.wait().await {
                backoff.wait(refusal).await;
            }
        };
        // The barrier leaves its check to the WAL if the database is slow. But a node writes no batch until it
        // has opened a shard, and that may wait for this upload.
        let by_database = async {
            let NodeContext { host, map_watcher, claims, .. } = &*self.context;
            loop {
                host.sleep(UPLOAD_CHECK_PATIENCE).await;
                if let Some((map, incarnation)) =
                    map_watcher.current_within(LONGEST_DATABASE_TIMEOUT).await
                    && map.is_live(self.epoch)
                    && claims.is_held_by(incarnation).await
                {
                    return;
                }
            }
        };
        Box::pin(async {
            tokio::select! {
                biased;
                () = by_barrier => {}
                () = by_database => {}
            }
        })
    }
}
