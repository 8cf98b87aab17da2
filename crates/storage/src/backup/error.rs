//! The ways in which taking, pruning or restoring a backup can fail.

use freshet_core::codec::DecodeError;
use freshet_core::{HashRange, NodeEpoch};

use crate::ReadError;

/// Why the work has stopped. Every backup that was complete before is as it was.
#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error("the bucket holds no cluster, or one that has yet to start; check --store")]
    NoCluster,
    #[error(
        "no object in marks/ describes the streams whose hashes begin at {}. Unless the cluster has \
         only just been created, one is lost; see `freshet verify`",
        .0.start
    )]
    NoRoot(HashRange),
    #[error(
        "the cluster has not been upgraded to this release, and its own release could not read this \
         one's backups. Nothing has been written. Take the backup with the release that the nodes run"
    )]
    OlderCluster,
    #[error("no backup was found; check the URL, and see `freshet backup list`")]
    NoBackup,
    #[error("{0} is not empty; choose a prefix that nothing else uses")]
    NotEmpty(&'static str),
    #[error(
        "the backups there are of another cluster, at {0}; choose another prefix. If it is this \
         cluster at another address, give that name with --store-name"
    )]
    OtherCluster(String),
    #[error(
        "the cluster has been put back from a copy since the last backup, or is a copy of the one that \
         was backed up; choose another prefix for its backups"
    )]
    OtherHistory,
    #[error("the cluster's bucket is damaged, so see `freshet verify`: {0}")]
    DamagedCluster(String),
    #[error(
        "{0}. A backup would hide that loss. Accept it with `freshet cluster resume`, and run this \
         again once the cluster has swept its bucket, which it begins 10 s later"
    )]
    AuditedGap(String),
    #[error(
        "most log buckets lack the cookie of node {0}'s WAL. Give the nodes' --store-name, if they \
         have one; otherwise those buckets have been emptied"
    )]
    LogBucketsLost(NodeEpoch),
    #[error("{0}. If the cluster still has the object, `freshet backup --recheck` copies it again")]
    DamagedBackup(ReadError),
    #[error(
        "the backup has runs that an earlier release has left out of order, in shard {}. Restore it as \
         a new cluster, which repairs them, and back up that cluster",
        .0.start
    )]
    OutOfOrder(HashRange),
    #[error("{0} of the backups fails its checksum; restore that object, or delete it")]
    DamagedMetadata(String),
    #[error("{0}; run this again")]
    Unavailable(ReadError),
    #[error(
        "{0} of the backups is dated after this one, which would not count as the latest. Set this \
         machine's clock right, or delete that object if its own time is wrong"
    )]
    DatedLater(String),
    #[error(
        "{0} has been emptied meanwhile, or its address has led to another bucket; check that, and \
         run this again"
    )]
    Swapped(&'static str),
    #[error(
        "another run has finished this restore, and its cluster has started; this run has stopped"
    )]
    Overtaken,
    #[error(
        "cannot tell what has been erased since the backup: {0}. If that lasts, restore with \
         --include-erased, and repeat the erasures"
    )]
    UnknownErasures(String),
    #[error(
        "cannot tell what has been erased since the backup, because _freshet/erasures has been \
         trimmed past it. Restore a later backup, or restore with --include-erased and repeat the \
         erasures"
    )]
    TrimmedErasures,
    #[error(
        "cannot tell what has been erased or revoked since the latest backup, because the bucket \
         that --original names cannot be used: {0}. Name the cluster that served last. If that is \
         lost, give --without-original instead, and repeat those erasures and revocations"
    )]
    NoOriginal(String),
    #[error(
        "the cluster that --original names did not serve last: a restore into {bucket} has taken \
         over, and may have had erasures and revocations. Name that cluster, or its successor. If \
         it has never served, delete {note} of the backups, and give such restores --drill"
    )]
    Succeeded { bucket: String, note: String },
    #[error(
        "--original names a drill's cluster, which lacks the real one's erasures and revocations. \
         If it has taken over after all, delete {0} in its bucket"
    )]
    OriginalIsDrill(String),
    #[error(
        "cannot write under backup-eras/ of the backups, so a later restore could undo this cluster's \
         erasures and revocations. Allow that and run this again. If you cannot, add --drill, which \
         restores the same, but does not tell later restores that this cluster has taken over"
    )]
    NoteRefused,
    #[error(
        "cannot tell what has been erased or revoked since the backup, because the later {key} is \
         damaged: {why}. Give --original if the cluster's bucket can be read. Otherwise delete that \
         object or add --include-erased, and repeat the erasures and revocations since the backup \
         before it"
    )]
    DamagedLaterBackup { key: String, why: String },
    #[error("a prune has begun meanwhile; run this again")]
    Pruning,
    #[error(transparent)]
    Format(#[from] DecodeError),
}

impl BackupError {
    /// The error with the advice that fits a restore which is looking for erased streams.
    pub(super) fn in_search_for_erasures(self) -> Self {
        match self {
            Self::OutOfOrder(_) => Self::UnknownErasures(
                "an earlier release has left a backup's runs out of order".to_owned(),
            ),
            error => error,
        }
    }

    /// The error for a failed read of what the cluster wrote.
    pub(super) fn in_cluster(error: ReadError) -> Self {
        match error {
            ReadError::Unavailable(_) => Self::Unavailable(error),
            ReadError::LaterRelease(error) => Self::Format(error),
            _ => Self::DamagedCluster(error.to_string()),
        }
    }

    /// The error for a failed read of a complete backup.
    pub(super) fn in_backup(error: ReadError) -> Self {
        match error {
            ReadError::Unavailable(_) => Self::Unavailable(error),
            _ => Self::DamagedBackup(error),
        }
    }
}
