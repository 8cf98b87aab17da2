//! Mutual authentication by HMAC challenge and response: two nodes prove to each other that they know
//! the cluster's secret, without sending it.
//!
//! A copy of the database knows the secret too, and its map lists the original's nodes. So the nodes
//! also compare their claims on the bucket, which are equal only if they use the same database.
//!
//! Each end also names the newest cluster's version that its release supports, and the connection then speaks
//! the protocol of the lower of the two. Nothing that is sent is stored as it is, so a link need not wait for
//! an upgrade to be finalised. Once it is, owners end the links of an older version. The handshake itself is the same in every release, and must never change.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use freshet_core::NodeEpoch;
use freshet_core::cluster::{ClusterVersion, SupportedVersions};
use freshet_host::{Connection, Network};
use freshet_membership::context::NodeContext;
use freshet_membership::timing::relay::{PEER_HANDSHAKE_TIMEOUT, VACANCY_CHECK_PAUSE};
use freshet_meta::{BucketClaim, Pairing};
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};

/// What a connection is for.
#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    Link,
    /// A second link, which carries only subscriptions, and so need not fence the first.
    TailLink,
    Probe,
    Witness,
    /// The only purpose that a process serves whatever its epoch is, and between epochs.
    WalWitness,
}

impl Purpose {
    /// The first eight bytes of a connection.
    const fn magic(self) -> u64 {
        u64::from_be_bytes(match self {
            Self::Link => *b"freshetI",
            Self::TailLink => Self::Link.magic().to_le_bytes(),
            Self::Witness => *b"fwitnes1",
            Self::WalWitness => *b"fwalwit1",
            Self::Probe => *b"fprobe_4",
        })
    }
}

/// The dialer's first message: the magic, its epoch, the epoch that it wants to reach, its process
/// ID, its newest version, two random numbers, and the generation and nonce of its claim.
type Hello = [u64; 9];
/// The listener's reply: its epoch, its newest version, two random numbers, and the generation and nonce of its claim.
type Welcome = [u64; 6];

const NEWEST_VERSION: u64 = SupportedVersions::THIS_RELEASE.newest.0 as u64;

/// A connection whose handshake is over.
pub struct GreetedConnection {
    pub connection: Connection,
    /// The version whose protocol both ends speak.
    pub version: ClusterVersion,
}

/// This process as the dialling end of connections.
pub struct Dialer {
    pub context: Arc<NodeContext>,
    network: Arc<dyn Network>,
    /// A random ID for this process, which stays the same across its node epochs.
    process: u64,
    /// This node's latest epoch.
    pub epoch: AtomicU64,
}

impl Dialer {
    pub fn new(context: Arc<NodeContext>, network: Arc<dyn Network>) -> Self {
        Self { process: context.host.random(), epoch: AtomicU64::new(0), context, network }
    }

    pub fn own_epoch(&self) -> NodeEpoch {
        NodeEpoch(self.epoch.load(Relaxed))
    }

    /// Connects to `node`. Returns `None` if it is not in the map, or something else answers at its
    /// address.
    pub async fn connect(
        &self,
        node: NodeEpoch,
        purpose: Purpose,
    ) -> io::Result<Option<GreetedConnection>> {
        let context = &self.context;
        let address =
            context.map_watcher.peek(|map| Some(map.members.get(&node)?.peer_address.clone()));
        let Some(address) = address else { return Ok(None) };
        self.greet(&address, Some(node), purpose).await
    }

    /// Connects to whichever of the cluster's processes is at `address`, to tell or ask it about a WAL.
    pub async fn connect_to_witness(&self, address: &str) -> io::Result<Connection> {
        let greeted = self.greet(address, None, Purpose::WalWitness).await?;
        Ok(greeted.ok_or(io::ErrorKind::ConnectionRefused)?.connection)
    }

    /// Waits until `node` has left `address`, which then refuses connections or has another listener. Each connection is
    /// held, so that its end shows an exit at once.
    pub async fn until_vacated(self: Arc<Self>, node: NodeEpoch, address: String) {
        let host = &self.context.host;
        loop {
            let pause = host.sleep(VACANCY_CHECK_PAUSE);
            let knock = async {
                let greeted = self.greet(&address, Some(node), Purpose::Probe).await?;
                greeted.ok_or(io::ErrorKind::ConnectionRefused)?.connection.read_u8().await
            };
            match host.timeout(PEER_HANDSHAKE_TIMEOUT, knock).await {
                Some(Err(error)) if error.kind() == io::ErrorKind::ConnectionRefused => return,
                _ => pause.await,
            }
        }
    }

    /// Returns `None` if the listener is not of this cluster, or has another epoch than one that is `wanted`.
    async fn greet(
        &self,
        address: &str,
        wanted: Option<NodeEpoch>,
        purpose: Purpose,
    ) -> io::Result<Option<GreetedConnection>> {
        let context = &self.context;
        let mut connection = self.network.connect(address).await?;

        let own = self.epoch.load(Relaxed);
        let random = || context.host.random();
        let pairing = context.claims.pairing();
        let [generation, nonce] = claim_words(pairing.claim);
        let hello = [
            purpose.magic(),
            own,
            wanted.map_or(0, |node| node.0),
            self.process,
            NEWEST_VERSION,
            random(),
            random(),
            generation,
            nonce,
        ];
        connection.write_all(&encode_words(&hello)).await?;
        let welcome @ [listener, newest, ..]: Welcome = read_words(&mut connection).await?;
        let is_genuine =
            verify_proof(&mut connection, proof(&pairing, b"listener", hello, welcome)).await?;
        if !is_genuine || wanted.is_some_and(|node| listener != node.0) {
            return Ok(None);
        }
        let proof = proof(&pairing, b"dialer", hello, welcome).finalize().into_bytes();
        connection.write_all(&proof).await?;
        compare_claims(context, hello, welcome)?;
        Ok(Some(GreetedConnection { connection, version: common_version(newest)? }))
    }
}

/// Reads what an incoming connection says that it is for.
pub async fn read_purpose(connection: &mut Connection) -> io::Result<Purpose> {
    let [magic] = read_words(connection).await?;
    let purpose =
        [Purpose::Link, Purpose::TailLink, Purpose::Probe, Purpose::Witness, Purpose::WalWitness]
            .into_iter()
            .find(|it| it.magic() == magic);
    purpose.ok_or_else(|| io::Error::other("the caller does not speak the peer protocol"))
}

/// The listener's side of the handshake, once it has read the `purpose`. Also returns the dialer's process ID.
pub async fn accept(
    context: &NodeContext,
    mut connection: Connection,
    purpose: Purpose,
    own: NodeEpoch,
) -> io::Result<(GreetedConnection, u64)> {
    let magic = purpose.magic().to_be_bytes();
    let hello @ [_, caller, wanted, process, newest, ..]: Hello =
        read_words(&mut magic.as_slice().chain(&mut connection)).await?;
    let pairing = context.claims.pairing();
    let [generation, nonce] = claim_words(pairing.claim);
    let welcome =
        [own.0, NEWEST_VERSION, context.host.random(), context.host.random(), generation, nonce];
    let mut reply = encode_words(&welcome);
    reply.extend(proof(&pairing, b"listener", hello, welcome).finalize().into_bytes());
    connection.write_all(&reply).await?;
    if verify_proof(&mut connection, proof(&pairing, b"dialer", hello, welcome)).await?
        && (wanted == own.0 || purpose == Purpose::WalWitness)
    {
        compare_claims(context, hello, welcome)?;
        let mut newest_caller = context.newest_caller.lock();
        *newest_caller = NodeEpoch(caller).max(*newest_caller);
        Ok((GreetedConnection { connection, version: common_version(newest)? }, process))
    } else {
        Err(io::Error::other("the caller does not know the cluster's secret"))
    }
}

/// The newest version that this release shares with a peer whose own newest is `theirs`.
fn common_version(theirs: u64) -> io::Result<ClusterVersion> {
    let version = ClusterVersion(theirs.min(NEWEST_VERSION) as u16);
    let is_supported = SupportedVersions::THIS_RELEASE.contains(version);
    is_supported.then_some(version).ok_or_else(|| io::Error::other("the peer's release is too old"))
}

fn claim_words(claim: BucketClaim) -> [u64; 2] {
    [claim.generation.0, claim.nonce]
}

/// Fails if the two nodes have different claims on the bucket. That also happens for a moment after
/// the database has restarted, until both have queried it again. So the failure is one to retry, and
/// does not show that the peer has gone.
fn compare_claims(context: &NodeContext, hello: Hello, welcome: Welcome) -> io::Result<()> {
    if hello.last_chunk::<2>() == welcome.last_chunk() {
        return Ok(());
    }
    context.map_watcher.refresh_soon();
    Err(io::Error::other("the peer has another claim on the bucket"))
}

fn proof(pairing: &Pairing, role: &[u8], hello: Hello, welcome: Welcome) -> Hmac<Sha256> {
    let mac = Hmac::new_from_slice(&encode_words(&pairing.peer_secret)).expect("any key will do");
    mac.chain_update(role).chain_update(encode_words(&hello)).chain_update(encode_words(&welcome))
}

async fn verify_proof(connection: &mut Connection, expected: Hmac<Sha256>) -> io::Result<bool> {
    let mut proof = [0; 32];
    connection.read_exact(&mut proof).await?;
    Ok(expected.verify_slice(&proof).is_ok())
}

fn encode_words(words: &[u64]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_be_bytes()).collect()
}

async fn read_words<const N: usize>(
    connection: &mut (impl AsyncRead + Unpin),
) -> io::Result<[u64; N]> {
    let mut words = [[0; 8]; N];
    connection.read_exact(words.as_flattened_mut()).await?;
    Ok(words.map(u64::from_be_bytes))
}
