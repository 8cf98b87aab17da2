//! Signs what a feed gives to its clients to keep.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::{FeedPosition, GroupRecord, RetryPosition, SeenHistory};
use crate::codec::{self, DecodeError, Versioned};
use crate::{ClusterLife, HashSeed};

const SIGNATURE_BYTES: usize = 8;
/// Begins a [`RetryPosition`]. No other position has a dot.
const RETRY_MARK: &str = "retry.";

/// A position as a client keeps it. The cluster's own copies of positions need no history, since a snapshot puts
/// them back too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PositionInHistory {
    pub position: FeedPosition,
    pub history: SeenHistory,
}

/// Its version 1 is a bare [`FeedPosition`].
impl Versioned for PositionInHistory {
    const VERSION: u8 = 2;

    fn from_earlier_version(version: u8, bytes: &[u8]) -> Result<Self, DecodeError> {
        if version != FeedPosition::VERSION {
            return Err(DecodeError::Version(version));
        }
        Ok(Self { position: codec::decode(bytes)?, history: SeenHistory::default() })
    }
}

/// Ties a value to one cluster and one prefix. A position that was used with another would silently
/// skip changes, and one with ranges of a client's choosing would reveal the hashes of names.
#[derive(Clone, Copy)]
pub struct FeedSigner<'a> {
    pub seed: HashSeed,
    /// The secret that signs positions. `None` for a cluster from before there were any, whose clients
    /// hold positions that are signed with the seed alone.
    pub life: Option<ClusterLife>,
    pub prefix: &'a str,
}

impl FeedSigner<'_> {
    /// Signs without the life, since a group's records are restored together with the streams.
    pub fn write_record(self, record: &GroupRecord) -> Vec<u8> {
        Self { life: None, ..self }.sign(record)
    }

    pub fn read_record(self, signed: &[u8]) -> Option<GroupRecord> {
        Self { life: None, ..self }.verify(signed).filter(GroupRecord::is_valid)
    }

    pub fn write_position(self, position: &FeedPosition) -> String {
        BASE64_URL_SAFE_NO_PAD.encode(self.sign(position))
    }

    /// Only a cluster of version 3 may have a `history` that is not blank.
    pub fn write_position_in(self, position: FeedPosition, history: &SeenHistory) -> String {
        if history.is_blank() {
            return self.write_position(&position);
        }
        let history = history.clone();
        BASE64_URL_SAFE_NO_PAD.encode(self.sign(&PositionInHistory { position, history }))
    }

    pub fn read_position(self, text: &str) -> Option<PositionInHistory> {
        let signed = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
        self.verify::<PositionInHistory>(&signed).filter(|it| it.position.is_valid_from_client())
    }

    /// The position of the round's `share` follows after another dot. Only a cluster of version 4 may have that.
    pub fn write_retry_position(self, position: &RetryPosition, share: Option<&str>) -> String {
        let round = format!("{RETRY_MARK}{}", BASE64_URL_SAFE_NO_PAD.encode(self.sign(position)));
        share.map_or_else(|| round.clone(), |share| format!("{round}.{share}"))
    }

    /// A client may know the seed, so the signature does not show that the streams have the prefix.
    pub fn read_retry_position(self, text: &str) -> Option<(RetryPosition, Option<&str>)> {
        let mut parts = text.strip_prefix(RETRY_MARK)?.splitn(2, '.');
        let signed = BASE64_URL_SAFE_NO_PAD.decode(parts.next()?).ok()?;
        let (position, share): (RetryPosition, _) = (self.verify(&signed)?, parts.next());
        let is_valid = position.0.iter().all(|it| it.stream.as_str().starts_with(self.prefix))
            && share.is_none_or(|share| self.read_position(share).is_some());
        is_valid.then_some((position, share))
    }

    fn sign(self, value: &impl Versioned) -> Vec<u8> {
        let bytes = value.to_bytes();
        [&bytes[..], &self.signature(&bytes)].concat()
    }

    fn verify<T: Versioned>(self, signed: &[u8]) -> Option<T> {
        let (bytes, signature) = signed.split_last_chunk()?;
        (self.signature(bytes) == *signature).then(|| T::from_bytes(bytes).ok())?
    }

    /// Only a quarter of the digest is shown, so it cannot be extended.
    fn signature(self, bytes: &[u8]) -> [u8; SIGNATURE_BYTES] {
        let keyed = self.life.map_or_else(Sha256::new, |it| Sha256::new_with_prefix(it.to_bytes()));
        let digest = keyed
            .chain_update(self.seed.0.to_le_bytes())
            .chain_update((self.prefix.len() as u64).to_le_bytes())
            .chain_update(self.prefix)
            .chain_update(bytes)
            .finalize();
        *digest.first_chunk().expect("a digest has 32 bytes")
    }
}
