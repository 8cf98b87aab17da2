//! A connection to the primary that is reopened as needed. One call uses it at a time, and it is
//! kept only if that call succeeds, or runs out of time for having had to wait for it.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;

use futures::FutureExt;
use futures::future::{BoxFuture, Either, select};
use tokio::runtime::Handle;
use tokio::sync::Mutex;
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{Client, Error, Row, SimpleQueryMessage};

use super::connection::PostgresConnection;
use super::hosts::PostgresHosts;
use crate::timing::SILENT_CONNECTION_AFTER;
use crate::{Answered, Unavailable};

pub struct PostgresSession {
    hosts: Arc<PostgresHosts>,
    /// The runtime that sockets are registered with, whichever task opens them. A caller's own
    /// runtime may have no I/O driver, or be too busy to look after a connection that others will
    /// use.
    runtime: Option<Handle>,
    state: Mutex<SessionState>,
}

#[derive(Default)]
enum SessionState {
    #[default]
    Closed,
    /// The handshake outlives a caller that gives up, and the next caller carries it on.
    Opening {
        host: usize,
        deadline: Instant,
        handshake: BoxFuture<'static, Answered<PostgresConnection>>,
    },
    /// A call takes the connection out. If the call fails, the socket is closed.
    Idle {
        host: usize,
        connection: PostgresConnection,
        /// When the oldest statement was sent that has no answer, because its caller gave up.
        unanswered_since: Option<Instant>,
    },
}

/// A statement under way. Dropping it closes the connection, unless its caller has spent its time in the
/// queue or on the handshake. The next would then fare alike, and a slow database would never be heard.
struct PendingStatement<'a> {
    state: &'a mut SessionState,
    host: usize,
    called: Instant,
    connection: Option<PostgresConnection>,
    unanswered_since: Option<Instant>,
}

impl Drop for PendingStatement<'_> {
    fn drop(&mut self) {
        let Self { host, called, unanswered_since, .. } = *self;
        let is_long_ago = |time: Instant| time.elapsed() >= SILENT_CONNECTION_AFTER;
        let is_kept = unanswered_since.is_none_or(|sent| is_long_ago(called) && !is_long_ago(sent));
        if let Some(connection) = self.connection.take().filter(|_| is_kept) {
            *self.state = SessionState::Idle { host, connection, unanswered_since };
        }
    }
}

/// A drop guard that reports its host as suspect, unless the call was answered.
struct FailureReporter<'a> {
    hosts: &'a PostgresHosts,
    host: usize,
    is_answered: bool,
}

impl Drop for FailureReporter<'_> {
    fn drop(&mut self) {
        if !self.is_answered {
            self.hosts.suspect(self.host);
        }
    }
}

impl PostgresSession {
    pub fn new(hosts: Arc<PostgresHosts>) -> Self {
        Self { hosts, runtime: Some(Handle::current()), state: Mutex::default() }
    }

    /// A session for callers whose runtime has an I/O driver, and who must not depend on any other
    /// runtime.
    pub fn on_callers_runtime(hosts: Arc<PostgresHosts>) -> Self {
        Self { hosts, runtime: None, state: Mutex::default() }
    }

    /// Runs a statement that takes no lock that another waits for.
    pub async fn read(
        &self,
        sql: &str,
        arguments: &[(&(dyn ToSql + Sync), Type)],
    ) -> Answered<Vec<Row>> {
        self.call(async |client| client.query_typed(sql, arguments).await).await
    }

    /// Runs statements as one transaction, and returns the one short value that they select.
    ///
    /// This is a single protocol message: the server starts only when it has all of it, and commits
    /// without hearing from us again. With bound parameters it would hold its locks from `Execute`
    /// until `Sync`, and a node can be paused between the two.
    pub async fn write(&self, sql: &str) -> Answered<String> {
        let messages = self.call(async |client| client.simple_query(sql).await).await?;
        let value = messages.iter().find_map(|message| match message {
            SimpleQueryMessage::Row(row) => row.try_get(0).ok()?,
            _ => None,
        });
        value.map(str::to_owned).ok_or_else(|| Unavailable("it selected no value".into()))
    }

    async fn call<T>(&self, ask: impl AsyncFnOnce(&Client) -> Result<T, Error>) -> Answered<T> {
        let called = Instant::now();
        let mut state = self.state.lock().await;
        let host = self.hosts.primary();
        let mut reporter = FailureReporter { hosts: &self.hosts, host, is_answered: false };
        let exchange = async {
            let (connection, earlier) = self.take_connection(&mut state, host).await?;
            let unanswered_since = earlier.or(Some(Instant::now()));
            let mut pending = PendingStatement {
                state: &mut state,
                host,
                called,
                connection: None,
                unanswered_since,
            };
            let answer = pending.connection.insert(connection).ask(ask).await;
            reporter.is_answered = answer.is_ok();
            pending.connection.take_if(|_| answer.is_err());
            pending.unanswered_since = None;
            answer
        };
        match select(pin!(exchange), pin!(self.hosts.replaced(host))).await {
            Either::Left((answer, _)) => answer,
            Either::Right(_) => Err(Unavailable("another host has become the primary".into())),
        }
    }

    /// Also returns since when the connection has owed an answer.
    async fn take_connection(
        &self,
        state: &mut SessionState,
        primary: usize,
    ) -> Answered<(PostgresConnection, Option<Instant>)> {
        *state = match std::mem::take(state) {
            SessionState::Idle { host, connection, unanswered_since } if host == primary => {
                match connection.unless_closed() {
                    Some(connection) => return Ok((connection, unanswered_since)),
                    None => self.open(primary),
                }
            }
            opening @ SessionState::Opening { host, deadline, .. }
                if host == primary && Instant::now() < deadline =>
            {
                opening
            }
            _ => self.open(primary),
        };
        let SessionState::Opening { handshake, .. } = state else {
            unreachable!("it was just set")
        };
        let opened = poll_fn(|context| {
            let _runtime = self.runtime.as_ref().map(Handle::enter);
            handshake.poll_unpin(context)
        });
        let opened = opened.await;
        *state = SessionState::Closed;
        Ok((opened?, None))
    }

    fn open(&self, host: usize) -> SessionState {
        let server = self.hosts.server(host);
        let deadline = Instant::now() + server.connect_timeout;
        let handshake = async move { PostgresConnection::open(&server).await }.boxed();
        SessionState::Opening { host, deadline, handshake }
    }
}
