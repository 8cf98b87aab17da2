# Bug 393: a healthy node sealed itself while two others were joining

**How it showed.** Found by the review of `72a49042`. In one run of `failovers_need_no_prompt_listing_and_no_key_that_takes_many_writes`, the first node sealed itself as isolated,
0.7 s after it had joined. Over 200 further starts did not show it.

**The cause.** A node heartbeats as soon as its `Join` is committed, and only then reads the map, listens, and checks the bucket. The failure detector counted it as a full party to a partition
from its first heartbeat. Two such nodes are a majority of three, so the only owner was blamed, though nobody could take its shards. That can happen in two ways:

- The owner cannot reach the new members, because they do not listen yet.
- The new members cannot reach the owner. By reading, this is what the test met. The harness's proxy drops the links of a node without an epoch, and holds every other connection
  for at least 0.8 s while it asks who has the caller's epoch, which a node shows only once it has joined. After failed dials, a probe that is silent for 0.8 s makes a peer unreachable.

**The fix.** A node reports no peer as unreachable or doubted until it has joined, since it serves no client before. And a complaint about a node counts only if that node asks for shards, or has some.
A node on probation still complains, since it has clients. No format changes, and the harness is as it was.

**The tests** are in `crates/node/tests/cluster/joining.rs`. One forces each way, and both fail without the fix. A third shows that the owner is still sealed if the others cannot reach it once they serve.

**The cost.** An owner that is cut off from joining nodes is sealed once they have joined, and no sooner.

**An independent trial** of the first fix. Forced on real processes, with two joiners held up and cut off: 0.2.0 sealed its only owner and stalled 8 s; the fix sealed nobody. Five partitions of serving nodes then gave the same waits as on 0.2.0, and no loss.
