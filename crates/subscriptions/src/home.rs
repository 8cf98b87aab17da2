//! Tells a subscription from a restored copy of it.
//!
//! A state names a receiver, a dispatcher and a position, which hold only where it was written. A copy that
//! acted on them would call the original's webhook, or wait for a dispatcher that has ended. So a state
//! records its home, and is paused anywhere else until its `PUT` is repeated.

use freshet_core::feed::FeedSigner;
use freshet_core::{ClusterLife, StreamId};
use freshet_node::Node;

use super::state::StateHome;
use super::store::LoadedState;

/// The home of a state that this node writes to `stream`.
pub fn own_home(node: &Node, stream: Option<StreamId>) -> StateHome {
    StateHome { life: node.life().map(ClusterLife::fingerprint), stream }
}

/// Whether the state was written in another life of the cluster, or to another stream.
pub fn is_restored(node: &Node, loaded: &LoadedState) -> bool {
    let state = &loaded.state;
    match (state.home, &state.config.pattern, &state.position) {
        _ if loaded.is_marked_as_restored => true,
        (Some(home), ..) => home != own_home(node, home.stream.and(Some(loaded.stream))),
        // The release that recorded no home gave its clusters no life, and an upgrade gives them none.
        (None, ..) if node.life().is_some() => true,
        // That release's own restore may have brought the state from another cluster.
        (None, Some(pattern), Some(position)) => {
            let signer = FeedSigner { seed: node.seed(), life: None, prefix: pattern.prefix() };
            signer.read_position(position).is_none()
        }
        (None, ..) => false,
    }
}
