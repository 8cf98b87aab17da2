//! The contract of a store: each rule that Freshet relies on, and a test of it.
//!
//! `freshet check-store` runs these tests, and so do Freshet's own tests, for every kind of store.
//! They touch only keys of their own, so they are safe in the bucket of a running cluster.

mod conditions;
mod latency;
mod objects;
mod scratch;

use std::sync::Arc;

use freshet_host::Host;

pub use self::scratch::BrokenRule;
use self::scratch::ScratchSpace;
use crate::Store;

/// A rule of the contract.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreRule {
    Access,
    ReadAfterWrite,
    ConditionalWrites,
    Replacement,
    Races,
    Ranges,
    Listing,
    Deletion,
    Checksums,
    Latency,
}

impl StoreRule {
    /// Every rule, in the order in which they are tested. The others mean nothing without the first.
    pub const ALL: [Self; 10] = [
        Self::Access,
        Self::ReadAfterWrite,
        Self::ConditionalWrites,
        Self::Replacement,
        Self::Races,
        Self::Ranges,
        Self::Listing,
        Self::Deletion,
        Self::Checksums,
        Self::Latency,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Access => "access",
            Self::ReadAfterWrite => "read after write",
            Self::ConditionalWrites => "conditional writes",
            Self::Replacement => "replacement",
            Self::Races => "races",
            Self::Ranges => "ranges",
            Self::Listing => "listing",
            Self::Deletion => "deletion",
            Self::Checksums => "checksums",
            Self::Latency => "latency",
        }
    }

    /// What an operator can do about a store that breaks the rule.
    pub fn advice(self) -> &'static str {
        match self {
            Self::Access => {
                "Check the endpoint and the credentials, and that the bucket exists. Freshet must \
                 be allowed to read, write, list and delete; without the right to list, S3 does not \
                 say that an object is absent."
            }
            Self::ReadAfterWrite => {
                "A failover would miss acknowledged records. Bypass any cache or CDN, and give \
                 every node the same site of a replicated store."
            }
            Self::ConditionalWrites => {
                "A failover could not stop the old owner, so nodes refuse this store. Upgrade it. \
                 On Ceph, suspend the bucket's versioning."
            }
            Self::Replacement => {
                "Freshet writes its logs with If-Match, and cannot use this store. Upgrade it, and \
                 bypass any proxy that changes or drops `If-Match` or `ETag`."
            }
            Self::Races => {
                "A failover could lose acknowledged records, and nodes cannot detect that. Do not \
                 use this store, or the gateway in front of it."
            }
            Self::Ranges => "Reads would fail. Bypass any proxy that changes or drops `Range`.",
            Self::Listing => {
                "Nodes could miss an outdated database or a gap in a log, and would leave garbage. \
                 Use a bucket that lists in order and at once, which S3's directory buckets do not."
            }
            Self::Deletion => {
                "Deleted records would stay in the bucket. Remove any retention lock. If the store \
                 has no bulk deletes, set AWS_DISABLE_BULK_DELETE or GOOGLE_DISABLE_BULK_DELETE to \
                 true."
            }
            Self::Checksums => {
                "An upload that is damaged on its way would be acknowledged. If an S3-compatible \
                 store does not know CRC64NVME, set AWS_CHECKSUM_ALGORITHM=sha256."
            }
            Self::Latency => {
                "Nodes would take the store for overloaded, and hold back their requests. Run them \
                 in the store's region."
            }
        }
    }
}

/// One run of the tests against one store.
pub struct ContractCheck {
    scratch: ScratchSpace,
    corrupting: Option<Arc<dyn Store>>,
}

impl ContractCheck {
    /// `corrupting` must be the same store, reached over a path that damages every upload. It is
    /// `None` for a store that is not reached over a network.
    pub fn new(store: Arc<dyn Store>, corrupting: Option<Arc<dyn Store>>, host: Host) -> Self {
        Self { scratch: ScratchSpace::new(store, host), corrupting }
    }

    /// Tests one rule, and says what was seen. Each rule can be tested once.
    pub async fn test(&self, rule: StoreRule) -> Result<String, BrokenRule> {
        let scratch = &self.scratch;
        match rule {
            StoreRule::Access => objects::access(scratch).await,
            StoreRule::ReadAfterWrite => objects::read_after_write(scratch).await,
            StoreRule::ConditionalWrites => conditions::one_at_a_time(scratch).await,
            StoreRule::Replacement => conditions::replacement(scratch).await,
            StoreRule::Races => conditions::races(scratch).await,
            StoreRule::Ranges => objects::ranges(scratch).await,
            StoreRule::Listing => objects::listing(scratch).await,
            StoreRule::Deletion => objects::deletion(scratch).await,
            StoreRule::Checksums => match &self.corrupting {
                Some(corrupting) => objects::checksums(scratch, &**corrupting).await,
                None => Ok("not tested, since uploads cross no network".to_owned()),
            },
            StoreRule::Latency => latency::measure(scratch).await,
        }
    }

    /// Deletes every object that the tests have tried to write.
    pub async fn clean_up(&self) -> Result<(), BrokenRule> {
        self.scratch.delete(&self.scratch.written()).await
    }
}
