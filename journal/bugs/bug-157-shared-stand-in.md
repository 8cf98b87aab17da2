# Bug 157: an erasure deleted the fork of another lost stream of the same name

**How it showed.** Found by a trial on real processes. A fork B of A was lost, and later so was an unrelated stream with B's name. An erasure of A deleted that stream's fork too.

**The cause.** A [stand-in](bug-107-erasure-misses-an-orphan.md) is found by name, and holds the forks of every lost stream that has had it. The erasure took them all.

**The fix.** An erasure that comes to a stand-in through a reference asks each of its forks for its ancestors, and takes only those that descend from the stream with the reference's ID.
An erasure of the name itself still takes all.

**The test** is `an_erasure_spares_the_fork_of_another_lost_stream_with_the_name_of_a_lost_fork`.

**The cost.** One call for each fork of such a stand-in.
