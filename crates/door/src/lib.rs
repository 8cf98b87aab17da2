//! The door: all that lies between clients' sockets and the API. It knows nothing of streams.

pub mod framing;
pub mod queue;
