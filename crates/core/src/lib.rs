//! What Freshet knows without doing any I/O.
