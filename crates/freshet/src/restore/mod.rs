//! `freshet restore`: makes a new cluster out of a backup, or brings some of its streams into a running one.

mod original;
mod replaced;
mod spool;
mod unfinished;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, bail, ensure};
use clap::parser::ValueSource;
use clap::{ArgMatches, Args};
use freshet_client::{Client, ConditionalItem, Error, StreamName};
use freshet_core::cluster::{ClusterVersion, SupportedVersions};
use freshet_host::Host;
use freshet_node::{
    ItemOutcome, NodeConfig, Rejection, RestoreError, StreamOutcome, StreamRestore,
    StreamSelection, finish_spooled,
};
use freshet_storage::backup::{
    Backup, BackupError, BackupHold, BackupProgress, BackupReader, BackupStore, ErasedStreams,
    KnownErasures, LeftOut, RestorePurpose,
};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde_json::json;

use self::original::OriginalFlags;
use self::replaced::ReplacedStreams;
use self::spool::SpoolFolder;
use self::unfinished::UnfinishedRestore;
use crate::backup::{
    BackupChoiceFlags, BackupPlaceFlags, describe_copy, host_on_all_cores, show_time,
};
use crate::cli::{CommandFailure, ConnectionFlags, OutputFormat, with_progress};
use crate::flags::LocationFlags;
use crate::stall;
use crate::store::{self, StoreUser};

const NOT_KEPT: &str = "Records keep their numbers and offsets, and streams their settings. Records have \
    new timestamps, so TTLs and retention count from now. Streams have new IDs, their producers must \
    begin new epochs, and forks have become streams of their own.";

const CREATED_SINCE: &str = "a stream with the name has been created since this restore began, or \
    was unavailable then, so --overwrite leaves it. To replace it, delete it first";

const ERASED: &str = "it has been erased since the backup, and only --include-erased restores it";

const NEW_NAME_ERASED: &str =
    "the stream is not erased, but its new name has been since the backup";

/// The most items of a rejected batch call that are being sent again at once, each by itself.
const PARALLEL_SINGLE_ITEMS: usize = 16;

#[derive(Args)]
pub struct RestoreFlags {
    #[command(flatten)]
    place: BackupPlaceFlags,
    #[command(flatten)]
    choice: BackupChoiceFlags,
    // Undoes a mistaken erasure. Off because it brings back records that somebody was told are gone for
    // good. Give it with the narrowest prefix. See `journal/bugs/bug-225-second-run-undid-an-erasure.md`.
    /// Also restore the streams that have been erased since the backup
    #[arg(long)]
    include_erased: bool,
    #[command(flatten)]
    output: OutputFormat,
    #[command(flatten, next_help_heading = "A new cluster, in an empty database and bucket")]
    locations: LocationFlags,
    #[command(flatten)]
    original: OriginalFlags,
    // Keeps a rehearsal from counting as the cluster that served last. Off because a later restore would then undo the
    // new cluster's erasures. Give it for a cluster that is thrown away. See
    // `journal/bugs/bug-497-second-restore-undoes-erasures.md`.
    /// The new cluster will not take over, so later restores need not ask it for erasures and revocations
    #[arg(long, conflicts_with = "prefix")]
    drill: bool,
    #[command(flatten)]
    streams: StreamSelectionFlags,
    #[command(flatten)]
    connection: ConnectionFlags,
}

#[derive(Args)]
#[command(next_help_heading = "Some streams, into a running cluster")]
struct StreamSelectionFlags {
    /// Restore the streams whose names begin with this, through --server
    #[arg(long)]
    prefix: Option<String>,
    /// Put this in place of that prefix
    #[arg(long = "as", value_name = "PREFIX", requires = "prefix")]
    new_prefix: Option<String>,
    // Brings a spoiled stream back under its own name; that was not measured. Off because it
    // destroys what was appended since the backup. Give it when that is what you want undone. See
    // `journal/bugs/bug-19-prefix-restore.md`.
    /// Delete a live stream that has the name of a restored one, as `freshet rm` would. Otherwise it is left as it is
    #[arg(long, requires = "prefix")]
    overwrite: bool,
}

/// Refuses a command line that names only the destination of the other kind of restore, which would
/// leave this one to a default. Variables do not count, since they may be set for other commands.
pub fn check_destination(given: &ArgMatches) -> Result<(), &'static str> {
    let is_typed = |flag| given.value_source(flag) == Some(ValueSource::CommandLine);
    match (is_typed("prefix"), is_typed("server"), is_typed("sql") || is_typed("store")) {
        (true, false, true) => {
            Err("--prefix restores into a running cluster: give --server, not --sql or --store")
        }
        (false, true, false) => {
            Err("give --server a --prefix, or give --sql and --store for a new cluster")
        }
        _ => Ok(()),
    }
}

#[tokio::main]
pub async fn run(flags: RestoreFlags) -> anyhow::Result<()> {
    let host = host_on_all_cores()?;
    let backups = flags.place.open(&host).await?;
    let StreamSelectionFlags { prefix, new_prefix, overwrite } = flags.streams;
    let erased =
        if flags.include_erased { ErasedStreams::Include } else { ErasedStreams::LeaveOut };
    let Some(prefix) = prefix else {
        let backup = flags.choice.find(&backups).await?;
        let original = flags.original.open(&host, &backups).await?;
        let mut left_out = LeftOut::find(&backups, &backup, original.as_ref(), erased).await?;
        if flags.drill {
            left_out.succession.purpose = RestorePurpose::Drill;
        }
        for bucket in left_out.succession.earlier_buckets().filter(|_| original.is_none()) {
            eprintln!("That includes those in the cluster that was restored into {bucket}.");
        }
        restore_cluster(host, &backups, &backup, &left_out, &flags.locations).await?;
        left_out.names().for_each(|name| eprintln!("erased: {name}: {ERASED}"));
        let erased = left_out.names().len() as u64;
        let mut counts = json!({"restored": backup.streams.saturating_sub(erased)});
        if erased > 0 {
            eprintln!("`freshet cluster purge` removes their records from the new bucket.");
            counts["erased"] = erased.into();
        }
        crate::log_store::advice_on_old_folders(left_out.log_folders)
            .inspect(|it| eprintln!("{it}"));
        let text = "The cluster is restored. Start its nodes with the same --sql and --store.";
        return flags.output.print(counts, text);
    };
    let new_prefix = new_prefix.unwrap_or_else(|| prefix.clone());
    let spool_folder = SpoolFolder::of(&new_prefix);
    // This comes first, since their backup may be gone.
    if let Some(spool) = spool_folder.find()? {
        let client = flags.connection.open().await?;
        let report = |name: &StreamName, outcome| match outcome {
            StreamOutcome::Failed(why) => {
                eprintln!("not finished from its local copy: {name}: {why}")
            }
            _ => eprintln!("finished from its local copy: {name}"),
        };
        let finished = finish_spooled(&spool, async |items| send(&client, items).await, report);
        finished.await.with_context(|| format!("cannot use {}", spool_folder.0.display()))?;
    }
    let backup = flags.choice.find(&backups).await?;
    let client = flags.connection.open().await?;
    let reader = BackupReader::new(&backups, &backup);
    let seed = client.hash_seed().await.map_err(unfinished::advise)?;
    let version = client.cluster_version().await.map_err(CommandFailure::from)?;
    if version < SupportedVersions::THIS_RELEASE.oldest {
        bail!("nothing is restored: the cluster has not been upgraded for this release");
    }
    // A cluster with the backup's seed is the one that was backed up, or descends from it, and its own log is read.
    let needs_original = seed != backup.seed || flags.original.is_given();
    let original = match erased {
        ErasedStreams::LeaveOut if needs_original => {
            let original = flags.original.open(&host, &backups).await?;
            // A refusal must come before the note, which would keep other backups out of the prefix.
            let known = KnownErasures::read(&reader).await?;
            known.add_for_running_cluster((&backups, &backup), original.as_ref(), seed).await?;
            original
        }
        ErasedStreams::LeaveOut | ErasedStreams::Include => None,
    };
    let selection = StreamSelection {
        original,
        prefix,
        new_prefix: new_prefix.clone(),
        overwrite,
        has_old_owners: version < ClusterVersion::V4,
        erased,
        ..<_>::default()
    };
    if overwrite && let Some(neighbour) = selection.find_neighbour(&reader).await? {
        bail!(
            "nothing is restored: the prefix ends inside a segment of {neighbour}, which --overwrite \
             would replace too; give whole segments, and end them with /"
        );
    }
    let new_id = overwrite.then(|| host.random());
    let mut note = UnfinishedRestore::begin(
        &client,
        &new_prefix,
        backup.time,
        flags.choice.is_given(),
        new_id,
    )
    .await?;
    let restore_id = note.restore_id.unwrap_or_default();
    let hold = |prefix: &str| BackupHold::new(backup.clone(), restore_id, prefix, host.wall());
    // This run also finishes those of narrower prefixes.
    let prefixes = BTreeSet::from_iter(note.prefixes().chain([new_prefix.as_str()]));
    let holds = Vec::from_iter(prefixes.into_iter().map(hold));
    let mut spool = None;
    if overwrite && let Err(error) = hold(&new_prefix).take(&backups).await? {
        eprintln!(
            "This cannot hold its backup against prunes, so it keeps a copy of each large stream in {} \
             while it replaces that. If it is interrupted, run it again on this machine: {error}",
            spool_folder.0.display()
        );
        spool = Some(spool_folder.create()?);
    }
    let replaced = match overwrite {
        true => Some(ReplacedStreams::begin(&client, &new_prefix).await),
        false => None,
    };
    let mut restore = StreamRestore {
        now: note.cluster_time,
        seed,
        backups: &backups,
        backup: &backup,
        reader,
        selection: StreamSelection {
            restore_id: note.restore_id,
            surveys: note.surveys.clone(),
            notes: note.names().cloned().collect(),
            spool,
            ..selection
        },
        send: async |items: Vec<_>| {
            let outcomes = send(&client, items.clone()).await?;
            replaced.iter().for_each(|it| it.note(&items, &outcomes));
            anyhow::Ok(outcomes)
        },
        link: async |forks: Vec<_>| {
            Ok(client.link_restored_forks(&forks).await.map_err(CommandFailure::from)?)
        },
    };
    if let Some(survey) = restore.survey().await? {
        restore.selection.surveys.push(survey.clone());
        note.add(&client, survey).await?;
    }
    let tally = Mutex::new(OutcomeTally::default());
    let restoring = restore.run(|name, outcome| tally.lock().add(name, outcome));
    with_progress(restoring, || tally.lock().describe()).await?;
    let tally = tally.into_inner();
    if let Some(replaced) = &replaced {
        replaced.report(tally.has_failures()).await;
    }
    if !tally.has_failures() {
        // The note goes last. A run that is killed after that has finished, and its repeat is a new restore.
        for hold in holds.into_iter().filter(|_| overwrite) {
            hold.release(&backups).await;
        }
        note.finish(&client, tally.has_skipped()).await;
    }
    if overwrite && tally.0.contains_key("restored_before") {
        eprintln!(
            "This went on with an earlier run, and left what that had restored as it is now. Once \
             the restore is finished, another --overwrite replaces those streams too."
        );
    }
    tally.conclude(flags.output, &show_time(backup.time))
}

async fn restore_cluster(
    host: Host,
    backups: &BackupStore,
    backup: &Backup,
    left_out: &LeftOut,
    locations: &LocationFlags,
) -> anyhow::Result<()> {
    let locations = locations.resolve()?;
    let database = locations.open_or_create_database().await?;
    let database = stall::watch_database(database);
    let (store, bucket_name) = store::open(&locations, StoreUser::Command).await?;
    let config = NodeConfig { bucket_name, ..NodeConfig::default() };
    let progress = BackupProgress::default();
    let restoring = freshet_node::restore(
        host,
        (backups, backup),
        left_out,
        store,
        database,
        config,
        progress.clone(),
    );
    match with_progress(restoring, || describe_copy(progress.counts())).await {
        Err(RestoreError::Backup(error @ BackupError::NotEmpty(_))) => {
            bail!(
                "{error}. To finish an interrupted restore there, give --at the time of the backup that it used"
            )
        }
        restored => Ok(restored?),
    }
}

/// Makes a batch call. A stream's own refusal or an item's rejection concerns only that stream, and
/// any other error all.
async fn send(client: &Client, items: Vec<ConditionalItem>) -> anyhow::Result<Vec<ItemOutcome>> {
    let results = client.batch_with_conditions(items.clone()).await;
    let outcomes = items.into_iter().zip(results).map(async |(item, mut result)| {
        // One item gets all of its request rejected.
        if let Err(Error::Rejected { status: 403 | 413, .. }) = result {
            result = client.batch_with_conditions([item]).await.remove(0);
        }
        match result {
            Ok(answer) => Ok(Ok(Ok(answer))),
            Err(Error::Refused(refusal)) => Ok(Ok(Err(refusal))),
            Err(error @ (Error::Rejected { status: 403 | 413, .. } | Error::Invalid(_))) => {
                Ok(Err(Rejection(error.to_string())))
            }
            Err(error) => Err(CommandFailure::from(error).into()),
        }
    });
    stream::iter(outcomes).buffered(PARALLEL_SINGLE_ITEMS).try_collect().await
}

/// The number of streams with each kind of outcome.
#[derive(Default)]
struct OutcomeTally(BTreeMap<&'static str, u64>);

impl OutcomeTally {
    /// Counts a stream, and says why if it is not restored.
    fn add(&mut self, name: &StreamName, outcome: StreamOutcome) {
        let (kind, why) = match &outcome {
            StreamOutcome::Restored => ("restored", None),
            StreamOutcome::RestoredBefore => ("restored_before", None),
            StreamOutcome::NameTaken => ("skipped", Some("a live stream has the name")),
            StreamOutcome::CreatedSince => ("skipped", Some(CREATED_SINCE)),
            StreamOutcome::Expired => ("expired", Some("it had expired")),
            StreamOutcome::Erased => ("erased", Some(ERASED)),
            StreamOutcome::NewNameErased => ("left_out", Some(NEW_NAME_ERASED)),
            StreamOutcome::Failed(why) => ("failed", Some(why.as_str())),
        };
        why.inspect(|why| eprintln!("{kind}: {name}: {why}"));
        *self.0.entry(kind).or_default() += 1;
    }

    fn has_failures(&self) -> bool {
        self.0.contains_key("failed")
    }

    fn has_skipped(&self) -> bool {
        self.0.contains_key("skipped")
    }

    fn describe(&self) -> String {
        let counts =
            self.0.iter().map(|(kind, count)| format!("{count} {}", kind.replace('_', " ")));
        format!("Streams: {}", Vec::from_iter(counts).join(", "))
    }

    /// `time` is the backup's. From a later one, an `--overwrite` would replace what this run has restored.
    fn conclude(self, output: OutputFormat, time: &str) -> anyhow::Result<()> {
        ensure!(!self.0.is_empty(), "the backup has no stream with that prefix");
        output.print(json!(self.0), self.describe())?;
        if self.0.contains_key("restored") {
            eprintln!("{NOT_KEPT}");
        }
        if self.has_skipped() {
            eprintln!(
                "An overwrite deletes the live streams. `freshet ls --deleted` then shows those that can be \
                 brought back, which forks and restores' copies of other streams cannot.\n\
                 Use --as to restore the skipped streams beside the live ones, or run this again with \
                 --overwrite --at {time}"
            );
        }
        ensure!(
            !self.has_failures(),
            "some streams failed; a second run tries those, and any that have been deleted by then"
        );
        ensure!(
            !self.0.contains_key("left_out"),
            "some streams are left out, since their new names have been erased; restore them with another --as"
        );
        Ok(())
    }
}
