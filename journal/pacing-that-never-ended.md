# Pacing that never ended

## The problem

Under [the target's load](an-eighth-of-the-target.md), a node that had fallen behind stayed behind, with threads to spare. Its slow requests had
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

No test holds this.

## What is left

Run 4 was stuck in another way. Calls were no longer held. Instead, appends whose predecessors were missing waited their 2 s at the owner, while other
batch calls were refused with 429 for memory. Probably the waiting calls take the memory that their predecessors need. The generator makes that worse than
Freshet's clients would: it keeps up to 128 calls in flight for each thread, and never shrinks that window. Whether those clients can get there is not known.

We also tried letting a refusal for an ended lease hold up no other stream. Two of three runs were then stuck likewise, so it showed no gain, and was not kept.
