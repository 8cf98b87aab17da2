//! The main runtime of a command that also has thread pools.

use std::mem::ManuallyDrop;

use tokio::runtime::Runtime;

/// Runs `work`, and leaves the runtime running until the process exits.
///
/// Requests that nobody waits for go on in the pools, with this runtime's timers. To poll one of those after
/// a shutdown is a panic, which would abort a command that has succeeded.
pub fn run_until_exit<T>(runtime: Runtime, work: impl Future<Output = T>) -> T {
    ManuallyDrop::new(runtime).block_on(work)
}
