//! The other end of a relay's link to its own node's owner.

use std::time::Duration;

use freshet_core::view::View;
use freshet_core::{BatchNo, NodeEpoch};
use freshet_host::Host;

use super::Caller;
use super::deadline::OwnerTime;
use super::watched_stems::WatchedStems;
use super::wire::{Call, FeedPoll, ListRequest};

/// All that a relay knows of the owner in its own process. Each call stands for a message to a remote owner.
pub trait LocalOwner: Send + Sync {
    fn epoch(&self) -> NodeEpoch;

    /// The host whose clock gives this owner's [`OwnerTime`].
    fn host(&self) -> &Host;

    /// Decides the calls in their order, but none after its deadline.
    fn submit_calls(
        &self,
        calls: &mut dyn Iterator<Item = (Call, Option<OwnerTime>)>,
        caller: &Caller,
    );

    fn submit_list(&self, request: ListRequest, view: Option<View>, caller: &Caller);

    fn submit_feed_poll(&self, poll: FeedPoll, stems: &WatchedStems, caller: &Caller);

    /// Takes a [report](super::wire::PeerRequest::KeptAway) that clients will be back when `left` has passed.
    fn note_clients_kept_away(&self, left: Duration);

    /// The last batch of the WAL that is durable together with all earlier ones.
    fn durable_prefix(&self) -> BatchNo;
}
