//! One connection to one host. The calling task drives its I/O, so no background task outlives it.

use std::future::poll_fn;
use std::net::IpAddr;
use std::pin::pin;

use freshet_names::first_to_connect;
use futures::FutureExt;
use futures::future::{BoxFuture, Either, select};
use tokio::time::timeout;
use tokio_postgres::config::{SslMode, TargetSessionAttrs};
use tokio_postgres::error::SqlState;
use tokio_postgres::{AsyncMessage, Client, Error};

use super::server::Server;
use crate::{Answered, Unavailable};

/// The function of PostgreSQL's in which a commit waits for the synchronous standby. If that wait is
/// cancelled the commit still succeeds, with nothing but a warning from here.
const STANDBY_WAIT: &str = "SyncRepWaitForLSN";

pub struct PostgresConnection {
    client: Client,
    /// Does the I/O, and resolves to the reason why the connection is of no more use.
    driver: BoxFuture<'static, Unavailable>,
}

impl PostgresConnection {
    /// The server's timeout covers the whole handshake, since a host may accept and then say nothing. It leaves
    /// out the look-up, which has the C library's limits.
    pub async fn open(server: &Server) -> Answered<Self> {
        let addresses = server.addresses().await?;
        let connecting = timeout(server.connect_timeout, async {
            let (mut config, tls) = server.current_settings().await?;
            // A nearer standby would win every race. A lone address saves the round trip of this check, since a
            // standby fails the first statement.
            if addresses.as_ref().is_some_and(|addresses| addresses.len() > 1) {
                config.target_session_attrs(TargetSessionAttrs::ReadWrite);
            }
            let connect = |address: Option<IpAddr>| {
                let (mut config, tls) = (config.clone(), tls.clone());
                address.map(|address| config.hostaddr(address));
                async move {
                    let connected = config.connect(tls.clone()).await;
                    if config.get_ssl_mode() == SslMode::Prefer
                        && connected.as_ref().is_err_and(may_work_in_plain_text)
                    {
                        return config.ssl_mode(SslMode::Disable).connect(tls).await.or(connected);
                    }
                    connected
                }
            };
            let connected = match addresses {
                Some(addresses) => first_to_connect(addresses, |it| connect(Some(it))).await,
                None => connect(None).await,
            };
            connected.map_err(|error| explain(server, error))
        });
        let timed_out = |_| Unavailable(format!("connecting to {} timed out", server.name));
        let (client, mut socket) = connecting.await.map_err(timed_out)??;
        let driver = async move {
            loop {
                match poll_fn(|context| socket.poll_message(context)).await {
                    Some(Ok(AsyncMessage::Notice(notice)))
                        if notice.routine() == Some(STANDBY_WAIT) =>
                    {
                        return Unavailable("the commit may not have reached the standby".into());
                    }
                    Some(Ok(_)) => {}
                    Some(Err(error)) => return Unavailable::because(error),
                    None => return Unavailable("connection closed".into()),
                }
            }
        };
        Ok(Self { client, driver: driver.boxed() })
    }

    /// After an error the connection must be dropped.
    pub async fn ask<T>(
        &mut self,
        ask: impl AsyncFnOnce(&Client) -> Result<T, Error>,
    ) -> Answered<T> {
        match select(pin!(ask(&self.client)), &mut self.driver).await {
            Either::Left((answer, _)) => answer.map_err(Unavailable::because),
            Either::Right((failure, _)) => Err(failure),
        }
    }

    /// Returns the connection, unless the server closed it while it was idle.
    pub fn unless_closed(mut self) -> Option<Self> {
        (&mut self.driver).now_or_never().is_none().then_some(self)
    }
}

fn may_work_in_plain_text(error: &Error) -> bool {
    is_of_tls(error) || error.code() == Some(&SqlState::INVALID_AUTHORIZATION_SPECIFICATION)
}

/// The driver shows an error's kind only in its message.
fn is_of_tls(error: &Error) -> bool {
    error.to_string().contains("TLS handshake")
}

fn explain(server: &Server, error: Error) -> Unavailable {
    let needs_advice = server.must_verify && is_of_tls(&error);
    let mut unavailable = Unavailable::because(error);
    if needs_advice {
        unavailable.0 += ". Beyond loopback the database must have a verified certificate: add \
                          sslrootcert=FILE to its URL, or give --allow-plaintext";
    }
    unavailable
}
