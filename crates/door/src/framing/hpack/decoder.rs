//! Decodes blocks of headers. A field is recognised and checked when it is sent in full, so a later
//! reference to it costs only a copy.

use std::collections::VecDeque;
use std::sync::LazyLock;

use super::{FIELD_OVERHEAD_BYTES, STATIC_TABLE, TABLE_BYTES, huffman};
use crate::framing::Name;
use crate::framing::head::{is_token, is_value};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Method,
    Scheme,
    Authority,
    Path,
    Known(Name),
    Unknown,
    /// No request may have this name.
    Forbidden,
}

impl Kind {
    fn of(name: &[u8]) -> Self {
        use Name::{Connection, KeepAlive, ProxyConnection, TransferEncoding, Upgrade};
        match (name, Name::find(name)) {
            (_, Some(Connection | KeepAlive | ProxyConnection | TransferEncoding | Upgrade)) => {
                Self::Forbidden
            }
            (_, Some(known)) => Self::Known(known),
            (b":method", _) => Self::Method,
            (b":scheme", _) => Self::Scheme,
            (b":authority", _) => Self::Authority,
            (b":path", _) => Self::Path,
            _ if is_token(name) && !name.iter().any(u8::is_ascii_uppercase) => Self::Unknown,
            _ => Self::Forbidden,
        }
    }
}

#[derive(Clone, Copy)]
pub struct DecodedField<'a> {
    pub kind: Kind,
    pub name: &'a [u8],
    pub value: &'a [u8],
    pub is_value_valid: bool,
}

impl DecodedField<'_> {
    pub fn size(&self) -> usize {
        self.name.len() + self.value.len() + FIELD_OVERHEAD_BYTES
    }
}

struct TableEntry {
    /// The name and then the value.
    text: Box<[u8]>,
    name_bytes: u16,
    kind: Kind,
    is_value_valid: bool,
}

static STATIC_FIELDS: LazyLock<[DecodedField; STATIC_TABLE.len()]> = LazyLock::new(|| {
    STATIC_TABLE.map(|(name, value)| {
        let (name, value) = (name.as_bytes(), value.as_bytes());
        DecodedField { kind: Kind::of(name), name, value, is_value_valid: true }
    })
});

/// Room for a decoded name and value.
#[derive(Default)]
pub struct Scratch {
    name: Vec<u8>,
    value: Vec<u8>,
}

pub struct Decoder {
    /// The newest entry is first.
    entries: VecDeque<TableEntry>,
    size: usize,
    max_size: usize,
    last_token: LastToken,
}

/// The latest `Authorization`. Most clients keep that header out of the table, and send it in full with
/// each request. Decoding it would take longer than all the other headers.
#[derive(Default)]
struct LastToken {
    /// The whole field as it was sent, and then its value.
    text: Box<[u8]>,
    sent_bytes: usize,
    /// A connection with a single request, such as a tail's, keeps no token.
    has_seen_one: bool,
}

/// Begins an `Authorization` that does not enter the table, in either of the two ways to say so.
const fn is_token_field(block: &[u8]) -> bool {
    matches!(block, [0x0f | 0x1f, 8, ..])
}

impl Default for Decoder {
    fn default() -> Self {
        Self {
            entries: VecDeque::new(),
            size: 0,
            max_size: TABLE_BYTES,
            last_token: LastToken::default(),
        }
    }
}

impl Decoder {
    pub fn held_bytes(&self) -> usize {
        self.size + self.last_token.text.len() + self.entries.capacity() * size_of::<TableEntry>()
    }

    /// Passes on each field. Returns `None` if the block is invalid, or if its fields' sizes add up
    /// to more than `max_bytes`. The decoder is of no use after that.
    #[inline]
    pub fn decode(
        &mut self,
        mut block: &[u8],
        mut max_bytes: usize,
        scratch: &mut Scratch,
        mut each: impl FnMut(DecodedField),
    ) -> Option<()> {
        while let [0x20..0x40, ..] = block {
            self.max_size = integer(&mut block, 5).filter(|&size| size <= TABLE_BYTES)?;
            self.evict();
        }
        while let [first, ..] = *block {
            if is_token_field(block) {
                let field = self.token(&mut block, scratch)?;
                max_bytes = max_bytes.checked_sub(field.size())?;
                each(field);
                continue;
            }
            let (field, is_new_entry) = match first {
                0x80.. => (self.get(integer(&mut block, 7)?)?, false),
                0x40.. => (self.literal(&mut block, 6, scratch)?, true),
                0x20.. => return None,
                _ => (self.literal(&mut block, 4, scratch)?, false),
            };
            max_bytes = max_bytes.checked_sub(field.size())?;
            each(field);
            if is_new_entry {
                let DecodedField { kind, name, value, is_value_valid } = field;
                let (text, name_bytes) = ([name, value].concat().into(), name.len() as u16);
                // An entry that is too large empties the table, and leaves it at once.
                self.size += field.size();
                self.entries.push_front(TableEntry { text, name_bytes, kind, is_value_valid });
                self.evict();
            }
        }
        Some(())
    }

    #[inline]
    fn get(&self, index: usize) -> Option<DecodedField<'_>> {
        let Some(age) = index.checked_sub(STATIC_TABLE.len() + 1) else {
            return Some(STATIC_FIELDS[index.checked_sub(1)?]);
        };
        let entry = self.entries.get(age)?;
        let (name, value) = entry.text.split_at(entry.name_bytes.into());
        Some(DecodedField { kind: entry.kind, name, value, is_value_valid: entry.is_value_valid })
    }

    fn token<'a, 'b: 'a>(
        &'a mut self,
        block: &mut &'b [u8],
        scratch: &'a mut Scratch,
    ) -> Option<DecodedField<'a>> {
        let (last, start) = (&mut self.last_token, *block);
        let name = Name::Authorization;
        let field = |value, is_value_valid| DecodedField {
            kind: Kind::Known(name),
            name: name.as_str().as_bytes(),
            value,
            is_value_valid,
        };
        if last.sent_bytes > 0 && start.starts_with(&last.text[..last.sent_bytes]) {
            *block = &start[last.sent_bytes..];
            return Some(field(&last.text[last.sent_bytes..], true));
        }
        *block = &start[2..];
        let value = string(block, &mut scratch.value)?;
        let is_value_valid = is_valid(value);
        let sent = &start[..start.len() - block.len()];
        if std::mem::replace(&mut last.has_seen_one, true)
            && is_value_valid
            && sent.len() + value.len() <= TABLE_BYTES
        {
            (last.text, last.sent_bytes) = ([sent, value].concat().into(), sent.len());
        }
        Some(field(value, is_value_valid))
    }

    fn literal<'a, 'b: 'a>(
        &'a self,
        block: &mut &'b [u8],
        prefix_bits: u8,
        scratch: &'a mut Scratch,
    ) -> Option<DecodedField<'a>> {
        let (kind, name) = match integer(block, prefix_bits)? {
            0 => string(block, &mut scratch.name).map(|name| (Kind::of(name), name))?,
            index => self.get(index).map(|field| (field.kind, field.name))?,
        };
        let value = string(block, &mut scratch.value)?;
        let is_value_valid = is_valid(value);
        Some(DecodedField { kind, name, value, is_value_valid })
    }

    fn evict(&mut self) {
        while self.size > self.max_size
            && let Some(oldest) = self.entries.pop_back()
        {
            self.size -= oldest.text.len() + FIELD_OVERHEAD_BYTES;
        }
    }
}

fn is_valid(value: &[u8]) -> bool {
    is_value(value) && value.trim_ascii().len() == value.len()
}

/// Takes an integer (section 5.1). None that is valid here needs more than five bytes.
#[inline]
fn integer(block: &mut &[u8], prefix_bits: u8) -> Option<usize> {
    let full = (1 << prefix_bits) - 1;
    let mut number = usize::from(*block.split_off_first()?) & full;
    if number < full {
        return Some(number);
    }
    for shift in [0, 7, 14, 21] {
        let byte = *block.split_off_first()?;
        number += usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

#[inline]
fn string<'a, 'b: 'a>(block: &mut &'b [u8], buffer: &'a mut Vec<u8>) -> Option<&'a [u8]> {
    let is_coded = *block.first()? >= 0x80;
    let length = integer(block, 7)?;
    let bytes = block.split_off(..length)?;
    if is_coded { huffman::decode(bytes, buffer) } else { Some(bytes) }
}
