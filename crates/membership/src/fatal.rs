//! Errors after which a node must not go on, and the signal that stops it.

use freshet_core::NodeEpoch;
use freshet_core::cluster::TooOld;
use freshet_core::codec::DecodeError;
use freshet_host::watch;
use freshet_storage::lsm::checkpoint::ForeignEntry;

use crate::wait::until;

/// Why a node must stop, since going on could destroy something.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fatal {
    #[error(transparent)]
    Mismatch(#[from] Mismatch),
    #[error(
        "the store overwrote an object despite If-None-Match, or took If-Match with a wrong tag or \
         for a missing key; Freshet needs a store that honours conditional writes. Upgrade the \
         store, or if it honoured them before, undo what has changed, such as a proxy or the \
         bucket's versioning. `freshet check-store` tests it"
    )]
    Unconditional,
    #[error(
        "node {0} is running another release, which this one cannot work beside. Nothing has been \
         changed. Upgrade by one release at a time, with `freshet cluster finalise-upgrade` after each. \
         From 0.1.0, or to skip a release, stop every node first"
    )]
    OtherRelease(NodeEpoch),
    #[error(transparent)]
    TooOld(#[from] TooOld),
    #[error("cannot read what the database holds: {0}")]
    Unreadable(#[from] DecodeError),
}

/// Why a database and a bucket may not be used together.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    #[error(
        "the bucket belongs to another cluster than the database, which has never had one; point \
         --sql at that cluster's database, or --store at an empty prefix. If that database is lost, \
         run `freshet rebuild`"
    )]
    OtherCluster,
    #[error(
        "this is not the bucket of the database's cluster: its object {0} is missing, or is not \
         the database's. Check --store, and that its volume is mounted. Nothing has been recovered \
         or deleted. If it is the right bucket, restore that object, or run `freshet adopt-database`. \
         If that says the same, run `freshet rebuild --replace`"
    )]
    WrongBucket(String),
    #[error(
        "this is not the bucket of the database's cluster, but looks like a copy of it: the \
         database goes with {recorded}, and this is {given}. Check --sql and --store. If both are \
         copies, run `freshet adopt-copy` with them first. If it is the very same bucket at a new \
         address, add --store-name '{recorded}'"
    )]
    OtherName { given: String, recorded: String },
    #[error(
        "this is not the bucket that the running nodes use, but looks like a copy of it: they do \
         not find what this node has written. Check --store, --store-name and where the endpoint \
         leads"
    )]
    NotPeersBucket,
    #[error(
        "this looks like a copy of the bucket's database: that one is at {recorded}, and this is at \
         {given}. Nothing has been changed. Check --sql and --store. If this database is to take \
         the other's place, stop every node and run `freshet adopt-database`"
    )]
    OtherDatabase { given: String, recorded: String },
    #[error(
        "this looks like a copy of the bucket's database: it has that one's address, but has been \
         restored, copied or upgraded since. Nothing has been changed. Check --sql and --store. If \
         this database is to take the other's place, stop every node and run `freshet adopt-database`"
    )]
    OtherLineage,
    #[error(
        "neither the database nor the bucket holds a cluster; check --sql and --store, and that their \
         volume is mounted. To begin a new cluster, run `freshet init`, or give --create once"
    )]
    NoCluster,
    #[error(
        "the database is behind the bucket ({0}): it was lost or restored from an older backup, or \
         another copy of it has used the bucket since. Nothing has been deleted; point --sql at \
         its latest state, or run `freshet rebuild --replace`"
    )]
    Behind(String),
    #[error(
        "the log buckets have been used by later nodes than the database knows of, so it and the main \
         bucket are copies. If they have been put back, and the original is gone for good, delete the \
         folder {0} in each log bucket. Otherwise copy them again, and run `freshet adopt-copy`"
    )]
    LaterLogBuckets(String),
    #[error(
        "the bucket is in use by running nodes with another copy of this database. Nothing has \
         been recovered or deleted. Check --sql and --store; to move to this database, stop those \
         nodes before copying theirs"
    )]
    BucketInUse,
    #[error(
        "the database already goes with {0}. If that is the original bucket, point --store at its \
         copy; if it is the copy, just start the nodes"
    )]
    SameBucket(String),
    #[error(
        "this database is no copy: it is the one that uses {0}. Point --sql at its copy. To move \
         the cluster itself to this bucket, stop every node, copy the bucket again, restart \
         the database, and add --same-address. Add that too for a copy at the original's address"
    )]
    OriginalDatabase(String),
    #[error(
        "the copy of the bucket is incomplete: {0}. No record has been dropped. If the original had \
         stopped, copy all of its `log/` again, and repeat this command. If it was running, add \
         --of-running-cluster, which drops the records from there on and gives their numbers to new \
         ones. If the objects are gone for good, run `freshet rebuild --accept-loss` on the copy"
    )]
    IncompleteCopy(String),
    #[error(
        "the copy lacks the last records of node {0}, which are only in the original's log buckets. No \
         record has been dropped. Start a node on the original, stop it once `freshet cluster status` \
         shows every shard served, and copy the bucket again. To go on without those records, add \
         --of-running-cluster, and then run `freshet cluster resume`"
    )]
    WalInLogBuckets(NodeEpoch),
    #[error(
        "node {0} has not left the cluster, so it may only be paused, and could acknowledge appends into \
         the old bucket. Nothing has been changed. Start a node on the old bucket, stop it once \
         `freshet cluster status` shows every shard served, and copy the bucket again. If this database \
         is a copy, add --of-running-cluster instead"
    )]
    UnfencedOwner(NodeEpoch),
}

impl Fatal {
    /// The error for a database that has lost writes, of which `evidence` is the sign.
    pub fn behind(evidence: impl ToString) -> Self {
        Mismatch::Behind(evidence.to_string()).into()
    }
}

impl From<ForeignEntry> for Fatal {
    fn from(entry: ForeignEntry) -> Self {
        Self::behind(entry)
    }
}

/// Lets any task stop the whole node. It holds the first fatal error that was raised.
#[derive(Clone, Default)]
pub struct FatalSignal(watch::Sender<Option<Fatal>>);

impl FatalSignal {
    /// Never returns: the calling task is cancelled with all the others.
    pub async fn stop_node(&self, fatal: impl Into<Fatal>) -> ! {
        self.0.send_modify(|reason| *reason = reason.take().or(Some(fatal.into())));
        std::future::pending().await
    }

    /// Returns the value of an `Ok`, and stops the node on an `Err`.
    pub async fn unwrap_or_stop<T>(&self, result: Result<T, impl Into<Fatal>>) -> T {
        match result.map_err(Into::into) {
            Ok(value) => value,
            Err(fatal) => self.stop_node(fatal).await,
        }
    }

    /// Waits for a fatal error, and returns it.
    pub async fn stopped(&self) -> Fatal {
        until(&self.0, Clone::clone).await
    }

    /// Runs `work`, and cancels it if the node is stopped first.
    pub async fn run_until_stopped<T>(&self, work: impl Future<Output = T>) -> Result<T, Fatal> {
        tokio::select! {
            biased;
            fatal = self.stopped() => Err(fatal),
            done = work => Ok(done),
        }
    }
}
