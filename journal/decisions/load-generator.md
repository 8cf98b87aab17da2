# A load that checks every byte without keeping a history

**Status:** in use.

**Problem.** The target is 250,000 appends/s and 300,000 tailers for ten minutes, with every answer
checked. That is 150 million appends: too many to log and judge afterwards, and a generator that
falls behind measures itself.

**One producer per stream, one record per append.** The producer's counter is then the number that
the record must get, and its bytes are a pure function of seed, stream and number. A reader works
out what it should hold, and a record is forgotten once it is acknowledged and delivered. The price:
this load says nothing about several writers racing on one stream. That is the history checker's job.

**A thread per share of the streams.** A stream's writer and tailers share a thread, so one clock
times the delivery, on any number of machines (`--share`, `--save`, `bench merge`). Against bare
servers on loopback, with 2 million streams and no tailers, six threads sent 250,000 appends/s at
15 to 22 µs of CPU each, and were 2 ms late at p99. Lateness counts in every latency, and is also
reported apart. The profile is flat and mostly cache misses; boxing requests to shrink the futures
made no difference that showed (37 against 39 CPU-seconds), and was dropped.

**Retries go out together, in order.** The busiest stream of the default load gets about 220
appends/s, so a 3 s failover leaves 660 waiting. Sent one by one at 90 ms each they would never
catch up, and on separate timers they would overtake each other. So a stream pauses for 50 ms, and
then sends all that failed, in order, ahead of anything new.

**No timeout on a request.** A node may rightly hold one for 10 s, yet a frozen node has to be left
well before that. A node that falls silent is probed instead, and is cut off after 2 s without a
sign of life. A request that a live node never answers is therefore not papered over by a retry: it
fails the run. Those 2 s are part of the unavailability reported for a pause.

**A 503 is retried after 50 ms at another node,** not after its Retry-After, so that the reported
unavailability is the cluster's own. A 429 is waited out.

Those are the patient clients. `--timeout` makes them [impatient](failing-at-peak.md), as applications are.
