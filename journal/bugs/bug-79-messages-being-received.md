# Bug 79: a message that a link was still receiving was charged to no pool

**How it showed.** Twelve relays sent an append of 8 MiB each to an owner with `--memory 256MiB`, which received them all at once. A relay did the same with the
large answers of many owners. So a node could hold one largest message for each of its links, beyond its pools. It was found by going through every message
between nodes for [bug 28](bug-28-full-links.md), and was never seen to abort a node.

**The cause.** A link made room for whatever its peer announced. A call or an answer was charged only once it was whole.

**The fix** is [flow control](../../crates/membership/src/receive_memory.rs). Each end of a link announces a window, and all windows together take 1% of the memory, or 64 KiB
each if that is more. For a larger message the sender asks for room, of which there is another 1%, and at least 25 MiB. A link goes on reading while it waits for room.

| Message | While it waits for room | If none comes |
|---|---|---|
| A call | The link's later calls wait behind it, so their order holds | After 200 ms it is refused, with the other large calls on its link. The relay defers them, as for any shortage of memory. |
| An answer or an update | Smaller ones overtake it, except the updates of the same stream, and the link is pinged in every tick | It waits |

An owner closes a link whose relay has sent no byte for 3 s, if that relay holds room which another link has had to wait for, or owes the answer to a request for room.

**Its cost.**

- The peer protocol has a new version. The two percent come from the share for short-lived copies, which these messages used to be counted among.
- A message beyond the window takes a round trip more, and a link has only one on its way at a time. Among three nodes with 2 GiB, a window is 2 MiB.
- While room is short, a small call can wait 200 ms behind a large one. A large append without a producer gets 429 if it is refused and a later append to its
  stream has been stored, as it does when the WAL is full.
- If three peers of a small node vanish in the middle of the largest messages, its other large messages wait for 3 s or a little more. That includes large records for tails.
- A stream's small updates wait behind its large ones, also while those wait for room.

**What failed.** At first a page that waited for room had no time limit, since no write was blocked. That brought [bug 60](bug-60-vanished-relay.md) back, and its test failed.
And a silent relay kept its room if the links that missed it had all begun to wait before its last byte (`room_is_missed_only_if_a_link_waits…`).

**The tests** are the five from `a_small_owner_receives_only_a_few_large_appends_at_a_time` on, in `crates/node/tests/cluster/links.rs`. With an endless window, the owner in the
first holds 77 MB and the relay in the second 52 MB. The others have slow peers, peers that vanish, and twelve relays that compete.
On real processes, 16 relays sent 64 appends of 8 MiB to an owner with 256 MiB. All were stored, and its peak fell from 156 to 120 MiB, in one run each on a busy machine.

**Its author's checks.** 300 seeds of the simulation kept every promise with a quarter of all appends sent as large calls, and a sixteenth of those denied their room.

At one commit, seed 2 of `--suite peak` failed: after its recovery, calls were refused for 0.4 s at 82% of the CPU, and two requests used up their three attempts. Over 28 seeds the CPU and the store were
as busy as without this fix, to within half a percent, and no other seed failed. So it looks like [bug 71](bug-71-loosened-tests.md). The seed passed again after unrelated changes, which is no fix.

**Attempts to break it.** A trial sent 1,500 appends of up to 8 MiB through five relays with 256 MiB while relays and owners were paused, and others over throttled, reset and silenced links.
Nothing was lost, doubled or reordered, and nothing deadlocked. While room is short, a denied large append makes its producer's pipelined successors get 409, 10 to 34 times in a run.
The trial also found [bug 112](bug-112-long-call-closed-its-link.md), which is older, and the two regressions below.

## A tail missed a large record: fixed

Small updates overtook a large one. A tail that had caught up saw a gap and read again, and if a deletion or a trim had followed closely, the record was gone: 24 of 24 times, and never before
flow control. A large update could also overtake small ones that were queued.

Now one stream's updates keep their order on a link. A large one begins only after the messages before it, and carries the stream's later small ones, which are charged with it. Other streams still overtake it.
The relay also yields after a large message, as it did after a large packet, so that the tail takes it before the next update finds its buffer full. A reader that is over 1 MiB behind still reads again.
`a_tail_gets_large_records_although_a_deletion_follows_at_once` and `a_large_record_overtakes_no_small_ones_on_its_way_to_a_tail` both failed before. On real processes, the trial's scenario now misses none of 24.

**Attempts to break it.** A trial's 5,022 appends of 10 bytes to 3 MB reached tails on two relays once and in order. A large record that was deleted or trimmed at once
was missed 2 times in 448, against 1 in 300 at 070fa5e, before flow control.

## Slow links hold all of the room: fixed

Room for a whole message is held for its whole transfer, and three of the largest fill 25 MiB, which is all that a node with 2 GiB has. With five relays that sent 8 MiB appends at 4 MB/s, a sixth on a fast link got 12 appends
of 3 MiB through in 20 s, against 289 before flow control. With twelve slow relays, 59 large appends were stored, 24 got 429 and 3 `unknown`, against 208 and no failure. Two slow relays did no harm.

Now a node has a reserve of 9 MiB besides. A link gets it only for a message that it would carry within half a second, at the speed of its last large one. Room that is granted in
parts would not do, since half-received messages can deadlock. `slow_links_delay_no_large_append_of_a_healthy_relay` and the test after it failed before.
On real processes, beside five slow relays, the healthy one got 225 appends through, at a median of 0.03 s and at most 2.2 s, in one run on a busy machine.

**Its cost.** The 9 MiB come from the fixed part of the memory. A link that has not been measured counts as fast, so a slow one can hold the reserve once. Slow links still take turns at the
rest of the room, and those that wait too long get 429, or `unknown` at their deadline. That is the price of a bound: each needs room for its whole message. More `--memory` gives more room.

**Attempts to break the latest fix.** Beside six relays that sent 8 MB appends at 2 MB/s, a trial's healthy relay stored 86 appends at a median of 0.05 s and at most 3.9 s, against 9 at a median of 3.9 s before. With the slow relays paused and reset it stored 41 of 41.
