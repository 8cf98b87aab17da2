//! Reading a part of a table from front to back, with only a few windows of it in memory.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use freshet_host::{Event, Task, ThreadPool};
use futures::future::{self, Either, Ready};

use crate::ReadError;
use crate::lsm::{BlockRef, RunReader, Table};

const WINDOWS_AHEAD: usize = 2;
/// The runs of one scan share this many windows of the full size.
const SHARED_WINDOWS: u64 = 8;
/// The most by which a small run's window is smaller than that.
const SMALLEST_WINDOW_DIVISOR: u64 = 16;

/// The size of a run's windows, in a scan of runs with `all_bytes`. A scan gets through each run at
/// a rate that follows its size, so the windows do too. More runs then take little more memory.
pub(super) fn window_bytes(run_reader: &RunReader, run_bytes: u64, all_bytes: u64) -> u64 {
    let full = run_reader.sizes.window_bytes as u64;
    let share = (full * SHARED_WINDOWS) as f64 * run_bytes as f64 / all_bytes.max(1) as f64;
    (share as u64).clamp(full.div_ceil(SMALLEST_WINDOW_DIVISOR), full)
}

type WindowFetch = Either<Ready<Result<Bytes, ReadError>>, Task<Result<Bytes, ReadError>>>;

/// Offsets count from the start of the table.
pub(super) struct TableStream<'a> {
    run_reader: &'a RunReader,
    table: &'a Table,
    window_bytes: u64,
    window: Bytes,
    /// Where `window` begins.
    origin: u64,
    ahead: VecDeque<WindowFetch>,
    /// What comes after those.
    unasked: Range<u64>,
}

impl<'a> TableStream<'a> {
    /// Starts fetching at once.
    pub fn new(
        run_reader: &'a RunReader,
        table: &'a Table,
        part: Range<u64>,
        window_bytes: u64,
    ) -> Self {
        let (window, ahead) = Default::default();
        let mut stream = Self {
            run_reader,
            table,
            window_bytes,
            window,
            origin: part.start,
            ahead,
            unasked: part,
        };
        stream.ask_ahead();
        stream
    }

    /// A block as it is stored, checked. It is a copy, so that it keeps no window in memory.
    pub async fn take(&mut self, block: BlockRef) -> Result<Bytes, ReadError> {
        let (range, bucket) = (block.range(), self.run_reader.bucket_for_compaction());
        let sound = |bytes: Bytes| block.stored(&bytes, range.start).is_some().then_some(bytes);
        match self.wind_through(range.clone()).await {
            Ok(bytes) => match sound(bytes.into()) {
                Some(stored) => return Ok(stored),
                None => bucket.host().note(Event::ChecksumFailed),
            },
            // The object is cut short or gone. Each block is now read by itself, and some may be there.
            Err(error) if error.is_damage() => (self.ahead, self.unasked) = (VecDeque::new(), 0..0),
            Err(error) => return Err(error),
        }
        bucket.read(&self.table.object_key(), self.table.locate(range.clone()), sound).await
    }

    /// As much of `range` as has not gone by.
    async fn wind_through(&mut self, range: Range<u64>) -> Result<Vec<u8>, ReadError> {
        let mut bytes = Vec::new();
        loop {
            let end = self.origin + self.window.len() as u64;
            let within = |at: u64| (at.clamp(self.origin, end) - self.origin) as usize;
            bytes.extend_from_slice(&self.window[within(range.start)..within(range.end)]);
            let Some(next) = self.ahead.pop_front_if(|_| end < range.end) else { return Ok(bytes) };
            (self.window, self.origin) = (next.await?, end);
            self.ask_ahead();
        }
    }

    fn ask_ahead(&mut self) {
        while self.ahead.len() < WINDOWS_AHEAD && !self.unasked.is_empty() {
            let Range { start, end } = self.unasked;
            self.unasked.start = end.min(start + self.window_bytes);
            self.ahead.push_back(self.fetch(start..self.unasked.start));
        }
    }

    fn fetch(&self, part: Range<u64>) -> WindowFetch {
        let (bytes, range) = (part.end - part.start, self.table.locate(part));
        let whole = move |window: Bytes| (window.len() as u64 == bytes).then_some(window);
        if let Some(window) =
            self.run_reader.recent_writes(self.table.object, range.clone()).and_then(whole)
        {
            return Either::Left(future::ok(window));
        }
        let (bucket, key) = (self.run_reader.bucket_for_compaction(), self.table.object_key());
        let read = async move { bucket.read(&key, range, whole).await };
        Either::Right(self.run_reader.bucket().host().spawn(ThreadPool::Background, read))
    }
}
