//! Compressing whole responses, for clients that accept that and where it is worth the work.

use std::io::Write;

use bytes::Bytes;
use flate2::write::GzEncoder;
use freshet_host::{Host, ThreadPool};
use http::HeaderMap;
use http::header::{ACCEPT_ENCODING, CONTENT_ENCODING, VARY};
use tokio::sync::Semaphore;

use crate::response::ResponseBuilder;

/// Less than this fits in a packet as it is.
pub const MIN_COMPRESSED_BYTES: usize = 1 << 10;
/// More than this would hold up the connection's other requests, which share one task.
const INLINE_BYTES: usize = 16 << 10;
/// A body that waits here is in no budget. So when there is no place, it is sent as it is.
static COMPRESSION_PERMITS: Semaphore = Semaphore::const_new(16);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ContentCoding {
    Identity,
    Gzip,
    Zstd,
}

impl ContentCoding {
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
    pub async fn fill(
        self,
        response: ResponseBuilder,
        body: Bytes,
        host: &Host,
    ) -> ResponseBuilder {
        if body.len() < MIN_COMPRESSED_BYTES {
            return response.body(body);
        }
        let compressed = if self == Self::Identity || body.len() <= INLINE_BYTES {
            self.compress(&body)
        } else if let Ok(permit) = COMPRESSION_PERMITS.try_acquire() {
            let body = body.clone();
            host.spawn(ThreadPool::Compute, async move { (self.compress(&body), permit).0 }).await
        } else {
            None
        };
        match compressed.filter(|(_, compressed)| compressed.len() < body.len()) {
            Some((name, compressed)) => {
                vary(response).static_header(CONTENT_ENCODING, name).body(compressed)
            }
            None => vary(response).body(body),
        }
    }

    /// At the fastest level of each: a node's processors are scarcer than its network.
    fn compress(self, body: &[u8]) -> Option<(&'static str, Vec<u8>)> {
        let (name, mut compressed) = match self {
            Self::Identity => return None,
            Self::Zstd => ("zstd", zstd::bulk::compress(body, 1).ok()?),
            Self::Gzip => {
                let mut encoder = GzEncoder::new(Vec::new(), flate2::Compression::fast());
                encoder.write_all(body).ok()?;
                ("gzip", encoder.finish().ok()?)
            }
        };
        // A slow client is charged for the length, and must not hold on to more.
        compressed.shrink_to_fit();
        Some((name, compressed))
    }
}

pub fn vary(response: ResponseBuilder) -> ResponseBuilder {
    response.static_header(VARY, "accept-encoding")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_gets_only_a_coding_that_it_wants() {
        for (list, coding) in [
            ("gzip, deflate, br, zstd", ContentCoding::Zstd),
            ("GZIP", ContentCoding::Gzip),
            ("zstd;q=0.5, gzip", ContentCoding::Gzip),
            ("zstd; q=0, *", ContentCoding::Gzip),
            ("gzip;q=0, *", ContentCoding::Identity),
            ("gzip;q=0.5, identity", ContentCoding::Identity),
            ("br, gzip;q=nan", ContentCoding::Identity),
            ("", ContentCoding::Identity),
        ] {
            let headers = HeaderMap::from_iter([(ACCEPT_ENCODING, list.parse().unwrap())]);
            assert_eq!(ContentCoding::accepted(&headers), coding, "{list}");
        }
    }
}
