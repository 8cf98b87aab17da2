# Bug 780: a live view stayed wrong after an older stream of a name came back

**Found by** a tester of the fix of [bug 635](bug-635-undo-scrambled-the-latest-streams.md), before its release. A name in a full view was deleted, and an older stream of it was brought back before the view had read it again.
The view then showed that stream, and lacked the one that should have moved up.

**The cause.** Since that fix, a name's `changed_ms` can fall. A view listed again only if a name was gone.

**The fix.** It also lists again if a stream that it reads has come back, has not changed since, and is older than the newest in the client's copy.
A listing for each hint of an undo would not do: a hint has only a name, and joins several changes.

**The cost.** Such an undo costs each view a listing. Before version 4 an inspection does not tell of an undo, so any read that is older than the copy's newest stream costs one.

**The test** is `a_live_view_fills_the_place_of_a_name_whose_older_stream_has_come_back`.
