# Bug 60: a vanished relay kept a small owner from serving reads

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** A relay was frozen with a feed's page of 8 MiB on its way. Its owner, at `--memory 256MiB`, refused that tenant's reads for 20 to 40 s.

**The cause.** The page kept its memory until it was written, and that was nearly all that the owner had for waiting calls. Only the idle timeout ended the link.

**The fix.** An owner closes a link whose relay has for 3 s neither taken a byte that waits for it nor sent one. That is as long as a relay keeps a
silent link. A seal closes nothing by itself: a sealed node that is alive keeps its links when it joins again, and closing them would put its calls in doubt.

**Its cost.** On so small a node, those reads still wait for the 3 s. A relay that pauses for longer than that, with its socket's buffers full, gets
`unknown` for the appends without a producer that it had in flight.

**The test** is `a_relay_that_vanishes_with_a_large_page_on_its_way_soon_holds_no_memory` in `crates/node/tests/cluster/links.rs`.

**Attempts to break it.** The test fails with the idle timeout in place of the 3 s. A first fix of [bug 79](bug-79-messages-being-received.md) left the page waiting without a write, and the test failed. The 3 s now cover that wait too.
The original scenario did no harm afterwards.
