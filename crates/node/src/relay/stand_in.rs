//! Follows a stream again on behalf of readers that are too far behind to do so themselves.
//!
//! After a handoff or a broken link, a reader follows its stream again when it next asks for
//! records. One that is stalled by its client does not ask, and the owner would let the stream's TTL
//! run out under it.

use std::sync::{Arc, Weak};
use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::StreamName;
use freshet_core::stream::{Refusal, Start};
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use super::feeds::Inbox;
use super::{Relay, Tail};

/// How long readers get to follow again by themselves, and the pause between attempts.
const PAUSE: Duration = Duration::from_secs(1);
const PARALLEL_CALLS: usize = 256;

struct Reader {
    name: StreamName,
    inbox: Weak<Inbox>,
}

/// Readers of streams with a TTL that have just been cut off from their owner.
#[derive(Default)]
pub(super) struct StandIns(Mutex<Vec<Reader>>);

impl StandIns {
    pub fn add(&self, name: StreamName, inbox: &Arc<Inbox>) {
        self.0.lock().push(Reader { name, inbox: Arc::downgrade(inbox) });
    }

    /// Starts a task for the readers that were added since the last call.
    pub fn start(&self, relay: &Arc<Relay>) {
        let readers = std::mem::take(&mut *self.0.lock());
        if !readers.is_empty() {
            relay.context.host.detach(stand_in(relay.clone(), readers));
        }
    }
}

/// Returns once each of the readers has been followed for, has read again, or has left.
async fn stand_in(relay: Arc<Relay>, mut readers: Vec<Reader>) {
    while !readers.is_empty() {
        relay.context.host.sleep(PAUSE).await;
        let attempts = stream::iter(readers).map(|reader| follow(relay.clone(), reader));
        let failed = attempts.buffer_unordered(PARALLEL_CALLS).filter_map(std::future::ready);
        readers = failed.collect().await;
    }
}

/// Gives the reader back if it is worth another attempt. The relay goes on following the stream
/// when the extra tail is dropped, because the stalled reader is still in the feed.
async fn follow(relay: Arc<Relay>, reader: Reader) -> Option<Reader> {
    if !reader.inbox.upgrade()?.is_broken() {
        return None;
    }
    let mut tail = Tail::new(relay.clone(), Tenant::DEFAULT, reader.name.clone(), Start::Last(0));
    let outcome = tail.next().await;
    let is_transient = matches!(outcome, Err(Refusal::Unavailable | Refusal::Overloaded(_)));
    (is_transient && !relay.is_shut(relay.context.hash(&reader.name))).then_some(reader)
}
