# Bug 787: a patient append that another has overtaken is refused at once

**Open.** **Found by** a run of CI, in which `more_uploads_than_a_small_node_has_memory_for_all_wait_their_turn` failed. One of its 400 appends to one stream got 429 for the WAL, after about a second.
With nine runs at once on four cores, that test failed in 3 of 24 runs, and in 1 of 24 with 0.4.0's server.

**The cause,** by reading. A relay keeps all plain appends to one stream in order, whoever has sent them. If the WAL refuses one and then takes a later one that was already on its way, `DeferredCalls::send` cannot send the first again, and passes the refusal on.
That is right for the appends of one connection, and needless for those of different ones. A fix must tell the two apart, and none has been tried.

**The test** is about the memory for uploads, and now gives each append a stream of its own. A second test keeps the one stream, accepts only this refusal, and counts the stored records. The bug has no test that is expected to fail, since that race has only been seen on real threads.
