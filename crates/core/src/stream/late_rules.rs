//! The rule for a late change: it takes effect only in the stream that its name had when the change arrived.
//!
//! A client that has given up on a change may go on to delete the stream, and to create another. Its node may not have seen
//! it give up. So the owner compares the change's arrival with the name's last deletion and creation.
//!
//! | The change | Is carried out if, since its arrival |
//! |---|---|
//! | Names its stream, by ID or by offset | Anything has happened: its own condition decides |
//! | Only adds: a create, an append, a fork | The name has not been deleted, or fenced by an erasure |
//! | Removes or replaces something: a deletion, trim, close, claim or change of settings or annotations | Nor has a stream been created or brought back |
//! | Is an erasure | The name has no stream, stored or kept, that may be a later one |

use super::fork::ForkStep;
use super::rules::cleared;
use super::{Configure, Context, OffsetTerm, Op, StreamHead, Terms};
use crate::LogicalTime;

/// What a call has to fear from being late.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LateRule {
    /// It changes nothing, or names its stream.
    Exempt,
    Change {
        /// It has an effect on a name that is free.
        may_create: bool,
        /// It removes or replaces something of the stream that it finds.
        may_undo: bool,
    },
    /// It chooses the streams that an erasure is to delete.
    Erasure,
}

/// The name's deletions and creations up to these times are known to precede a change's arrival.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KnownPast {
    pub deletions: LogicalTime,
    pub creations: LogicalTime,
}

impl LateRule {
    const CREATES: Self = Self::Change { may_create: true, may_undo: false };
    const ADDS: Self = Self::Change { may_create: false, may_undo: false };
    const UNDOES: Self = Self::Change { may_create: false, may_undo: true };

    pub fn of_op(op: &Op, terms: &Terms) -> Self {
        if matches!(terms.offsets.as_deref(), Some(OffsetTerm::Requires(_))) {
            return Self::Exempt;
        }
        match op {
            Op::Append(append) | Op::Import(append) => Self::Change {
                may_create: append.or_create.is_some(),
                may_undo: append.close || append.trim || terms.annotate.is_some(),
            },
            Op::Create(_) => Self::CREATES,
            Op::Replace(_) => Self::Change { may_create: true, may_undo: true },
            Op::FenceProducers(_) => Self::ADDS,
            Op::Configure(Configure { stream, .. })
            | Op::ConfigureOnly(_, Configure { stream, .. })
            | Op::Annotate { stream } => stream.map_or(Self::UNDOES, |_| Self::Exempt),
            Op::Delete
            | Op::DeleteUnlessForked
            | Op::Trim { .. }
            | Op::Skip(_)
            | Op::Claim { .. } => Self::UNDOES,
            Op::Read(_) | Op::Inspect | Op::LookUp | Op::LookUpName | Op::LookUpToReplace => {
                Self::Exempt
            }
        }
    }

    pub fn of_step(step: &ForkStep) -> Self {
        match step {
            ForkStep::Create { .. } => Self::CREATES,
            // The source's ID comes from a look at its name, which may have been late.
            ForkStep::AddRef { .. } => Self::ADDS,
            ForkStep::FindRoot | ForkStep::FindLater => Self::Erasure,
            // These name their streams.
            ForkStep::Erase { .. }
            | ForkStep::Undelete { .. }
            | ForkStep::Resolve { .. }
            | ForkStep::DropRef { .. }
            | ForkStep::NarrowRef { .. }
            | ForkStep::RestoreRef { .. }
            | ForkStep::RestoreRefInStandIn { .. }
            | ForkStep::ExtendLineage { .. }
            | ForkStep::NameAncestor { .. } => Self::Exempt,
            // These touch no stream that has the name.
            ForkStep::Probe
            | ForkStep::ReadSource(_)
            | ForkStep::ListRelatives { .. }
            | ForkStep::ListOriginals { .. }
            | ForkStep::Flush { .. }
            | ForkStep::FenceName
            | ForkStep::ReleaseKept => Self::Exempt,
        }
    }

    /// Whether the rule depends on [when a stream began](StreamHead::began).
    pub fn needs_creations(self) -> bool {
        matches!(self, Self::Change { may_undo: true, .. } | Self::Erasure)
    }

    /// Whether a call may be decided against this `head`.
    pub fn allows(self, head: &StreamHead, past: KnownPast, context: &Context) -> bool {
        // A resent call may have created the stream itself.
        let is_old_stream = head.began <= past.creations || head.id == context.call;
        match self {
            Self::Exempt => true,
            // It has no effect, and its client learns that there is no such stream.
            Self::Change { may_create: false, .. } if head.settings().is_none() => true,
            Self::Change { may_undo, .. } => {
                // A client that names the last deletion has its own check, and a better answer.
                let is_undeleted =
                    context.last_deletion.is_some() || cleared(head, context) <= past.deletions;
                is_undeleted && (is_old_stream || !may_undo)
            }
            // The erasure's own fence must not count against it.
            Self::Erasure => {
                is_old_stream && head.kept_streams().iter().all(|it| it.cleared <= past.deletions)
            }
        }
    }
}
