//! `freshet backup`: takes, lists, checks and prunes backups.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use clap::{Args, Subcommand};
use freshet_client::Timestamp;
use freshet_host::{Host, RealMachine};
use freshet_storage::RetryingStore;
use freshet_storage::backup::{
    self, Backup, BackupHold, BackupProgress, BackupSource, BackupStore, CopyCounts, EarlierCopies,
    Pruned,
};
use freshet_storage::markers::DatabaseWitness;
use serde_json::json;

use crate::cli::{OutputFormat, with_progress};
use crate::flags::{LOCAL_SQL, LOCAL_STORE, Locations};
use crate::replace_file::replace_file;
use crate::runtime::run_until_exit;
use crate::store::{self, StoreUser};
use crate::{log_store, stall};

#[derive(Args)]
pub struct BackupFlags {
    #[command(subcommand)]
    command: Option<BackupCommand>,
    #[command(flatten)]
    place: BackupPlaceFlags,
    /// The cluster's bucket, which is only read
    #[arg(long, env = "FRESHET_STORE", value_name = "URL", default_value = LOCAL_STORE)]
    #[arg(hide_env_values = true)]
    store: String,
    /// The name that earlier backups know that bucket by, if it has a new address
    #[arg(long, env = "FRESHET_STORE_NAME", value_name = "NAME")]
    store_name: Option<String>,
    /// The cluster's database, which is only read. It shows whether the store has lost a node's last writes
    /// [default: sqlite:freshet-data/meta.db, with the default --store]
    #[arg(long, env = "FRESHET_SQL", value_name = "URL", hide_env_values = true)]
    sql: Option<String>,
    // As for a node. See `LocationFlags`.
    /// Go without verified TLS to a database beyond loopback
    #[arg(long, env = "FRESHET_ALLOW_PLAINTEXT")]
    allow_plaintext: bool,
    // Finds damage in old copies while it can still be repaired. Off because it reads the whole
    // backup; neither gain nor cost was measured. Turn it on now and then, and after `backup
    // verify` has failed. See `journal/bugs/bug-18-unchecked-second-copy.md`.
    /// Also read the objects that earlier backups have copied, and replace those that are damaged
    #[arg(long)]
    recheck: bool,
    /// After a backup, write its time to this file, for the textfile collector of Prometheus's node exporter
    #[arg(long, value_name = "FILE")]
    metrics_file: Option<PathBuf>,
    #[command(flatten)]
    output: OutputFormat,
}

#[derive(Subcommand)]
enum BackupCommand {
    /// List the backups, oldest first
    #[command(alias = "ls")]
    List,
    /// Read all of one backup, and check every checksum
    Verify(BackupChoiceFlags),
    /// Delete old backups, and the objects that no backup needs. The latest is always kept
    Prune(PruneFlags),
}

#[derive(Args)]
#[group(required = true, multiple = true)]
struct PruneFlags {
    /// Keep this many of the latest
    #[arg(long, value_name = "N")]
    keep: Option<usize>,
    /// Keep all that are younger than this, such as 12h, 30d or 6months
    #[arg(long, value_name = "TIME", value_parser = parse_age)]
    keep_within: Option<Duration>,
}

/// Refuses the unit `m`, which is minutes in this command line and months in other backup tools.
fn parse_age(text: &str) -> anyhow::Result<Duration> {
    ensure!(
        text.split(|it: char| !it.is_alphabetic()).all(|unit| unit != "m"),
        "`m` could mean either minutes or months; write `min` or `months`"
    );
    Ok(humantime::parse_duration(text)?)
}

/// Where the backups are.
#[derive(Args)]
pub struct BackupPlaceFlags {
    /// Where the backups are kept: s3://BUCKET[/PREFIX], the same with gs:// or az://, or a directory
    #[arg(
        long,
        global = true,
        env = "FRESHET_BACKUPS",
        value_name = "URL",
        hide_env_values = true
    )]
    backups: Option<String>,
}

/// Which of the backups to use.
#[derive(Args)]
pub struct BackupChoiceFlags {
    /// Use the last backup from this time or earlier, such as 2027-01-05T13:00:00Z [default: the latest]
    #[arg(long, value_name = "TIME")]
    at: Option<jiff::Timestamp>,
}

impl BackupPlaceFlags {
    fn url(&self) -> anyhow::Result<&str> {
        self.backups.as_deref().context("say where the backups are kept, with --backups")
    }

    pub async fn open(&self, host: &Host) -> anyhow::Result<BackupStore> {
        let store = store::open_for_backups(self.url()?).await.context("cannot use --backups")?;
        Ok(BackupStore::new(stall::watch(store), host.clone()))
    }

    async fn keep_room_for_a_prune(&self) -> anyhow::Result<()> {
        if let Some(directory) = store::as_directory(self.url()?)? {
            directory.keep_room_for_a_prune().await;
        }
        Ok(())
    }
}

impl BackupChoiceFlags {
    pub fn is_given(&self) -> bool {
        self.at.is_some()
    }

    pub async fn find(&self, backups: &BackupStore) -> anyhow::Result<Backup> {
        let at = self.at.map(|at| Timestamp(at.as_millisecond().max(0) as u64));
        let backup = BackupHold::find_listed_or_held(backups, at).await?;
        eprintln!("Using the backup of {}", show_time(backup.time));
        Ok(backup)
    }
}

/// A host with a thread for each core, since checksums and decompression limit a copy.
pub fn host_on_all_cores() -> anyhow::Result<Host> {
    Ok(Host::new(RealMachine::with_thread_pools(std::thread::available_parallelism()?.get())?))
}

pub fn run(flags: BackupFlags) -> anyhow::Result<()> {
    run_until_exit(tokio::runtime::Runtime::new()?, run_command(flags))
}

async fn run_command(flags: BackupFlags) -> anyhow::Result<()> {
    let host = host_on_all_cores()?;
    let backups = flags.place.open(&host).await?;
    let output = flags.output;
    match &flags.command {
        None => {
            flags.place.keep_room_for_a_prune().await?;
            take(&flags, &backups, host).await
        }
        Some(BackupCommand::List) => {
            backups.list().await?.iter().try_for_each(|backup| print(backup, output))
        }
        Some(BackupCommand::Verify(choice)) => {
            let backup = choice.find(&backups).await?;
            let progress = BackupProgress::default();
            let check = backup::verify(&backups, &backup, progress.clone());
            with_progress(check, || {
                format!("{:.0}% checked", 100.0 * progress.counts().share_done)
            })
            .await?;
            output.print(json!({"clean": true}), "Every checksum holds.")
        }
        Some(BackupCommand::Prune(PruneFlags { keep, keep_within })) => {
            let is_kept = |age, later| {
                keep.is_some_and(|keep| later < keep)
                    || keep_within.is_some_and(|limit| age < limit)
            };
            if let Some(directory) = store::as_directory(flags.place.url()?)? {
                directory.free_room_for_a_prune().await?;
            }
            let pruned = backup::prune(&backups, is_kept).await;
            flags.place.keep_room_for_a_prune().await?;
            let Pruned { backups, bytes, bytes_in_doubt } = pruned?;
            let text = format!("Deleted {backups} backups, and {} of objects.", ByteSize(bytes));
            output.print(json!({"backups": backups, "bytes": bytes}), text)?;
            anyhow::ensure!(
                bytes_in_doubt == 0,
                "{} of objects are left that no backup has, and that may hold deleted records. Another backup has \
                 run meanwhile, or one has left a note that cannot be read. Take a backup, and run this again",
                ByteSize(bytes_in_doubt)
            );
            Ok(())
        }
    }
}

async fn take(flags: &BackupFlags, backups: &BackupStore, host: Host) -> anyhow::Result<()> {
    // The database's place decides how a directory is named. Its backups must know it by one name, with or without --sql.
    let locations = Locations {
        allow_plaintext: false,
        sql: LOCAL_SQL.to_owned(),
        store: flags.store.clone(),
        store_name: flags.store_name.clone(),
    };
    let (store, bucket_name) = store::open(&locations, StoreUser::Command).await?;
    let source = BackupSource {
        bucket: RetryingStore::new(store, host),
        bucket_name,
        open_log_store: log_store::opener_for_command(),
    };
    let witness = read_witness(flags, source.bucket.host()).await.unwrap_or_else(|error| {
        eprintln!(
            "Going on with the bucket alone, which cannot show that it has lost all of a node's last \
             writes: {error:#}"
        );
        DatabaseWitness::default()
    });
    let earlier_copies = if flags.recheck { EarlierCopies::Recheck } else { EarlierCopies::Trust };
    let progress = BackupProgress::default();
    let describe = || {
        let counts = progress.counts();
        let CopyCounts { rounds, restarts, .. } = counts;
        format!("Round {}: {}; {restarts} shards begun again", rounds.max(1), describe_copy(counts))
    };
    let taking = backup::take(source, &witness, backups, earlier_copies, progress.clone());
    let backup = with_progress(taking, describe).await?;
    eprintln!("{}", describe());
    print(&backup, flags.output)?;
    let Some(file) = &flags.metrics_file else { return Ok(()) };
    let metric = format!("freshet_backup_timestamp_seconds {}\n", backup.time.0 / 1000);
    replace_file(file, metric.as_bytes())
        .with_context(|| format!("the backup is whole, but {} cannot be written", file.display()))
}

/// A backup matters most when the database has failed, so no error of this function may stop it.
async fn read_witness(flags: &BackupFlags, host: &Host) -> anyhow::Result<DatabaseWitness> {
    let local = (flags.store == LOCAL_STORE).then(|| LOCAL_SQL.to_owned());
    let locations = Locations {
        allow_plaintext: flags.allow_plaintext,
        sql: flags.sql.clone().or(local).context("give --sql too")?,
        store: flags.store.clone(),
        store_name: flags.store_name.clone(),
    };
    let database = locations.open_database().await?;
    let (store, name) = store::open(&locations, StoreUser::Command).await?;
    let bucket = RetryingStore::new(store, host.clone());
    Ok(freshet_node::witness_for_backup(&bucket, &name, &*database).await?)
}

pub fn describe_copy(counts: CopyCounts) -> String {
    let CopyCounts { share_done, objects_copied, bytes_copied, .. } = counts;
    let percent = 100.0 * share_done;
    format!("{percent:.0}% done, {objects_copied} objects of {} copied", ByteSize(bytes_copied))
}

fn print(backup: &Backup, output: OutputFormat) -> anyhow::Result<()> {
    let Backup { streams, bytes, .. } = *backup;
    let time = show_time(backup.time);
    let window = backup.until.since(backup.time).as_secs_f64();
    output.print(
        json!({"time": time, "until": show_time(backup.until), "streams": streams, "bytes": bytes}),
        format!("{time}  +{window:.1}s  {streams} streams  {}", ByteSize(bytes)),
    )
}

pub fn show_time(Timestamp(millis): Timestamp) -> String {
    format!("{:.3}", jiff::Timestamp::from_millisecond(millis as i64).unwrap_or_default())
}
