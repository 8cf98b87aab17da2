//! The object store: the [`interface`] that Freshet needs of one, its two implementations, the
//! [`contract`] that tests them, and the [`retrying`] layer through which all other code uses it.

pub mod backend;
pub mod contract;
pub mod directory;
pub mod interface;
pub mod retrying;
