# Bug 48: a burst of small values got 413

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** npm's `IdempotentProducer`, with its defaults, joined 150,000 one-digit values into one body. It got 413, and `flush()` resolved.

**Cause.** A body could hold 100,000 records. The producer sends a batch when its values have 1 MiB, not counting commas.

**Fix.** The protocol's own appends and creates take 1,048,576 records. An item of a batch call still takes 100,000.

**Test.** `the_fullest_batch_of_the_npm_producer_fits`.

**Cost.** Splitting such a body takes 16 MiB for a moment, on each thread that does so, instead of 2 MiB. A feed gives it as one change of about 17 MB of JSON.

**Attempts to break it.** On two real nodes of 512 MiB, four bodies of 1,048,576 records each came back whole from reads, a batch tail and a feed, before and after a failover.
The surviving node took 118 MiB at most. One record more got 413. The unit test fails with the old limit.
