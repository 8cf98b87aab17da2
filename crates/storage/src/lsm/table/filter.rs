//! The filter that says whether a table may have a row for a name: a binary fuse filter (Graf and Lemire)
//! of hashes, which can be built whatever names a client has chosen.
//!
//! A hash passes if three fingerprints add up to its own, by XOR. That holds for each bit by itself. So the
//! library builds a filter of 16 bits, and any number of the low bits are a filter too.

use bytes::Bytes;
use freshet_core::NameHash;
use freshet_core::codec::DecodeError;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use xorf::BinaryFuse16;

/// Wrong once in two to the power of `bits`.
pub(crate) struct Filter {
    pub(super) stored: StoredFilter,
    pub(super) bits: u8,
}

/// A filter as it is encoded. One without fingerprints admits every name. It stands in if no filter can be
/// built, and costs only GETs.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct StoredFilter {
    seed: u64,
    segment_length: u32,
    segment_count_length: u32,
    /// Packed, from the lowest bit of the first byte on.
    fingerprints: Bytes,
}

impl Filter {
    pub(super) const MOST_BITS: u8 = 16;
    /// With fewer, the GETs would cost far more than the memory that is saved.
    const FEWEST_BITS: u8 = 10;

    /// The width for a run of so many rows. A create asks every run of its shard, so their errors add up, while
    /// nearly all of the memory goes to the largest. For a given sum, the memory is least if each run errs in
    /// proportion to its rows (Monkey: Dayan, Athanassoulis and Idreos). A shard of two million rows then errs
    /// about once in a thousand times, however they are divided into runs.
    pub(super) fn bits_for(run_rows: usize) -> u8 {
        let bits = 31u32.saturating_sub(run_rows.max(1).ilog2());
        (bits as u8).clamp(Self::FEWEST_BITS, Self::MOST_BITS)
    }

    /// The library tries a fixed series of seeds, and names can be chosen that defeat them all. So
    /// the series is shifted by a digest of the whole set, which changes with any name in it.
    pub(super) fn new(mut hashes: Vec<u64>, bits: u8) -> Self {
        hashes.sort_unstable();
        hashes.dedup();
        let mut digest = Sha256::new();
        hashes.iter().for_each(|hash| digest.update(hash.to_le_bytes()));
        let digest = digest.finalize();
        Self::with_salt(hashes, bits, u64::from_le_bytes(std::array::from_fn(|at| digest[at])))
    }

    /// The library adds its seed to each key. So a salt that was added to the keys can be moved
    /// into the seed afterwards, and look-ups need not know of it.
    fn with_salt(mut hashes: Vec<u64>, bits: u8, salt: u64) -> Self {
        hashes.iter_mut().for_each(|hash| *hash = hash.wrapping_add(salt));
        let stored = BinaryFuse16::try_from(hashes).map(|fuse| StoredFilter {
            seed: fuse.descriptor.seed.wrapping_add(salt),
            segment_length: fuse.descriptor.segment_length,
            segment_count_length: fuse.descriptor.segment_count_length,
            fingerprints: pack(&fuse.fingerprints, bits),
        });
        Self { stored: stored.unwrap_or_default(), bits }
    }

    pub(super) fn from_stored(stored: StoredFilter, bits: u8) -> Result<Self, DecodeError> {
        let StoredFilter { segment_length, segment_count_length, ref fingerprints, .. } = stored;
        let reach = u64::from(segment_count_length) + 2 * u64::from(segment_length);
        let in_bounds = (1..=Self::MOST_BITS).contains(&bits)
            && segment_length.is_power_of_two()
            && segment_count_length > 0
            && segment_count_length % segment_length == 0
            && reach * u64::from(bits) <= 8 * fingerprints.len() as u64;
        let is_sound = in_bounds || fingerprints.is_empty();
        is_sound.then_some(Self { stored, bits }).ok_or(DecodeError::Malformed)
    }

    pub fn may_contain(&self, hash: NameHash) -> bool {
        let StoredFilter { seed, segment_length, segment_count_length, fingerprints } =
            &self.stored;
        if fingerprints.is_empty() {
            return true;
        }
        let (mixed, length) = (mix(hash.0.wrapping_add(*seed)), u64::from(*segment_length));
        let first = ((u128::from(mixed) * u128::from(*segment_count_length)) >> 64) as u64;
        let second = (first + length) ^ (mixed >> 18 & (length - 1));
        let third = (first + 2 * length) ^ (mixed & (length - 1));
        let sum = self.bits_from(first) ^ self.bits_from(second) ^ self.bits_from(third);
        (sum ^ (mixed ^ mixed >> 32) as u32).trailing_zeros() >= self.bits.into()
    }

    /// The fingerprint in this slot, with some of what follows it in the higher bits.
    #[inline]
    fn bits_from(&self, slot: u64) -> u32 {
        let bit = slot as usize * usize::from(self.bits);
        let rest = &self.stored.fingerprints[bit / 8..];
        let padded = || std::array::from_fn(|at| rest.get(at).copied().unwrap_or(0));
        u32::from_le_bytes(rest.first_chunk().copied().unwrap_or_else(padded)) >> (bit % 8)
    }
}

/// The low `bits` of each fingerprint, end to end.
fn pack(fingerprints: &[u16], bits: u8) -> Bytes {
    let mut bytes = Vec::with_capacity((fingerprints.len() * usize::from(bits)).div_ceil(8));
    let (mut waiting, mut count) = (0u64, 0);
    for &fingerprint in fingerprints {
        waiting |= (u64::from(fingerprint) & ((1 << bits) - 1)) << count;
        count += usize::from(bits);
        if count >= 32 {
            bytes.extend((waiting as u32).to_le_bytes());
            (waiting, count) = (waiting >> 32, count - 32);
        }
    }
    bytes.extend(&waiting.to_le_bytes()[..count.div_ceil(8)]);
    bytes.into()
}

/// The finalizer of MurmurHash3.
fn mix(key: u64) -> u64 {
    let key = (key ^ key >> 33).wrapping_mul(0xff51_afd7_ed55_8ccd);
    let key = (key ^ key >> 33).wrapping_mul(0xc4ce_b9fe_1a85_ec53);
    key ^ key >> 33
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For each of the library's 1,000 seeds, two keys that it puts into the same three slots.
    fn keys_that_defeat_every_seed() -> Vec<u64> {
        let seeds = (1..=1000u64).map(|turn| {
            let z = turn.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(1);
            let z = (z ^ z >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            let z = (z ^ z >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
            z ^ z >> 31
        });
        // The inverse of MurmurHash3's finalizer. No slot depends on bit 36 of its result.
        let unmix = |k: u64| {
            let k = (k ^ k >> 33).wrapping_mul(0x9cb4_b2f8_1293_37db);
            let k = (k ^ k >> 33).wrapping_mul(0x4f74_430c_22a5_4005);
            k ^ k >> 33
        };
        seeds.flat_map(|seed| [seed, seed ^ 1 << 36].map(|k| unmix(k).wrapping_sub(seed))).collect()
    }

    fn stored_and_read_back(filter: &Filter) -> Filter {
        Filter::from_stored(filter.stored.clone(), filter.bits).unwrap()
    }

    #[test]
    fn a_filter_of_any_width_admits_its_keys_and_errs_as_its_width_says() {
        for bits in Filter::FEWEST_BITS..=Filter::MOST_BITS {
            for count in [1, 7, 5000] {
                let filter = stored_and_read_back(&Filter::new((0..count).collect(), bits));
                assert!((0..count).all(|key| filter.may_contain(NameHash(key))));
            }
            let filter = Filter::new((0..5000).collect(), bits);
            assert!(filter.stored.fingerprints.len() * 8 < 7000 * usize::from(bits));
            let others = (5000..).take(100 << bits);
            let wrong = others.filter(|&key| filter.may_contain(NameHash(key))).count();
            assert!((60..140).contains(&wrong), "{wrong} with {bits} bits");
        }
    }

    #[test]
    fn a_shard_errs_alike_however_its_rows_are_divided_into_runs() {
        for runs in [1, 2, 5, 20, 60] {
            let errors = runs as f64 / f64::from(Filter::bits_for((1 << 21) / runs)).exp2();
            assert!((0.0005..0.001).contains(&errors), "{errors} with {runs} runs");
        }
    }

    #[test]
    fn hashes_that_were_chosen_against_the_library_get_a_filter_as_good_as_any() {
        let keys = keys_that_defeat_every_seed();
        let filter = stored_and_read_back(&Filter::new(keys.clone(), 16));
        assert!(keys.iter().all(|&key| filter.may_contain(NameHash(key))));
        assert!((0..100_000).filter(|&other| filter.may_contain(NameHash(other))).count() < 20);
    }

    #[test]
    fn a_filter_that_cannot_be_built_hides_no_name() {
        let keys = keys_that_defeat_every_seed();
        let filter = stored_and_read_back(&Filter::with_salt(keys.clone(), 16, 0));
        assert!(
            filter.stored.fingerprints.is_empty(),
            "the library's seeds have changed, and so must these keys"
        );
        assert!(keys.iter().all(|&key| filter.may_contain(NameHash(key))));
    }
}
