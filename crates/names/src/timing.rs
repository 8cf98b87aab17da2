//! Every timer of this crate.

use std::time::Duration;

/// For how long an answer is used without asking again. The C library tells no TTL, and a database's failover may
/// change a name at any time, so this only lets a burst of connections share a look-up.
pub const ANSWER_FRESH_FOR: Duration = Duration::from_secs(1);

/// How long after the start of a look-up the last answer is used in its place. It is far more than a working name
/// server takes, and leaves most of the shortest limit on connecting, which is a peer's 1.2 s.
pub const LAST_ANSWER_AFTER: Duration = Duration::from_millis(250);

/// How long an address may be silent before the next is tried beside it, as RFC 8305 recommends.
pub const NEXT_ADDRESS_AFTER: Duration = Duration::from_millis(250);

/// How long a name that nobody has asked for is remembered.
pub const UNUSED_NAME_KEPT_FOR: Duration = Duration::from_secs(24 * 3600);
