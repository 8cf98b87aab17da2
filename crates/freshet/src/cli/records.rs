//! Single records, and how the commands write them as JSON.

use std::io::{self, Write};

use base64::prelude::{BASE64_STANDARD, Engine};
use freshet_client::{Headers, Offset, Record, Seq, Span, StreamChange, Timestamp};
use serde_json::Value;

pub struct PrintedRecord<'a> {
    pub number: u64,
    pub timestamp: Timestamp,
    pub headers: Headers<'a>,
    pub body: &'a [u8],
}

pub fn records(spans: &[Span]) -> impl Iterator<Item = PrintedRecord<'_>> {
    spans.iter().flat_map(|span| {
        let numbered = (span.first.0..).zip(span.bodies.records());
        numbered.map(|(number, Record { headers, body })| PrintedRecord {
            number,
            timestamp: span.timestamp,
            headers,
            body,
        })
    })
}

/// Writes a line of JSON for each of the change's records, with its stream's name and ID.
pub fn write_records(change: &StreamChange, out: &mut impl Write) -> io::Result<()> {
    let fields = format!(r#""stream":{},"id":"{}","#, Value::from(change.name.as_str()), change.id);
    records(&change.spans).try_for_each(|record| {
        record.write_described(out, &fields, |seq| change.offset(seq), change.is_json)
    })
}

impl PrintedRecord<'_> {
    /// Writes a JSON record on one line. In valid JSON, line breaks are only white space.
    pub fn write_value(&self, out: &mut impl Write) -> io::Result<()> {
        let lines = self.body.split(|byte| matches!(byte, b'\n' | b'\r'));
        lines.map(<[u8]>::trim_ascii).try_for_each(|line| out.write_all(line))
    }

    /// Writes the record as a JSON object: `fields`, those of a read with `format=records`, and the offset
    /// after the record.
    pub fn write_described(
        &self,
        out: &mut impl Write,
        fields: &str,
        offset: impl Fn(Seq) -> Offset,
        json: bool,
    ) -> io::Result<()> {
        write!(out, r#"{{{fields}"seq":{},"timestamp_ms":{},"#, self.number, self.timestamp.0)?;
        if !self.headers.is_empty() {
            write!(out, r#""headers":{},"#, serde_json::to_string(&self.headers)?)?;
        }
        match str::from_utf8(self.body) {
            _ if json => write!(out, r#""json":"#).and_then(|()| self.write_value(out))?,
            Ok(text) => write!(out, r#""text":{}"#, Value::from(text))?,
            Err(_) => write!(out, r#""base64":"{}""#, BASE64_STANDARD.encode(self.body))?,
        }
        writeln!(out, r#","next_offset":"{}"}}"#, offset(Seq(self.number + 1)))
    }
}
