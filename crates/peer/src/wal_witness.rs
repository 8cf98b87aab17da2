//! The protocol by which a writer tells a peer how far its WAL goes, and a recovery asks that peer.
//! Each message is its length in four bytes and its encoding, and each request has one answer.

use std::io;

use freshet_core::{NodeEpoch, codec};
use freshet_host::Connection;
use freshet_membership::context::NodeContext;
use freshet_membership::testimony::{Testimony, WalStatement};
use freshet_membership::timing::relay::PROBE_IDLE_TIMEOUT;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// Enough for the rings of a writer that has had no database for a month.
const LARGEST_MESSAGE: u32 = 1 << 20;

#[derive(Serialize, Deserialize)]
enum WitnessRequest {
    Record(NodeEpoch, WalStatement),
    Testify(NodeEpoch),
}

/// Returns whether the peer has kept the statement. If not, the `writer` is sealed.
pub async fn tell(
    connection: &mut Connection,
    writer: NodeEpoch,
    statement: WalStatement,
) -> io::Result<bool> {
    send(connection, &WitnessRequest::Record(writer, statement)).await?;
    receive(connection).await
}

/// What the peer knows of a sealed `writer`.
pub async fn ask(connection: &mut Connection, writer: NodeEpoch) -> io::Result<Testimony> {
    send(connection, &WitnessRequest::Testify(writer)).await?;
    receive(connection).await
}

/// Answers requests until the connection fails or falls idle.
pub async fn answer(context: &NodeContext, mut connection: Connection) -> io::Result<()> {
    let NodeContext { host, testimonies, .. } = context;
    loop {
        let request = host.timeout(PROBE_IDLE_TIMEOUT, receive(&mut connection)).await;
        match request.ok_or(io::ErrorKind::TimedOut)?? {
            WitnessRequest::Record(writer, statement) => {
                let is_kept = testimonies.record(&context.map(), writer, &statement);
                send(&mut connection, &is_kept).await?
            }
            WitnessRequest::Testify(writer) => {
                send(&mut connection, &testimonies.testify(&context.map(), writer)).await?
            }
        }
    }
}

async fn send(connection: &mut Connection, message: &impl Serialize) -> io::Result<()> {
    let mut body = Vec::new();
    codec::encode(message, &mut body);
    let length = u32::try_from(body.len()).map_err(io::Error::other)?;
    connection.write_all(&[&length.to_be_bytes()[..], &body].concat()).await?;
    connection.flush().await
}

async fn receive<T: DeserializeOwned>(connection: &mut Connection) -> io::Result<T> {
    let length = connection.read_u32().await?;
    if length > LARGEST_MESSAGE {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let mut body = vec![0; length as usize];
    connection.read_exact(&mut body).await?;
    codec::decode(&body).map_err(io::Error::other)
}
