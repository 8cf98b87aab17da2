//! What peers say. Requests go to a real node, from a stranger or from one that knows the secret.

use bytes::Bytes;
use freshet_core::cluster::SupportedVersions;
use freshet_core::codec;
use freshet_meta::{Database, Pairing, Wanted};
use freshet_node::wire::{PacketHeader, PeerResponse, Update};
use freshet_storage::frame;
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

use crate::batch::use_outcome;
use crate::cluster::use_map;
use crate::solo::{Solo, connection, send};
use crate::{assert_travels, sequence};

/// How a packet begins that brings no signal, and no slice of a bulky message.
const NO_SLICE: &[u8] = &[0, 0];

pub fn run(input: &[u8]) -> Option<()> {
    let reply = match input.split_first()? {
        (0, bytes) => call(false, bytes),
        (1, packets) => call(true, packets),
        (2, requests) => {
            let mut packet = Vec::new();
            frame::write(&mut packet, |payload| payload.extend([NO_SLICE, requests].concat()));
            call(true, &packet)
        }
        (_, responses) => {
            sequence(responses).for_each(use_response);
            return None;
        }
    };
    find_answer(reply.into())
}

fn find_answer(mut packets: Bytes) -> Option<()> {
    loop {
        let packet = frame::read(&packets)?;
        let mut messages = &packet[..];
        codec::take::<PacketHeader<&[u8]>>(&mut messages).ok()?;
        let mut responses = sequence(messages);
        if responses.any(|response| matches!(response, PeerResponse::Answer(..))) {
            return Some(());
        }
        packets = packets.slice(frame::HEADER_BYTES + packet.len()..);
    }
}

fn use_response(response: PeerResponse) {
    assert_travels(&response);
    match response {
        PeerResponse::Answer(_, outcome, ..) => use_outcome(&outcome),
        PeerResponse::Update(_, Update::Written { span, .. }) => {
            drop(span.clone().starting_at(span.first + 1))
        }
        PeerResponse::Map(map) => use_map(&map),
        _ => {}
    }
}

fn call(as_a_peer: bool, bytes: &[u8]) -> Vec<u8> {
    Solo::withstands(async |solo| {
        let (mut near, far) = connection();
        solo.peers.send(Box::new(far)).await.unwrap();
        if as_a_peer {
            greet(solo, &mut near).await;
        }
        send(near, bytes).await
    })
}

async fn greet(solo: &Solo, connection: &mut DuplexStream) {
    let Pairing { claim, peer_secret: secret, .. } =
        solo.database.metadata_snapshot(&Wanted::Epochs).await.unwrap().pairing;
    let (magic, epoch) = (u64::from_be_bytes(*b"freshetI"), solo.node.epoch().unwrap());
    let version = SupportedVersions::THIS_RELEASE.newest.0.into();
    let hello = [magic, 0, epoch.0, 0, version, 0, 0, claim.generation.0, claim.nonce];
    let (hello, mut welcome) = (hello.map(u64::to_be_bytes).concat(), [0; 48 + 32]);
    connection.write_all(&hello).await.unwrap();
    connection.read_exact(&mut welcome).await.unwrap();
    let proof = Hmac::<Sha256>::new_from_slice(&secret.map(u64::to_be_bytes).concat()).unwrap();
    let proof = proof.chain_update(b"dialer").chain_update(hello).chain_update(&welcome[..48]);
    connection.write_all(&proof.finalize().into_bytes()).await.unwrap();
}
