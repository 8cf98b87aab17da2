# Bug 221: writers kept their pace while confirmations were stuck

**How it showed.** Found by the test suite. `an_owner_that_wakes_from_a_pause_does_no_harm_on_azurite` failed in CI with a stream away for 10.2 s, although the failover itself took 2.3 s.
Appends had stalled for some seconds before the pause. With Azurite on half a core, the test failed in 2 of 6 runs, and traces of those runs gave the cause.

**The cause.** Three writers offer Azurite more requests than it can serve. It then goes on serving the open connections within a tenth of a second, while requests on new ones wait for up to 7 s.
[Bug 152's fix](bug-152-confirmations-swamped-a-store.md) spaces batches by the least of the last three latencies. A request that is stuck has no latency yet, and the prompt ones hid it afterwards.
So the writers kept their pace, opened more connections, and left more objects to delete and to recover.

**The fix.** The writer also reports for how long its oldest landed batch has been waiting to be confirmed. Whatever exceeds half a second spaces the next batches, at once.
Such a delay is now remembered up to 0.4 s, and fades over 10 s instead of 5, so that it outlasts the deletion of what the overload has left.

**The test** is `batches_become_few_while_some_confirmations_are_stuck_and_others_are_prompt`. Without the fix its writers make all of their usual 600 PUTs, and with it a fifth. The Azurite test is unchanged.

These are its longest waits in twelve runs of each build, side by side, with 1.5 ms added to each of Azurite's requests and deletions:

| | Least | Median | Most |
|---|---|---|---|
| Before | 4.9 s | 6.4 s | 10.6 s |
| After | 3.2 s | 3.6 s | 5.8 s |

On a busier machine, where Azurite served under 200 requests a second, 5 of 15 runs of the old build took over 10 s, and up to 17 s. Eight of the new one, a little later, took 3.8 to 8.5 s.

**The cost.** After confirmations have been stuck for 0.9 s or more, an append waits up to 0.4 s longer for its batch, and that takes 10 s to fade.
A trial saw pauses of the log buckets of 1.1 s raise the median append from under 80 ms to about 340 ms for some seconds, in 5 of 8 runs. The old build showed hardly any of that.
On a store that takes 60 to 1,000 ms, the median rose from 220 to 347 ms with 6 writers, and from 258 to 292 ms with 24, in one run each. At 60 to 500 ms it did not change.

**What failed.**

- Counting late PUTs too. It did as well on Azurite, but left a narrow store's bandwidth unused: `appends_beyond_the_stores_bandwidth_wait_if_their_clients_do` failed 21 of 30 seeds. Counting only overtaken PUTs still failed 2 of 230.
- Letting the rate of batches grow back by one a second. Latency was not back to normal 10 s after a shortage.
- Letting abandoned requests finish, so that their connections stay open. Waits still reached 12 s.
- A limit of 24 requests at a time for each node. It helped, but once got a healthy node sealed.

**The limit.** Each writer judges by itself. In a model of such a store, one that had open connections kept its pace in about 2% of runs, and the others' appends waited for up to 5 s.
