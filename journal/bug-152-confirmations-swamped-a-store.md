# Bug 152: receipts and read-backs swamped a store that takes few requests

**How it showed.** Found by the test suite. `an_owner_that_wakes_from_a_pause_does_no_harm_on_azurite` failed in most runs on a busy machine, with streams away for 13 to 21 s.
Side by side with those, builds from before [the receipts](bug-25-lost-end-of-a-wal.md) took 4 to 7 s. One such build had also failed it, with 10.7 s, at a load average of over 100.

**The cause.** Each batch now takes three more requests, which bypass congestion control, and are sent twice if they take 300 ms. Azurite has one thread.
The writers kept their pace, and the requests that do obey congestion control waited.

**The fix.** While the oldest landed batch waits for longer than is usual on that store, the next batches are cut half of the excess apart, up to a second. They are then fewer and larger.

**The test** is the one above, unchanged.

**The cost.** On such a store an append waits longer for its batch, and so does a hedge.

**What failed.** With a limit of 250 ms, the test passed four runs of four with 8.0 to 9.7 s, and a fifth was cut off after 68 s. The whole excess, up to 80 or 250 ms, failed it on a busy machine
with 35 and 54 s, and the latter also failed two of the seven seeds of the simulation's peak test. A limit that low ends the feedback just when it is needed.
Which of those seeds fail changes with every variant, so their passing now proves little.

The fix has no deterministic test, and nobody has attacked it.
