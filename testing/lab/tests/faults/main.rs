//! The server keeps its promises in each scenario of `freshet-lab chaos`, at its small size.

mod chaos;
mod peak;
