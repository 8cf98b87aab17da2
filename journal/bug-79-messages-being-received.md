# Bug 79: a message that a link is still receiving is charged to no pool

**This bug is open.** It was found by going through every message between nodes for [bug 28](bug-28-full-links.md), and has not been seen to abort a node.

**How it shows.** Twelve relays send an append of 8 MiB each to an owner with `--memory 256MiB`, which receives them all at once. A relay does the same with the
large answers of many owners. So a node can hold one largest message for each of its links, beyond its pools.

**The cause.** `read_packets` makes room for whatever a link announces. A call or an answer is charged only once it is whole.

**A way to fix it.** A link could wait for memory before it reads a large message. But its acknowledgements and pongs would wait too, behind the messages of other peers that may be slow or
gone, and a healthy link would then seem silent. So the sender should ask for room first, as with HTTP/2's flow control. That was not tried.

**The test** is `a_small_owner_receives_only_a_few_large_appends_at_a_time` in `crates/node/tests/cluster/links.rs`. It is expected to fail.
