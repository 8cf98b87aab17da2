//! The errors of this crate.

use std::error::Error;
use std::iter::successors;

/// The error of a call that got no answer. The call may have taken effect, or may take effect
/// later.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the database did not answer: {0}")]
pub struct Unavailable(pub String);

impl Unavailable {
    /// An unanswered heartbeat has landed, or a crash has taken an answered one back. Either way the caller must
    /// read what is stored, as after a heartbeat that got no answer.
    pub(crate) fn other_heartbeat() -> Self {
        Self("it holds another heartbeat than the one to be replaced".into())
    }

    /// Joins the messages of the error and all its sources, since drivers put the cause in the
    /// sources.
    pub(crate) fn because(error: impl Error) -> Self {
        let causes = successors(Some(&error as &dyn Error), |&cause| cause.source());
        Self(causes.map(ToString::to_string).collect::<Vec<_>>().join(": "))
    }
}

/// The result of a call to the database.
pub type Answered<T> = Result<T, Unavailable>;

/// Why a database cannot be opened. Retrying will not help. No message repeats the URL, since that
/// may hold a password.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("the database's URL must start with postgres://, postgresql:// or sqlite:")]
    Scheme,
    #[error("the PostgreSQL URL or a PG* variable is malformed, or the URL has an unknown option")]
    Url,
    #[error(
        "PostgreSQL's option {0} is not supported; remove it from the URL or the PG* variables"
    )]
    Unsupported(&'static str),
    #[error(
        "the PostgreSQL service is not in PGSERVICEFILE or ~/.pg_service.conf, or is malformed"
    )]
    Service,
    #[error("cannot set up TLS for PostgreSQL: {0}")]
    Tls(String),
    #[error("cannot open the SQLite database: {0}")]
    Sqlite(String),
}
