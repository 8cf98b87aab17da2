//! Pinning: which cores belong to each node, and which to everything else.
//!
//! A node that shares cores with its load is short of CPU whenever the load is, and can borrow when
//! the load is not. Only a pinned node has a capacity of which a load can be a known part.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::Arc;

use anyhow::{Context, Result};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;
use tokio::sync::oneshot;

/// In calls about affinity, process 0 is the calling thread.
const THIS_THREAD: Pid = Pid::from_raw(0);

/// Some of the machine's cores, by number.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cores(Vec<usize>);

/// Cores for each node, on which no other lab on this machine will put a node while this lives.
#[derive(Clone, Debug)]
pub struct Pinning {
    nodes: Vec<Cores>,
    /// For the load, the store and the database.
    pub others: Cores,
    /// An abstract socket's name is a machine-wide lock that ends with its holder.
    _claims: Arc<[UnixDatagram]>,
}

impl Cores {
    /// Those that the calling thread may run on, as `taskset` or a container has limited them.
    pub fn allowed() -> Result<Self> {
        let set = sched_getaffinity(THIS_THREAD)?;
        Ok(Self((0..CpuSet::count()).filter(|&core| set.is_set(core) == Ok(true)).collect()))
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Claims cores for each node. None if that would take more than half of these, since making
    /// and checking a load costs about as much as serving it.
    pub fn pin(&self, nodes: usize, cores_each: usize) -> Option<Pinning> {
        let claim = |&core: &usize| {
            let name = SocketAddr::from_abstract_name(format!("freshet-lab-core-{core}")).ok()?;
            Some((core, UnixDatagram::bind_addr(&name).ok()?))
        };
        let upper_half = self.0.iter().rev().take(self.count() / 2);
        let wanted = nodes * cores_each;
        let (claimed, claims): (Vec<_>, Vec<_>) = upper_half.filter_map(claim).take(wanted).unzip();
        let others = Self(self.0.iter().copied().filter(|core| !claimed.contains(core)).collect());
        let nodes = claimed.chunks(cores_each).map(|cores| Self(cores.to_vec())).collect();
        (claimed.len() == wanted).then(|| Pinning { nodes, others, _claims: claims.into() })
    }

    /// Pins the nodes unless `cores_each` is 0, and also returns the cores for everything else.
    pub fn divide(self, nodes: usize, cores_each: usize) -> Result<(Option<Pinning>, Self)> {
        let pin =
            || self.pin(nodes, cores_each).context("too few cores are free: give fewer --cores");
        let pinning = (cores_each > 0).then(pin).transpose()?;
        let others = pinning.as_ref().map_or(self, |pinning| pinning.others.clone());
        Ok((pinning, others))
    }

    /// Confines the calling thread, and the threads and processes that it starts from now on.
    pub(super) fn enter(&self) -> Result<()> {
        let mut set = CpuSet::new();
        self.0.iter().try_for_each(|&core| set.set(core))?;
        Ok(sched_setaffinity(THIS_THREAD, &set)?)
    }

    /// Runs `work` in a runtime of its own that is confined to these cores, as is all that it starts.
    pub async fn run<T: Send + 'static>(
        self,
        work: impl AsyncFnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (done, outcome) = oneshot::channel();
        let run = move || {
            self.enter()?;
            tokio::runtime::Runtime::new()?.block_on(work())
        };
        std::thread::spawn(move || drop(done.send(run())));
        outcome.await.context("the work panicked")?
    }
}

impl Pinning {
    /// The same, but each node also has an equal part of the other cores.
    pub fn widened(&self) -> Self {
        let widen = |(node, own): (usize, &Cores)| {
            let more = self.others.0.iter().skip(node).step_by(self.nodes.len());
            Cores(own.0.iter().chain(more).copied().collect())
        };
        Self { nodes: self.nodes.iter().enumerate().map(widen).collect(), ..self.clone() }
    }

    pub(super) fn cores_of(&self, node: usize) -> Option<Cores> {
        self.nodes.get(node).cloned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_get_at_most_half_of_the_cores_and_none_that_another_lab_has() {
        // Numbers that no real core has, and that no other run of this test will use.
        let first = 10_000 + 8 * std::process::id() as usize;
        let cores = Cores((first..first + 8).collect());
        assert!(cores.pin(5, 1).is_none());

        let three = cores.pin(3, 1).unwrap();
        assert_eq!(three.others, Cores((first..first + 5).collect()));
        assert!(cores.pin(2, 1).is_none());
        assert_eq!(cores.pin(1, 1).unwrap().cores_of(0), Some(Cores(vec![first + 4])));
    }
}
