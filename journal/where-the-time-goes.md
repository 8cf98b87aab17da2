# Where the time goes

## The question

The brief's deployment has 80 nodes, 40 million streams, 250,000 single appends a second and 300,000 tails. The review of `68a9f1c4` measured a delivery p99 of 0.8 s
there with no fault, where three nodes give 0.17 s, and 106 s until the last stream was back after a kill of all. Neither was traced.

One machine of 32 cores cannot hold that load: the nodes alone took over 50 cores for it. A fraction of the load on 80 processes has the same links, but not the same
writers. So these need the whole, on 80 machines:

1. What do the slowest 1% of the appends wait for: CPU, packets, the store, the database, moves, or a few slow machines?
2. In creating the streams and after a kill of all, when have half, 90% and all of the machines finished, and why are the last ones last?

A cluster of seven small machines first rehearses the scripts.
