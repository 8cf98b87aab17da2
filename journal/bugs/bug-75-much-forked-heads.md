# Bug 75: the heads of much-forked streams were charged to no pool

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** One batch that inspected 100 cold streams, each with 10,000 forks of long names, aborted each owner in turn.

**The cause.** A head is loaded with all of its fork references, which can take 6.7 MB. Nothing was reserved for that, and eviction came only
afterwards. It counted 192 bytes for a reference of 670, and could not evict a stream that was tailed.

**The fix.** References count at their real size. Those of one stream need a permit once they pass 4 KiB, from a pool with half of the memory for heads, and
at least 40 MiB. The permit is taken before their pages are fetched, grows before a fork is added, and stays until the stream is evicted. So tails cannot
pin more than the pool either. A call that finds no room waits in its relay, while eviction makes some.

**Its cost.** A tenant whose much-forked streams in use take more than three quarters of that pool waits, and gets 429 if they are all tailed. At
`--memory 256MiB` that is four streams of the largest kind at a time.

**What failed.** With 14 MiB, five streams that got their 10,000 forks at the same time evicted each other, and forking slowed to 400 a second.

**The tests** are `much_forked_streams_are_loaded_only_as_far_as_they_fit_in_memory` and `tailed_streams_get_forks_only_as_far_as_those_fit_in_memory`
in `crates/node/tests/cluster/links.rs`.

**Attempts to break it.** Both tests fail if references need no permit, and the original scenario does no harm. A review read the admission of references and found no way around it, but wrote no new attack.
