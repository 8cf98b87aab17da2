//! The door: all that lies between clients' sockets and the API. It knows nothing of streams.
//!
//! A port has [`Doors`], one for each request thread, over which it spreads its connections. A door works in
//! turns. It reads every socket that is ready, has the [`framing`] decode the bytes, gives the requests to its
//! [`Application`], lets that collect its answers, and writes once to each connection. So a request needs no future,
//! task or timer of its own. A rare request can have an [ordinary handler](Door::hand_over) all the same.
//!
//! | Module | Job |
//! |---|---|
//! | `port` | Accepts connections, dismisses them, and shuts down |
//! | `pace` | Runs a door as a task, and decides when its next turn begins |
//! | `gathering` | For how long requests may gather for a turn |
//! | `turn` | One turn |
//! | `door` | All that can happen to a `connection` and a `request` |
//! | `ready` | The order in which connections are read |
//! | `backlog` | Where requests wait, undecoded, while the application has no memory for them |
//! | `storm` | What becomes of that order when clients retry faster than they can be read |
//! | `mailbox`, `handle` | How other tasks reach a door, and how the pools of [admission control](freshet_admission) evict its clients |

mod application;
mod backlog;
mod connection;
mod door;
pub mod framing;
mod gathering;
mod handle;
mod mailbox;
mod pace;
mod port;
pub mod priority;
pub mod queue;
mod ready;
mod request;
mod socket;
mod storm;
mod timers;
mod timing;
mod turn;
mod values;
mod waiting_input;

pub use application::Application;
pub use door::{Door, PREPAID_BYTES};
pub use handle::{EvictableMemory, RequestHandle};
pub use port::Doors;
pub use timing::{SHUTDOWN_TIMEOUT, STALL_TIMEOUT, UPLOAD_TIMEOUT};
pub use values::{Arrival, Body, BodyError, HandlerResponse, Notice, RequestId, ResponseBody};
