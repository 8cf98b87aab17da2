# Bug 242: the clients only logged `deletions_forgotten`

**How it showed.** By reading. A mirror that resumed from an old position kept erased streams, and saved a position past the warning. The manual's Rust loop did not even log it.

**The fix.** All three clients and `freshet feed` fail there, unless the caller says that it deals with it. A handler is awaited before the position moves on, and plain Python runs it on a thread of its own, so that it can list the streams.
`export` and `feed --records` go on, since they show no deletions.

**The tests** have "forgotten deletions fail a feed" in their names.

**The cost.** A follower that has been away for over a week now stops until it is given a handler.

**An independent check.** The Rust test fails without the fix.
