//! The cluster's version, which names the formats that its nodes write.
//!
//! Each release supports a range of versions, and declares that range when a node joins. The version
//! rises only to one that every live member supports, and never falls. So no node meets bytes that it
//! cannot read, and an earlier release can take a later one's place until the version has risen.
//!
//! A node whose `Join` lands just after a rise is a member of a cluster that it does not support. It
//! reads the command log up to its own `Join` before it serves, and so finds that out in time.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::mock_release;

/// One version of every stored format, and of the peer protocol. `docs/formats.md` lists them.
///
/// The default, 0, stands for the releases that knew of no cluster's version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterVersion(pub u16);

impl ClusterVersion {
    /// The newest version of release 0.4.0.
    pub const V3: Self = Self(3);
    /// Whatever release 0.4.0 cannot read, or would apply differently, waits for this version.
    pub const V4: Self = Self(4);

    /// Whether this is the version that the [mock of the next release](mock_release) adds.
    pub fn is_mock(self) -> bool {
        mock_release::IS_BUILT && self == SupportedVersions::THIS_RELEASE.newest
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The versions whose formats a release can write. It also reads those of all earlier versions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SupportedVersions {
    pub oldest: ClusterVersion,
    pub newest: ClusterVersion,
}

impl SupportedVersions {
    /// `oldest` must be the newest version of the release before.
    pub const THIS_RELEASE: Self = Self {
        oldest: ClusterVersion::V3,
        newest: ClusterVersion(ClusterVersion::V4.0 + mock_release::IS_BUILT as u16),
    };

    pub fn contains(self, version: ClusterVersion) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }
}

/// This release has met a cluster, or a backup, of this later version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "this release is too old for the cluster: the cluster's version is {0}, and this release \
     supports none after {newest}. Upgrade this program",
    newest = SupportedVersions::THIS_RELEASE.newest
)]
pub struct TooOld(pub ClusterVersion);

impl TooOld {
    pub fn check(version: ClusterVersion) -> Result<(), Self> {
        if version > SupportedVersions::THIS_RELEASE.newest { Err(Self(version)) } else { Ok(()) }
    }
}
