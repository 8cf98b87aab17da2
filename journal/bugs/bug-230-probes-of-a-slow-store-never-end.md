# Bug 230: an idle cluster never stopped probing a slow store

**How it showed.** Found by a trial that attacked the fix of [bug 229](bug-229-lull-ended-the-probes.md), though it is older. On a store that took 0.85 s, three idle nodes sent about 7 PUTs and 8 GETs a second, where three GETs are promised. They stopped once the store was quick again.

**The cause.** A request that is unanswered for 0.3 s is a reason to probe, and on such a store each probe is one. So is an idle node's GET each second, so excusing the probes alone would not have been enough.

**Fix.** While its WAL has nothing in flight, a node takes a silence of up to twice the last request's latency for usual. It neither probes for it, nor reports it, which would make its peers probe.
Nothing changes while an append waits, or on a store that answers within 150 ms. An idle node that is cut from a slow store reports that later: at 0.85 s a request, after 1.7 s.

**The test** is `an_idle_cluster_stops_probing_a_slow_store`.
