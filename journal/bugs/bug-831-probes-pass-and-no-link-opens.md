# Bug 831: a node that could open no link stayed ready

**Found by** [a cut that leaked](../decisions/balancers.md#a-cut-that-leaked). A node's probes were answered while its new links never were. It stayed ready, and kept its live reads.
A firewall that keeps only established connections, or a full table of them, does the same.

**The cause.** A peer's silence counted only for as long as its probe failed too, and a probe keeps its connection.

**The fix.** A probe excuses a peer that is busy, or whose link is slow. A peer to which no link has opened for 2.6 s, while its probe said that it was well, is unreachable. The rules for partitions then apply.

**The test** is `a_relay_whose_probes_pass_while_no_link_opens_turns_unready_until_one_does`. It fails without the fix.
