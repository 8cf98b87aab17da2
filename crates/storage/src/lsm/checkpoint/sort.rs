//! Sorting log entries by name, eight bytes of it at a time.
//!
//! Names lie scattered in memory, so a comparison of two would miss the processor's cache twice. This is a
//! radix sort from the most significant digit: it reads a name once for each digit that it shares with another.

/// The indexes from 0 to `count`, by their names and then by themselves. Each stream's are one range of them,
/// and the second list has the end of each range.
pub(super) fn sort_by_name<'a>(
    count: usize,
    name_of: impl Fn(usize) -> &'a str,
) -> (Vec<u32>, Vec<u32>) {
    let mut keys = Vec::from_iter((0..count as u32).map(|index| Key { digit: 0, index }));
    let mut ends = Vec::new();
    sort_from(0, &mut keys, &name_of, &mut ends);
    (keys.iter().map(|key| key.index).collect(), ends)
}

#[derive(Clone, Copy)]
struct Key {
    digit: u64,
    index: u32,
}

const DIGIT_BYTES: usize = size_of::<u64>();

/// Sorts keys whose names are equal before the byte at `depth`.
fn sort_from<'a>(
    depth: usize,
    keys: &mut [Key],
    name_of: &impl Fn(usize) -> &'a str,
    ends: &mut Vec<u32>,
) {
    for key in keys.iter_mut() {
        key.digit = digit_at(depth, name_of(key.index as usize));
    }
    keys.sort_unstable_by_key(|key| u128::from(key.digit) << 32 | u128::from(key.index));
    for alike in keys.chunk_by_mut(|a, b| a.digit == b.digit) {
        // No name holds a NUL, so one at the end of a digit shows that the name has ended.
        if alike.len() == 1 || alike[0].digit & 0xff == 0 {
            ends.push(ends.last().unwrap_or(&0) + alike.len() as u32);
        } else {
            sort_from(depth + DIGIT_BYTES, alike, name_of, ends);
        }
    }
}

fn digit_at(depth: usize, name: &str) -> u64 {
    let rest = &name.as_bytes()[depth..];
    u64::from_be_bytes(rest.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; DIGIT_BYTES];
        padded[..rest.len()].copy_from_slice(rest);
        padded
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_are_sorted_by_name_and_keep_their_order_within_a_stream() {
        let long = "n".repeat(511);
        let stems = ["", "1234567", "12345678", "123456789abcdefg", "é", &long];
        let name =
            |turn: usize| format!("{}{}", stems[turn % 6], ["", "a", "~", "/", "0"][turn % 5]);
        let names = Vec::from_iter((0..300).map(|turn| name(turn * 7 % 31)));
        let (order, ends) = sort_by_name(names.len(), |index| &names[index]);

        let mut expected = Vec::from_iter(0..300);
        expected.sort_by_key(|&index| &names[index as usize]);
        assert_eq!(order, expected);
        let streams = expected.chunk_by(|&a, &b| names[a as usize] == names[b as usize]);
        let lengths = [0].iter().chain(&ends).zip(&ends).map(|(start, end)| (end - start) as usize);
        assert!(lengths.eq(streams.map(<[u32]>::len)));
    }
}
