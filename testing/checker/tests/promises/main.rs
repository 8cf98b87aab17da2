//! The checker passes what a correct server may do, and names the promise in what it may not.

mod conditions;
mod feeds;
mod forks;
mod lifecycle;
mod records;
mod script;
mod timing;
mod views;
