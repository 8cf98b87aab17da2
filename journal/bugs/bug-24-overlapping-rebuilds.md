# Bug 24: of two overlapping rebuilds, one succeeded with a database that nodes refused

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** The second took the bucket while the first replayed the WALs. The first wrote the database and exited with 0, and the second's write
did nothing.

**The cause.** Only a later log position replaces a database, and both had the same. The first never looked at the bucket again.

**The fix.** The position includes the generation of the rebuild's claim. A rebuild looks for a later one's marker before and after it writes.

**The test** is `of_two_overlapping_rebuilds_the_later_one_writes_the_database`.

**The cost.** Two listings.

**Attempts to break it.** The code was read, and the original script finds no harm.
