# Bug 515: after a short pause, a held append brings an erased stream back

**Found by** an independent check of the inventory. A node paused for under 8 s with a plain append in its socket. The stream was erased meanwhile, and the node then created it again with that record.

**The cause.** A woken node refuses deletions after any pause that it notices, but other changes only after one of 8 s.

**It is open,** and nothing has been built. The node could treat a request that may create as it does a deletion. That refuses such requests for 2 s after each short pause, which needs a trial under load. What a proxy holds stays out of reach.

**The test,** which is expected to fail, is `an_append_that_may_have_waited_out_a_short_pause_brings_no_erased_stream_back`.

**A narrower rule** was read against the code, and neither built nor tried. After a short pause, refuse only what may create a stream and names no last deletion. Freshet's clients always name one. The check belongs in an append, a `PUT` and a batch's decoded items.
