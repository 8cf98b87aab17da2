//! Chooses the [stems](Stem) that go into a table's filter.
//!
//! A filter has all stems of its table's names down to one depth, and none below. Stems that many names share
//! cost next to nothing, so a budget finds the depth at which names part, wherever an application has put it.

use freshet_core::listing::Stem;

/// The stems that any table may have, so that one of a few names has them all.
const SPARE_STEMS: usize = 64;
/// Runs of up to so many rows are many and take little memory, so they get the larger budget.
const SMALL_RUN_ROWS: usize = 1 << 16;

/// Adds the hashes of the stems of these sorted `names`, and returns the depth down to which it has added all.
pub(super) fn add_stems<'a>(
    names: impl Iterator<Item = &'a str>,
    run_rows: usize,
    hashes: &mut Vec<u64>,
) -> u8 {
    let mut by_depth = <[Vec<u64>; Stem::MAX_DEPTH]>::default();
    let mut count = 0;
    for name in names {
        count += 1;
        for (hash, level) in Stem::all_of(name).map(|stem| stem.hash().0).zip(&mut by_depth) {
            if level.last() != Some(&hash) {
                level.push(hash);
            }
        }
    }
    // The smaller budget has room for a user and for a kind of stream below each user.
    let budget = SPARE_STEMS + if run_rows <= SMALL_RUN_ROWS { count * 4 } else { count * 5 / 2 };
    let (most, mut depth) = (hashes.len() + budget, 0);
    for level in by_depth {
        if hashes.len() + level.len() > most {
            break;
        }
        hashes.extend(level);
        depth += 1;
    }
    depth
}

#[cfg(test)]
mod tests {
    use super::*;

    fn depth_and_count(name: fn(usize) -> String) -> (usize, usize) {
        let (names, mut hashes) = (Vec::from_iter((1000..2000).map(name)), Vec::new());
        let depth = add_stems(names.iter().map(String::as_str), usize::MAX, &mut hashes);
        (depth.into(), hashes.len())
    }

    #[test]
    fn shared_stems_are_added_once_and_the_others_as_deep_as_the_budget_goes() {
        assert_eq!(depth_and_count(|it| format!("devices/{it}")), (Stem::MAX_DEPTH, 1));
        assert_eq!(depth_and_count(|it| format!("a/b/c/user:{it}:chat")), (Stem::MAX_DEPTH, 1004));
        assert_eq!(depth_and_count(|it| format!("users/{it}/chats/1/answers/2")), (3, 2001));
    }
}
