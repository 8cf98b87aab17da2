# Pacing that never ended

## The problem

Under [the target's load](../measurements/an-eighth-of-the-target.md), a node that had fallen behind stayed behind, with threads to spare. Its slow requests had
been held in the relay for 5.5 s, for the reason `link`, although their owner was the same node.

1. After a stall of over 7 s, the owner refused the changes whose leases had ended. That began a paced *flow*, which every later call of the tenant had to join.
2. One task sent the flow's calls, one at a time, and the node's own owner decided each on that thread. That is about 35,000 a second in a development build.
3. The flow ended when a window took all of its calls. But sending that window took so long that some stream's next append arrived first. It was deferred to keep its stream's
   order, and so began a new flow, which again held up everything.

## The changes

- A call that is deferred only for its stream's order makes no other stream wait.
- A window is sent on all threads, divided by stream.

## The result

One node got 40,000 appends a second, and was stopped for 8 s with SIGSTOP:

    freshet-lab bench target --scale 0.02 --streams 700000 --histories 3000 --nodes 1 --warm-up 5s --duration 55s \
      --line-every 5s --short-ttl 1h -- --threads 6 --memory 6GiB

Old and new ran side by side, on a machine that was overloaded by other work. These are the seconds from the end of the stop until delivery p99 was under 300 ms.

| | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| Before | Never: it delivered a quarter of the load | 22 | 22 | Never |
| With both changes | Never, but it delivered all of the load | 22 | 7 | **Never** |

The first change's test is `a_call_that_is_deferred_only_for_its_streams_order_holds_up_no_other_stream`. The second only gains speed, and has none.

## A connection that was never read

Run 4 was stuck in another way: batch calls were refused with 429 for memory. We had guessed that appends which waited for their predecessors took that memory.
But most refusals came after 250 ms, four a second on each connection. That is the longest wait for an *upload's* memory.

1. A client with a backlog sends the heads of 128 large calls, and then their bodies, interleaved. Each head reserves the memory for its whole body.
2. When the pool is full, the next upload waits, and its connection is not read meanwhile. But only reading that connection would complete the bodies that hold the memory.
3. The wait ends in a refusal. The connection is then read as far as the next head, which pauses it again. Retries keep such heads coming.

| Option | Verdict |
|---|---|
| Wait without pausing the connection | The waiting bodies would fill HTTP/2's window, which stops the others just the same. |
| Never wait while the connection has other uploads | Only a waiter makes the pool evict, so one tenant's stalled uploads would get another tenant's refused. |
| After a wait in vain, wait no more until those uploads have arrived | One stalled upload on a proxy's connection would have that effect for 30 s. |
| **After a wait in vain, wait no more for 750 ms** | Chosen. The connection is read for three quarters of the time at least. |

The cost: in those 750 ms, an upload that finds the pool full is refused although a short wait might have served it.
The test is `uploads_that_find_no_memory_do_not_keep_those_that_hold_it_from_arriving`.

## Gaps that kept whole calls waiting

The first guess was a smaller cause. Each refused call leaves gaps in hundreds of streams. Nearly every other call then has an item that waits 2 s for its predecessor,
and keeps the memory of all of its items for as long. That gets more calls refused.

So while a tenant has over half of the node's memory for requests, an item of a batch call is refused for a gap at once. That already happened when the owner's memory for waiting appends was full.
The owner goes by its own node's memory, so this does nothing for calls that another node relays.
The test is `a_batch_call_waits_for_a_missing_append_only_while_memory_for_requests_is_plentiful`.

## What those two gain

A node with less memory shows the fault in every run. It got 12,000 appends a second, and was stopped for 20 s. The command is the one above, with
`--scale 0.006 --streams 300000 --histories 2000 --workers 2 --duration 80s -- --threads 2 --memory 1GiB`. Development builds ran side by side, on two cores each.
These are the seconds from the end of the stop until delivery p99 was first under 1 s, in steps of five.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Neither | Never: it ended at under 1,000 a second | Never: 2,000 | Never: 6,000 |
| The connection is read | 35 | 30 | 30 |
| Gaps are refused at once too | 20 | 30 | 25 |

All runs of the last row, and the last two of the middle one, also had [the larger reads](starved-uploads.md). One run of the last row without them took 30 s.

**An independent check** kept 500 appends of 300 KB in flight on each of one or eight connections, to a node of 1 GiB that was paused for 8 s in half of the runs. The node stored exactly as many as it accepted, and took 307 MiB.
It refused about two thirds of them on one connection, and 95% on eight. Twelve producers, of the command line and the Python and TypeScript clients, stored 7,200 records of 100 KB once and in order, through three pauses of a node of 256 MiB.

## What is left

A client with more bytes in flight than the node has memory for uploads still gets 429 for the excess. With only 0.4 of a core, on a crowded machine, the node delivered six times as much as before, but did not catch up.
