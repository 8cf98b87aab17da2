//! The queue between a node's log and standard error, whose reader may stall for any time.
//!
//! One thread writes the lines. No other ever waits for it, except briefly as the process ends.

use std::io::{self, Write, stderr};
use std::mem::take;

use parking_lot::{Condvar, Mutex};

use crate::timing::LOG_FLUSH_TIMEOUT;

/// Lines are dropped, and counted, while this much is unwritten.
const MAX_UNWRITTEN_BYTES: usize = 1 << 20;

static QUEUE: Mutex<QueuedLines> =
    Mutex::new(QueuedLines { lines: Vec::new(), unwritten_bytes: 0, dropped: 0 });
static CHANGED: Condvar = Condvar::new();

struct QueuedLines {
    lines: Vec<Vec<u8>>,
    /// The size of `lines`, and of the lines that the thread has taken and is writing.
    unwritten_bytes: usize,
    dropped: u64,
}

/// A handle to the process's queue. Each write is one line of the log, and is kept or dropped whole.
#[derive(Clone, Copy)]
pub struct LogQueue(());

impl LogQueue {
    pub fn start() -> Self {
        let thread = std::thread::Builder::new().name("log".to_owned());
        thread.spawn(write_forever).expect("a process that is starting can start a thread");
        Self(())
    }

    pub fn push(self, line: Vec<u8>) {
        let mut queue = QUEUE.lock();
        if queue.unwritten_bytes < MAX_UNWRITTEN_BYTES {
            queue.unwritten_bytes += line.len();
            queue.lines.push(line);
            CHANGED.notify_all();
        } else {
            queue.dropped += 1;
        }
    }

    /// Waits until every line has been written, unless the reader has stalled.
    pub fn drain(self) {
        CHANGED.wait_while_for(&mut QUEUE.lock(), |it| it.unwritten_bytes > 0, LOG_FLUSH_TIMEOUT);
    }
}

impl Write for LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push(line.to_vec());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_forever() {
    loop {
        let mut queue = QUEUE.lock();
        CHANGED.wait_while(&mut queue, |it| it.lines.is_empty());
        let lines = take(&mut queue.lines);
        drop(queue);

        lines.iter().for_each(|line| _ = stderr().write_all(line));

        let mut queue = QUEUE.lock();
        queue.unwritten_bytes -= lines.iter().map(Vec::len).sum::<usize>();
        // The report must find room itself.
        let has_room = queue.unwritten_bytes < MAX_UNWRITTEN_BYTES / 2;
        let dropped = if has_room { take(&mut queue.dropped) } else { 0 };
        drop(queue);
        if dropped > 0 {
            tracing::warn!(
                dropped,
                "lines of the log were dropped, because its reader was too slow"
            );
        }
        CHANGED.notify_all();
    }
}
