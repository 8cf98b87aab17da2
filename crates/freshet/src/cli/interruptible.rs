//! Standard input that ends at the first SIGINT, SIGTERM or SIGHUP, so that what has been read can still be stored.

use std::io::{self, Read, stdin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{ioctl_fionread, retry_on_intr};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::flag;
use signal_hook::iterator::Signals;

use crate::timing::{LOOK_FOR_SIGNAL_EVERY, SIGNALS_ARE_ONE_WITHIN};

/// How much is still read after a signal, if it is waiting. This is what a pipe holds.
const BYTES_AFTER_SIGNAL: u64 = 64 << 10;

/// After a signal, reads fail once they have had the input that was waiting then. So the input never seems to be
/// complete, although the same Ctrl-C has ended the program that writes it.
#[derive(Clone)]
pub struct InterruptibleInput {
    is_signalled: Arc<AtomicBool>,
    /// `None` until a read has noticed the signal.
    bytes_left: Option<usize>,
}

impl InterruptibleInput {
    /// A second signal ends the process at once. One that the process was started to ignore stays ignored.
    pub fn new() -> io::Result<Self> {
        let [is_signalled, is_next_fatal] = <[Arc<AtomicBool>; 2]>::default();
        let heeded =
            Vec::from_iter([SIGINT, SIGTERM, SIGHUP].into_iter().filter(|&it| !is_ignored(it)));
        for &signal in &heeded {
            flag::register_conditional_default(signal, is_next_fatal.clone())?;
            flag::register(signal, is_signalled.clone())?;
        }
        let mut signals = Signals::new(heeded)?;
        thread::Builder::new().spawn(move || {
            signals.forever().next();
            thread::sleep(SIGNALS_ARE_ONE_WITHIN);
            is_next_fatal.store(true, SeqCst);
        })?;
        Ok(Self { is_signalled, bytes_left: None })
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
        while !self.is_signalled.load(SeqCst) {
            let ready =
                retry_on_intr(|| poll(&mut [PollFd::new(&input, PollFlags::IN)], wait.as_ref()))?;
            if ready > 0 {
                let count = rustix::io::read(&input, &mut *buffer)?;
                return if count > 0 { Ok(count) } else { self.check().map(|()| 0) };
            }
        }
        // A device that cannot tell has nothing waiting.
        let waiting = || ioctl_fionread(&input).unwrap_or(0).min(BYTES_AFTER_SIGNAL) as usize;
        let left = self.bytes_left.get_or_insert_with(waiting);
        let wanted = buffer.len().min(*left);
        let count = rustix::io::read(&input, &mut buffer[..wanted])?;
        *left -= count;
        if count > 0 { Ok(count) } else { self.check().map(|()| 0) }
    }
}

#[expect(unsafe_code, reason = "no library of ours can ask for a signal's disposition")]
fn is_ignored(signal: i32) -> bool {
    // SAFETY: Zeros are a valid `sigaction`, and without a new action the call only writes to that one.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal, std::ptr::null(), &raw mut action) == 0
            && action.sa_sigaction == libc::SIG_IGN
    }
}
