# Bug 811: a whole restore copied erased records in after a purge

**Found by** reading, as the remainder of [bug 314](bug-314-late-upload-outlives-a-purge.md). One run of a restore is frozen, and a second finishes it. The new cluster erases a stream and confirms a purge, and the first run then copies the stream's objects again.

**The cause.** A restore's PUTs demanded only a free key, or nothing.

**The fix.** A restore takes a node's three steps. It writes a blank, checks that the bucket has no marker of a node, and replaces the blank with `If-Match`. To mend a torn copy, it takes that copy's tag in place of a blank's.
Its keys are the backup's, so several runs write blanks to one key. Each blank is a random number, or a late blank could fit another run's late PUT. A run that finds a node's marker stops.

**The cost.** One more PUT and a listing of the markers for each object, counted and not timed. A run that is overtaken can leave blanks of 8 bytes, which a sweep deletes.

**The tests** are `no_upload_of_an_overtaken_restore_lands_after_a_confirmed_purge` and `a_restore_that_wakes_after_a_purge_copies_no_records_in`. Both failed without the fix.
