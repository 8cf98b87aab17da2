//! The relay's part in forks. A fork and its source may have different owners, and no transaction
//! spans two, so the relay coordinates whatever involves both.

mod create;
mod erase;
mod fan_out;
mod inherited;
mod late_erasure;
mod prefix_fence;
mod ref_checks;
mod requests;
mod restore;

pub(super) use create::ForkCreator;
pub use erase::Erasure;
pub use fan_out::FanOut;
pub(super) use inherited::InheritedReader;
pub(super) use late_erasure::LateErasureCheck;
pub(super) use prefix_fence::PrefixFencer;
pub(super) use ref_checks::{ForkRefChecker, settle_ref};
pub use requests::{originals, relatives};
pub use restore::link_restored_fork;
pub(super) use restore::{name_ancestor, restore_links, restore_refs};
