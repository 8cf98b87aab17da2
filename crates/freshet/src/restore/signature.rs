//! The signatures of the records in a restore's note.
//!
//! Any token that may append under a prefix can write to a note there. An HMAC tells apart the records of those
//! who can read the backups. It covers the ID of the note's stream, so that no record of an earlier note can be replayed.

use aws_lc_rs::hmac;
use freshet_client::{Headers, Record, Seq, StreamName};
use freshet_core::StreamId;
use freshet_node::StreamSelection;

const SIGNATURE_HEADER: &str = "freshet-restore-signature";

#[derive(Clone)]
pub struct NoteKey(hmac::Key);

impl NoteKey {
    pub fn new(secret: &[u8]) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, secret))
    }

    /// The record with this `text` and number in the `note`.
    pub fn record<'a>(&self, note: (&StreamName, StreamId), seq: Seq, text: &'a str) -> Record<'a> {
        let signature = self.sign(note, seq, text.as_bytes());
        let headers = Headers::new([StreamSelection::NOTE_HEADER, (SIGNATURE_HEADER, &signature)]);
        Record { headers: headers.expect("they are short and plain"), body: text.as_bytes() }
    }

    pub fn has_signed(&self, note: (&StreamName, StreamId), seq: Seq, record: &Record) -> bool {
        record.headers.get(SIGNATURE_HEADER) == Some(&self.sign(note, seq, record.body))
    }

    fn sign(&self, (name, id): (&StreamName, StreamId), Seq(seq): Seq, body: &[u8]) -> String {
        let tag =
            hmac::sign(&self.0, &[format!("{name}\n{id}\n{seq}\n").as_bytes(), body].concat());
        tag.as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
    }
}
