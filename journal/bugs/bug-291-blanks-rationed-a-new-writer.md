# Bug 291: a new writer cut one batch a second while it made its keys

**How it showed.** In seed 201731 of the simulation at `db75a769`, a tail waited 2,012 ms, where P3 allows 2 s. For 4.6 s after an outage of the store, a new owner cut exactly one batch a second.

**Cause.** A new writer asks for all of its spare keys at once, which were 400. The outage had left the class of blanks at 20 requests a second, so they queued.

1. The reads that confirm a key were in the same class, behind all of those blanks. So no key became ready until the last blank was stored.
2. The writer rations its keys by the age of the oldest one that is being made. It took its own queue for a slow store.

**Fix.** Those reads have the class of a recovery. And a key's wait counts only from when the stock of spare keys last reached a new height, which changes nothing once a writer has its stock.

A node was started on a store that allowed the WAL one PUT a second for 5 s. These are the slowest of its next 20 appends, on a paused clock:

| | Seeds | Under 0.4 s | Median | Worst |
|---|---|---|---|---|
| Before | 30 | 0 | 2.0 s | 2.9 s |
| The first half of the fix | 12 | 0 | 1.1 s | 2.0 s |
| Both | 30 | 17 | 0.3 s | 2.0 s |

**Test.** `a_new_writer_uses_its_next_keys_while_the_blanks_of_later_ones_still_queue` fails without the first half. The second has only the figures above. The seed itself proves nothing now, since any change sends it another way.

**What is left.** In the other 13 seeds an append still took 1 to 2 s. They were not traced. A store that throttles, and is not down, gets no slow start, so its rates may really be short for some seconds.
