//! Cuts input into records, each as soon as its last byte has arrived.

use std::cell::Cell;
use std::io::{self, BufRead, Read};

use anyhow::{Context, bail};
use freshet_client::Bodies;
use freshet_http::JsonText;

const MAX_BYTES: usize = Bodies::MAX_RECORD_BYTES;
/// The most input read for one JSON value: the largest record, and as much white space before it.
const ALLOWANCE_BYTES: usize = 2 * MAX_BYTES;

/// Gives `take` each line with its newline, so that the records end to end are the input again.
/// A line that is too long for one record becomes several. It stops early if `take` says false.
pub fn lines(mut input: impl BufRead, mut take: impl FnMut(Vec<u8>) -> bool) -> anyhow::Result<()> {
    loop {
        let mut line = Vec::new();
        let read = input.by_ref().take(MAX_BYTES as u64).read_until(b'\n', &mut line);
        if read.context("cannot read the input")? == 0 || !take(line) {
            return Ok(());
        }
    }
}

/// Gives `take` each JSON value, however the values are spread over lines.
pub fn values(input: impl BufRead, mut take: impl FnMut(Vec<u8>) -> bool) -> anyhow::Result<()> {
    let input = crate::text::decoded(input);
    let allowance = Cell::new(ALLOWANCE_BYTES);
    let parser =
        serde_json::Deserializer::from_reader(LimitedReader { input, allowance: &allowance });
    for value in parser.into_iter::<JsonText<String>>() {
        let spent = allowance.replace(ALLOWANCE_BYTES) == 0;
        let value = match value.map(JsonText::text) {
            Ok(value) if value.len() <= MAX_BYTES => value,
            Err(error) if error.is_io() && !spent => bail!("cannot read the input: {error}"),
            Err(error) if !spent => bail!(
                "this stream takes only JSON; fix the input, or create a stream with --type text: \
                 {error}"
            ),
            _ => {
                bail!("a value is larger than a record's 8 MiB; split it, perhaps with `jq '.[]'`")
            }
        };
        if !take(value.into_bytes()) {
            break;
        }
    }
    Ok(())
}

/// A reader that fails once its allowance is spent, so that an endless value does not fill the
/// memory.
struct LimitedReader<'a, R> {
    input: R,
    allowance: &'a Cell<usize>,
}

impl<R: Read> Read for LimitedReader<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.allowance.get() == 0 {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        let count = self.input.read(buffer)?;
        self.allowance.update(|left| left.saturating_sub(count));
        Ok(count)
    }
}

#[cfg(test)]
mod tests {
    use std::io::BufReader;

    use super::*;

    fn keep(records: &mut Vec<String>) -> impl FnMut(Vec<u8>) -> bool {
        |record| {
            records.push(String::from_utf8(record).unwrap());
            true
        }
    }

    #[test]
    fn lines_end_to_end_are_the_input() {
        let (long, mut records) = ("x".repeat(MAX_BYTES), Vec::new());
        lines(format!("a\r\n\n{long}y\nz").as_bytes(), keep(&mut records)).unwrap();
        assert_eq!(records, ["a\r\n", "\n", &long, "y\n", "z"]);
    }

    #[test]
    fn each_value_keeps_its_text_and_a_mistake_is_placed() {
        let mut records = Vec::new();
        let error = values(&b"1e999 [1,\n2]{}\n\"a\"\noops"[..], keep(&mut records)).unwrap_err();
        assert_eq!(records, ["1e999", "[1,\n2]", "{}", "\"a\""]);
        assert!(error.to_string().contains("line 4"), "{error}");
    }

    #[test]
    fn a_key_that_the_parser_reserves_is_taken_like_any_other() {
        let odd = r#"{"$serde_json::private::RawValue": "1"}"#;
        let mut records = Vec::new();
        values(odd.as_bytes(), keep(&mut records)).unwrap();
        assert_eq!(records, [odd]);
    }

    #[test]
    fn an_endless_value_is_refused() {
        let endless = BufReader::new(b"\"".chain(io::repeat(b'x')));
        assert!(values(endless, |_| true).unwrap_err().to_string().contains("8 MiB"));
    }
}
