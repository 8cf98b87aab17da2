//! Tenants, between which CPU and memory are divided fairly.

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;

/// The customer on whose behalf work is done: all tokens with the same subject.
///
/// Subjects are hashed into a fixed number of slots, as in stochastic fair queueing, so that the
/// state for tenants is bounded however many there are. Two subjects in one slot share one
/// allowance.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Tenant(u16);

impl Tenant {
    /// Every client of a node without authentication, tokens without a subject, and the node itself.
    pub const DEFAULT: Self = Self(0);
    /// Connections and requests that have shown no valid token.
    pub const UNAUTHENTICATED: Self = Self(1);
    const RESERVED: u64 = 2;
    pub const SLOTS: usize = 4096;

    pub fn from_hash(hash: u64) -> Self {
        Self((Self::RESERVED + hash % (Self::SLOTS as u64 - Self::RESERVED)) as u16)
    }

    /// An index below [`Self::SLOTS`], whatever number a peer has sent.
    pub fn slot(self) -> usize {
        usize::from(self.0) % Self::SLOTS
    }
}

/// The secret key of the hash from subjects to tenants. Without it, nobody can work out a subject
/// that shares another's slot.
#[derive(Clone, Copy)]
pub struct TenantKey(pub [u8; 16]);

impl TenantKey {
    pub fn tenant_of(&self, subject: &str) -> Tenant {
        Tenant::from_hash(SipHasher24::new_with_key(&self.0).hash(subject.as_bytes()))
    }
}
