//! The commands of `freshet-lab` do as they say.

mod bench;
mod up;
