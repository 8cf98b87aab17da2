//! The kinds of clients' requests, by the names that metrics, logs and traces give them.

macro_rules! kinds {
    ($($kind:ident = $label:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum RequestKind {
            $($kind,)*
        }

        const LABELS: &[&str] = &[$($label,)*];
    };
}

kinds! {
    Append = "append",
    Create = "create",
    Fork = "fork",
    Claim = "claim",
    Configure = "configure",
    Trim = "trim",
    Delete = "delete",
    Inspect = "inspect",
    Read = "read",
    Live = "live",
    Batch = "batch",
    Tail = "tail",
    LiveViews = "watch",
    Feed = "feed",
    FeedCommit = "feed_commit",
    FeedStatus = "feed_status",
    List = "list",
    Erase = "erase",
    Undelete = "undelete",
    Forks = "forks",
    Subscription = "subscription",
    Map = "map",
    OpenApi = "openapi",
    Preflight = "preflight",
    Unrouted = "other",
}

impl RequestKind {
    pub const COUNT: usize = LABELS.len();

    /// The value of the `call` label.
    pub fn label(self) -> &'static str {
        LABELS[self as usize]
    }

    /// Whether such a request lasts for as long as its streams are quiet, so that its length says nothing.
    pub fn is_live(self) -> bool {
        matches!(self, Self::Live | Self::Tail | Self::LiveViews | Self::Feed)
    }
}
