//! The relay's part in forks. A fork and its source may have different owners, and no transaction
//! spans two, so the relay coordinates whatever involves both.

mod create;
mod inherited;
mod ref_checks;
mod requests;

pub(super) use create::ForkCreator;
pub(super) use inherited::InheritedReader;
pub(super) use ref_checks::ForkRefChecker;
