//! Connecting by name, so that a slow name server or one dead address of several costs only a short delay.
//!
//! Names are looked up by the C library, and so mean what they mean to every other program on the machine.

mod cache;
mod timing;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::LazyLock;

use dns_lookup::{AddrInfoHints, LookupErrorKind, SockType, getaddrinfo};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::cache::NameCache;
use crate::timing::NEXT_ADDRESS_AFTER;

/// The addresses of a name, or of an address in text, in the order that the machine prefers. There is at least one.
///
/// Only a name's first look-up can take long. It goes on if its caller gives up, so that the next attempt has the answer.
pub async fn look_up(host: &str) -> io::Result<Vec<IpAddr>> {
    static CACHE: LazyLock<NameCache> = LazyLock::new(|| NameCache::new(resolve));
    match host.trim_matches(['[', ']']).parse() {
        Ok(address) => Ok(vec![address]),
        Err(_) => CACHE.get(host).await,
    }
}

/// The standard library's look-up does not tell a name that is gone from name servers that have failed.
fn resolve(name: &str) -> io::Result<Vec<IpAddr>> {
    let hints = AddrInfoHints { socktype: SockType::Stream.into(), ..AddrInfoHints::default() };
    match getaddrinfo(Some(name), None, Some(hints)) {
        Ok(found) => found.map(|it| Ok(it?.sockaddr.ip())).collect(),
        Err(error) => match error.kind() {
            LookupErrorKind::NoName | LookupErrorKind::NoData => Ok(Vec::new()),
            _ => Err(error.into()),
        },
    }
}

/// Like [`look_up`], in an order that spreads connections over the addresses.
pub async fn look_up_shuffled(host: &str) -> io::Result<Vec<IpAddr>> {
    let mut addresses = look_up(host).await?;
    addresses.shuffle(&mut rand::rng());
    Ok(addresses)
}

/// Connects to `HOST:PORT`.
pub async fn connect(address: &str) -> io::Result<TcpStream> {
    // This keeps the zone of a link-local address.
    if let Ok(address) = address.parse::<SocketAddr>() {
        return TcpStream::connect(address).await;
    }
    let (host, port) = (address.rsplit_once(':'))
        .and_then(|(host, port)| Some((host, port.parse::<u16>().ok()?)))
        .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidInput, "give a host and a port"))?;
    first_to_connect(look_up(host).await?, |address| TcpStream::connect((address, port))).await
}

/// Tries the addresses as RFC 8305 does: each begins when an earlier attempt has failed, or has been silent for a
/// moment. Returns the first success, or else the last failure.
///
/// # Panics
///
/// If there is no address.
pub async fn first_to_connect<T, E, F>(
    addresses: Vec<IpAddr>,
    connect: impl Fn(IpAddr) -> F,
) -> Result<T, E>
where
    F: Future<Output = Result<T, E>>,
{
    let mut waiting = addresses.into_iter();
    let mut attempts = FuturesUnordered::new();
    loop {
        attempts.extend(waiting.next().map(&connect));
        tokio::select! {
            biased;
            ended = attempts.next() => {
                let ended = ended.expect("there is an address");
                if ended.is_ok() || attempts.is_empty() && waiting.len() == 0 {
                    return ended;
                }
            }
            () = sleep(NEXT_ADDRESS_AFTER), if waiting.len() > 0 => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    /// Each address answers after some milliseconds. Returns the outcome's place, and the time that it has taken.
    async fn race(answers: &[(u64, bool)]) -> (Result<u8, u8>, u128) {
        let began = Instant::now();
        let addresses = (0..answers.len() as u8).map(|place| [0, 0, 0, place].into()).collect();
        let outcome = first_to_connect(addresses, async |address| {
            let IpAddr::V4(address) = address else { unreachable!() };
            let place = address.octets()[3];
            let (after_ms, accepts) = answers[usize::from(place)];
            sleep(std::time::Duration::from_millis(after_ms)).await;
            if accepts { Ok(place) } else { Err(place) }
        });
        (outcome.await, began.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn a_dead_address_costs_a_moment_and_a_slow_one_keeps_its_chance() {
        assert_eq!(race(&[(5, true), (1, true)]).await, (Ok(0), 5));
        assert_eq!(race(&[(60_000, false), (5, true)]).await, (Ok(1), 255));
        assert_eq!(race(&[(1, false), (5, true)]).await, (Ok(1), 6));
        assert_eq!(race(&[(900, true), (1, false)]).await, (Ok(0), 900));
        assert_eq!(race(&[(900, false), (1, false)]).await, (Err(0), 900));
    }
}
