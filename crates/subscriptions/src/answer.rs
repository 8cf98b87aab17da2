//! Finds `{"done": true}` in the answer to a webhook, in little memory.
//!
//! A receiver may send the whole wake back with it, which can be megabytes for each subscription. So only an outline
//! is kept: the outermost object, with its nested values and its long strings left empty.

use serde_json::Value;

use super::state::MAX_REPORT_BYTES;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
const MAX_OUTLINE_BYTES: usize = 16 << 10;
/// No longer string is a spelling of `done`, even with every letter escaped.
const MAX_STRING_BYTES: usize = 24;

#[derive(Default)]
pub struct AnswerOutline {
    outline: Vec<u8>,
    answer_bytes: usize,
    /// How many objects and arrays are open.
    depth: usize,
    string: Option<OpenString>,
}

#[derive(Default)]
struct OpenString {
    /// Its first bytes: one more than are kept, if it is too long.
    text: Vec<u8>,
    is_in_escape: bool,
}

impl AnswerOutline {
    /// Whether the rest of the answer can matter.
    pub fn may_be_object(&self) -> bool {
        self.outline.first().is_none_or(|&first| first == b'{')
    }

    /// Takes the answer's next bytes, or says which limit they exceed.
    pub fn add(&mut self, bytes: &[u8]) -> Result<(), String> {
        let start = self.answer_bytes;
        self.answer_bytes += bytes.len();
        for (place, &byte) in (start..).zip(bytes) {
            if BYTE_ORDER_MARK.get(place) != Some(&byte) {
                self.add_byte(byte);
            }
            if !self.may_be_object() {
                return Ok(());
            }
            if self.outline.len() > MAX_OUTLINE_BYTES {
                return Err("the receiver's answer has too many fields; send at most 250".into());
            }
        }
        if self.answer_bytes > MAX_REPORT_BYTES {
            return Err(format!(
                "the receiver's answer is too long; send at most {MAX_REPORT_BYTES} bytes"
            ));
        }
        Ok(())
    }

    pub fn says_done(&self) -> bool {
        serde_json::from_slice(&self.outline).is_ok_and(|it: Value| it["done"] == true)
    }

    fn add_byte(&mut self, byte: u8) {
        match (self.string.take(), byte) {
            (Some(OpenString { text, is_in_escape: false }), b'"') => {
                self.keep(b"\"");
                self.keep(if text.len() <= MAX_STRING_BYTES { &text } else { &[] });
                self.keep(b"\"");
            }
            (Some(mut string), _) => {
                string.is_in_escape = !string.is_in_escape && byte == b'\\';
                if string.text.len() <= MAX_STRING_BYTES {
                    string.text.push(byte);
                }
                self.string = Some(string);
            }
            (None, b'"') => self.string = Some(OpenString::default()),
            (None, b'{' | b'[') => {
                self.keep(&[byte]);
                self.depth += 1;
            }
            (None, b'}' | b']') => {
                self.depth = self.depth.saturating_sub(1);
                self.keep(&[byte]);
            }
            (None, _)
                if byte.is_ascii_whitespace()
                    && self.outline.last().is_none_or(u8::is_ascii_whitespace) => {}
            (None, _) => self.keep(&[byte]),
        }
    }

    fn keep(&mut self, bytes: &[u8]) {
        if self.depth <= 1 {
            self.outline.extend(bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outline_says_what_its_answer_does_wherever_that_is_cut() {
        let answers = [
            r#" { "done" : true } "#,
            r#"{"\u0064\u006f\u006e\u0065":true}"#,
            r#"{"a":"\\","b":["\"]}",{"done":false}],"c":"012345678901234567890123\"é","done":true}"#,
            r#"{"a":{"done":true}}"#,
            r#"{"done":"true"}"#,
            r#"{"done":tr  ue}"#,
            r#"{"done":true"#,
            r#"{"done":true}}"#,
            r#"[{"done":true}]"#,
            "",
        ];
        for answer in answers.map(str::as_bytes) {
            let is_done = serde_json::from_slice(answer).is_ok_and(|it: Value| it["done"] == true);
            for cut in 0..=answer.len() {
                let mut outline = AnswerOutline::default();
                outline.add(&answer[..cut]).and_then(|()| outline.add(&answer[cut..])).unwrap();
                assert_eq!(outline.says_done(), is_done, "{}", answer.escape_ascii());
            }
        }
    }

    #[test]
    fn done_counts_behind_a_byte_order_mark() {
        let mut outline = AnswerOutline::default();
        for byte in "\u{feff}{\"done\":true}".bytes() {
            outline.add(&[byte]).unwrap();
            assert!(outline.may_be_object());
        }
        assert!(outline.says_done());
    }

    #[test]
    fn an_answer_may_have_250_fields_but_not_any_number() {
        let add = |fields| {
            let text = "t".repeat(MAX_STRING_BYTES);
            let field = format!("\n    \"{text}\" : \"{text}\" ,");
            AnswerOutline::default().add(format!("{{{}", field.repeat(fields)).as_bytes())
        };
        assert!(add(250).is_ok() && add(1000).is_err());
    }
}
