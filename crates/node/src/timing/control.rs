//! The timers of the controller, the metadata client and the supervisor.
