//! What a port does with clients that behave and misbehave, mostly over sockets in memory and on a clock that runs as fast
//! as it can.

mod backlogs;
mod handshakes;
mod lifetime;
mod pauses;
mod responses;
mod rig;
mod shared_and_slow_links;
mod storms;
mod uploads;
