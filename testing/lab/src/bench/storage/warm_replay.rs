//! `bench warm-replay`: streams that fit in their owner's cache, read again and again from the start.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use clap::Args;
use freshet_client::{
    Answer, Append, Bodies, Client, ContentType, Expiry, Item, Op, Seq, StreamName,
};
use freshet_harness::procfs;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};
use tokio::task::JoinSet;

use super::RigOptions;
use super::rig::Rig;

/// About how many bytes of records each batch call writes.
const BATCH_BYTES: usize = 512 << 10;

#[derive(Args, Debug)]
pub struct WarmReplayOptions {
    /// The size of each stream. It must fit in a node's block cache, which is 5% of --memory
    #[arg(long, default_value = "32MB")]
    size: ByteSize,
    /// A binary stream and a JSON stream are written for each of these
    #[arg(long, value_delimiter = ',', default_value = "100B,64KB")]
    record_sizes: Vec<ByteSize>,
    /// Each append has as many records as fit in this size, and at least one
    #[arg(long, default_value = "10KB")]
    append_size: ByteSize,
    /// Clients that replay the stream at once, each on its own connection
    #[arg(long, default_value_t = 1)]
    readers: usize,
    /// Read over HTTP/2 instead of HTTP/1.1
    #[arg(long)]
    http2: bool,
    /// How long each stream is replayed at its owner, and then through another node
    #[arg(long, default_value = "3s", value_parser = humantime::parse_duration)]
    duration: Duration,
    #[command(flatten)]
    rig: RigOptions,
}

pub async fn run(options: WarmReplayOptions) -> Result<()> {
    let WarmReplayOptions { size, record_sizes, append_size, readers, http2, duration, rig } =
        options;
    rig.run(async |rig| {
        let mut streams = Vec::new();
        for record_size in record_sizes {
            for is_json in [false, true] {
                let stream = KnownStream::new(rig.seed, is_json, record_size, size)?;
                stream.write(&rig.client, append_size.0 as usize).await?;
                let owner = rig.cluster.pin_to_owner(stream.name.as_str()).await?;
                streams.push((Arc::new(stream), owner));
            }
        }
        rig.settle().await?;
        let replays = Replays { readers, http2, duration };
        for (stream, owner) in streams {
            replays.measure(rig, &stream, owner, "at_owner").await?;
            replays.measure(rig, &stream, (owner + 1) % rig.nodes, "relayed").await?;
        }
        Ok(())
    })
    .await
}

/// How the streams are read.
struct Replays {
    readers: usize,
    http2: bool,
    duration: Duration,
}

impl Replays {
    /// Warms the cache, and notes the speed and the nodes' CPU time of replays through `node`.
    async fn measure(
        &self,
        rig: &mut Rig,
        stream: &Arc<KnownStream>,
        node: usize,
        route: &str,
    ) -> Result<()> {
        let state = rig.cluster.state();
        let pids = Vec::from_iter(state.nodes.iter().map(|node| node.pid));
        let url = &state.nodes[node].url;
        stream.replay(&self.client()?, url).await?;

        let fetched_before = rig.stats().await?.bytes_out;
        let cpu_before = procfs::cpu_time(&pids)?;
        let began = Instant::now();
        let mut readers = JoinSet::new();
        for _ in 0..self.readers {
            let client = self.client()?;
            let stream = stream.clone();
            let url = url.clone();
            let end = began + self.duration;
            readers.spawn(async move {
                let mut bytes = 0;
                while Instant::now() < end {
                    bytes += stream.replay(&client, &url).await?;
                }
                anyhow::Ok(bytes)
            });
        }
        let bytes: usize = readers.join_all().await.into_iter().sum::<Result<_>>()?;
        let gigabytes = bytes as f64 / 1e9;
        let took = began.elapsed();
        let cpu = procfs::cpu_time(&pids)? - cpu_before;
        let fetched = rig.stats().await?.bytes_out - fetched_before;

        let case = format!("{}_{route}", stream.name);
        rig.note(format!("{case}_gb_per_s"), gigabytes / took.as_secs_f64());
        rig.note(format!("{case}_cpu_s_per_gb"), cpu.as_secs_f64() / gigabytes);
        // Unless this is about 0, the replay was not wholly warm.
        rig.note(format!("{case}_mb_from_store"), fetched as f64 / 1e6);
        Ok(())
    }

    fn client(&self) -> reqwest::Result<reqwest::Client> {
        let builder = reqwest::Client::builder().no_proxy();
        if self.http2 { builder.http2_prior_knowledge() } else { builder }.build()
    }
}

/// A stream of random records of one size. They are kept as a read returns them, so that checking
/// every byte costs a reader only a comparison.
struct KnownStream {
    name: StreamName,
    is_json: bool,
    record_bytes: usize,
    /// The records. In a JSON stream a comma follows each.
    content: Vec<u8>,
}

impl KnownStream {
    fn new(seed: u64, is_json: bool, record_size: ByteSize, size: ByteSize) -> Result<Self> {
        ensure!(record_size.0 >= 2, "a record needs at least 2 bytes");
        let record_bytes = record_size.0 as usize;
        let name = format!("{}_{record_bytes}", if is_json { "json" } else { "binary" });
        let mut stream =
            Self { name: StreamName::new(&name)?, is_json, record_bytes, content: Vec::new() };
        let stride = stream.stride();
        stream.content.resize(size.0.div_ceil(record_size.0) as usize * stride, 0);
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed ^ record_size.0);
        if is_json {
            stream.content.fill_with(|| rng.random_range(b'a'..=b'z'));
            for string in stream.content.chunks_mut(stride) {
                string[0] = b'"';
                string[record_bytes - 1..].copy_from_slice(b"\",");
            }
        } else {
            rng.fill_bytes(&mut stream.content);
        }
        Ok(stream)
    }

    /// The distance between records in `content`, in bytes.
    fn stride(&self) -> usize {
        self.record_bytes + usize::from(self.is_json)
    }

    async fn write(&self, client: &Client, append_bytes: usize) -> Result<()> {
        let content_type = match self.is_json {
            true => ContentType::JSON,
            false => ContentType::new("application/octet-stream")?,
        };
        let records =
            Vec::from_iter(self.content.chunks(self.stride()).map(|it| &it[..self.record_bytes]));
        let per_append = (append_bytes / self.record_bytes).max(1);
        let appends_per_batch = (BATCH_BYTES / (per_append * self.record_bytes)).clamp(1, 5000);
        let mut next = Seq(0);
        for batch in records.chunks(per_append * appends_per_batch) {
            let mut items = Vec::new();
            for records in batch.chunks(per_append) {
                let append = Append {
                    content_type: content_type.clone(),
                    bodies: Bodies::new(records)?,
                    or_create: Some(Expiry::Never),
                    ..Append::default()
                };
                items.push(Item { name: self.name.clone(), op: Op::Append(append) });
            }
            for (result, records) in client.batch(items).await.iter().zip(batch.chunks(per_append))
            {
                let expected = next..next + records.len() as u64;
                next = expected.end;
                match result {
                    Ok(Answer::Appended(ack)) if ack.records.as_ref() == Some(&expected) => {}
                    other => bail!("writing records {expected:?} of {} gave {other:?}", self.name),
                }
            }
        }
        Ok(())
    }

    /// Reads the whole stream from the node at `url`, checks it, and returns the bytes received.
    async fn replay(&self, client: &reqwest::Client, url: &str) -> Result<usize> {
        let name = &self.name;
        let mut unread = &self.content[..];
        let mut offset = "-1".to_owned();
        let mut received = 0;
        while !unread.is_empty() {
            let request = client.get(format!("{url}/v1/stream/{name}?offset={offset}"));
            let mut response = request.send().await?.error_for_status()?;
            let header = |name| {
                let value = response.headers().get(name).with_context(|| format!("no {name}"))?;
                anyhow::Ok(value.to_str()?.to_owned())
            };
            let count: usize = header("freshet-record-count")?.parse()?;
            offset = header("stream-next-offset")?;
            ensure!(count > 0, "{name} ends early, at offset {offset}");
            let records = unread.split_off(..count * self.stride()).context("too many records")?;
            let mut expected: [&[u8]; 3] = match self.is_json {
                true => [b"[", &records[..records.len() - 1], b"]"],
                false => [b"", records, b""],
            };
            while let Some(bytes) = response.chunk().await? {
                ensure!(consume(&mut expected, &bytes), "{name} is wrong before offset {offset}");
                received += bytes.len();
            }
            ensure!(expected.iter().all(|part| part.is_empty()), "a body of {name} is short");
        }
        Ok(received)
    }
}

/// Removes `bytes` from the front of the concatenated `parts`, and returns whether they were there.
fn consume(parts: &mut [&[u8]], mut bytes: &[u8]) -> bool {
    for part in parts {
        let common = ..part.len().min(bytes.len());
        if part.split_off(common) != bytes.split_off(common) {
            return false;
        }
    }
    bytes.is_empty()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wrong_or_surplus_byte_is_noticed_in_any_part() {
        let parts: [&[u8]; 3] = [b"[", b"1,2", b"]"];
        assert!(consume(&mut parts.clone(), b"[1,2]"));
        for body in [&b"{1,2]"[..], b"[1,3]", b"[1,2}", b"[1,2] "] {
            assert!(!consume(&mut parts.clone(), body));
        }
    }
}
