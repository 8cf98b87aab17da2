//! The generator's records, and its requests and their answers in both encodings.

use std::collections::HashMap;
use std::io::Write as _;

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, BytesMut};
use clap::ValueEnum;
use freshet_client::Token;
use freshet_core::batch::{self, Delivery, Follow, Item, Routes};
use freshet_core::stream::{
    Answer, Append, ContentType, Expiry, Op, Outcome, ProducerId, Refusal, Stamp, Start,
};
use freshet_core::{Bodies, Seq, StreamName};
use freshet_load::Content;
use freshet_load::target::is_passing;
use reqwest::{Method, RequestBuilder, Response, StatusCode};
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};

/// A record begins with the time at which it was due, in microseconds, and goes on as its [`Content`].
const TIME_OPENING: &[u8] = br#"{"due":"#;
const PRODUCER: &str = "5f3a9c01d2e87b64a0c3";

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Encoding {
    /// As the Rust client sends
    Binary,
    /// As the TypeScript and Python clients send
    Json,
}

#[derive(Clone)]
pub struct Stream {
    pub name: StreamName,
    pub content: Content,
}

impl Stream {
    fn write_record(&self, number: u64, due_micros: u64, out: &mut Vec<u8>) {
        out.extend_from_slice(TIME_OPENING);
        out.extend_from_slice(itoa::Buffer::new().format(due_micros).as_bytes());
        let brace = out.len();
        self.content.write(number, out);
        out[brace] = b',';
    }

    /// Fails unless `record` is the one with this number. Returns the time at which it was due.
    pub fn check(&self, number: u64, record: &[u8], scratch: &mut Vec<u8>) -> Result<u64> {
        let digits = record.iter().skip(TIME_OPENING.len()).take_while(|it| it.is_ascii_digit());
        let due_micros = digits.fold(0, |sum: u64, digit| sum * 10 + u64::from(digit - b'0'));
        scratch.clear();
        self.write_record(number, due_micros, scratch);
        ensure!(record == scratch, "record {number} of {} is {}", self.name, record.escape_ascii());
        Ok(due_micros)
    }
}

/// An append of one record. The number is also its producer's counter, and record 0 creates the stream.
pub struct Write {
    pub stream: Stream,
    pub number: u64,
}

/// A connection to a node.
#[derive(Clone)]
pub struct Endpoint {
    http: reqwest::Client,
    url: String,
    token: Option<Token>,
    encoding: Encoding,
}

impl Endpoint {
    pub fn new(url: &str, token: Option<Token>, encoding: Encoding) -> Result<Self> {
        let http = reqwest::Client::builder()
            .no_proxy()
            .http2_prior_knowledge()
            .http2_initial_stream_window_size(4 << 20)
            .http2_initial_connection_window_size(i32::MAX as u32)
            .http2_max_frame_size(256 << 10)
            .build()?;
        Ok(Self { http, url: url.into(), token, encoding })
    }

    pub fn with_new_connection(&self) -> Result<Self> {
        Self::new(&self.url, self.token.clone(), self.encoding)
    }

    fn request(&self, method: Method, path: &str) -> RequestBuilder {
        let request = self.http.request(method, format!("{}{path}", self.url));
        match &self.token {
            Some(token) => request.header("authorization", token.header()),
            None => request,
        }
    }

    /// Gives `None` if the node refuses the request for the time being.
    async fn post(&self, path: &str, kind: Encoding, body: Vec<u8>) -> Result<Option<Response>> {
        let media_type = match kind {
            Encoding::Binary => batch::MEDIA_TYPE,
            Encoding::Json => "application/json",
        };
        let request = self.request(Method::POST, path).header("content-type", media_type);
        let response = request.header("prefer", "wait=15").body(body).send().await?;
        match response.status() {
            StatusCode::OK => Ok(Some(response)),
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => Ok(None),
            status => bail!("{path} answered {status}: {}", response.text().await?),
        }
    }

    pub async fn routes(&self) -> Result<Routes> {
        Ok(self.request(Method::GET, "/v1/map").send().await?.error_for_status()?.json().await?)
    }

    /// The body of a batch call.
    pub fn encode(&self, writes: &[Write], due_micros: u64) -> Vec<u8> {
        let mut body = Vec::with_capacity(256 * writes.len());
        match self.encoding {
            Encoding::Binary => {
                let producer = ProducerId::new(PRODUCER).expect("a valid ID");
                let mut record = Vec::new();
                let item = |Write { stream, number }: &Write| {
                    record.clear();
                    stream.write_record(*number, due_micros, &mut record);
                    let append = Append {
                        content_type: ContentType::JSON,
                        bodies: Bodies::one(&record).expect("a small record"),
                        stamp: Some(Stamp {
                            producer: producer.clone(),
                            epoch: 0,
                            counter: *number,
                        }),
                        or_create: (*number == 0).then_some(Expiry::Never),
                        ..Append::default()
                    };
                    Item { name: stream.name.clone(), op: Op::Append(append) }
                };
                batch::encode(&Vec::from_iter(writes.iter().map(item)), &mut body);
            }
            Encoding::Json => {
                for Write { stream, number } in writes {
                    body.push(if body.is_empty() { b'[' } else { b',' });
                    let create = if *number == 0 { r#""create":true,"# } else { "" };
                    let producer =
                        format_args!(r#"{{"id":"{PRODUCER}","epoch":0,"seq":{number}}}"#);
                    let name = &stream.name;
                    _ = write!(body, r#"{{"append":{{"stream":"{name}",{create}"#);
                    _ = write!(body, r#""producer":{producer},"records":["#);
                    stream.write_record(*number, due_micros, &mut body);
                    body.extend_from_slice(b"]}}");
                }
                body.push(b']');
            }
        }
        body
    }

    /// Makes the call, and leaves in `writes` those that are to be sent again.
    pub async fn append(
        &self,
        body: Vec<u8>,
        writes: &mut Vec<Write>,
        is_retry: bool,
    ) -> Result<()> {
        let Some(response) = self.post("/v1/batch", self.encoding, body).await? else {
            return Ok(());
        };
        let body = response.bytes().await?;
        let results: Vec<Option<Stored>> = match self.encoding {
            Encoding::Binary => {
                let outcomes = batch::decode::<Vec<Outcome>>(&body)?.into_iter();
                outcomes.map(binary_result).collect::<Result<_>>()?
            }
            Encoding::Json => {
                let results = serde_json::from_slice::<Vec<JsonResult>>(&body)?.into_iter();
                results.map(json_result).collect::<Result<_>>()?
            }
        };
        ensure!(results.len() == writes.len(), "{} results for {}", results.len(), writes.len());
        for (result, Write { stream, number }) in results.iter().zip(&*writes) {
            let is_right = result.as_ref().is_none_or(|&Stored { first, duplicate }| {
                (is_retry || !duplicate) && first.map_or(duplicate, |first| first == *number)
            });
            ensure!(is_right, "record {number} of {} was answered with {result:?}", stream.name);
        }
        let mut results = results.into_iter();
        writes.retain(|_| results.next().flatten().is_none());
        Ok(())
    }

    /// Fails unless the stream holds just its first `count` records.
    pub async fn read_back(&self, stream: &Stream, count: u64) -> Result<()> {
        let (mut next, mut scratch) = (0, Vec::new());
        loop {
            let request = json!([{"read": {"stream": stream.name.as_str(), "from": next}}]);
            let response = self.post("/v1/batch", Encoding::Json, request.to_string().into());
            let body = response.await?.context("a read was refused")?.bytes().await?;
            let [JsonResult { read, error, .. }] = serde_json::from_slice(&body)?;
            let read = read.with_context(|| format!("reading {}: {error:?}", stream.name))?;
            for record in read.records {
                stream.check(next, record.get().as_bytes(), &mut scratch)?;
                next += 1;
            }
            if read.up_to_date {
                ensure!(next == count, "{} holds {next} of {count} records", stream.name);
                return Ok(());
            }
        }
    }

    /// Tails each stream from its number in `from`.
    pub async fn tail(&self, streams: &[Stream], from: &[u64]) -> Result<TailResponse> {
        let (starts, mut body) = (streams.iter().map(|it| &it.name).zip(from), Vec::new());
        let mut places = HashMap::new();
        match self.encoding {
            Encoding::Binary => {
                let follow = |(name, &from): (&StreamName, _)| Follow {
                    name: name.clone(),
                    from: Start::At(Seq(from)),
                };
                batch::encode(&Vec::from_iter(starts.map(follow)), &mut body);
            }
            Encoding::Json => {
                places.extend(streams.iter().map(|it| it.name.to_string()).zip(0..));
                let follows =
                    starts.map(|(name, from)| json!({"stream": name.as_str(), "from": from}));
                body = Value::from_iter(follows).to_string().into();
            }
        }
        let response = self.post("/v1/tail", self.encoding, body).await?;
        Ok(TailResponse { response, encoding: self.encoding, places, arrived: BytesMut::new() })
    }
}

pub struct TailResponse {
    /// `None` if the tail was refused, or is to be opened again.
    response: Option<Response>,
    encoding: Encoding,
    /// Each stream's place in the request, since a line of JSON gives the name instead.
    places: HashMap<String, usize>,
    arrived: BytesMut,
}

impl TailResponse {
    /// Waits for more of the response. Returns false at its end.
    pub async fn receive(&mut self) -> Result<bool> {
        let Some(response) = &mut self.response else { return Ok(false) };
        let bytes = response.chunk().await?;
        Ok(bytes.inspect(|bytes| self.arrived.extend_from_slice(bytes)).is_some())
    }

    /// Gives `each` the stream's place, the number and the bytes of every record that has arrived.
    /// Returns the number of lines.
    pub fn take_lines(
        &mut self,
        mut each: impl FnMut(usize, u64, &[u8]) -> Result<()>,
    ) -> Result<usize> {
        let (mut rest, mut lines) = (&self.arrived[..], 0);
        match self.encoding {
            Encoding::Binary => {
                while let Some(Delivery { index, chunk }) = batch::unframe(&mut rest)? {
                    lines += 1;
                    match chunk {
                        Ok(chunk) => (chunk.start.0..)
                            .zip(chunk.bodies())
                            .try_for_each(|(number, record)| each(index, number, record))?,
                        Err(Refusal::Unavailable) => self.response = None,
                        Err(refusal) => bail!("a tail was refused: {refusal}"),
                    }
                }
            }
            Encoding::Json => {
                while let Some(end) = memchr::memchr(b'\n', rest) {
                    let line = &rest[..end];
                    rest = &rest[end + 1..];
                    if line.is_empty() {
                        continue;
                    }
                    lines += 1;
                    match serde_json::from_slice(line)? {
                        JsonResult { stream: Some(name), read: Some(read), .. } => {
                            let index = *self.places.get(name).context("a stream not asked for")?;
                            for (number, record) in (read.first..).zip(read.records) {
                                each(index, number, record.get().as_bytes())?;
                            }
                        }
                        JsonResult { error: Some(error), .. } if error.code == "unavailable" => {
                            self.response = None;
                        }
                        _ => bail!("a tail gave {}", line.escape_ascii()),
                    }
                }
            }
        }
        self.arrived.advance(self.arrived.len() - rest.len());
        Ok(lines)
    }
}

/// A result of a batch, or a line of a tail.
#[derive(Deserialize)]
struct JsonResult<'a> {
    stream: Option<&'a str>,
    appended: Option<Stored>,
    #[serde(borrow)]
    read: Option<JsonRead<'a>>,
    error: Option<JsonError>,
}

#[derive(Debug, Deserialize)]
struct Stored {
    first: Option<u64>,
    duplicate: bool,
}

#[derive(Deserialize)]
struct JsonRead<'a> {
    first: u64,
    #[serde(borrow)]
    records: Vec<&'a RawValue>,
    up_to_date: bool,
}

#[derive(Debug, Deserialize)]
struct JsonError {
    code: String,
}

/// Gives `None` for an append that is to be sent again.
fn binary_result(outcome: Outcome) -> Result<Option<Stored>> {
    match outcome {
        Ok(Answer::Appended(it)) => {
            let first = it.records.map(|records| records.start.0);
            Ok(Some(Stored { first, duplicate: it.duplicate }))
        }
        Err(refusal) if is_passing(&refusal) => Ok(None),
        other => bail!("an append was answered with {other:?}"),
    }
}

fn json_result(JsonResult { appended, error, .. }: JsonResult) -> Result<Option<Stored>> {
    let passes = ["overloaded", "unavailable", "unknown", "producer_gap"];
    let is_passing = error.as_ref().is_some_and(|error| passes.contains(&&*error.code));
    ensure!(appended.is_some() || is_passing, "an append was answered with {error:?}");
    Ok(appended)
}
