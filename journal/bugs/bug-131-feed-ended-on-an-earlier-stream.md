# Bug 131: a feed ended on `deleted` for a stream that existed

**How it showed.** Found by a trial. A name was deleted and created again just before a TypeScript or Python feed began at `now`, and the feed's connection then broke.
The node repeated the old stream's deletion and the new stream's changes. The client gave only the deletion, so a sink that goes by name dropped a live stream.

**Cause.** Since [bug 47](bug-47-chat-history-and-feed-repeats.md), the filter of repeats remembered each ID by itself. It let the step back through, and dropped the steps forward again.

**Fix.** The filter remembers a name's last change, and the IDs that it has seen deleted. After a change of another ID, the name's stream is given again.

**Tests.** "A feed that goes back to an earlier stream of a name ends on the live one", in both clients.

**Cost.** The later stream's repeated records are given twice then. A sink that has acted on the deletion needs them.

**Attempts to break it.** In a trial's rerun, 0 of 300 names ended on `deleted`, in place of 13. Feeds and workers also held through cuts, kills and reused names.
