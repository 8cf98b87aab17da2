# Bug 279: a running feed drops the new records of a stream whose deletion was undone

It was listed as a case that no system could tell apart, until a trial showed otherwise.

**How it shows.** A TypeScript or Python feed gives a stream's deletion. A snapshot of the database and the bucket is put back in their place, and the feed's position is [still accepted](bug-208-positions-in-a-copied-folder.md).
The stream lives again under its ID, and gets new records. The feed drops them, and reports nothing.

**The cause.** The clients' filter of repeats drops every change of an ID whose deletion it has given. It fails with `rolled_back` only for a newer record under a number that it has given.

**Why a fix is possible.** A deleted ID never lives again, so a change that is newer than the deletion proves the rollback. The filter has to tell such a change from a repeat:
a feed may join a stream's last records into its deletion, and give them after all when it repeats. A deletion has no time in the released encoding. So the filter needs
either the deletion's time, or to ask whether the ID exists when it meets records that it never gave.

**The fix** asks. A change that goes beyond what was given before the deletion costs one inspection, and the feed fails with `rolled_back` if the ID lives. A deletion's time would have needed a new field in the feed.
It still misses a stream that has been deleted again by then, whose records a feed may leave out anyway.

**The test** is "a feed fails if a deleted stream comes back and grows", in both clients.
