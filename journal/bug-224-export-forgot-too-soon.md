# Bug 224: an export that nothing had interrupted wrote records twice

**How it showed.** Found by a tester, with no fault, in two ways. After an export of 50 s under load, the next repeated 32 to 546 records. After 200 moves of one shard, it repeated up to 149. None was missed.

**The cause.** For the next export, one remembered only the streams that had changed within 10 s of its latest record. But a feed can go back much further:
a position joins its segments beyond 16 to the weakest, and a run remembers only 32 epochs.

**The fix.** An export remembers the million streams that changed last, however long ago. The 10 s are gone, and the file's format is the same.

**The test** is `a_later_export_drops_a_repeat_however_far_back_its_feed_goes`, which fails without the fix.

**The cost.** `_export.json` is written after each file, and grows to 69 MB with a million streams. An export that finds nothing new then takes 0.9 s and 313 MB of memory.
If more than those streams change within 10 s, it now remembers fewer of them.

## What is left

The feed itself repeats as much as before. So a record is still written twice if it is repeated after a million other streams have changed. Remembering all would take gigabytes for 40 million streams.
`a_later_export_drops_a_repeat_however_many_streams_have_changed_since` is expected to fail.
