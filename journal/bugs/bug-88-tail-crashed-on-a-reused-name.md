# Bug 88: a name that was used again ended a tail of many streams

**How it showed.** Found by a trial. One stream of a tail was deleted and created again while the tail reconnected. Its next line raised a `KeyError`
in Python and a `TypeError` in TypeScript, despite `onEnd`. Rust took the node for unreachable, and reconnected.

**Cause.** The client ends that stream, but the node goes on sending the later one.

**Fix.** Lines of a stream that has ended are passed over.

**Tests.** "A later stream of one name does not end a tail of others", in all three clients.

**Cost.** None.

**Attempts to break it.** Through kills, stops and pauses of three real nodes, twenty names were used again under 16 tails. Those streams ended with
`not_found`, and the rest went on.
