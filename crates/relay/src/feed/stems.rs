//! The stems that a feed of hints reports under, and the links over which it has sent them.

use std::collections::BTreeSet;
use std::sync::Arc;

use freshet_core::NameHash;
use freshet_peer::watched_stems::StemUpdate;

use crate::peers::PeerLink;

#[derive(Default)]
pub(super) struct SentStems {
    stems: BTreeSet<NameHash>,
    /// Each of these has been sent all of the stems.
    links: Vec<Arc<PeerLink>>,
}

impl SentStems {
    /// Call this before a poll is sent over the link.
    pub fn inform(&mut self, link: &Arc<PeerLink>) {
        if !self.links.iter().any(|it| Arc::ptr_eq(it, link)) {
            self.links.retain(|it| !it.is_closed());
            send(link, &Vec::from_iter(self.stems.iter().copied()), &[]);
            self.links.push(link.clone());
        }
    }

    /// Returns whether any of the `added` stems is new.
    pub fn update(&mut self, StemUpdate { mut added, mut removed }: StemUpdate) -> bool {
        removed.retain(|stem| self.stems.remove(stem));
        added.retain(|&stem| self.stems.insert(stem));
        self.links.iter().for_each(|link| send(link, &added, &removed));
        !added.is_empty()
    }
}

impl Drop for SentStems {
    fn drop(&mut self) {
        let removed = self.stems.iter().copied().collect();
        self.update(StemUpdate { added: Vec::new(), removed });
    }
}

fn send(link: &PeerLink, added: &[NameHash], removed: &[NameHash]) {
    for removed in removed.chunks(StemUpdate::MAX_HASHES) {
        link.send_stems(StemUpdate { added: Vec::new(), removed: removed.into() });
    }
    for added in added.chunks(StemUpdate::MAX_HASHES) {
        link.send_stems(StemUpdate { added: added.into(), removed: Vec::new() });
    }
}
