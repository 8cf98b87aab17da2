//! Why a call failed, once the client has stopped trying.

use std::fmt::Display;

use freshet_core::batch::Invalid;
use freshet_core::feed::FeedEvent;
use freshet_core::stream::{BadKey, Refusal};
use freshet_core::{BadHeaders, BadName, RecordTooLarge};

/// Why a call failed. After any error but [`Error::UNKNOWN`], the call has had no effect and will
/// have none.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Name(#[from] BadName),
    #[error(transparent)]
    Invalid(#[from] Invalid),
    #[error(
        "give at least one URL, each of the form http://host:port or https://host:port, with no path"
    )]
    Url,
    #[error("give the token as `freshet token` printed it")]
    Token,
    #[error("give the authority's certificate in PEM")]
    Authority,
    #[error("no node answered; check the URLs and try again ({0})")]
    Unreachable(String),
    #[error("the node rejected the request with status {status}: {message}")]
    Rejected { status: u16, message: String },
    /// The record was not sent, since an earlier one of its producer and stream has failed so.
    #[error(
        "an earlier record has failed ({0}); see what the stream holds, and go on with a new producer"
    )]
    Halted(Box<Error>),
    /// To go on instead, use [`crate::Client::feed_with_warnings`] or [`crate::FeedWorker::with_warnings`].
    #[error("{}", FeedEvent::FORGOTTEN_ADVICE)]
    DeletionsForgotten,
}

/// How the text of [`Error::turned_away`] ends.
const TURNED_AWAY: &str = "it did not answer earlier requests";

impl Error {
    /// The change may or may not have been stored.
    pub const UNKNOWN: Self = Self::Refused(Refusal::Unknown);

    /// The error of an attempt that has waited its turn at a node, and was not sent since that has failed.
    pub(crate) fn turned_away(node: impl Display) -> Self {
        Self::Unreachable(format!("{node}: {TURNED_AWAY}"))
    }

    pub(crate) fn is_turned_away(&self) -> bool {
        matches!(self, Self::Unreachable(why) if why.ends_with(TURNED_AWAY))
    }

    /// Whether the same call may well succeed later. A 404 that is not [`Refusal::NotFound`] is a
    /// proxy's, which may lack a route only during a deployment.
    pub fn is_transient(&self) -> bool {
        use Refusal::{Overloaded, Unavailable, Unknown};
        matches!(
            self,
            Self::Unreachable(_)
                | Self::Rejected { status: 404, .. }
                | Self::Refused(Overloaded(_) | Unavailable | Unknown)
        )
    }
}

impl From<RecordTooLarge> for Error {
    fn from(error: RecordTooLarge) -> Self {
        Self::Invalid(error.into())
    }
}

impl From<BadKey> for Error {
    fn from(error: BadKey) -> Self {
        Self::Invalid(error.into())
    }
}

impl From<BadHeaders> for Error {
    fn from(error: BadHeaders) -> Self {
        Self::Invalid(error.into())
    }
}
