# Bug 209: a batch tail was ended for the memory of its own read-ahead

**How it showed.** Found by a trial. On three idle nodes of 256MiB, a `/v1/tail` of six streams with one record of 8 MiB each ended without a line, in 30 of 30 attempts.

**The cause.** Two owners' chunks took 16 MiB of the 18 MiB for responses. The frame for the first then asked for memory again, found none, and ended the response. Each retry did the same.

**The fix.** A response counts the memory that it holds for reading ahead, and a frame of up to twice that size asks for no more. A chunk gives up its memory as soon as it is in a frame,
and no longer once that has been sent.

**The test** is `a_batch_tail_is_not_ended_for_the_memory_of_what_it_has_read_ahead`, which fails without the fix. The trial's script now gets all six lines in its first attempt.

**The cost.** In a shortage, such frames can take the pool over its limit, by up to twice what had been read ahead. They are charged as before, so stalled clients are then evicted.
A response that has read little ahead still ends early when others hold the memory.
