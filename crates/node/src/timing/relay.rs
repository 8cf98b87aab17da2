//! The timers of the relay and of the links between peers.
