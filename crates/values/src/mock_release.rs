//! A mock of the next release, against which the tests rehearse an upgrade and a rollback.
//!
//! The feature `mock-next-release` adds one [cluster's version](crate::version::ClusterVersion). In that
//! version a WAL object's header, a table's index, a link's packets and the [versioned](crate::codec::Versioned)
//! values are [scrambled](scramble), so that a build without the feature can read none of them.
//!
//! The feature is off because no real release will ever read that data. Only `scripts/build-next-release`
//! turns it on. See `journal/decisions/cluster-version.md`.

/// A constant, not `#[cfg]`, so that every build checks the mock's code and then drops it.
pub const IS_BUILT: bool = cfg!(feature = "mock-next-release");

/// Turns this release's bytes into the mock's, and back.
pub fn scramble(bytes: &mut [u8]) {
    bytes.iter_mut().for_each(|byte| *byte = !*byte);
}

pub fn scrambled(bytes: &[u8]) -> Vec<u8> {
    let mut copy = bytes.to_vec();
    scramble(&mut copy);
    copy
}
