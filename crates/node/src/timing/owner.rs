//! The timers of the owner.
