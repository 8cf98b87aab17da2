# Starved uploads

## The problem

One thread was offered 120,000 appends and 1,800 replays a second. It served nearly all replays, and 5,000 appends. After a minute a batch call got 408, which blames the client for a slow body.

    freshet-lab bench target --nodes 1 --scale 0.06 --streams 1000000 --histories 3000 -- --threads 1 --memory 10GiB

| Cause | Fix |
|---|---|
| A connection read 16 KiB in each poll, and a busy thread polls it seldom. Those bytes are 50 appends, or over a hundred replays. | A poll reads up to 256 KiB of bodies whose reading has been paid for in the scheduler. Each request that begins or ends among them shortens that by a sixteenth. |
| A body's 30 s went on while the node did not read its connection. So even an append of 100 bytes got 408 if a long queue came between its head and its body. | The time for which reading is paused does not count. |

Answering 429 in place of 408 would have been simpler. But npm's producer loses a record that is refused, and each refusal leaves a gap that [costs more work](bug-260-waiting-clients.md).

## What each gains

Both tests run on a paused clock.

| Test | Before | After |
|---|---|---|
| `large_bodies_arrive_in_time_while_other_work_makes_every_round_long`: 30 bodies of 400 KB, and rounds of 200 ms | All get 408. That was seen with an earlier form of the test, which read its bodies as a plain append does. | All arrive within 10 s. |
| `the_time_for_which_a_connection_is_not_read_does_not_count_against_its_bodies`: a pause of 40 s | 408 | 200 |

**On a real node, the first fix's gain is within the noise.** Development builds ran side by side at `--scale 0.025`, on three cores each, of which the host withheld up to 40%.
In the sixth ten seconds they delivered 8,300 and 14,000 appends a second without it, and 10,100 and 19,300 with it. Over the whole minute that was 5,500 and 21,000 against 5,100 and 22,800.

We also charged a batch call's reads to its connection by their size, since a replay is charged far less than it costs. The runs of that were too noisy to show anything, and it was not kept.

## What is left

While the load exceeds the capacity, goodput still falls. Bodies that have queued for 8 s have only 1.5 s left for their calls, and up to a seventh of all items ended as `unknown` and were sent again.
A queue that is fair by age also favours replays, whose clients have no window, over producers, which have one.
