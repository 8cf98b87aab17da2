//! Asks less of a store that is falling behind.
//!
//! A congested store makes requests time out. They come again on new connections, the log's PUTs
//! stall among them, their nodes are sealed, and the recoveries add more. So all but the log's
//! requests need a place, and each one that is slow takes places away.

use std::sync::Arc;
use std::time::Duration;

use freshet_host::Host;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

const MOST_PLACES: usize = 1024;
const FEWEST_PLACES: usize = 16;
/// So the number of places comes to rest where about one request in five is slow.
const PROMPT_ANSWERS_PER_PLACE: usize = 4;

pub(super) struct Throttle {
    free: Semaphore,
    state: Mutex<State>,
}

struct State {
    places: usize,
    prompt_answers: usize,
}

impl Throttle {
    pub fn new() -> Arc<Self> {
        let state = State { places: MOST_PLACES, prompt_answers: 0 };
        Arc::new(Self { free: Semaphore::new(MOST_PLACES), state: Mutex::new(state) })
    }

    /// A request that takes over `prompt` goes on without its place, or a few that are lost would
    /// hold up all others. A task keeps the place, so that this holds even if nobody polls.
    pub async fn run<T>(
        self: &Arc<Self>,
        host: &Host,
        prompt: Duration,
        request: impl Future<Output = T>,
    ) -> T {
        let ((admit, admitted), (answer, answered)) = (oneshot::channel(), oneshot::channel());
        let (this, timers) = (self.clone(), host.clone());
        let keep_place = async move {
            let place = this.free.acquire().await.expect("it is never closed");
            let _ = admit.send(());
            match timers.timeout(prompt, answered).await {
                Some(Ok(())) => this.widen(),
                None if this.narrow() => place.forget(),
                _ => {}
            }
        };
        host.detach(keep_place);
        let _ = admitted.await;
        let outcome = request.await;
        let _ = answer.send(());
        outcome
    }

    fn widen(&self) {
        let mut state = self.state.lock();
        state.prompt_answers = (state.prompt_answers + 1) % PROMPT_ANSWERS_PER_PLACE;
        if state.prompt_answers == 0 && state.places < MOST_PLACES {
            state.places += 1;
            self.free.add_permits(1);
        }
    }

    /// Takes away some free places, and says whether the caller's goes too.
    fn narrow(&self) -> bool {
        let places = &mut self.state.lock().places;
        *places -= self.free.forget_permits((*places - FEWEST_PLACES) / 16);
        let has_spare = *places > FEWEST_PLACES;
        *places -= usize::from(has_spare);
        has_spare
    }
}
