//! The door: all that lies between clients' sockets and the API. It knows nothing of streams.
//!
//! A [`Port`] accepts connections, and spreads them over one [`Door`] for each request thread. A door works in
//! turns. It reads every socket that is ready, has the [`framing`] decode the bytes, gives the requests to its
//! [`Application`], lets that collect its answers, and writes once to each connection. So a request needs no future,
//! task or timer of its own. A rare request can have an [ordinary handler](Door::hand_over) all the same.
//!
//! | Module | Job |
//! |---|---|
//! | `port` | Accepts connections, dismisses them, and shuts down |
//! | `pace` | Runs a door as a task, and decides when its next turn begins |
//! | `turn` | One turn |
//! | `door` | The state of connections and requests, and all that the application can do with them |
//! | `ready` | The order in which connections are read |
//! | `storm` | What becomes of that order when clients retry faster than they can be read |
//! | `mailbox`, `handle` | How other tasks reach a door |
//! | `memory` | What the pools of [admission control](freshet_admission) see of clients, and may evict |

mod application;
mod door;
pub mod framing;
mod handle;
mod mailbox;
mod memory;
mod pace;
mod port;
pub mod priority;
pub mod queue;
mod ready;
mod socket;
mod storm;
mod timers;
mod timing;
mod turn;

pub use application::{Application, Arrival, Body, BodyError, Notice, RequestId};
pub use door::{Door, PREPAID_BYTES, Response, ResponseBody};
pub use handle::RequestHandle;
pub use memory::EvictableMemory;
pub use port::Port;
pub use timing::{EVICTION_GRACE, SHUTDOWN_TIMEOUT, STALL_TIMEOUT, UPLOAD_TIMEOUT};
