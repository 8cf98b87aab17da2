//! Compressing whole responses, for clients that accept that and where it is worth the work.

use std::io::Write;

use bytes::Bytes;
use flate2::write::GzEncoder;
use freshet_host::{Host, ThreadPool};
use http::HeaderMap;
use http::header::{ACCEPT_ENCODING, CONTENT_ENCODING, VARY};
use tokio::sync::Semaphore;

use crate::reply::Reply;

/// Less than this fits in a packet as it is.
pub const WORTHWHILE_BYTES: usize = 1 << 10;
/// More than this would hold up the connection's other requests, which share one task.
const INLINE_BYTES: usize = 16 << 10;
/// A body that waits here is in no budget. So when there is no place, it is sent as it is.
static PLACES: Semaphore = Semaphore::const_new(16);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Coding {
    Identity,
    Gzip,
    Zstd,
}

impl Coding {
    /// The one that the client likes best, and of equals the cheapest.
    pub fn accepted(headers: &HeaderMap) -> Self {
        let (mut gzip, mut zstd, mut identity, mut other) = (None, None, None, None);
        let lists = headers.get_all(ACCEPT_ENCODING).iter().filter_map(|list| list.to_str().ok());
        for item in lists.flat_map(|list| list.split(',')) {
            let (name, weight) = item.split_once(';').unwrap_or((item, "q=1"));
            let weight = weight.trim().get(2..).and_then(|weight| weight.parse::<f32>().ok());
            match name.trim() {
                name if name.eq_ignore_ascii_case("gzip") => gzip = weight,
                name if name.eq_ignore_ascii_case("zstd") => zstd = weight,
                name if name.eq_ignore_ascii_case("identity") => identity = weight,
                "*" => other = weight,
                _ => {}
            }
        }
        let [gzip, zstd] = [gzip.or(other), zstd].map(Option::unwrap_or_default);
        let (best, weight) = if zstd >= gzip { (Self::Zstd, zstd) } else { (Self::Gzip, gzip) };
        if weight > 0.0 && Some(weight) >= identity { best } else { Self::Identity }
    }

    /// Gives the reply its body, compressed if that is large enough and gets smaller.
    pub async fn fill(self, reply: Reply, body: Bytes, host: &Host) -> Reply {
        if body.len() < WORTHWHILE_BYTES {
            return reply.body(body);
        }
        let packed = if self == Self::Identity || body.len() <= INLINE_BYTES {
            self.pack(&body)
        } else if let Ok(place) = PLACES.try_acquire() {
            let body = body.clone();
            host.spawn(ThreadPool::Compute, async move { (self.pack(&body), place).0 }).await
        } else {
            None
        };
        match packed.filter(|(_, packed)| packed.len() < body.len()) {
            Some((name, packed)) => vary(reply).fixed(CONTENT_ENCODING, name).body(packed),
            None => vary(reply).body(body),
        }
    }

    /// At the fastest level of each: a node's processors are scarcer than its network.
    fn pack(self, body: &[u8]) -> Option<(&'static str, Vec<u8>)> {
        let (name, mut packed) = match self {
            Self::Identity => return None,
            Self::Zstd => ("zstd", zstd::bulk::compress(body, 1).ok()?),
            Self::Gzip => {
                let mut encoder = GzEncoder::new(Vec::new(), flate2::Compression::fast());
                encoder.write_all(body).ok()?;
                ("gzip", encoder.finish().ok()?)
            }
        };
        // A slow client is charged for the length, and must not hold on to more.
        packed.shrink_to_fit();
        Some((name, packed))
    }
}

pub fn vary(reply: Reply) -> Reply {
    reply.fixed(VARY, "accept-encoding")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_gets_only_a_coding_that_it_wants() {
        for (list, coding) in [
            ("gzip, deflate, br, zstd", Coding::Zstd),
            ("GZIP", Coding::Gzip),
            ("zstd;q=0.5, gzip", Coding::Gzip),
            ("zstd; q=0, *", Coding::Gzip),
            ("gzip;q=0, *", Coding::Identity),
            ("gzip;q=0.5, identity", Coding::Identity),
            ("br, gzip;q=nan", Coding::Identity),
            ("", Coding::Identity),
        ] {
            let headers = HeaderMap::from_iter([(ACCEPT_ENCODING, list.parse().unwrap())]);
            assert_eq!(Coding::accepted(&headers), coding, "{list}");
        }
    }
}
