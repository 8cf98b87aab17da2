//! Encodes responses' heads. The client's table gets each constant header and each other known name
//! once. Those are few, so nothing is ever evicted: what does not fit is sent in full each time.

use http::StatusCode;

use super::{FIELD_OVERHEAD_BYTES, STATIC_TABLE, TABLE_BYTES};
use crate::framing::Name;
use crate::framing::response::ResponseField;

/// A name enters the table together with a value, which is of no further use. So that must be short.
const MAX_USELESS_BYTES: usize = 128;

pub struct Encoder {
    /// The client's table, oldest first. An entry has its value only if that is constant.
    entries: Vec<(Name, Option<&'static str>)>,
    /// For each name, the position of its first entry plus one, or 0.
    first: [u8; Name::ALL.len()],
    size: usize,
    max_size: usize,
    /// Whether the client has yet to be told that its table is empty and smaller.
    has_shrunk: bool,
}

impl Default for Encoder {
    fn default() -> Self {
        Self {
            entries: Vec::new(),
            first: [0; _],
            size: 0,
            max_size: TABLE_BYTES,
            has_shrunk: false,
        }
    }
}

impl Encoder {
    pub fn held_bytes(&self) -> usize {
        self.entries.capacity() * size_of::<(Name, Option<&str>)>()
    }

    /// Follows the client's `SETTINGS_HEADER_TABLE_SIZE`.
    pub fn limit(&mut self, max_size: usize) {
        if max_size < self.max_size {
            *self = Self { max_size, has_shrunk: true, ..Self::default() };
        }
    }

    /// Begins a block.
    pub fn status(&mut self, status: StatusCode, block: &mut Vec<u8>) {
        if std::mem::take(&mut self.has_shrunk) {
            integer(0x20, 5, 0, block);
            if self.max_size > 0 {
                integer(0x20, 5, self.max_size, block);
            }
        }
        match status {
            StatusCode::OK => block.push(0x80 | 8),
            StatusCode::NO_CONTENT => block.push(0x80 | 9),
            _ => {
                block.push(8);
                string(status.as_str().as_bytes(), block);
            }
        }
    }

    #[inline]
    pub fn field(&mut self, field: ResponseField, block: &mut Vec<u8>) {
        let (text, value) = field.as_bytes();
        let (name, constant) = match field {
            ResponseField::Constant(name, value) => (name, Some(value)),
            ResponseField::Varying(name, _) => (name, None),
            ResponseField::Unknown(..) => return literal(0, 4, None, text, value, block),
        };
        let first = usize::from(self.first[name as usize]).checked_sub(1);
        let index_of = |position: usize| STATIC_TABLE.len() + self.entries.len() - position;
        if let (Some(first), Some(_)) = (first, constant)
            && let Some(later) = self.entries[first..].iter().position(|it| *it == (name, constant))
        {
            return integer(0x80, 7, index_of(first + later), block);
        }
        let name_index = first.map(index_of);
        let size = text.len() + value.len() + FIELD_OVERHEAD_BYTES;
        let is_useful = constant.is_some() || first.is_none() && value.len() <= MAX_USELESS_BYTES;
        if !is_useful || self.size + size > self.max_size {
            return literal(0, 4, name_index, text, value, block);
        }
        literal(0x40, 6, name_index, text, value, block);
        self.size += size;
        self.entries.push((name, constant));
        if first.is_none() {
            self.first[name as usize] = self.entries.len() as u8;
        }
    }
}

#[inline]
fn literal(
    pattern: u8,
    prefix_bits: u8,
    name_index: Option<usize>,
    name: &[u8],
    value: &[u8],
    block: &mut Vec<u8>,
) {
    integer(pattern, prefix_bits, name_index.unwrap_or(0), block);
    if name_index.is_none() {
        string(name, block);
    }
    string(value, block);
}

#[inline]
fn string(bytes: &[u8], block: &mut Vec<u8>) {
    integer(0, 7, bytes.len(), block);
    block.extend_from_slice(bytes);
}

#[inline]
fn integer(pattern: u8, prefix_bits: u8, number: usize, block: &mut Vec<u8>) {
    let full = (1 << prefix_bits) - 1;
    block.push(pattern | number.min(full) as u8);
    if let Some(mut rest) = number.checked_sub(full) {
        while rest >= 0x80 {
            block.push(0x80 | rest as u8);
            rest >>= 7;
        }
        block.push(rest as u8);
    }
}
