# Bug 152: receipts and read-backs swamped a store that takes few requests

**How it showed.** Found by the test suite. `an_owner_that_wakes_from_a_pause_does_no_harm_on_azurite` failed in most runs on a busy machine, with streams away for 13 to 21 s.
Side by side with those, builds from before [the receipts](bug-25-lost-end-of-a-wal.md) took 4 to 7 s. One such build had also failed it, with 10.7 s, at a load average of over 100.

**The cause.** Each batch now takes three more requests, which bypass congestion control, and are sent twice if they take 300 ms. Azurite has one thread.
The writers kept their pace, and the requests that do obey congestion control waited.

**The fix.** While the oldest landed batch waits for longer than is usual on that store, the next batches are cut that much further apart, up to 250 ms. They are then fewer and larger.

**The test** is the one above, unchanged.

**The cost.** On such a store an append waits longer for its batch.

**What failed.** Half of that interval passed four runs of four, but with 8.0 to 9.7 s.
