# Bug 63: a link that died silently delayed its tails

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** The open connections between two healthy nodes fell silent, as when a firewall forgets them. Tails through that link got
acknowledged records after 3 s. In a large cluster, where an idle link is pinged every 5 s, it could take 8 s.

**The cause.** Tails had no way to their owner but the link, which is kept for 15 ticks.

**The fix.** When a link has brought no byte for 600 ms, and its peer answers the probe and is not busy, the relay dials a *tail link*. Tails subscribe over
that until the first link answers or is replaced. It carries no changes, so it need not fence the first. A link that has carried a subscription is pinged
at least every 800 ms. Closing the link sooner would have been simpler, but would answer `unknown` to appends after a few lost packets.

**Its cost.** A node with over 32 links pings the idle ones that have carried tails six times as often. If a link was only slow, its tails read twice more.

**The test** is `tails_get_their_records_in_time_although_their_link_has_died_silently` in `crates/node/tests/cluster/links.rs`.

**Attempts to break it.** The test fails if no tail link is dialled, and the original scenario does no harm. A review found two tails that still waited for the 3 s. A `/v1/tail` that had records to catch up on did not count the tail link as a
route. And a tail whose read the owner had refused for lack of memory waited for a pong on the silent link. Both now move. Their tests,
`a_batch_tail_catches_up_in_time…` and `a_tail_that_waited_for_the_owners_memory…`, fail without that. A link that stalls five times for 0.7 to 1.8 s, under four
tails and records that are too large to be pushed, made none of them miss or repeat a record (`tails_miss_and_repeat_nothing…`).

**A trial's attempt.** Silence from owner to relay, or both ways, delayed tails on real nodes by at most 0.75 s. Silence from relay to owner was [bug
111](bug-111-one-way-link.md).
