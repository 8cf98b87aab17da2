//! One shard that goes from owner to owner, each of which serves it before the last one's WAL is in a checkpoint.
//!
//! The crate's other model shows that a sealer finds all that was acknowledged, so here a fence is one step. This
//! one is about what follows: the commit of the end, the marker, the checkpoint and the sweep. Every owner may be
//! sealed at any step, and then goes on with whatever needs no database.

use stateright::{Model, Property};

pub const FAILOVER_IS_WHOLE: &str = "the database and the WALs hold all that was shown, in order";
pub const REBUILD_IS_WHOLE: &str = "the root and the WALs hold all that was shown, in order";
pub const BACKUP_ENDS_WHOLE: &str =
    "a backup has all that was shown when it began, or begins again";
pub const RUNS_HAVE_NO_HOLE: &str = "the committed runs hold a prefix of the history";
pub const SERVED_FROM_TWO_WALS: &str = "an owner serves from two WALs that are in no checkpoint";
pub const FIRST_WAL_IS_SWEPT: &str = "the first WAL is swept";

const OWNERS: usize = 3;

/// A safeguard to leave out, in order to show that it is needed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Shortcut {
    CommitBeforeFence,
    NoCopyOfTheEnd,
    OnlyTheFirstWalIsDeferred,
    ServeBeforeMarker,
    MarkerNamesNoWal,
    SweepIgnoresMarkedWals,
    OwnCheckpointFirst,
}

pub struct Takeovers(pub Option<Shortcut>);

/// Each owner writes one batch, which is named by its owner.
type History = Vec<usize>;

/// What the database or a marker says of the shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Manifest {
    runs: History,
    /// The sealed WALs whose batch is within the committed end, and in no run.
    deferred: History,
    /// Whether the owner's own batch is in the runs.
    is_trimmed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Owner {
    /// How many objects hold its batch.
    copies: u8,
    has_written: bool,
    is_acknowledged: bool,
    is_sealed: bool,
    is_fenced: bool,
    /// Whether its sealer has found its batch. One that was never acknowledged may be missed.
    found: Option<bool>,
    is_copied: bool,
    /// What it has adopted and committed.
    manifest: Option<Manifest>,
    /// What it has read of the runs and the deferred WALs.
    replayed: Option<History>,
    is_open: bool,
    marker_in_flight: Option<Manifest>,
    marker: Option<Manifest>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Cluster {
    owners: [Owner; OWNERS],
    /// The owner in the cluster map.
    current: usize,
    database: Manifest,
    shown: History,
    has_lost_object: bool,
    /// A running backup: the root that it has read, and what had been shown by then.
    backup: Option<(usize, Manifest, History)>,
    has_backup_failed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Adopt,
    Replay,
    SendMarker,
    LandMarker,
    Open,
    Write,
    Acknowledge,
    CommitReplay,
    Checkpoint,
    Seal,
    Fence,
    FindEnd { misses: bool },
    CopyEnd,
    Finish,
    Sweep,
    LoseObject,
    BeginBackup,
    EndBackup,
}

impl Cluster {
    fn root(&self) -> (usize, &Manifest) {
        let markers = self.owners.iter().enumerate().rev();
        let mut markers = markers.filter_map(|(node, it)| Some((node, it.marker.as_ref()?)));
        markers.next().expect("the first owner has a marker")
    }

    /// The runs and the deferred WALs, unless one of those is gone.
    fn replay(&self, manifest: &Manifest) -> Option<History> {
        let is_whole = manifest.deferred.iter().all(|&node| self.owners[node].copies > 0);
        is_whole.then(|| [&manifest.runs[..], &manifest.deferred].concat())
    }

    /// The same, followed by the WAL of the manifest's own `node`.
    fn recover(&self, node: usize, manifest: &Manifest) -> Option<History> {
        let mut history = self.replay(manifest)?;
        history.extend((!manifest.is_trimmed && self.owners[node].copies > 0).then_some(node));
        Some(history)
    }

    fn holds_all_shown(&self, node: usize, manifest: &Manifest) -> bool {
        self.recover(node, manifest).is_some_and(|it| it.starts_with(&self.shown))
    }

    fn show(&mut self, history: History) {
        if history.len() > self.shown.len() {
            self.shown = history;
        }
    }
}

impl Takeovers {
    fn takes(&self, shortcut: Shortcut) -> bool {
        self.0 == Some(shortcut)
    }

    /// Returns `None` if the step is not possible.
    fn step(&self, old: &Cluster, node: usize, step: Step) -> Option<Cluster> {
        let (mut new, was) = (old.clone(), &old.owners[node]);
        let may_commit = old.current == node && !was.is_sealed;
        let owner = &mut new.owners[node];
        match step {
            Step::Adopt if may_commit && was.manifest.is_none() => {
                owner.manifest = Some(old.database.clone());
            }
            Step::Replay if was.replayed.is_none() => {
                owner.replayed = Some(old.replay(was.manifest.as_ref()?)?);
            }
            Step::SendMarker if was.marker_in_flight.is_none() => {
                let mut marked = was.manifest.clone()?;
                marked.deferred.retain(|_| !self.takes(Shortcut::MarkerNamesNoWal));
                owner.marker_in_flight = Some(marked);
            }
            Step::LandMarker => owner.marker = Some(owner.marker_in_flight.take()?),
            Step::Open if was.marker.is_some() || self.takes(Shortcut::ServeBeforeMarker) => {
                owner.is_open = true;
                let history = was.replayed.clone()?;
                // The read barrier keeps a sealed owner from showing anything.
                if may_commit {
                    new.show(history);
                }
            }
            Step::Write if was.is_open && !was.has_written && !was.is_fenced => {
                (owner.has_written, owner.copies) = (true, 1);
            }
            Step::Acknowledge if was.has_written && !was.is_acknowledged && !was.is_fenced => {
                owner.is_acknowledged = true;
                owner.copies += 1;
                new.show([was.replayed.clone()?, vec![node]].concat());
            }
            Step::CommitReplay if may_commit && was.replayed.is_some() => {
                let deferred = std::mem::take(&mut new.database.deferred);
                new.database.runs.extend(deferred);
                new.database.runs.sort_unstable();
                owner.manifest = Some(new.database.clone());
            }
            Step::Checkpoint if may_commit && was.is_acknowledged && !old.database.is_trimmed => {
                if !old.database.deferred.is_empty() && !self.takes(Shortcut::OwnCheckpointFirst) {
                    return None;
                }
                new.database.runs.push(node);
                new.database.is_trimmed = true;
                owner.manifest = Some(new.database.clone());
            }
            Step::Seal if may_commit && node + 1 < OWNERS => owner.is_sealed = true,
            Step::Fence if was.is_sealed => owner.is_fenced = true,
            Step::FindEnd { misses } if was.is_sealed && was.found.is_none() => {
                if !was.is_fenced && !self.takes(Shortcut::CommitBeforeFence) {
                    return None;
                }
                owner.found = Some(was.copies > 0 && (was.is_acknowledged || !misses));
            }
            Step::CopyEnd if was.found == Some(true) && !was.is_copied && old.current == node => {
                owner.is_copied = true;
                owner.copies += u8::from(!was.is_acknowledged);
            }
            Step::Finish if old.current == node => {
                let found = was.found?;
                if found && !was.is_copied && !self.takes(Shortcut::NoCopyOfTheEnd) {
                    return None;
                }
                let is_left_out = self.takes(Shortcut::OnlyTheFirstWalIsDeferred)
                    && !old.database.deferred.is_empty();
                if found && !old.database.is_trimmed && !is_left_out {
                    new.database.deferred.push(node);
                }
                new.database.is_trimmed = false;
                new.current += 1;
            }
            Step::Sweep if node < old.current && !old.database.deferred.contains(&node) => {
                let (root, marked) = old.root();
                let is_marked = marked.deferred.contains(&node)
                    && !self.takes(Shortcut::SweepIgnoresMarkedWals);
                if root != old.current || is_marked {
                    return None;
                }
                owner.copies = 0;
            }
            Step::LoseObject if !old.has_lost_object && was.copies > 0 => {
                owner.copies -= 1;
                new.has_lost_object = true;
            }
            Step::BeginBackup if node == 0 && old.backup.is_none() => {
                let (root, marked) = old.root();
                new.backup = Some((root, marked.clone(), old.shown.clone()));
            }
            Step::EndBackup if node == 0 => {
                let (root, marked, owed) = new.backup.take()?;
                let is_whole = old.recover(root, &marked).is_some_and(|it| it.starts_with(&owed));
                new.has_backup_failed |= !is_whole && old.root() == (root, &marked);
            }
            _ => return None,
        }
        (new != *old).then_some(new)
    }
}

impl Model for Takeovers {
    type State = Cluster;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<Cluster> {
        let mut cluster = Cluster::default();
        let empty = || Some(Manifest::default());
        cluster.owners[0] = Owner {
            manifest: empty(),
            marker: empty(),
            replayed: Some(Vec::new()),
            is_open: true,
            ..Owner::default()
        };
        vec![cluster]
    }

    fn actions(&self, _: &Cluster, actions: &mut Vec<Self::Action>) {
        use Step::*;
        let of_owner = [Adopt, Replay, SendMarker, LandMarker, Open, Write, Acknowledge];
        let ends = [false, true].map(|misses| FindEnd { misses });
        let rest = [CommitReplay, Checkpoint, Seal, Fence, CopyEnd, Finish, Sweep, LoseObject];
        for step in [&of_owner[..], &ends, &rest, &[BeginBackup, EndBackup]].concat() {
            actions.extend((0..OWNERS).map(|node| (node, step)));
        }
    }

    fn next_state(&self, cluster: &Cluster, (node, step): Self::Action) -> Option<Cluster> {
        self.step(cluster, node, step)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FAILOVER_IS_WHOLE, |_, it: &Cluster| {
                it.holds_all_shown(it.current, &it.database)
            }),
            Property::always(REBUILD_IS_WHOLE, |_, it: &Cluster| {
                let (root, marked) = it.root();
                it.holds_all_shown(root, marked)
            }),
            Property::always(BACKUP_ENDS_WHOLE, |_, it: &Cluster| !it.has_backup_failed),
            Property::always(RUNS_HAVE_NO_HOLE, |_, it: &Cluster| {
                it.shown.starts_with(&it.database.runs) || it.database.runs.starts_with(&it.shown)
            }),
            Property::sometimes(SERVED_FROM_TWO_WALS, |_, it: &Cluster| {
                it.database.deferred.len() == 2 && it.shown.len() == OWNERS
            }),
            Property::sometimes(FIRST_WAL_IS_SWEPT, |_, it: &Cluster| {
                it.owners[0].is_acknowledged && it.owners[0].copies == 0
            }),
        ]
    }
}
