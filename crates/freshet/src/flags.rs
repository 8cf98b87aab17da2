//! The flags of `freshet serve`, and what is assumed when they are left out.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use clap::Args;
use freshet_client::Bodies;
use freshet_meta::{Database, OpenPolicy};
use freshet_node::NodeConfig;

use crate::logging::LogFormat;
use crate::memory_limit::memory_limit_bytes;
use crate::security::{PortKind, SecurityFlags};
use crate::timing::DEFAULT_STOP_DELAY;

pub const LOCAL_FOLDER: &str = "freshet-data";
pub const LOCAL_SQL: &str = "sqlite:freshet-data/meta.db";
pub const LOCAL_STORE: &str = "freshet-data/bucket";

/// Where a cluster keeps its data.
#[derive(Args)]
pub struct LocationFlags {
    /// The database: postgres://... or sqlite:FILE [default: sqlite:freshet-data/meta.db]
    #[arg(long, env = "FRESHET_SQL", value_name = "URL", hide_env_values = true)]
    sql: Option<String>,
    /// The bucket: s3://BUCKET[/PREFIX], the same with gs:// or az://, or a directory [default:
    /// freshet-data/bucket]
    #[arg(long, env = "FRESHET_STORE", value_name = "URL", hide_env_values = true)]
    store: Option<String>,
    /// The name that the database knows the bucket by, if this node reaches it at another address
    /// [default: from --store and the endpoint]
    #[arg(long, env = "FRESHET_STORE_NAME", value_name = "NAME")]
    store_name: Option<String>,
    // Spares the certificates, about 1 µs of each request, and 8 KB of each waiting reader. Off because
    // whoever sees the traffic gets tokens, records and the cluster's secret. Turn it on where the
    // network encrypts by itself or is trusted. See `journal/bugs/bug-240-plaintext-by-default.md`.
    /// Go without verified TLS beyond loopback: for tokens, between nodes, and to the database
    #[arg(long, env = "FRESHET_ALLOW_PLAINTEXT")]
    pub allow_plaintext: bool,
}

/// [`LocationFlags`] with the defaults filled in.
#[derive(Clone)]
pub struct Locations {
    pub sql: String,
    pub store: String,
    pub store_name: Option<String>,
    pub allow_plaintext: bool,
}

impl Locations {
    /// Opens the database, and makes it if it is a SQLite file that does not exist.
    pub async fn open_or_create_database(&self) -> anyhow::Result<Arc<dyn Database>> {
        self.open_database_with(false).await
    }

    pub async fn open_database(&self) -> anyhow::Result<Arc<dyn Database>> {
        self.open_database_with(true).await
    }

    async fn open_database_with(&self, must_exist: bool) -> anyhow::Result<Arc<dyn Database>> {
        let policy = OpenPolicy { must_exist, allow_plaintext: self.allow_plaintext };
        freshet_meta::open_with(&self.sql, policy).await.context("cannot use --sql")
    }
}

/// systemd and Docker keep a comment in a variable's value, which would then name another place.
pub fn refuse_comment(place: &str) -> anyhow::Result<()> {
    let has_comment = place.replace('\t', " ").contains(" #");
    ensure!(!has_comment, "the value ends in a comment; put that on a line of its own");
    Ok(())
}

impl LocationFlags {
    /// Fills in the defaults. Both flags or neither must be given, so that a cluster's database is
    /// never paired with the local bucket, or the reverse.
    pub fn resolve(&self) -> anyhow::Result<Locations> {
        let (sql, store) = match (&self.sql, &self.store) {
            (Some(sql), Some(store)) => (&**sql, &**store),
            (None, None) => (LOCAL_SQL, LOCAL_STORE),
            _ => bail!("give both --sql and --store, or neither to keep the data in freshet-data/"),
        };
        if let Some(path) = freshet_meta::sqlite_path(sql).filter(|it| !Path::new(it).exists()) {
            refuse_comment(path).context("cannot use --sql")?;
        }
        Ok(Locations {
            sql: sql.into(),
            store: store.into(),
            store_name: self.store_name.clone(),
            allow_plaintext: self.allow_plaintext,
        })
    }
}

#[derive(Args)]
pub struct ServeFlags {
    #[command(flatten)]
    pub locations: LocationFlags,

    // Spares a throwaway cluster its `freshet init`. Off because missing data looks like a first start, and the
    // node would serve an empty cluster. Give it for the first start only. See `journal/bugs/bug-304-missing-data.md`.
    /// Create a new cluster if there is none, as `freshet init` does. Give it only once
    #[arg(long, env = "FRESHET_CREATE", conflicts_with = "must_exist")]
    create: bool,
    // Gains an error in place of an empty cluster, for a node without --sql. Off because a first trial looks the
    // same, and needs no flag. The package, the image and the chart turn it on. See `journal/bugs/bug-304-missing-data.md`.
    /// Create no cluster in freshet-data/ either, if that folder is missing
    #[arg(long, env = "FRESHET_MUST_EXIST")]
    must_exist: bool,

    // Three buckets take delivery's p99 from 176 ms to 23. Off because they must be set up, and a busy
    // writer then costs $900 a month, not $650. Turn it on where 176 ms is too slow. See
    // `journal/decisions/three-zones.md` and `journal/decisions/wal-rings.md`.
    /// A fast bucket for the write-ahead log alone, as for --store. Give three in different zones, of
    /// which one may fail, or else one [default: the log is in --store]
    #[arg(long, env = "FRESHET_LOG_STORE", value_name = "URL", value_delimiter = ',')]
    #[arg(hide_env_values = true)]
    log_store: Vec<String>,

    /// Where clients connect
    #[arg(long, env = "FRESHET_LISTEN", value_name = "ADDRESS", default_value = "127.0.0.1:4437")]
    pub listen: SocketAddr,
    /// Where operators and health checks connect
    #[arg(long, env = "FRESHET_ADMIN_LISTEN", value_name = "ADDRESS")]
    #[arg(default_value = "127.0.0.1:4438")]
    pub admin_listen: SocketAddr,
    /// Where other nodes connect
    #[arg(long, env = "FRESHET_PEER_LISTEN", value_name = "ADDRESS")]
    #[arg(default_value = "127.0.0.1:4439")]
    pub peer_listen: SocketAddr,
    /// What other nodes dial [default: the peer listener's address]
    #[arg(long, env = "FRESHET_ADVERTISE", value_name = "HOST:PORT", value_parser = host_and_port)]
    advertise: Option<String>,
    /// This node's address as clients are told it [default: the listener's, or its port on the
    /// advertised host]
    #[arg(long, env = "FRESHET_URL")]
    url: Option<String>,

    /// For how long after SIGTERM the node goes on serving while /ready fails, so that a load balancer
    /// notices [default: 65s if /ready is being checked, other nodes remain, and --listen is not on loopback]
    #[arg(long, env = "FRESHET_STOP_DELAY", value_name = "TIME")]
    #[arg(value_parser = humantime::parse_duration)]
    stop_delay: Option<Duration>,

    /// How the log is written. FRESHET_LOG sets how much, as in `debug` or `freshet_node=warn`
    #[arg(long, env = "FRESHET_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    pub log_format: LogFormat,
    /// Log a request that takes this long, with where its time went
    #[arg(long, env = "FRESHET_SLOW_REQUEST", value_name = "TIME", default_value = "1s")]
    #[arg(value_parser = period)]
    slow_request: Duration,

    /// Threads that serve requests [default: the available cores]
    #[arg(long, env = "FRESHET_THREADS", value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// The process's memory limit, which very many connections can exceed [default: half of the
    /// machine's, the container's or the service's]
    #[arg(long, env = "FRESHET_MEMORY", value_name = "SIZE")]
    memory: Option<ByteSize>,
    /// This node's share of the load, against the others'. With 0 it only relays
    #[arg(long, env = "FRESHET_WEIGHT", value_name = "N", default_value = "1")]
    weight: u16,
    // Keeps the loss of a zone from taking all the writers; that was not measured against no zones.
    // Off because a node cannot know its zone. Give it wherever there are several. See
    // `journal/decisions/writers.md`.
    /// This node's availability zone, or any other set of machines that may fail together. The nodes
    /// that own shards are spread over the zones
    #[arg(long, env = "FRESHET_ZONE", value_name = "NAME")]
    zone: Option<String>,
    // The default bounds what a failover must load and replay. With large records it is 160 MB a second, which is
    // about half of what one WAL takes. See `journal/decisions/one-rule-for-writers.md`.
    /// The requests a second that a node should own before another is given shards. That happens
    /// sooner if it is short of CPU or memory. Only nodes with shards write a log, which is most of
    /// the bill. With 0 all have shards. Give every node the same
    #[arg(long, env = "FRESHET_WRITER_LOAD", value_name = "N", default_value = "40000")]
    writer_load: u32,
    /// The fewest nodes that own shards, however small the load is. With 3, a failure interrupts a
    /// third of the streams at most, and a small cluster's bill is up to three times as high. Give
    /// every node the same
    #[arg(long, env = "FRESHET_MIN_WRITERS", value_name = "N", default_value = "1")]
    min_writers: NonZeroUsize,
    /// The largest record, from 1KiB to 8MiB. A larger JSON value is refused, and a larger body of
    /// text or bytes becomes several records. Give every node the same
    #[arg(long, env = "FRESHET_MAX_RECORD_SIZE", value_name = "SIZE", default_value = "8MiB")]
    #[arg(value_parser = record_size)]
    max_record_size: usize,

    /// Write-ahead batches a second while busy. More lowers latency and raises the store's bill
    /// [default: from 20 to 100, as the load rises; 100 with --log-store]
    #[arg(long, env = "FRESHET_LOG_PUTS_PER_S", value_name = "N")]
    log_puts_per_s: Option<NonZeroU32>,
    // Gains 33 ms at the median and 23 at p99. Off because one forgotten write then loses records in
    // silence. Turn it on only for a store that you trust never to. See `journal/decisions/wal-rings.md`.
    /// Acknowledge an append once one write-ahead object holds it, and not two. It is quicker, but a
    /// store that forgets a write then loses records without a report
    #[arg(long, env = "FRESHET_LOG_SINGLE_COPY")]
    log_single_copy: bool,
    /// The time between checkpoints, which bounds the work of a failover
    #[arg(long, env = "FRESHET_CHECKPOINT_EVERY", value_name = "TIME", default_value = "5s")]
    #[arg(value_parser = period)]
    checkpoint_every: Duration,
    /// A stream gets an object of its own once compactions have rewritten this much of it. Those of under half this size share objects
    #[arg(long, env = "FRESHET_STREAM_OBJECT_SIZE", value_name = "SIZE", default_value = "256KiB")]
    stream_object_size: ByteSize,
    /// How soon the space of deleted, expired and trimmed records is given back
    #[arg(long, env = "FRESHET_RECLAIM_WITHIN", value_name = "TIME", default_value = "24h")]
    #[arg(value_parser = period)]
    reclaim_within: Duration,
    /// How long `freshet undelete` can bring a deleted stream back, or 0s. At most half of --reclaim-within [default: 12h, or that half]
    #[arg(long, env = "FRESHET_KEEP_DELETED", value_name = "TIME")]
    #[arg(value_parser = humantime::parse_duration)]
    keep_deleted: Option<Duration>,
    /// How long the change feed, while it is in use, remembers that a stream was deleted
    #[arg(long, env = "FRESHET_FEED_RETENTION", value_name = "TIME", default_value = "7d")]
    #[arg(value_parser = period)]
    feed_retention: Duration,
    /// The time between garbage collection sweeps for objects that nothing refers to
    #[arg(long, env = "FRESHET_SWEEP_EVERY", value_name = "TIME", default_value = "24h")]
    #[arg(value_parser = period)]
    sweep_every: Duration,
    /// How long an unused stream stays in memory, and an unused cache of records
    #[arg(long, env = "FRESHET_IDLE_AFTER", value_name = "TIME", default_value = "1h")]
    #[arg(value_parser = period)]
    idle_after: Duration,

    #[command(flatten)]
    pub security: SecurityFlags,
}

impl ServeFlags {
    pub fn threads(&self) -> usize {
        self.threads.or_else(|| std::thread::available_parallelism().ok()).map_or(1, usize::from)
    }

    /// `has_balancer` says that a balancer may be checking this node, and has another to turn to. One on this
    /// machine sees a refused connection at once, and tries the next node.
    pub fn stop_delay(&self, has_balancer: bool) -> Duration {
        let is_needed = has_balancer && !self.listen.ip().is_loopback();
        self.stop_delay.unwrap_or(if is_needed { DEFAULT_STOP_DELAY } else { Duration::ZERO })
    }

    fn log_stores(&self) -> anyhow::Result<Vec<String>> {
        let urls =
            Vec::from_iter(self.log_store.iter().map(|url| url.trim_end_matches('/').to_owned()));
        urls.iter().try_for_each(|url| refuse_comment(url)).context("cannot use --log-store")?;
        ensure!(matches!(urls.len(), 0 | 1 | 3), "give --log-store once, or three times");
        ensure!(
            BTreeSet::from_iter(&urls).len() == urls.len(),
            "give each --log-store another bucket"
        );
        Ok(urls)
    }

    /// Builds the node's configuration. `clients` and `peers` are the addresses that the listeners
    /// got.
    pub fn config(&self, clients: SocketAddr, peers: SocketAddr) -> anyhow::Result<NodeConfig> {
        ensure!(
            self.advertise.is_some() || !peers.ip().is_unspecified(),
            "other nodes cannot dial {peers}; give --advertise HOST:PORT"
        );
        let peer_address = self.advertise.clone().unwrap_or_else(|| peers.to_string());
        let scheme = self.security.scheme(PortKind::Clients);
        let url = match (&self.url, peer_address.rsplit_once(':')) {
            (Some(url), _) => url.trim_end_matches('/').to_owned(),
            (None, Some((host, _))) if clients.ip().is_unspecified() => {
                format!("{scheme}://{host}:{}", clients.port())
            }
            (None, _) => format!("{scheme}://{clients}"),
        };
        let memory_bytes = self.memory.map_or_else(|| memory_limit_bytes() / 2, |size| size.0);
        let default_log_puts_per_s = if self.log_store.is_empty() { 50 } else { 100 };
        // A first start has no `freshet-data/` yet. An empty one is most likely a volume's mount point.
        let may_have_lost_data =
            self.locations.sql.is_some() || std::fs::symlink_metadata(LOCAL_FOLDER).is_ok();
        ensure!(
            self.keep_deleted <= Some(self.reclaim_within / 2),
            "give a --keep-deleted of at most half of --reclaim-within"
        );
        Ok(NodeConfig {
            url,
            peer_address,
            must_exist: self.must_exist || may_have_lost_data && !self.create,
            log_stores: self.log_stores()?,
            zone: self.zone.clone().unwrap_or_default(),
            weight: self.weight,
            writer_load: NonZeroU32::new(self.writer_load),
            min_writers: self.min_writers.get(),
            threads: self.threads(),
            memory_bytes: memory_bytes.try_into()?,
            max_record_bytes: self.max_record_size,
            log_puts_per_s: self.log_puts_per_s.map_or(default_log_puts_per_s, NonZeroU32::get),
            log_puts_follow_load: self.log_puts_per_s.is_none() && self.log_store.is_empty(),
            log_single_copy: self.log_single_copy,
            slow_request: self.slow_request,
            checkpoint_every: self.checkpoint_every,
            stream_object_bytes: self.stream_object_size.0.try_into()?,
            reclaim_within: self.reclaim_within,
            keep_deleted: self.keep_deleted.unwrap_or(NodeConfig::default().keep_deleted),
            feed_retention: self.feed_retention,
            sweep_every: self.sweep_every,
            idle_after: self.idle_after,
            ..NodeConfig::default()
        })
    }
}

fn period(text: &str) -> anyhow::Result<Duration> {
    let period = humantime::parse_duration(text)?;
    ensure!(!period.is_zero(), "give a time longer than zero");
    Ok(period)
}

fn record_size(text: &str) -> anyhow::Result<usize> {
    let bytes = text.parse::<ByteSize>().map_err(anyhow::Error::msg)?.0.try_into()?;
    ensure!((1 << 10..=Bodies::MAX_RECORD_BYTES).contains(&bytes), "give a size from 1KiB to 8MiB");
    Ok(bytes)
}

fn host_and_port(text: &str) -> anyhow::Result<String> {
    match text.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(text.into()),
        _ => bail!("give a host and a port, such as freshet-7:4439"),
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    fn config(line: &str) -> anyhow::Result<NodeConfig> {
        let flags = crate::Cli::try_parse_from(line.split(' '))?.serve;
        flags.config(flags.listen, flags.peer_listen)
    }

    #[test]
    fn a_node_on_every_interface_is_known_by_its_advertised_host() {
        let line = "freshet --listen 0.0.0.0:80 --peer-listen 0.0.0.0:81";
        assert!(config(line).is_err());
        let config = config(&format!("{line} --advertise freshet-7:81")).unwrap();
        assert_eq!((&*config.url, &*config.peer_address), ("http://freshet-7:80", "freshet-7:81"));
    }

    #[test]
    fn a_stop_waits_by_default_only_for_a_balancer_on_another_machine() {
        let delays_s = |line: &str| {
            let flags = crate::Cli::try_parse_from(line.split(' ')).unwrap().serve;
            [true, false].map(|has_balancer| flags.stop_delay(has_balancer).as_secs())
        };
        assert_eq!(delays_s("freshet --listen 0.0.0.0:80"), [65, 0]);
        assert_eq!(delays_s("freshet --listen 0.0.0.0:80 --stop-delay 0s"), [0, 0]);
        assert_eq!(delays_s("freshet"), [0, 0]);
        assert_eq!(delays_s("freshet --stop-delay 10s"), [10, 10]);
    }

    #[test]
    fn a_log_is_in_one_bucket_or_in_three_different_ones() {
        let count =
            |urls| config(&format!("freshet --log-store {urls}")).map(|it| it.log_stores.len());
        assert_eq!(count("s3://a").unwrap(), 1);
        assert_eq!(count("s3://a --log-store s3://b,s3://c").unwrap(), 3);
        assert!(count("s3://a,s3://b").is_err());
        assert!(count("s3://a,s3://b,s3://a/").is_err());
    }

    #[test]
    fn sizes_and_times_are_written_with_their_units() {
        let config =
            config("freshet --memory 4GiB --stream-object-size 0 --idle-after 90s").unwrap();
        assert_eq!((config.memory_bytes, config.stream_object_bytes), (4 << 30, 0));
        assert_eq!(config.idle_after, Duration::from_secs(90));
    }
}
