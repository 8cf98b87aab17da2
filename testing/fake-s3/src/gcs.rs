//! Google Cloud Storage's XML API, which is S3's with other headers for a PUT.
//!
//! This follows Google's documentation, and has never been compared with the service. The batch
//! deletes of its JSON API are not served.

use std::sync::Arc;

use axum::extract::State;
use http::{HeaderMap, HeaderValue, Uri, header};

use crate::state::Store;

/// The JSON API's listing, as far as a search for soft-deleted objects needs it.
pub async fn list_old_versions(State(store): State<Arc<Store>>, uri: Uri) -> &'static str {
    let asks_for_deleted = uri.query().is_some_and(|it| it.contains("softDeleted=true"));
    if asks_for_deleted && store.conditions.lock().faults.keeps_old_versions {
        r#"{"items": [{"name": "deleted", "softDeleteTime": "2030-01-01T00:00:00Z"}]}"#
    } else {
        "{}"
    }
}

/// Replaces a precondition and a checksum in Google's form with S3's.
pub fn translate(headers: &mut HeaderMap) {
    let generation = headers.remove("x-goog-if-generation-match");
    match generation.map(|it| it.to_str().ok().and_then(|it| it.parse().ok()).unwrap_or(u64::MAX)) {
        Some(0) => _ = headers.insert(header::IF_NONE_MATCH, HeaderValue::from_static("*")),
        Some(generation) => {
            let etag = format!("\"{generation:032x}\"").try_into().expect("it is ASCII");
            headers.insert(header::IF_MATCH, etag);
        }
        None => {}
    }
    let hash = headers.remove("x-goog-hash");
    let crc = hash.as_ref().and_then(|hash| hash.as_bytes().strip_prefix(b"crc32c="));
    if let Some(crc) = crc.and_then(|crc| HeaderValue::from_bytes(crc).ok()) {
        headers.insert("x-amz-checksum-crc32c", crc);
    }
}

/// Adds the object's generation to the headers of an answer. It is the number in the ETag.
pub fn add_generation(headers: &mut HeaderMap) {
    let etag = headers.get(header::ETAG).and_then(|it| it.to_str().ok());
    if let Some(number) = etag.and_then(|it| u64::from_str_radix(it.trim_matches('"'), 16).ok()) {
        headers.insert("x-goog-generation", number.into());
    }
}
