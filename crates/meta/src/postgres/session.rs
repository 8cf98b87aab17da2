//! A connection to the primary that is reopened as needed. One call uses it at a time, and it is
//! kept only if that call succeeds, or runs out of time for having had to wait for it.
//!
//! A server can refuse new connections while it serves the old ones, as at `max_connections`. A session
//! that cannot reopen its connection then borrows another session's, so that a node which heartbeats can
//! make every other call too.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;

use futures::FutureExt;
use futures::future::{BoxFuture, Either, select};
use tokio::runtime::Handle;
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{Client, Error, Row, SimpleQueryMessage};

use super::connection::PostgresConnection;
use super::hosts::PostgresHosts;
use crate::timing::SILENT_CONNECTION_AFTER;
use crate::{Answered, Unavailable};

/// The value of a statement's parameter.
pub type Argument = (Box<dyn ToSql + Send + Sync>, Type);

pub struct PostgresSession {
    hosts: Arc<PostgresHosts>,
    /// The runtime that sockets are registered with, and that calls run on. A caller's own
    /// runtime may have no I/O driver, or be too busy to look after a connection that others will
    /// use.
    runtime: Option<Handle>,
    own: Arc<ConnectionSlot>,
    /// The other sessions' connections that this one may borrow, the most preferred first.
    lenders: Vec<Arc<ConnectionSlot>>,
    /// When the last attempt to open in the background began.
    reopened_at: parking_lot::Mutex<Option<Instant>>,
}

/// The place of one of a node's connections.
#[derive(Default)]
pub struct ConnectionSlot {
    state: Mutex<SessionState>,
    /// How the last attempt to open it ended, unless it has since been found closed. This can be read
    /// while a call holds the state.
    last_open: parking_lot::Mutex<Option<OpenOutcome>>,
}

#[derive(Clone, Copy)]
enum OpenOutcome {
    Opened { at: Instant },
    Failed { began: Instant },
}

#[derive(Default)]
enum SessionState {
    #[default]
    Closed,
    /// The handshake outlives a caller that gives up, and the next caller carries it on.
    Opening {
        host: usize,
        began: Instant,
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
    pub fn new(
        hosts: Arc<PostgresHosts>,
        own: &Arc<ConnectionSlot>,
        lenders: [&Arc<ConnectionSlot>; 3],
    ) -> Arc<Self> {
        let lenders = lenders.into_iter().cloned().collect();
        Arc::new(Self {
            hosts,
            runtime: Some(Handle::current()),
            own: own.clone(),
            lenders,
            reopened_at: None.into(),
        })
    }

    /// A session for callers whose runtime has an I/O driver, and who must not depend on any other
    /// runtime. So it borrows no connection.
    pub fn on_callers_runtime(hosts: Arc<PostgresHosts>, own: &Arc<ConnectionSlot>) -> Arc<Self> {
        Arc::new(Self {
            hosts,
            runtime: None,
            own: own.clone(),
            lenders: Vec::new(),
            reopened_at: None.into(),
        })
    }

    /// Runs a statement that takes no lock that another waits for.
    pub async fn read(self: &Arc<Self>, sql: &str, arguments: Vec<Argument>) -> Answered<Vec<Row>> {
        let (session, sql) = (self.clone(), sql.to_owned());
        self.run(async move {
            let arguments =
                Vec::from_iter(arguments.iter().map(|(value, kind)| (&**value as _, kind.clone())));
            session.call(async |client| client.query_typed(&sql, &arguments).await).await
        })
        .await
    }

    /// Runs statements as one transaction, unless they commit, and returns the last short value that they select.
    ///
    /// This is a single protocol message: the server starts only when it has all of it, and commits
    /// without hearing from us again. With bound parameters it would hold its locks from `Execute`
    /// until `Sync`, and a node can be paused between the two.
    pub async fn write(self: &Arc<Self>, sql: &str) -> Answered<String> {
        let (session, sql) = (self.clone(), sql.to_owned());
        let call =
            async move { session.call(async |client| client.simple_query(&sql).await).await };
        let messages = self.run(call).await?;
        let value = messages.iter().rev().find_map(|message| match message {
            SimpleQueryMessage::Row(row) => row.try_get(0).ok()?,
            _ => None,
        });
        value.map(str::to_owned).ok_or_else(|| Unavailable("it selected no value".into()))
    }

    /// Runs a call on the session's runtime, until this future is dropped. A call holds the connection, and its caller may
    /// share a thread of low priority with a compaction. A failover's calls would then wait seconds for that thread.
    async fn run<T: Send + 'static>(
        &self,
        call: impl Future<Output = Answered<T>> + Send + 'static,
    ) -> Answered<T> {
        let Some(runtime) = &self.runtime else { return call.await };
        let mut task = JoinSet::new();
        task.spawn_on(call, runtime);
        task.join_next().await.expect("it has just been spawned").map_err(Unavailable::because)?
    }

    async fn call<T>(&self, ask: impl AsyncFnOnce(&Client) -> Result<T, Error>) -> Answered<T> {
        let called = Instant::now();
        let slot = self.lender().unwrap_or(&self.own);
        let mut state = slot.state.lock().await;
        let host = self.hosts.primary();
        let mut reporter = FailureReporter { hosts: &self.hosts, host, is_answered: false };
        let exchange = async {
            let (connection, earlier) = self.take_connection(slot, &mut state, host).await?;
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

    /// Another session's connection, if this one could not be opened and that one has been open since
    /// before the attempt. A connection that was opened later only shows that an outage has ended.
    fn lender(&self) -> Option<&ConnectionSlot> {
        let Some(OpenOutcome::Failed { began }) = *self.own.last_open.lock() else { return None };
        let is_older = |slot: &&Arc<ConnectionSlot>| matches!(*slot.last_open.lock(), Some(OpenOutcome::Opened { at }) if at < began);
        let lender = self.lenders.iter().find(is_older)?;
        self.reopen_in_background();
        Some(lender)
    }

    /// Tries to open the session's own connection, unless an earlier attempt may still be under way.
    fn reopen_in_background(&self) {
        let Some(runtime) = &self.runtime else { return };
        let host = self.hosts.primary();
        let server = self.hosts.server(host);
        let mut reopened_at = self.reopened_at.lock();
        if reopened_at.is_some_and(|at| at.elapsed() < server.connect_timeout) {
            return;
        }
        *reopened_at = Some(Instant::now());
        let own = self.own.clone();
        runtime.spawn(async move {
            if let Ok(connection) = PostgresConnection::open(&server).await {
                *own.state.lock().await =
                    SessionState::Idle { host, connection, unanswered_since: None };
                *own.last_open.lock() = Some(OpenOutcome::Opened { at: Instant::now() });
            }
        });
    }

    /// Also returns since when the connection has owed an answer. `state` is that of `slot`.
    async fn take_connection(
        &self,
        slot: &ConnectionSlot,
        state: &mut SessionState,
        primary: usize,
    ) -> Answered<(PostgresConnection, Option<Instant>)> {
        match std::mem::take(state) {
            SessionState::Idle { host, connection, unanswered_since } if host == primary => {
                if let Some(connection) = connection.unless_closed() {
                    return Ok((connection, unanswered_since));
                }
            }
            opening @ SessionState::Opening { host, .. } if host == primary => *state = opening,
            _ => {}
        }
        slot.last_open.lock().take_if(|it| matches!(it, OpenOutcome::Opened { .. }));
        // A socket belongs to the runtime that opens it, so only its own session may do that.
        if !std::ptr::eq(slot, &*self.own) {
            return Err(Unavailable("a borrowed connection has been closed".into()));
        }
        match *state {
            SessionState::Opening { began, .. } => {
                if began.elapsed() >= self.hosts.server(primary).connect_timeout {
                    *slot.last_open.lock() = Some(OpenOutcome::Failed { began });
                    *state = self.open(primary);
                }
            }
            _ => *state = self.open(primary),
        }
        let SessionState::Opening { handshake, began, .. } = state else {
            unreachable!("it was just set")
        };
        let opened = poll_fn(|context| {
            let _runtime = self.runtime.as_ref().map(Handle::enter);
            handshake.poll_unpin(context)
        });
        let opened = opened.await;
        *slot.last_open.lock() = Some(match opened {
            Ok(_) => OpenOutcome::Opened { at: Instant::now() },
            Err(_) => OpenOutcome::Failed { began: *began },
        });
        *state = SessionState::Closed;
        Ok((opened?, None))
    }

    fn open(&self, host: usize) -> SessionState {
        let server = self.hosts.server(host);
        let handshake = async move { PostgresConnection::open(&server).await }.boxed();
        SessionState::Opening { host, began: Instant::now(), handshake }
    }
}
