//! One stream: what may be asked of it, the rules that decide, and the state that results.
//!
//! An [`Op`] meets the stream's [`StreamHead`] in [`decide`]. If it changes anything, the result is an
//! [`Entry`] for the write-ahead log. Heads are nothing but sums of entries.

mod answer;
mod entry;
mod expiry;
pub mod fork;
mod head;
mod op;
mod producer;
mod retention;
mod rules;
mod settings;

pub use answer::{Ack, Answer, Chunk, Info, Outcome, Refusal, Shortage};
pub use entry::{Change, Creation, Entry, Write};
pub use expiry::{StreamUsage, TailState, Ttl, Use, due_expiry_change};
pub use head::{Origin, StreamHead};
pub use op::{Append, Create, Op, Read, Start};
pub use producer::{BadProducerId, ProducerId, ProducerState, Producers, Stamp};
pub use retention::{BadRetention, Cohorts, Retention};
pub use rules::{Context, Decision, decide, due_retention_trim};
pub use settings::{BadContentType, ContentType, Expiry, Settings};
