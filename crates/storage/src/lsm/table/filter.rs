//! The filter that says whether a table may have a row for a name: a 16-bit binary fuse filter
//! (Graf and Lemire) of name hashes, which can be built whatever names a client has chosen.

use freshet_core::NameHash;
use freshet_core::codec::DecodeError;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use xorf::{BinaryFuse16, Filter as _};

/// Wrong once in 65,536. Creating a stream asks every run's filter, and with 8 bits one creation
/// in fifteen would wait for a GET.
///
/// `None` admits every name. It stands in if no filter can be built, and costs only GETs.
pub(crate) struct Filter(Option<BinaryFuse16>);

/// A filter as it is encoded. One that admits every name has no fingerprints.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StoredFilter {
    seed: u64,
    segment_length: u32,
    segment_count_length: u32,
    fingerprints: bytes::Bytes,
}

impl Filter {
    /// The library tries a fixed series of seeds, and names can be chosen that defeat them all. So
    /// the series is shifted by a digest of the whole set, which changes with any name in it.
    pub fn new(mut hashes: Vec<u64>) -> Self {
        hashes.sort_unstable();
        hashes.dedup();
        let mut digest = Sha256::new();
        hashes.iter().for_each(|hash| digest.update(hash.to_le_bytes()));
        let digest = digest.finalize();
        Self::with_salt(hashes, u64::from_le_bytes(std::array::from_fn(|at| digest[at])))
    }

    /// The library adds its seed to each key. So a salt that was added to the keys can be moved
    /// into the seed afterwards, and look-ups need not know of it.
    fn with_salt(mut hashes: Vec<u64>, salt: u64) -> Self {
        hashes.iter_mut().for_each(|hash| *hash = hash.wrapping_add(salt));
        let mut fuse = BinaryFuse16::try_from(hashes).ok();
        if let Some(BinaryFuse16 { descriptor, .. }) = &mut fuse {
            descriptor.seed = descriptor.seed.wrapping_add(salt);
        }
        Self(fuse)
    }

    pub fn may_contain(&self, hash: NameHash) -> bool {
        self.0.as_ref().is_none_or(|fuse| fuse.contains(&hash.0))
    }

    pub fn to_stored(&self) -> StoredFilter {
        let Some(BinaryFuse16 { descriptor, fingerprints }) = &self.0 else {
            return StoredFilter::default();
        };
        StoredFilter {
            seed: descriptor.seed,
            segment_length: descriptor.segment_length,
            segment_count_length: descriptor.segment_count_length,
            fingerprints: fingerprints.iter().flat_map(|it| it.to_le_bytes()).collect(),
        }
    }

    pub fn from_stored(stored: StoredFilter) -> Result<Self, DecodeError> {
        let StoredFilter { seed, segment_length, segment_count_length, fingerprints } = stored;
        if fingerprints.is_empty() {
            return Ok(Self(None));
        }
        let fingerprints = fingerprints.as_chunks().0;
        let reach = u64::from(segment_count_length) + 2 * u64::from(segment_length);
        let in_bounds = segment_length.is_power_of_two()
            && segment_count_length > 0
            && segment_count_length % segment_length == 0
            && reach <= fingerprints.len() as u64;
        if !in_bounds {
            return Err(DecodeError::Malformed);
        }
        // The library does not export the type of the descriptor, so an empty filter lends one.
        let mut fuse = BinaryFuse16::try_from(Vec::new()).map_err(|_| DecodeError::Malformed)?;
        fuse.descriptor.seed = seed;
        fuse.descriptor.segment_length = segment_length;
        fuse.descriptor.segment_length_mask = segment_length - 1;
        fuse.descriptor.segment_count_length = segment_count_length;
        fuse.fingerprints = fingerprints.iter().map(|it| u16::from_le_bytes(*it)).collect();
        Ok(Self(Some(fuse)))
    }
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
        Filter::from_stored(filter.to_stored()).unwrap()
    }

    #[test]
    fn hashes_that_were_chosen_against_the_library_get_a_filter_as_good_as_any() {
        let keys = keys_that_defeat_every_seed();
        let filter = stored_and_read_back(&Filter::new(keys.clone()));
        assert!(keys.iter().all(|&key| filter.may_contain(NameHash(key))));
        assert!((0..100_000).filter(|&other| filter.may_contain(NameHash(other))).count() < 20);
    }

    #[test]
    fn a_filter_that_cannot_be_built_hides_no_name() {
        let keys = keys_that_defeat_every_seed();
        let filter = stored_and_read_back(&Filter::with_salt(keys.clone(), 0));
        assert!(filter.0.is_none(), "the library's seeds have changed, and so must these keys");
        assert!(keys.iter().all(|&key| filter.may_contain(NameHash(key))));
    }
}
