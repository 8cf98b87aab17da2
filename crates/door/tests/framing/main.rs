//! The framing by itself: in memory, and behind a plain socket on the loopback interface.

mod aside;
mod clients;
mod floods;
mod http1;
mod http2;
mod rig;
