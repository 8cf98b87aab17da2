//! Decodes HPACK's Huffman code (RFC 7541, appendix B). Responses do without it.
//!
//! The code is canonical: its words, in order of length and then of symbol, count upwards. So their
//! lengths define it.

const END_OF_STRING: usize = 256;
const LONGEST: usize = 30;
/// The length in bits of each symbol's word.
const LENGTHS: [u8; END_OF_STRING + 1] = [
    13, 23, 28, 28, 28, 28, 28, 28, 28, 24, 30, 28, 28, 30, 28, 28, 28, 28, 28, 28, 28, 28, 30, 28,
    28, 28, 28, 28, 28, 28, 28, 28, 6, 10, 10, 12, 13, 6, 8, 11, 10, 10, 8, 11, 8, 6, 6, 6, 5, 5,
    5, 6, 6, 6, 6, 6, 6, 6, 7, 8, 15, 6, 12, 10, 13, 6, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7,
    7, 7, 7, 7, 7, 7, 7, 7, 8, 7, 8, 13, 19, 13, 14, 6, 15, 5, 6, 5, 6, 5, 6, 6, 6, 5, 7, 7, 6, 6,
    6, 5, 6, 7, 6, 5, 5, 6, 7, 7, 7, 7, 7, 15, 11, 14, 13, 28, 20, 22, 20, 20, 22, 22, 22, 23, 22,
    23, 23, 23, 23, 23, 24, 23, 24, 24, 22, 23, 24, 23, 23, 23, 23, 21, 22, 23, 22, 23, 23, 24, 22,
    21, 20, 22, 22, 23, 23, 21, 23, 22, 22, 24, 21, 22, 23, 23, 21, 21, 22, 21, 23, 22, 23, 23, 20,
    22, 22, 22, 23, 22, 22, 23, 26, 26, 20, 19, 22, 23, 22, 25, 26, 26, 26, 27, 27, 26, 24, 25, 19,
    21, 26, 27, 27, 26, 27, 24, 21, 21, 26, 26, 28, 27, 27, 27, 20, 24, 20, 21, 22, 21, 21, 23, 22,
    22, 25, 25, 24, 24, 26, 23, 26, 27, 26, 26, 27, 27, 27, 27, 27, 28, 27, 27, 27, 27, 27, 26, 30,
];

/// The words of one length.
#[derive(Clone, Copy)]
struct Words {
    first: u32,
    count: u32,
    /// The position of the first word's symbol in [`HuffmanCode::symbols`].
    position: u32,
}

struct HuffmanCode {
    by_length: [Words; LONGEST + 1],
    symbols: [u16; END_OF_STRING + 1],
}

static CODE: HuffmanCode = {
    let none = Words { first: 0, count: 0, position: 0 };
    let mut code = HuffmanCode { by_length: [none; _], symbols: [0; _] };
    let (mut length, mut first, mut position) = (1, 0, 0);
    while length <= LONGEST {
        let (mut symbol, mut count) = (0, 0);
        while symbol <= END_OF_STRING {
            if LENGTHS[symbol] as usize == length {
                code.symbols[(position + count) as usize] = symbol as u16;
                count += 1;
            }
            symbol += 1;
        }
        code.by_length[length] = Words { first, count, position };
        (length, first, position) = (length + 1, (first + count) << 1, position + count);
    }
    code
};

/// The symbol whose word begins at the highest bit, and that word's length.
const fn first_symbol(bits: u32) -> (usize, u32) {
    let mut length = 1;
    loop {
        let words = &CODE.by_length[length as usize];
        let rank = (bits >> (32 - length)) - words.first;
        if rank < words.count {
            return (CODE.symbols[(words.position + rank) as usize] as usize, length);
        }
        length += 1;
    }
}

/// The whole words among the next [`PEEK_BITS`] bits: none, one or two.
#[derive(Clone, Copy)]
#[repr(align(4))]
struct Peek {
    symbols: [u8; 2],
    count: u8,
    bits: u8,
}

const PEEK_BITS: u32 = 12;

static PEEKS: [Peek; 1 << PEEK_BITS] = {
    let mut peeks = [Peek { symbols: [0; 2], count: 0, bits: 0 }; _];
    let mut index = 0;
    while index < peeks.len() {
        let peek = &mut peeks[index];
        while peek.count < 2 {
            let (symbol, length) = first_symbol((index as u32) << (32 - PEEK_BITS) << peek.bits);
            if peek.bits as u32 + length > PEEK_BITS {
                break;
            }
            peek.symbols[peek.count as usize] = symbol as u8;
            peek.count += 1;
            peek.bits += length as u8;
        }
        index += 1;
    }
    peeks
};

/// Decodes into `buffer`, which only ever grows. Returns `None` if the input is no valid code.
pub fn decode<'a>(mut coded: &[u8], buffer: &'a mut Vec<u8>) -> Option<&'a [u8]> {
    // The shortest word has five bits, and each step writes two bytes.
    let most = coded.len() * 8 / 5 + 2;
    if buffer.len() < most {
        buffer.resize(most, 0);
    }
    let buffer = &mut buffer[..];
    // The highest `held` bits are the next ones. Those below are later input, or zeros.
    let (mut bits, mut held, mut written) = (0u64, 0u32, 0);
    loop {
        if let Some(next) = coded.first_chunk() {
            bits |= u64::from_be_bytes(*next) >> held;
            coded = &coded[(63 - held as usize) / 8..];
            held |= 56;
        } else {
            while held < 56
                && let Some(&next) = coded.split_off_first()
            {
                bits |= u64::from(next) << (56 - held);
                held += 8;
            }
        }
        let mut is_stuck = true;
        loop {
            let peek = PEEKS[(bits >> (64 - PEEK_BITS)) as usize];
            if peek.count == 0 || u32::from(peek.bits) > held {
                break;
            }
            buffer[written..written + 2].copy_from_slice(&peek.symbols);
            written += usize::from(peek.count);
            (bits, held, is_stuck) = (bits << peek.bits, held - u32::from(peek.bits), false);
        }
        // What is left at the end must be the start of the word that ends a string: all ones.
        if coded.is_empty() && held < 8 && bits.leading_ones() >= held {
            return Some(&buffer[..written]);
        }
        if is_stuck {
            let (symbol, length) = first_symbol((bits >> 32) as u32);
            if length > held || symbol == END_OF_STRING {
                return None;
            }
            buffer[written] = symbol as u8;
            (bits, held, written) = (bits << length, held - length, written + 1);
        }
    }
}
