# Checking fresh changes too

**Status:** in use. It ends the two excuses of [the check of late changes](late-changes.md): 250 ms for any change, and 2 s for an erasure of a prefix.

## The problem

That check had one date for a request, the earliest at which it can have come. With it, a client that creates a stream through one node and at once trims it through another would be refused. So fresh changes were not checked at all, which was [bugs 782 and 783](../bugs/bug-782-what-the-check-of-late-changes-leaves.md).

## The decision

A request has a second date, by which it had been *received*. That divides a name's events in three:

| The event | Counts against |
|---|---|
| Was surely asked for after the request was received | Every change |
| May have come before or after | A change that is 250 ms old, or whose owner has had to forget events since |
| Surely came before | None |

The code is [`late_check.rs`](../../crates/owner/src/serve/late_check.rs). None of the alternatives below was built, unless it says so.

| Question | Chosen | Not chosen |
|---|---|---|
| How is a short pause seen? | The kernel's time of receipt, which comes with the read. Only its age is used, and only below 250 ms, so a step of the time of day misdates little. | A door cannot tell a pause from its own sleep. Dating by its last look is up to 125 ms early, and refuses the trim. Looking every few milliseconds keeps an idle node awake. `TCP_INFO` takes a further system call, and counts in ticks of up to 10 ms. |
| Should a client that is still connected count as waiting? | No | Many proxies pass no hang-up on. |
| How is the owner's clock read? | By the link's quickest stamp and round trip of the last 5 to 10 s | The stamp for deadlines follows a link that slows down, by up to 100 ms in each second. A fresh trim would then look older than the creation. |
| When has an event happened? | When its own request was received | By its decision, the second of two appends that both create and trim gets 503. `a_fresh_change_is_not_refused_for_a_request_that_arrived_before_it` fails so. |
| What about a shard that moves? | The old owner releases it no sooner than 250 ms after its last event, so every change that it has overtaken is late at the new one. | Judging a fresh change like a late one after a move was built. A quick failover then refused a change of a stream that another node had just created, in 13 of 16 runs of an existing test. |
| What does an erasure of a prefix do with a later stream? | It leaves it out, if that was created without a condition. Otherwise it is refused. | Always refusing starves it while streams are being created. Always leaving them out passes over a first record that was sent before the erasure, which [its fence](../bugs/bug-290-late-first-record.md) is meant to stop. |

**A wrong guess** was that leaving a stream out is enough. The erasure's first record covers the whole prefix, so a restore would have dropped that stream. The record now begins with a mark of its own, from which streams can be spared.
Another was that accepted sockets inherit the listener's wish for times of receipt. Those that connected before the listener had it do not.

## What it costs

- A read is a `recvmsg`, and reads two clocks. A loop of sends and reads took 8.2, 7.0 and 6.5 µs a round without that and 7.4, 6.9 and 6.9 with it, alternately on a busy machine. Whole nodes were not benchmarked.
- A change reads one atomic at its owner, and takes a lock only if its stripe of names has had an event since it was received. Nothing waits for the store any longer than it did.
- A change on a link has one more byte, and a `Call` 16 more in memory. The owner's events take a seventieth of its memory, for as many as before.
- A shard that moves stays closed for up to 250 ms after its owner's last creation or deletion.
- Of two clients that race, the one that came first gets 503 if the other has deleted or created the stream before its turn.
- Every erasure asks each stream's owner once more, and one of a prefix twice. Without IDs, an erasure of a prefix gets 503 for as long as Freshet's clients keep creating streams there.

## What is left

- Times within 3 ms and a link's round trip have no order.
- The kernel gives the time of a read's last bytes. A request that lies unread for under 250 ms, on a connection that goes on sending, is dated by the later bytes, which is [bug 807](../bugs/bug-807-gaps-in-the-check-of-fresh-changes.md). If its client has cancelled it or hung up, the door sees that in the same read.
- Outside Linux, TCP has no such times, and a pause of under 250 ms goes unseen. So does one of a whole virtual machine, which is a hold in the network.
- A new owner lacks a dead one's events. That matters only if a change arrives, its stream is replaced, the owner dies and its shard is served again, all within 250 ms.
