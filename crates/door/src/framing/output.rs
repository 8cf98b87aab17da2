//! Bytes that wait to be written. Small pieces are copied into one buffer, and large ones are
//! written from where they lie.

use std::collections::VecDeque;
use std::io::{self, IoSlice};

use bytes::{Buf, Bytes};

/// A smaller piece is cheaper to copy than to keep apart.
const SHARE_FROM_BYTES: usize = 4096;
const FIRST_BUFFER_BYTES: usize = 1024;
/// More than either protocol has unwritten of responses that are not blocked.
const RELEASE_UP_TO_BYTES: usize = 512 << 10;
const MAX_SLICES: usize = 64;

/// A part of a response's body.
pub enum BodyPiece<'a> {
    Borrowed(&'a [u8]),
    Shared(Bytes),
}

impl BodyPiece<'_> {
    pub fn len(&self) -> usize {
        match self {
            Self::Borrowed(bytes) => bytes.len(),
            Self::Shared(bytes) => bytes.len(),
        }
    }
}

/// It holds no memory while it is empty.
#[derive(Default)]
pub struct OutputQueue {
    copied: Vec<u8>,
    /// How much of `copied` has been taken.
    start: usize,
    /// Each shared piece, with the position in `copied` before which it belongs.
    shared: VecDeque<(usize, Bytes)>,
    shared_bytes: usize,
}

impl OutputQueue {
    /// With no room to spare, since there may be thousands of them.
    pub fn of(piece: BodyPiece) -> Self {
        let mut output = Self::default();
        output.copied.reserve_exact(piece.len().clamp(1, FIRST_BUFFER_BYTES));
        output.push(piece);
        output
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.copied.len() - self.start + self.shared_bytes
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The memory that it holds beyond its length.
    pub fn spare_bytes(&self) -> usize {
        let pieces = self.shared.capacity() * size_of::<(usize, Bytes)>();
        self.copied.capacity() - (self.copied.len() - self.start) + pieces
    }

    /// The buffer to append to. What is in it already must stay as it is.
    #[inline]
    pub fn tail(&mut self) -> &mut Vec<u8> {
        if self.copied.capacity() == 0 {
            self.copied = Vec::with_capacity(FIRST_BUFFER_BYTES);
        }
        &mut self.copied
    }

    #[inline]
    pub fn copy(&mut self, bytes: &[u8]) {
        self.tail().extend_from_slice(bytes);
    }

    #[inline]
    pub fn push(&mut self, piece: BodyPiece) {
        match piece {
            BodyPiece::Borrowed(bytes) => self.copy(bytes),
            BodyPiece::Shared(bytes) if bytes.len() < SHARE_FROM_BYTES => self.copy(&bytes),
            BodyPiece::Shared(bytes) => {
                self.shared_bytes += bytes.len();
                self.shared.push_back((self.copied.len(), bytes));
            }
        }
    }

    /// The bytes in order, in slices of which none is empty.
    pub fn slices(&self) -> impl Iterator<Item = &[u8]> {
        let mut start = self.start;
        let last = &self.copied[self.shared.back().map_or(start, |&(position, _)| position)..];
        let pairs = self.shared.iter().flat_map(move |(position, shared)| {
            [&self.copied[std::mem::replace(&mut start, *position)..*position], shared]
        });
        pairs.chain([last]).filter(|slice| !slice.is_empty())
    }

    /// Copies the shared pieces, if there is little in all. Each may be the last slice of a large buffer,
    /// which it would keep alive, though the caller no longer counts that buffer.
    pub fn release_shared(&mut self) {
        if !self.shared.is_empty() && self.len() <= RELEASE_UP_TO_BYTES {
            *self = Self { copied: Vec::from_iter(self.slices()).concat(), ..Self::default() };
        }
    }

    /// Drops the first `bytes` bytes.
    pub fn advance(&mut self, bytes: usize) {
        if bytes == self.len() {
            *self = Self::default();
        } else {
            self.take(bytes, |_| {});
        }
    }

    /// Takes the first `bytes` bytes.
    pub fn take(&mut self, mut bytes: usize, mut to: impl FnMut(BodyPiece)) {
        assert!(bytes <= self.len());
        while bytes > 0 {
            let piece = match self.shared.front_mut() {
                Some((position, shared)) if *position == self.start => {
                    let piece = shared.split_to(bytes.min(shared.len()));
                    self.shared_bytes -= piece.len();
                    self.shared.pop_front_if(|(_, shared)| !shared.has_remaining());
                    BodyPiece::Shared(piece)
                }
                next => {
                    let end = next.map_or(self.copied.len(), |(position, _)| *position);
                    let piece = &self.copied[self.start..end.min(self.start + bytes)];
                    self.start += piece.len();
                    BodyPiece::Borrowed(piece)
                }
            };
            bytes -= piece.len();
            to(piece);
        }
        if self.is_empty() {
            *self = Self::default();
        } else if self.start > self.copied.len() / 2 {
            self.copied = self.copied[self.start..].to_vec();
            self.shared.iter_mut().for_each(|(position, _)| *position -= self.start);
            self.start = 0;
        }
    }

    /// Writes once. Returns how much the socket took, and whether that was all that it was given.
    pub fn write_to(&mut self, socket: &mut dyn io::Write) -> io::Result<(usize, bool)> {
        let (given, outcome) = if self.shared.is_empty() {
            (self.len(), socket.write_vectored(&[IoSlice::new(&self.copied[self.start..])]))
        } else {
            let slices = Vec::from_iter(self.slices().take(MAX_SLICES).map(IoSlice::new));
            (slices.iter().map(|slice| slice.len()).sum(), socket.write_vectored(&slices))
        };
        match outcome {
            Ok(0) => Err(io::ErrorKind::WriteZero.into()),
            Ok(written) => {
                self.advance(written);
                Ok((written, written == given))
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok((0, false)),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok((0, true)),
            Err(error) => Err(error),
        }
    }
}
