//! Live views: the streams under a prefix that have changed last, kept up to date. `journal/decisions/live-views.md` explains the design.
//!
//! A node has one feed of *hints* for all of its views (`hints`). A hint only marks a name as stale (`marks`), and
//! the view then reads that stream, as any client could (`view`). So an idle view has no task, timer or poll.
//!
//! **The invariant: each change is followed by a read that begins after it.** A view's first listing begins once
//! the view is *armed*, which is when every poll has ended that was sent before the owners were told its stem. A change
//! that the feed has passed by then is durable, so that listing shows it. Any other change leaves a mark, since a feed misses nothing.
//! A view takes its marks before it reads, and makes one round of reads at a time, so it never goes back either.

mod hints;
mod marks;
mod view;

pub(crate) use self::hints::ViewHints;
pub use self::view::LiveView;
