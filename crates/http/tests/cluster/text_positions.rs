//! However records divide a text, and however its reader goes on from an offset, the parts make up the text.
//!
//! Each case cuts a random text at random bytes, and appends it bit by bit. Between the appends, a reader takes a
//! random way to go on from its offset, or gives that offset to something else that takes one.

use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use freshet_core::stream::{Append, ContentType, Op};
use freshet_core::{Bodies, StreamName};
use freshet_node::Node;
use freshet_rig::{Rig, name};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::{Request, Response};
use serde_json::{Value, json};

use crate::events::text_of;
use crate::http::{batch, get, post, send};

const CASES_PER_CHARSET: u64 = 60;

/// A charset's label, and some characters, each with its bytes in that charset.
type Alphabet = (&'static str, &'static [(&'static str, &'static [u8])]);

const UTF_8: Alphabet = (
    "utf-8",
    &[("a", b"a"), ("é", "é".as_bytes()), ("€", "€".as_bytes()), ("😀", "😀".as_bytes())],
);

/// The bytes of `Ã` and `©` would be one character in UTF-8.
const WINDOWS_1252: Alphabet =
    ("windows-1252", &[("a", b"a"), ("Ã", b"\xc3"), ("©", b"\xa9"), ("€", b"\x80")]);

const KOI8_R: Alphabet = ("KOI8-R", &[(" ", b" "), ("ж", b"\xd6")]);

const US_ASCII: Alphabet = ("us-ascii", &[("a", b"a"), (" ", b" ")]);

const SHIFT_JIS: Alphabet = ("shift_jis", &[("a", b"a"), ("表", b"\x95\x5c")]);

/// One text, and how far its writer and its reader have got.
struct Case<'a> {
    node: &'a Node,
    name: StreamName,
    alphabet: Alphabet,
    bytes: Vec<u8>,
    /// Where each record begins among `bytes`, and where the last one ends.
    cuts: Vec<usize>,
    appended: usize,
    /// The number of the stream's first record.
    first: usize,
    offset: String,
    /// The number of `bytes` that the reader has had.
    had: usize,
    /// Whether the reader's last byte is a CR that it got as an event's line break.
    has_had_cr_as_break: bool,
    /// Whether the reader joins bytes, and has yet to be told that it may stop.
    is_bytewise: bool,
    steps: Vec<String>,
}

fn header(response: &Response<Incoming>, name: &str) -> String {
    response.headers().get(name).map_or("", |it| it.to_str().unwrap()).to_owned()
}

async fn bytes_of(response: Response<Incoming>) -> Vec<u8> {
    assert!(response.status().is_success(), "{response:?}");
    response.collect().await.unwrap().to_bytes().into()
}

fn with_line_feeds(text: &str) -> String {
    text.replace("\r\n", "\n").replace('\r', "\n")
}

/// The offset with the mark that release 0.3.0 gave it.
fn as_of_0_3_0(offset: &str) -> String {
    format!("{}000", &offset[..offset.len() - 3])
}

fn seq_of(offset: &str) -> usize {
    offset[..16].parse().unwrap()
}

impl<'a> Case<'a> {
    async fn new(node: &'a Node, name: StreamName, alphabet: Alphabet) -> Self {
        let random = |bound: usize| node.host().random() as usize % bound;
        let breaks: [&[u8]; 3] = [b"\r", b"\n", b"\r\n"];
        let characters = Vec::from_iter(alphabet.1.iter().map(|it| it.1).chain(breaks));
        let bytes = Vec::from_iter((0..14).map(|_| characters[random(characters.len())])).concat();
        let odds = 1 + random(3);
        let cuts = (0..=bytes.len()).filter(|&it| it % bytes.len() == 0 || random(odds) == 0);
        let cuts = cuts.collect();
        let content_type = format!("text/plain; charset={}", alphabet.0);
        let created =
            batch(node, json!([{ "create": { "stream": name, "content_type": content_type } }]));
        created.await;
        let offset = header(&get(node, &format!("/v1/stream/{name}")).await, "stream-next-offset");
        Self {
            node,
            name,
            alphabet,
            bytes,
            cuts,
            appended: 0,
            first: 0,
            offset,
            had: 0,
            has_had_cr_as_break: false,
            is_bytewise: false,
            steps: Vec::new(),
        }
    }

    fn random(&self, bound: usize) -> usize {
        self.node.host().random() as usize % bound
    }

    fn context(&self) -> String {
        let Self { alphabet, bytes, cuts, steps, .. } = self;
        format!("{} {} {cuts:?} {steps:#?}", alphabet.0, bytes.escape_ascii())
    }

    /// The reader's offset, at times as release 0.3.0 would have written it.
    fn saved_offset(&self) -> String {
        if self.random(4) == 0 && !self.has_had_cr_as_break
            || self.first == 0 && self.random(4) == 0
        {
            as_of_0_3_0(&self.offset)
        } else {
            self.offset.clone()
        }
    }

    async fn get(&mut self, query: String) -> Response<Incoming> {
        let response = get(self.node, &format!("/v1/stream/{}?{query}", self.name)).await;
        self.steps.push(query);
        response
    }

    fn end(&self) -> usize {
        self.cuts[self.appended]
    }

    /// The place of the next byte that the reader is owed.
    fn position(&self) -> usize {
        let has_line_feed = self.bytes[self.had..self.end()].starts_with(b"\n");
        self.had + usize::from(self.has_had_cr_as_break && has_line_feed)
    }

    fn lacks_held_bytes(&self) -> bool {
        self.had < self.cuts[seq_of(&self.offset)]
    }

    fn decode(&self, mut bytes: &[u8]) -> String {
        let breaks = [("\r", &b"\r"[..]), ("\n", b"\n")];
        let mut text = String::new();
        while let Some((character, code)) =
            self.alphabet.1.iter().chain(&breaks).find(|it| bytes.starts_with(it.1))
        {
            text += character;
            bytes = &bytes[code.len()..];
        }
        text
    }

    async fn append(&mut self) {
        let record = &self.bytes[self.cuts[self.appended]..self.cuts[self.appended + 1]];
        let (bodies, content_type) = (Bodies::one(record).unwrap(), ContentType::TEXT);
        let append = Append { bodies, content_type, ..Append::default() };
        self.node.call(self.name.clone(), Op::Append(append)).await.unwrap();
        self.appended += 1;
        self.steps.push(format!("append {}", record.escape_ascii()));
    }

    fn take_bytes(&mut self, bytes: &[u8], next_offset: String) {
        let (start, end) = (self.position(), self.cuts[seq_of(&next_offset)]);
        if seq_of(&next_offset) > seq_of(&self.offset) {
            assert_eq!(bytes, &self.bytes[start..end], "{}", self.context());
            (self.had, self.has_had_cr_as_break) = (end, false);
            let is_whole = str::from_utf8(&self.bytes[..end]).is_ok();
            self.is_bytewise = !is_whole || self.bytes[..end].ends_with(b"\r");
        } else {
            assert_eq!(bytes, b"", "{}", self.context());
        }
        self.offset = next_offset;
    }

    async fn read(&mut self) {
        let mode = ["", "&limit=1", "&live=long-poll", "&live=long-poll&limit=2"][self.random(4)];
        let response = self.get(format!("offset={}{mode}", self.saved_offset())).await;
        let next = header(&response, "stream-next-offset");
        self.take_bytes(&bytes_of(response).await, next);
    }

    /// Follows the events through some appends, and goes on from any one of them.
    async fn listen(&mut self) {
        let offset = self.saved_offset();
        let cursor = if self.is_bytewise || self.random(6) == 0 { "&cursor=0b" } else { "" };
        let response = if self.random(2) == 0 {
            self.get(format!("live=sse&offset={offset}{cursor}")).await
        } else {
            self.steps.push(format!("last-event-id: {offset}{cursor}"));
            let request =
                Request::get(format!("/v1/stream/{}?live=sse&offset=-1{cursor}", self.name));
            send(self.node, request.header("last-event-id", offset).body(String::new()).unwrap())
                .await
        };
        assert_eq!(header(&response, "content-type"), "text/event-stream; charset=utf-8");
        let is_base64 = header(&response, "stream-sse-data-encoding") == "base64";
        assert_eq!(is_base64, !cursor.is_empty() || self.alphabet == SHIFT_JIS);
        for _ in 0..self.random(4).min(self.cuts.len() - 1 - self.appended) {
            self.append().await;
            self.node.host().sleep(Duration::from_millis(100)).await;
        }
        let events = text_of(response).await;
        let pairs = Vec::from_iter(events.split("id:").skip(1));
        for pair in &pairs[..=self.random(pairs.len())] {
            self.steps.push(format!("got {pair:?}"));
            let id = pair.split(':').next().unwrap();
            assert!(pair.contains(&format!("\"streamNextOffset\":\"{id}\"")), "{}", self.context());
            let event = pair.split("\n\n").next().unwrap().split_once("event: data\n");
            let lines = event.map_or("", |it| it.1).lines().map(|line| &line["data:".len()..]);
            let lines = Vec::from_iter(lines.map(|line| line.strip_prefix(' ').unwrap_or(line)));
            if is_base64 {
                self.take_bytes(&BASE64_STANDARD.decode(lines.concat()).unwrap(), id.into());
            } else {
                self.take_text(&lines.join("\n"), id.into());
            }
        }
    }

    fn take_text(&mut self, text: &str, next_offset: String) {
        let end = self.cuts[seq_of(&next_offset)];
        let start = self.position().min(end);
        let expected = self.decode(&self.bytes[start..end]);
        assert_eq!(text, with_line_feeds(&expected), "{}", self.context());
        if seq_of(&next_offset) > seq_of(&self.offset) {
            self.had = if self.alphabet == UTF_8 { start + expected.len() } else { end };
            self.has_had_cr_as_break = self.bytes[..end].ends_with(b"\r");
        }
        self.offset = next_offset;
    }

    /// All pages between two offsets, in a random direction and size.
    async fn pages(&mut self, mut from: String, mut before: String) -> Vec<u8> {
        let (backwards, limit) = (self.random(2) == 0, 1 + self.random(3));
        let mut pages = Vec::new();
        loop {
            let query =
                format!("offset={from}&before={before}&backwards={backwards}&limit={limit}");
            let page = self.get(query).await;
            let has_more = header(&page, "freshet-more") == "true";
            if backwards {
                before = header(&page, "freshet-page-offset");
            } else {
                from = header(&page, "stream-next-offset");
            }
            pages.insert(if backwards { 0 } else { pages.len() }, bytes_of(page).await);
            if !has_more {
                return pages.concat();
            }
        }
    }

    async fn check_pages(&mut self) {
        let start = self.cuts[self.first];
        let before = self.pages("-1".into(), self.saved_offset()).await;
        // A CR that has been trimmed leaves no page to which its LF could be added.
        let end = if self.first == seq_of(&self.offset) { start } else { self.position() };
        assert_eq!(before, self.bytes[start..end.max(start)], "{}", self.context());
        if self.appended > seq_of(&self.offset) {
            let after = self.pages(self.saved_offset(), self.appended.to_string()).await;
            assert_eq!(after, self.bytes[self.position()..self.end()], "{}", self.context());
        }
    }

    async fn trim(&mut self) {
        let (name, offset) = (&self.name, &self.offset);
        self.steps.push(format!("trim {offset}"));
        if self.random(2) == 0 {
            batch(self.node, json!([{ "trim": { "stream": name, "before": offset } }])).await;
        } else {
            let request = Request::delete(format!("/v1/stream/{name}?before={offset}"));
            assert_eq!(send(self.node, request.body(String::new()).unwrap()).await.status(), 204);
        }
        self.first = self.cuts.partition_point(|&cut| cut <= self.had) - 1;
        let rest = self.get("offset=-1".into()).await;
        assert_eq!(
            header(&rest, "freshet-first-seq"),
            self.first.to_string(),
            "{}",
            self.context()
        );
    }

    async fn check_reads_of_whole_records(&mut self) {
        let (name, offset) = (self.name.clone(), self.offset.clone());
        let from = json!({ "stream": name, "from": offset });
        let before = json!({ "stream": name, "before": offset });
        let responses = [
            post(self.node, "/v1/batch", json!([{ "read": from }])).await,
            post(self.node, "/v1/batch", json!([{ "read": before }])).await,
            post(self.node, "/v1/tail", json!([from])).await,
            self.get(format!("offset={offset}&format=records")).await,
            self.get(format!("before={offset}&format=records")).await,
            self.get(format!("offset={offset}&format=records&live=sse")).await,
        ];
        let expected = if self.lacks_held_bytes() { 400 } else { 200 };
        assert_eq!(responses.map(|it| it.status()), [expected; 6], "{}", self.context());
    }

    /// Goes on in a fork at the reader's offset, whose first append names that offset as its end.
    async fn fork(&mut self) {
        let fork = StreamName::new(&format!("{}f", self.name)).unwrap();
        self.steps.push(format!("fork {}", self.offset));
        let request = Request::put(format!("/v1/stream/{fork}"))
            .header("stream-forked-from", format!("/v1/stream/{}", self.name))
            .header("stream-fork-offset", &self.offset);
        let created = send(self.node, request.body(String::new()).unwrap()).await;
        assert_eq!(created.status(), 201, "{}", self.context());
        (self.name, self.appended) = (fork, seq_of(&self.offset));
        let append = json!({ "stream": self.name, "content_type": "text/plain", "base64": [
            BASE64_STANDARD.encode(&self.bytes[self.end()..self.cuts[self.appended + 1]]),
        ], "if_next": self.offset });
        let results: Value = batch(self.node, json!([{ "append": append }])).await;
        assert!(results[0]["appended"].is_object(), "{results} {}", self.context());
        self.appended += 1;
    }

    async fn run(mut self) {
        while self.appended + 1 < self.cuts.len() {
            match self.random(12) {
                0..2 => self.append().await,
                2 => self.read().await,
                3..7 => self.listen().await,
                7..9 => self.check_pages().await,
                9 => self.check_reads_of_whole_records().await,
                10 => self.trim().await,
                _ => self.fork().await,
            }
        }
        while seq_of(&self.offset) < self.appended {
            self.read().await;
        }
        assert_eq!(self.had, self.bytes.len(), "{}", self.context());
    }
}

#[tokio::test(start_paused = true)]
async fn the_parts_that_a_reader_gets_by_any_way_make_up_the_text() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let alphabets = [UTF_8, UTF_8, UTF_8, WINDOWS_1252, KOI8_R, US_ASCII, SHIFT_JIS];
    let cases = (0..CASES_PER_CHARSET).flat_map(|_| alphabets);
    for (number, alphabet) in (0..).zip(cases) {
        Case::new(node, name(number), alphabet).await.run().await;
    }
}
