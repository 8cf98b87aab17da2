//! Standard input that ends at the first SIGINT or SIGTERM, so that what has been read can still be stored.

use std::io::{self, Read, stdin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag;

use crate::timing::LOOK_FOR_SIGNAL_EVERY;

/// How much is still read after a signal, if it is waiting. This is what a pipe holds.
const BYTES_AFTER_SIGNAL: usize = 64 << 10;

/// After a signal, reads fail once no input is waiting. So the input never seems to be complete, although the same
/// Ctrl-C has ended the program that writes it.
#[derive(Clone)]
pub struct InterruptibleInput {
    is_signalled: Arc<AtomicBool>,
    bytes_left: usize,
}

impl InterruptibleInput {
    /// A second signal ends the process at once.
    pub fn new() -> io::Result<Self> {
        let is_signalled = Arc::<AtomicBool>::default();
        for signal in [SIGINT, SIGTERM] {
            flag::register_conditional_default(signal, is_signalled.clone())?;
            flag::register(signal, is_signalled.clone())?;
        }
        Ok(Self { is_signalled, bytes_left: BYTES_AFTER_SIGNAL })
    }

    /// Fails if a signal has come. The main thread, which handles signals, must call this once the input has
    /// ended: the reading thread may have seen that end before the signal was handled.
    pub fn check(&self) -> io::Result<()> {
        if self.is_signalled.load(SeqCst) {
            return Err(io::Error::other("a signal has interrupted the command"));
        }
        Ok(())
    }
}

impl Read for InterruptibleInput {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (input, wait) = (stdin(), Timespec::try_from(LOOK_FOR_SIGNAL_EVERY).ok());
        while self.bytes_left > 0 {
            let ready =
                retry_on_intr(|| poll(&mut [PollFd::new(&input, PollFlags::IN)], wait.as_ref()))?;
            let count = (ready > 0).then(|| rustix::io::read(&input, &mut *buffer)).transpose()?;
            match (count, self.is_signalled.load(SeqCst)) {
                (None, false) => {}
                (Some(count), false) => return Ok(count),
                (None | Some(0), true) => break,
                (Some(count), true) => {
                    self.bytes_left = self.bytes_left.saturating_sub(count);
                    return Ok(count);
                }
            }
        }
        self.check().map(|()| 0)
    }
}
