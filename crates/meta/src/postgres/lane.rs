//! One connection, used by one call at a time and kept only if that call ends well.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Either, select};
use tokio::runtime::Handle;
use tokio::sync::Mutex;
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{Client, Error, Row, SimpleQueryMessage};

use super::server::Server;
use crate::{Answered, Unavailable};

pub struct Lane {
    server: Arc<Server>,
    /// Sockets belong to this runtime whoever opens them. A caller's own may have no I/O, or be
    /// too busy to look after a connection that others will use.
    runtime: Option<Handle>,
    /// A call takes the connection out. If the call fails or is dropped, so is the socket.
    idle: Mutex<Option<Connection>>,
}

struct Connection {
    client: Client,
    /// Does the I/O. The call itself polls it, so no task outlives a connection.
    driver: BoxFuture<'static, Result<(), Error>>,
}

impl Lane {
    pub fn new(server: Arc<Server>) -> Self {
        Self { server, runtime: Some(Handle::current()), idle: Mutex::default() }
    }

    /// For callers whose runtime has I/O, and who must not depend on any other.
    pub fn on_callers_runtime(server: Arc<Server>) -> Self {
        Self { server, runtime: None, idle: Mutex::default() }
    }

    /// Runs a statement that takes no lock but a reader's.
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
        let mut idle = self.idle.lock().await;
        let mut connection = match idle.take().and_then(Connection::unless_closed) {
            Some(connection) => connection,
            None => self.connect().await.map_err(Unavailable::because)?,
        };
        let answer = match select(pin!(ask(&connection.client)), &mut connection.driver).await {
            Either::Left((answer, _)) => answer.map_err(Unavailable::because)?,
            Either::Right((Err(error), _)) => return Err(Unavailable::because(error)),
            Either::Right((Ok(()), _)) => return Err(Unavailable("connection closed".into())),
        };
        *idle = Some(connection);
        Ok(answer)
    }

    async fn connect(&self) -> Result<Connection, Error> {
        let mut connecting = pin!(self.server.config.connect(self.server.tls.clone()));
        let connected = poll_fn(|context| {
            let _runtime = self.runtime.as_ref().map(Handle::enter);
            connecting.as_mut().poll(context)
        });
        let (client, driver) = connected.await?;
        Ok(Connection { client, driver: driver.boxed() })
    }
}

impl Connection {
    /// The server may have hung up while nobody was listening.
    fn unless_closed(mut self) -> Option<Self> {
        (&mut self.driver).now_or_never().is_none().then_some(self)
    }
}
