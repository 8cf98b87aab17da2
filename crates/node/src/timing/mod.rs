//! Every timer of the node, in one file for each of its three parts.

pub mod control;
pub mod owner;
pub mod relay;

// An owner must not give up on a listing for which its relay is still waiting.
const _: () = assert!(relay::CALL_DEADLINE.as_millis() <= owner::LIST_TIMEOUT.as_millis());
