//! One stream as a state machine: its operations, the rules that decide them, and its state.
//!
//! An owner handles an [`Op`] in three steps:
//!
//! 1. [`decide`] compares the op with the stream's [`StreamHead`], and returns a [`Decision`].
//! 2. If the op changes the stream, the owner writes an [`Entry`] to the write-ahead log (WAL), and
//!    applies it to the head with [`StreamHead::apply`].
//! 3. Once the entry is durable, the owner sends the [`Answer`].
//!
//! A head is only ever changed by applying entries, so replaying the WAL rebuilds it exactly.

mod annotation_rules;
mod annotations;
mod answer;
mod claim;
mod configure;
mod decision;
mod deletion_history;
mod encoding;
mod entry;
mod expiry;
mod fence;
pub mod fork;
mod fork_aborts;
mod fork_rules;
mod head;
mod info;
mod kept;
mod key;
mod late_rules;
mod limited_list;
mod meta;
mod op;
mod outages;
mod producer;
mod replay;
mod restore_rules;
mod retention;
mod rules;
mod saved_head;
mod selection;
mod settings;
mod skipped_time;
pub mod skips;
mod terms;
mod ttl;
mod undo_horizon;
mod undo_rules;

pub use annotation_rules::annotate;
pub use annotations::{Annotate, Annotations, SnapshotMark};
pub use answer::{Ack, Answer, Chunk, Outcome, Page, Refusal, Shortage, add_salts};
pub use configure::shortened_retention;
pub use decision::{Context, Decision};
pub use deletion_history::DeletionHistory;
pub use entry::{Change, CopyChange, Creation, Entry, Reconfiguration, Write};
pub use expiry::{StreamUsage, Use, due_expiry_change};
pub use fence::{FencePage, ProducerFence};
pub use fork_aborts::AbortedForks;
pub use fork_rules::decide_fork_step;
pub use head::{Origin, StreamHead};
pub use info::{Activity, Info};
pub use kept::{DeletionPlace, KeptStream, NotKept, UndoState};
pub use key::{BadKey, KeyUse, keys_expired_before};
pub use late_rules::{KnownPast, LateRule};
pub use meta::{BadMeta, Meta};
pub use op::{Append, Configure, Create, Op, Paging, Read, Start};
pub use outages::{OutageRow, OutagesByShard, ShardOutage, ShardOutages};
pub use producer::{ProducerState, Producers, Stamp};
pub use replay::renew_replayed;
pub use retention::{AgeBound, BadRetention, CohortChoice, Cohorts, Retention};
pub use rules::{decide, due_renewals, due_retention_trim, import};
pub use saved_head::SavedHead;
pub use selection::{PageBudget, Selection, read_after};
pub use settings::{BadContentType, ContentType, Expiry, ExpiryKind, Settings};
pub use skipped_time::{ClockJump, ClockSteps, ClusterStop, SkippedTime};
pub use terms::{OffsetTerm, Terms};
pub use ttl::{TailState, Ttl};
pub use undo_horizon::UndoHorizon;
pub use undo_rules::{
    KeepTerms, displaces_oldest, due_release, end_of_undo, keep, keep_beyond, keep_expired,
};

pub use crate::producer_id::{BadProducerId, ProducerId};
