//! Receiving the body of a PUT, and holding it to the checksum that came with it.

use bytes::Bytes;
use futures::TryStreamExt;
use s3s::checksum::ChecksumHasher;
use s3s::crypto::{Checksum, Sha256};
use s3s::dto::PutObjectInput;
use s3s::{S3Request, S3Result, s3_error};

/// S3's own limit for a single PUT.
const MAX_BYTES: i64 = 5 << 30;

/// Copies the body into a buffer of its exact size, so that a stored object pins nothing else.
pub async fn receive(input: &mut PutObjectInput) -> S3Result<Bytes> {
    let length = input.content_length.ok_or(s3_error!(MissingContentLength))?;
    if !(0..=MAX_BYTES).contains(&length) {
        return Err(s3_error!(EntityTooLarge));
    }
    let mut body = Vec::with_capacity(length as usize);
    if let Some(mut chunks) = input.body.take() {
        while let Some(chunk) = chunks.try_next().await.map_err(|_| s3_error!(IncompleteBody))? {
            body.extend_from_slice(&chunk);
        }
    }
    Ok(body.into())
}

/// Checks the `x-amz-checksum-*` headers or, without any, the digest that the request signed.
pub fn verify(request: &S3Request<PutObjectInput>, body: &[u8]) -> S3Result<()> {
    let input = &request.input;
    let stated = [
        &input.checksum_crc32,
        &input.checksum_crc32c,
        &input.checksum_crc64nvme,
        &input.checksum_sha1,
        &input.checksum_sha256,
    ];
    let sound = if stated.iter().any(|checksum| checksum.is_some()) {
        let mut hasher = ChecksumHasher {
            crc32: input.checksum_crc32.is_some().then(Checksum::new),
            crc32c: input.checksum_crc32c.is_some().then(Checksum::new),
            crc64nvme: input.checksum_crc64nvme.is_some().then(Checksum::new),
            sha1: input.checksum_sha1.is_some().then(Checksum::new),
            sha256: input.checksum_sha256.is_some().then(Checksum::new),
        };
        hasher.update(body);
        let actual = hasher.finalize();
        let actual = [
            &actual.checksum_crc32,
            &actual.checksum_crc32c,
            &actual.checksum_crc64nvme,
            &actual.checksum_sha1,
            &actual.checksum_sha256,
        ];
        stated == actual
    } else {
        // The header may also hold a word, such as UNSIGNED-PAYLOAD.
        let signed =
            request.headers.get("x-amz-content-sha256").and_then(|it| hex::decode(it).ok());
        signed.is_none_or(|digest| digest == Sha256::checksum(body))
    };
    if sound { Ok(()) } else { Err(s3_error!(BadDigest, "the body does not match its checksum")) }
}
