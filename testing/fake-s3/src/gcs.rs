//! Google Cloud Storage's XML API, which is S3's with other headers for a PUT.
//!
//! This follows Google's documentation, and has never been compared with the service. The batch
//! deletes of its JSON API are not served.

use http::{HeaderMap, HeaderValue, header};

/// Replaces a precondition and a checksum in Google's form with S3's.
pub fn translate(headers: &mut HeaderMap) {
    if headers.remove("x-goog-if-generation-match").is_some_and(|generation| generation == "0") {
        headers.insert(header::IF_NONE_MATCH, HeaderValue::from_static("*"));
    }
    let hash = headers.remove("x-goog-hash");
    let crc = hash.as_ref().and_then(|hash| hash.as_bytes().strip_prefix(b"crc32c="));
    if let Some(crc) = crc.and_then(|crc| HeaderValue::from_bytes(crc).ok()) {
        headers.insert("x-amz-checksum-crc32c", crc);
    }
}
