//! A response body that is written from where its pieces lie, with vectored writes.

use std::collections::VecDeque;
use std::io::IoSlice;

use bytes::{Buf, Bytes};

/// Buffers that are read as one.
pub struct VectoredBytes {
    /// None of them is empty.
    pieces: VecDeque<Bytes>,
    remaining: usize,
}

impl FromIterator<Bytes> for VectoredBytes {
    fn from_iter<I: IntoIterator<Item = Bytes>>(pieces: I) -> Self {
        let pieces = VecDeque::from_iter(pieces.into_iter().filter(|piece| !piece.is_empty()));
        Self { remaining: pieces.iter().map(Bytes::len).sum(), pieces }
    }
}

impl Buf for VectoredBytes {
    fn remaining(&self) -> usize {
        self.remaining
    }

    fn chunk(&self) -> &[u8] {
        self.pieces.front().map_or(&[], |piece| piece)
    }

    fn chunks_vectored<'a>(&'a self, slices: &mut [IoSlice<'a>]) -> usize {
        for (slice, piece) in slices.iter_mut().zip(&self.pieces) {
            *slice = IoSlice::new(piece);
        }
        slices.len().min(self.pieces.len())
    }

    fn advance(&mut self, mut count: usize) {
        self.remaining -= count;
        while let Some(written) = self.pieces.pop_front_if(|piece| piece.len() <= count) {
            count -= written.len();
        }
        if let Some(piece) = self.pieces.front_mut() {
            piece.advance(count);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn writes_of_any_size_get_every_byte_in_order(
            pieces in vec(vec(any::<u8>(), 0..10), 0..10),
            write_bytes in 1..40usize,
        ) {
            let mut body = VectoredBytes::from_iter(pieces.iter().cloned().map(Bytes::from));
            let mut written: Vec<u8> = Vec::new();
            while body.has_remaining() {
                prop_assert!(!body.chunk().is_empty());
                let mut slices = [IoSlice::new(&[]); 3];
                let count = body.chunks_vectored(&mut slices);
                let before = written.len();
                written.extend(slices[..count].iter().flat_map(|it| it.iter()).take(write_bytes));
                body.advance(written.len() - before);
            }
            prop_assert_eq!(written, pieces.concat());
        }
    }
}
