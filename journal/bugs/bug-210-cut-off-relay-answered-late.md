# Bug 210: a node that was cut off answered too late for a retry

**How it showed.** Found by a trial. At 5,000 appends a second, a node was cut from its peers. Some streams of its batching clients were away for 10.1 to 11.1 s, in 8 of 8 cuts.
At `070fa5e` it had been 2.3 s. Nothing was lost.

**Cause.** The fix of [bug 115](bug-115-change-ran-after-its-answer.md). A relay must not answer `unknown` while an owner could still decide the change, and the owner could for all of the call's 9.5 s.
That left the client half a second to retry at another node.

**Fix.** The deadline that goes with each sending of a change is now a lease of 7 s, or the call's deadline if that is earlier. An isolated relay answers once the last lease has ended.
The owner's check and the protocol are as they were. An owner refuses a change whose lease has ended as it does in an overload, so a relay that still hears it sends the change again, in its order.

**Tests.** In `crates/node/tests/cluster/links.rs`. `a_cut_off_relay_ends_a_change_that_it_has_sent_in_time_for_a_retry_elsewhere` failed before the fix. It also checks that the change does not run when it arrives after all.
`a_large_append_and_the_changes_behind_it_may_take_longer_than_a_lease` checks that a slow link still stores its appends, in order.

In one run of the trial's script on real processes, the longest time away was 7.6 to 8.3 s in 7 cuts, and nothing was lost. In one of those cuts, tails and healthy streams waited up to 4 s.
Other tests were running on the same cores, but that was not shown to be the cause.

**Cost.** The allowance for drift leaves an owner about 6.3 s of the lease. A change that takes longer to be decided crosses its link twice. It gets 429 instead if by then a later change of its
stream has overtaken it, if it has under 1.5 s left, or if its client gives up. Before, it had about 8.5 s. And streams are still away for much longer than at `070fa5e`.

## Large changes

The largest append takes 8 s on a link of 1 MB/s, so a lease from its sending would make it fail there every time. At first a change with over 1 MiB of records
therefore kept the call's whole deadline, and its 503 still came after 9.5 s.

| Option | Verdict |
|---|---|
| A lease in proportion to the size | It cannot pass both tests: 2 MiB must be answered in 7.5 s on a link that is cut, and 2 MB must be stored after 7.1 s on a slow one. |
| A lease that the relay renews while its link works | It needs a message that overtakes calls, and state at both ends. Not built. |
| **The lease begins with the last bytes** | An owner cannot decide a call that it has only in part. |

So a large change is always sent in slices, and the packet with its last slice brings its lease, in a `Lease` message. A link that has closed gives no more leases, and
remembers when its last one ends. An isolated relay answers then, or 7 s after it sent the change if that is later.
The test is `a_cut_off_relay_ends_a_large_append_in_time_for_a_retry_elsewhere`, which was an expected failure. The cost is one more copy of an append of over 1 MiB that used to fit the link's window.

**Attempts to break the first fix.** A trial sent 157,000 appends, with deletions, forks and erasures, through 105 cuts, held or slow links, pauses and slow loads. None took effect late, twice or out of order.
By reading, an append of just under 1 MiB now fails every time on a link of 125 to 165 kB/s. In `freshet-lab chaos failure-at-peak --variant busy` on eight cores, the cut cost 10.2 to 10.5 s before the fix, and 8.0 to 9.6 s after it.

## Changes to the node's own streams

Freshet's clients go to a stream's owner. So in `failure-at-peak --variant busy` at `db75a769`, the Rust client's streams were away for 7.5 s after a cut, although their shards were served again after 2 s.

An owner in the same process needs no lease to run out. An isolated relay now *revokes* the leases of its own owner, by raising one number that the owner compares where it compares the deadline, and answers at once.
`a_cut_off_owner_ends_its_own_clients_changes_at_once_and_decides_none_afterwards` fails without the early answer, and loses its stream without the revocation.

In one run of that scenario at `--size small`, the Rust client's longest wait was then 2.8 s. The stock clients of the cut node waited 7.0 s, since a change that was on its way to another node still waits for its lease. So does one of over 1 MiB.

## Where a cut's time goes

`failure-at-peak --variant busy` gave a cut 7.5 s, against 2.9 s for a pause. It now reports each fault by where a stream's client was connected, with no attempt left out.
These are two runs at `--size small`, on a machine with a load average of 90:

| | Sealed after | Clients of well nodes | Clients of the hurt node | The Rust client |
|---|---|---|---|---|
| Kill | 0.08; 0.11 s | 0.90; 1.16 s | 0.87; 1.22 s | 0.93; 1.18 s |
| Pause | 1.18; 1.26 s | 2.43; 3.25 s | 2.64; 3.20 s | 2.65; 2.74 s |
| Cut | 1.15; 1.19 s | 2.07; 3.04 s | **5.91; 5.99 s** | 2.18; 2.39 s |

So the failover after a cut is as quick as after a pause. The rest is the lease. Its figure above ends with the cut, which lasts only 6 s at that size.
A paused node answers no probe, so its clients give up on it after 2 s. A node that is cut off does answer, so a stock client goes on waiting for the appends that the node had relayed before it noticed.

| Option | Why it was not built |
|---|---|
| Answer an append with a producer at once | Its late copy is usually a duplicate. But if the client does not retry, or deletes the stream, the append takes effect after its answer, which is bug 115. |
| A lease of 2 s | After a failover on busy nodes, calls wait for longer than that at their owner. All of those would be refused and sent again, just when there is no CPU for it. |
