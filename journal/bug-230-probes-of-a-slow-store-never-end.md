# Bug 230: an idle cluster never stops probing a slow store (open)

**How it showed.** Found by a tester who attacked the fix of [bug 229](bug-229-lull-ended-the-probes.md), though it is older. On a store that took 0.85 s, three idle nodes sent about 7 PUTs and 8 GETs a second, where three GETs are promised. They stopped once the store was quick again.

**The cause,** by reading. A request that is unanswered for 0.3 s is a reason to probe, and on such a store each probe is one.

**No fix was tried.** It loses nothing, and the probes decide when a node is sealed.

**The test** is `an_idle_cluster_stops_probing_a_slow_store`, which is expected to fail.
