//! The plots under heavy load, in which processors and the store's bandwidth are finite.

#[cfg(test)]
mod known_issues;
mod load;
pub mod mass;
pub mod trouble;
