//! How two nodes prove to each other that they know the cluster's secret, without sending it.

use std::io;

use freshet_core::NodeEpoch;
use freshet_host::Connection;
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::base::Base;

const MAGIC_AND_VERSION: u64 = u64::from_be_bytes(*b"freshet1");

/// The magic, the dialer's epoch, the epoch that it wants, its process, and two random numbers.
type Hello = [u64; 6];
/// The listener's epoch, and two random numbers.
type Welcome = [u64; 3];

/// Whether `wanted` is at the other end. If not, it is no longer at this address.
pub(super) async fn greet(
    base: &Base,
    connection: &mut Connection,
    (own, process): (NodeEpoch, u64),
    wanted: NodeEpoch,
) -> io::Result<bool> {
    let hello =
        [MAGIC_AND_VERSION, own.0, wanted.0, process, base.host.random(), base.host.random()];
    connection.write_all(&words(&hello)).await?;
    let welcome = read_words(connection).await?;
    let genuine = check(connection, proof(base, b"listener", hello, welcome)).await?;
    if !genuine || welcome[0] != wanted.0 {
        return Ok(false);
    }
    connection.write_all(&proof(base, b"dialer", hello, welcome).finalize().into_bytes()).await?;
    Ok(true)
}

/// Returns the number that the dialer's process goes by.
pub(super) async fn welcome(
    base: &Base,
    connection: &mut Connection,
    own: NodeEpoch,
) -> io::Result<u64> {
    let hello @ [MAGIC_AND_VERSION, _, _, process, ..]: Hello = read_words(connection).await?
    else {
        return Err(io::Error::other(
            "the caller does not speak this version of the peer protocol",
        ));
    };
    let welcome = [own.0, base.host.random(), base.host.random()];
    let mut reply = words(&welcome);
    reply.extend(proof(base, b"listener", hello, welcome).finalize().into_bytes());
    connection.write_all(&reply).await?;
    if check(connection, proof(base, b"dialer", hello, welcome)).await? && hello[2] == own.0 {
        Ok(process)
    } else {
        Err(io::Error::other("the caller does not know the cluster's secret"))
    }
}

fn proof(base: &Base, role: &[u8], hello: Hello, welcome: Welcome) -> Hmac<Sha256> {
    let mac = Hmac::new_from_slice(&words(&base.identity.secret)).expect("any key will do");
    mac.chain_update(role).chain_update(words(&hello)).chain_update(words(&welcome))
}

async fn check(connection: &mut Connection, expected: Hmac<Sha256>) -> io::Result<bool> {
    let mut proof = [0; 32];
    connection.read_exact(&mut proof).await?;
    Ok(expected.verify_slice(&proof).is_ok())
}

fn words(words: &[u64]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_be_bytes()).collect()
}

async fn read_words<const N: usize>(connection: &mut Connection) -> io::Result<[u64; N]> {
    let mut words = [[0; 8]; N];
    connection.read_exact(words.as_flattened_mut()).await?;
    Ok(words.map(u64::from_be_bytes))
}
