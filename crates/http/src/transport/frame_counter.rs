//! Counts a client's HTTP/2 frames, to tell whether it gives up on its requests. hyper does not
//! report that.
//!
//! A backlogged connection is read late. A request that its client has cancelled meanwhile is then
//! answered before its `RST_STREAM` is read, so only the frames show the cancellation.

use std::time::Duration;

use freshet_admission::Patience;
use freshet_host::Instant;

use crate::timing::IMPATIENT_FOR;

/// The first bytes that every HTTP/2 client sends.
pub(super) const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
pub(super) const HEADER_BYTES: usize = 9;
const DATA: u8 = 0;
pub(super) const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
pub(super) const CONTINUATION: u8 = 9;
/// The flag on the last frame of a request.
const END_STREAM: u8 = 1;

/// A client counts as one that gives up if it cancels more than one request in this many. A
/// gateway's users close their tabs far less often than that.
const REQUESTS_PER_CANCELLATION: i64 = 16;
/// The number of cancellations above that rate that it takes.
const CANCELLATIONS: i64 = 8;
/// A connection is closed once the requests that were reset as soon as they were sent outnumber the
/// others by this many. That is the HTTP/2 rapid reset attack (CVE-2023-44487), which gets round
/// the limit on open streams.
const MAX_RAPID_RESETS: i64 = 5_000;

pub(super) struct FrameHeader {
    pub payload_bytes: usize,
    pub kind: u8,
    flags: u8,
    pub stream: u32,
}

impl FrameHeader {
    pub fn parse([l1, l2, l3, kind, flags, stream @ ..]: [u8; HEADER_BYTES]) -> Self {
        let payload_bytes = u32::from_be_bytes([0, l1, l2, l3]) as usize;
        Self { payload_bytes, kind, flags, stream: u32::from_be_bytes(stream) }
    }
}

/// How many requests begin in the bytes of one read, how many end there, and how many are cancelled.
#[derive(Clone, Copy, Default)]
pub(super) struct RequestCounts {
    pub begun: usize,
    pub ended: usize,
    pub cancelled: usize,
}

#[derive(Default)]
pub(super) struct FrameCounter {
    /// `None` until the first bytes have shown which protocol this is.
    is_http2: Option<bool>,
    /// The part of the next frame's header that has been read.
    header: Vec<u8>,
    payload_left: usize,
    /// A leaky bucket: each cancellation adds [`REQUESTS_PER_CANCELLATION`], and each request takes
    /// 1 away.
    cancellations: i64,
    was_kept_waiting: bool,
    impatient_until: Instant,
    rapid_resets: i64,
}

impl FrameCounter {
    pub fn is_http2(&self) -> bool {
        self.is_http2 == Some(true)
    }

    /// Counts the frames in the bytes of one read from the socket.
    pub fn count(&mut self, mut bytes: &[u8]) -> RequestCounts {
        let mut counts = RequestCounts::default();
        let mut first_new_stream = u32::MAX;
        while !bytes.is_empty() && self.is_http2 != Some(false) {
            let skipped = self.payload_left.min(bytes.len());
            self.payload_left -= skipped;
            let wanted = (HEADER_BYTES - self.header.len()).min(bytes.len() - skipped);
            self.header.extend_from_slice(&bytes[skipped..][..wanted]);
            bytes = &bytes[skipped + wanted..];
            if let Ok(header) = self.header[..].try_into() {
                self.header.clear();
                self.count_frame(header, &mut first_new_stream, &mut counts);
            }
        }
        counts
    }

    fn count_frame(
        &mut self,
        header: [u8; HEADER_BYTES],
        first_new_stream: &mut u32,
        counts: &mut RequestCounts,
    ) {
        if self.is_http2.is_none() {
            self.is_http2 = Some(PREFACE.starts_with(&header));
            self.payload_left = PREFACE.len() - HEADER_BYTES;
            return;
        }
        let FrameHeader { payload_bytes, kind, flags, stream } = FrameHeader::parse(header);
        self.payload_left = payload_bytes;
        match kind {
            HEADERS => {
                *first_new_stream = stream.min(*first_new_stream);
                self.cancellations -= 1;
                self.rapid_resets = (self.rapid_resets - 1).max(0);
            }
            RST_STREAM => {
                self.cancellations += REQUESTS_PER_CANCELLATION;
                self.rapid_resets += if stream >= *first_new_stream { 2 } else { 0 };
            }
            _ => {}
        }
        counts.begun += usize::from(kind == HEADERS);
        counts.cancelled += usize::from(kind == RST_STREAM);
        counts.ended += usize::from(matches!(kind, HEADERS | DATA) && flags & END_STREAM != 0);
    }

    /// Records how long the connection has waited to be read. A client that cancels only after
    /// waiting for longer than is promised does not come to count as one that gives up. One that
    /// does so already stays one for as long as it cancels.
    pub fn note_wait(&mut self, waited: Duration) {
        self.was_kept_waiting = waited > Patience::Waits.longest_wait();
    }

    /// Makes the client count as one that gives up, for some time from `now`.
    pub fn note_impatience(&mut self, now: Instant) {
        self.impatient_until = now + IMPATIENT_FOR;
    }

    pub fn is_rapid_reset_attack(&self) -> bool {
        self.rapid_resets > MAX_RAPID_RESETS
    }

    /// The client's patience, judged by its frames so far. The `cancelled_tails` since the last
    /// call are not held against it, since cancelling is the normal way to end a tail.
    pub fn patience(&mut self, cancelled_tails: usize, now: impl Fn() -> Instant) -> Patience {
        let excused = cancelled_tails as i64 * REQUESTS_PER_CANCELLATION;
        self.cancellations = (self.cancellations - excused).max(0);
        if std::mem::take(&mut self.was_kept_waiting) && now() >= self.impatient_until {
            self.cancellations = 0;
        }
        if self.cancellations >= CANCELLATIONS * REQUESTS_PER_CANCELLATION {
            self.cancellations = 0;
            self.note_impatience(now());
        }
        let has_given_up = self.impatient_until != Instant::default();
        if has_given_up && now() < self.impatient_until {
            Patience::GivesUp
        } else {
            Patience::Waits
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(kind: u8, stream: u32) -> Vec<u8> {
        [&[0, 0, 4, kind, 0][..], &stream.to_be_bytes(), &[RST_STREAM; 4]].concat()
    }

    /// The patience of a client that sends 1,000 requests and cancels one in `every`.
    fn patience(every: u32, are_tails: bool) -> Patience {
        let (mut counter, mut patience) = (FrameCounter::default(), Patience::Waits);
        counter.count(PREFACE);
        for stream in 1..=1000 {
            let cancels = stream % every == 0;
            let reset = if cancels { frame(RST_STREAM, stream) } else { Vec::new() };
            [frame(HEADERS, stream), reset].concat().chunks(5).for_each(|it| _ = counter.count(it));
            patience = counter.patience(usize::from(cancels && are_tails), Instant::default);
        }
        assert!(!counter.is_rapid_reset_attack());
        patience
    }

    #[test]
    fn a_client_that_often_cancels_gives_up_unless_it_cancels_tails() {
        assert_eq!(patience(5, false), Patience::GivesUp);
        assert_eq!(patience(50, false), Patience::Waits);
        assert_eq!(patience(1, true), Patience::Waits);
    }

    #[test]
    fn a_client_that_gives_up_stays_one_for_as_long_as_it_cancels_however_long_it_waits() {
        let mut counter = FrameCounter::default();
        counter.count(PREFACE);
        for second in 0..2 * IMPATIENT_FOR.as_secs() {
            counter.count(&frame(RST_STREAM, 1).repeat(100));
            counter.note_wait(Duration::from_secs(second));
            let now = || Instant(Duration::from_secs(second));
            assert_eq!(counter.patience(0, now), Patience::GivesUp, "after {second} s");
        }
    }

    #[test]
    fn the_body_of_an_http1_request_is_not_taken_for_frames() {
        let mut counter = FrameCounter::default();
        counter.count(b"POST / HTTP/1.1\r\n\r\n");
        counter.count(&[frame(HEADERS, 1), frame(RST_STREAM, 1)].concat().repeat(10_000));
        assert!(!counter.is_http2() && !counter.is_rapid_reset_attack());
    }
}
