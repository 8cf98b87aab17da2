//! The plots under heavy load, in which processors and the store's bandwidth are finite.

mod load;
pub mod mass;
pub mod trouble;
