//! Compression of response bodies with gzip or zstd, if the client accepts it and the body is large
//! enough.

use std::io::Write;

use bytes::Bytes;
use flate2::write::GzEncoder;
use freshet_door::framing::{Head, Name};
use freshet_host::{Host, ThreadPool};
use tokio::sync::Semaphore;

use crate::response::ResponseBuilder;

/// The smallest body that is compressed. A smaller one fits in one packet as it is.
pub const MIN_COMPRESSED_BYTES: usize = 1 << 10;
/// The largest body that is compressed in the connection's own task. A larger one would hold up the
/// connection's other requests, and goes to the compute pool.
const INLINE_BYTES: usize = 16 << 10;
/// Limits the bodies in the compute pool, since no memory pool counts them. A body that gets no
/// permit is sent uncompressed.
static COMPRESSION_PERMITS: Semaphore = Semaphore::const_new(16);

/// A value of `Content-Encoding`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ContentCoding {
    Identity,
    Gzip,
    Zstd,
}

impl ContentCoding {
    /// The coding with the highest weight in `Accept-Encoding`. Between equals, zstd wins, as it
    /// costs less CPU.
    pub fn accepted(head: &Head) -> Self {
        let mut gzip = None;
        let mut zstd = None;
        let mut identity = None;
        let mut other = None;
        let lists = head.get_all(Name::AcceptEncoding).filter_map(|list| str::from_utf8(list).ok());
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

    /// Sets the response's body, compressed if it is large enough and compression makes it smaller.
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
                vary(response).static_header(Name::ContentEncoding, name).body(compressed)
            }
            None => vary(response).body(body),
        }
    }

    /// Returns the coding's name and the compressed body. It uses the fastest level, since a node
    /// runs out of CPU before it runs out of network.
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
        // Only the length is charged to the client, so the buffer must have no spare capacity.
        compressed.shrink_to_fit();
        Some((name, compressed))
    }
}

/// Tells caches that the response depends on `Accept-Encoding`.
pub fn vary(response: ResponseBuilder) -> ResponseBuilder {
    response.static_header(Name::Vary, "accept-encoding")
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
            let request = http::Request::get("/").header(Name::AcceptEncoding, list).body(());
            let head = Head::from_parts(&request.unwrap().into_parts().0).unwrap();
            assert_eq!(ContentCoding::accepted(&head), coding, "{list}");
        }
    }
}
