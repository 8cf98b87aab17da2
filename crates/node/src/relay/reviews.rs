//! Dropping the anchors of forks that are gone, or were never born.
//!
//! A review is right whoever does it, however late and however often. So the queue is only memory,
//! and may lose some: merges find every anchor that costs anything, and so does a request to a
//! source that waits for nothing else.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::stream::Refusal;
use freshet_core::stream::fork::{Review, Step, Word};
use freshet_host::Event;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Relay;

const MOST_QUEUED: usize = 4096;
const PARALLEL_REVIEWS: usize = 64;
const REST: Duration = Duration::from_millis(20);
const REST_AFTER_FAILURE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Reviews {
    queue: Mutex<Queue>,
    asked: Notify,
}

#[derive(Default)]
struct Queue {
    order: VecDeque<Review>,
    members: BTreeSet<Review>,
}

impl Reviews {
    pub fn ask(&self, review: Review) {
        let mut queue = self.queue.lock();
        if queue.order.len() < MOST_QUEUED && queue.members.insert(review.clone()) {
            queue.order.push_back(review);
            self.asked.notify_one();
        }
    }

    /// Whether there is room for those who can wait, beside those who cannot.
    pub fn is_mostly_free(&self) -> bool {
        self.queue.lock().order.len() < MOST_QUEUED / 2
    }

    fn take(&self) -> Vec<Review> {
        let Queue { order, members } = &mut *self.queue.lock();
        let taken = order.drain(..order.len().min(PARALLEL_REVIEWS));
        taken.filter(|review| members.remove(review)).collect()
    }
}

impl Relay {
    pub async fn review_anchors(self: Arc<Self>) {
        let (host, reviews) = (&self.base.host, &self.base.reviews);
        loop {
            let round = reviews.take();
            if round.is_empty() {
                reviews.asked.notified().await;
                continue;
            }
            let results = join_all(round.iter().map(|review| self.review_anchor(review))).await;
            let mut rest = REST;
            for (review, result) in round.into_iter().zip(results) {
                if result.is_err_and(|refusal| !matches!(refusal, Refusal::Damaged(_))) {
                    rest = REST_AFTER_FAILURE;
                    if reviews.is_mostly_free() {
                        reviews.ask(review);
                    }
                }
            }
            host.sleep(rest).await;
        }
    }

    async fn review_anchor(self: &Arc<Self>, review: &Review) -> Result<(), Refusal> {
        let &Review { id, since, .. } = review;
        if self.step(Tenant::DEFAULT, &review.fork, Step::Settle { id, since }).await?
            == Word::Barred
        {
            self.step(Tenant::DEFAULT, &review.source, Step::Unanchor { id }).await?;
            self.base.host.note(Event::AnchorDropped);
        }
        Ok(())
    }
}
