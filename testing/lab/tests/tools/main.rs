//! The lab's own tools do as they say, since every other test on a real cluster trusts them.

mod bench;
mod cluster;
mod load;
mod store;
