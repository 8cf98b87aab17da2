//! Takes apart a live read's server-sent events, however the bytes were cut up on the way.

use std::mem;

/// A `control` event, and the text of the `data` events since the one before.
#[derive(Debug, PartialEq, Eq)]
pub struct Update {
    pub data: Vec<u8>,
    pub control: Vec<u8>,
}

/// The state between two pieces of a response's body.
#[derive(Default)]
pub struct Events {
    unfinished_line: Vec<u8>,
    is_control: bool,
    /// The current event's `data:` lines, each with its line feed.
    payload: Vec<u8>,
    data: Vec<u8>,
}

impl Events {
    /// Consumes `input` up to the end of the next control event, or all of it if there is none.
    pub fn next(&mut self, input: &mut &[u8]) -> Option<Update> {
        while let Some(end) = memchr::memchr(b'\n', input) {
            let mut line = &input[..end];
            *input = &input[end + 1..];
            let mut joined = mem::take(&mut self.unfinished_line);
            if !joined.is_empty() {
                joined.extend_from_slice(line);
                line = &joined;
            }
            if let Some(update) = self.line(line.strip_suffix(b"\r").unwrap_or(line)) {
                return Some(update);
            }
        }
        self.unfinished_line.extend_from_slice(mem::take(input));
        None
    }

    fn line(&mut self, line: &[u8]) -> Option<Update> {
        if let Some(name) = field(line, b"event:") {
            self.is_control = name == b"control";
        } else if let Some(text) = field(line, b"data:") {
            self.payload.reserve(text.len() + 1);
            self.payload.extend_from_slice(text);
            self.payload.push(b'\n');
        } else if line.is_empty() {
            let mut payload = mem::take(&mut self.payload);
            payload.pop();
            if mem::take(&mut self.is_control) {
                return Some(Update { data: mem::take(&mut self.data), control: payload });
            }
            self.data.append(&mut payload);
        }
        None
    }
}

fn field<'a>(line: &'a [u8], name: &[u8]) -> Option<&'a [u8]> {
    let value = line.strip_prefix(name)?;
    Some(value.strip_prefix(b" ").unwrap_or(value))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn events_come_out_the_same_wherever_the_bytes_are_cut() {
        let wire = b": hello\n\nevent: data\ndata:a\ndata: b\n\nevent: data\r\ndata:c\r\n\r\n\
                     event: control\ndata:{}\n\nevent: control\ndata: {1}\n\nevent: data\ndata:d\n\n";
        let update =
            |data: &str, control: &str| Update { data: data.into(), control: control.into() };
        for size in 1..wire.len() {
            let (mut events, mut updates) = (Events::default(), Vec::new());
            for mut piece in wire.chunks(size) {
                updates.extend(std::iter::from_fn(|| events.next(&mut piece)));
            }
            assert_eq!(updates, [update("a\nbc", "{}"), update("", "{1}")]);
        }
    }
}
