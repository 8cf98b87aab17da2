//! A bound on the connections that have yet to show who they are.

use std::collections::VecDeque;

use futures::FutureExt;
use tokio::sync::oneshot;

/// The latest connections of one listener, of which the oldest gives way to a new one.
///
/// A listener that stopped accepting instead would leave honest callers in the kernel's backlog, behind
/// any number of silent ones. SYN caches drop their oldest entry for the same reason.
#[derive(Default)]
pub struct Newcomers(VecDeque<oneshot::Sender<()>>);

impl Newcomers {
    /// A newcomer has until this many later connections have been accepted.
    pub const MAX: usize = 2048;

    /// Counts a new connection. The future resolves when that must be closed, unless it has got
    /// further by then.
    pub fn add(&mut self) -> impl Future<Output = ()> + Send + use<> {
        if self.0.len() == Self::MAX {
            self.0.pop_front();
        }
        let (place, displaced) = oneshot::channel();
        self.0.push_back(place);
        displaced.map(drop)
    }
}
