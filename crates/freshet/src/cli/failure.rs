//! Why a command failed: what a person should do next, and an exit code for a script.

use std::io::{self, Write};
use std::process::ExitCode;
use std::sync::LazyLock;

use freshet_client::{Error, LastRefusal, Refusal};

/// All clients of this process share it.
pub static LAST_REFUSAL: LazyLock<LastRefusal> = LazyLock::new(LastRefusal::default);

/// The exit codes besides 0 for success and 2 for a mistake in the command line.
#[derive(Clone, Copy, Debug)]
pub enum FailureCode {
    Other = 1,
    NotFound = 3,
    /// The stream or the cluster is not in a state that allows this.
    Conflict = 4,
    Denied = 5,
    /// Trying again later may work.
    Unavailable = 6,
    /// The change may or may not have been stored.
    Unknown = 7,
}

#[derive(Debug, thiserror::Error)]
#[error("{advice}")]
pub struct CommandFailure {
    code: FailureCode,
    advice: String,
}

impl FailureCode {
    pub fn because(self, advice: impl Into<String>) -> CommandFailure {
        CommandFailure { code: self, advice: advice.into() }
    }
}

impl CommandFailure {
    /// The failure when no node answered. The advice mentions https://, since a plain request to a
    /// TLS port fails in ways that look like any other broken connection.
    pub fn unanswered(why: &str, flag: &str) -> Self {
        if why.contains("certificate") {
            let advice = "check the URL's host, and name its authority with --ca";
            return FailureCode::Other.because(format!("{why}; {advice}"));
        }
        let advice = match why.contains("Connection refused") {
            true => format!("start one with `freshet serve`, or name one with {flag}"),
            false => {
                format!("check {flag}, which needs https:// if the node speaks TLS, and only then")
            }
        };
        FailureCode::Unavailable.because(format!("no node answered ({why}); {advice}"))
    }

    /// The same failure, of a command that has made some of its changes.
    pub fn after_a_change(self) -> Self {
        Self { code: FailureCode::Unknown, ..self }
    }

    pub fn rejected(status: u16, message: &str) -> Self {
        let message = message.trim().trim_start_matches("item 0: ");
        match status {
            401 if message.contains("`Authorization") => FailureCode::Denied.because(
                "this cluster wants a token; set FRESHET_TOKEN to one from `freshet token`",
            ),
            401 | 403 => {
                FailureCode::Denied.because(format!("{message} (give it in FRESHET_TOKEN)"))
            }
            404 => FailureCode::NotFound.because(message),
            409 | 410 => FailureCode::Conflict.because(message),
            429 | 503 => FailureCode::Unavailable.because(message),
            _ => FailureCode::Other.because(format!("status {status}: {message}")),
        }
    }
}

/// Rewrites the client library's errors as advice that names commands and flags.
impl From<Error> for CommandFailure {
    fn from(error: Error) -> Self {
        match error {
            Error::Refused(refusal) => refusal.into(),
            Error::Unreachable(why) => Self::unanswered(&why, "--server"),
            Error::Rejected { status: 404, .. } => FailureCode::Other
                .because("that is not a port for streams; --server wants a node's --listen port"),
            Error::Rejected { status, message } => Self::rejected(status, &message),
            other => FailureCode::Other.because(other.to_string()),
        }
    }
}

impl From<Refusal> for CommandFailure {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::NotFound => FailureCode::NotFound
                .because("no such stream; `freshet ls` lists them, and `freshet create` makes one"),
            Refusal::OtherStream => FailureCode::NotFound.because(refusal.to_string()),
            Refusal::Exists => FailureCode::Conflict.because(
                "it exists with other settings; `freshet info` shows them, and `freshet rm` frees the name",
            ),
            Refusal::Closed { .. } => {
                FailureCode::Conflict.because("the stream is closed for good; append to a new one")
            }
            Refusal::StaleProducer { .. } => {
                FailureCode::Conflict.because("another writer has claimed the stream since")
            }
            Refusal::Trimmed { first } => FailureCode::Conflict
                .because(format!("the records before {first} are gone; read --from {first}")),
            Refusal::BeyondTail { next } => FailureCode::Conflict
                .because(format!("the stream's next record is {next}; give a number up to that")),
            Refusal::Overloaded(_) | Refusal::Unavailable => FailureCode::Unavailable.because(
                "the stream is not available just now; see `freshet cluster status`, and try again",
            ),
            Refusal::StoreFull => FailureCode::Unavailable.because(refusal.to_string()),
            Refusal::Unknown => FailureCode::Unknown.because(
                "the cluster stopped answering, and the change may have been stored; \
                 look with `freshet info` before repeating it",
            ),
            Refusal::Damaged(_) => FailureCode::Other.because(refusal.to_string()),
            other => FailureCode::Conflict.because(other.to_string()),
        }
    }
}

pub trait About<T> {
    /// Turns the client's error into advice, and says what it is about.
    fn about(self, subject: impl ToString) -> anyhow::Result<T>;
}

impl<T> About<T> for Result<T, Error> {
    fn about(self, subject: impl ToString) -> anyhow::Result<T> {
        self.map_err(|error| {
            anyhow::Error::new(CommandFailure::from(error)).context(subject.to_string())
        })
    }
}

pub fn report(error: &anyhow::Error) -> ExitCode {
    // The reader of the output has closed the pipe, as `head` does, which is no failure.
    if error.downcast_ref().is_some_and(|e: &io::Error| e.kind() == io::ErrorKind::BrokenPipe) {
        return ExitCode::SUCCESS;
    }
    _ = writeln!(io::stderr(), "freshet: {error:#}");
    if let Some(id) = LAST_REFUSAL.request_id() {
        _ = writeln!(io::stderr(), "freshet: the last request that the cluster refused was {id}");
    }
    let code =
        error.downcast_ref().map_or(FailureCode::Other, |failure: &CommandFailure| failure.code);
    ExitCode::from(code as u8)
}
