# Bug 62: retries keep an overload alive after its cause has gone (partly open)

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it shows.** In `freshet-lab chaos failure-at-peak --variant nearly-full` a stream was away for 19.6 s. With `--clients impatient`
it was 60 s, and the overload lasted for 118 s.

**Cause.** [A refusal costs CPU](../decisions/refusals-feed-themselves.md). Once enough clients are retrying, refusing them takes all of it, so the backlog
grows, and with it the retries.

**Fixed in part.**

- **An HTTP/2 backlog that its client has mostly cancelled is not parsed.** The connection gets `GOAWAY`, its open requests go on,
  and the others had no effect. The test is `a_backlog_of_cancelled_requests_is_not_parsed_and_its_connections_open_ones_go_on`.
- **A connection that gives up stays one for as long as it cancels.** After a wait of 8 s its cancellations used to be excused, and a minute later its stale requests were served in full.
  The test is `a_client_that_gives_up_stays_one_for_as_long_as_it_cancels_however_long_it_waits`.

**Cost.** Such a client must connect again, and gets no `Retry-After` for the requests that were discarded.

**Still open.** `nearly-full --clients impatient` still did not recover. It was run once before and once after, in the `dev` profile. In the 36 s after the load
fell to 60%, the nodes accepted 9,600 appends a second before, and 18,900 after. In all they accepted 48% and 85% of what was due. The runs are not alike: the second shared its cores
with other programs, and was calibrated to 41,000 appends a second in place of 57,000. Both were overloaded before their first fault.

`an_overload_of_clients_that_retry_ends_once_its_cause_has`, in [the simulation](../../testing/sim/src/peak/known_issues.rs), is expected to fail. It admits requests as HTTP/1.1 does.
Three nodes at 60% of their cores get five times the load for 10 s. The clients hang up after 3 s, and retry after 1.1 to 2 s for ever. In the 15 s after the burst their backlog grows
from 14,000 to 19,000. It also grows if they are taken for clients that wait, as they are on a new connection: they are then served oldest first, just as they give up. The test beside it
has the same burst with clients that do wait, and passes.

Two runs of one real node show that refusals are not the only waste. It was held to a quarter of a core, and to a third of that for 36 s, under `bench steady --clients impatient`.
At 2,400 appends a second, which was 45% of its capacity, the overload ended within 30 s. A development build at 3,400 was overloaded from the start, and stayed so. It then answered about 2,500 *duplicates* a second, stored about 2,000, and in most seconds refused a few hundred.
These clients cancel all of a stream's appends when one times out, so the node serves requests that are young and yet cancelled. Not tried: to skip a request whose `RST_STREAM` is already in the receive queue.

**What failed.** A refusal waited for its turn in the scheduler, with a small weight, so that its client would retry later.

| Its longest wait | The backlog of 14,000 | Why it was not kept |
|---|---|---|
| 1.5 s | 9,000 to 16,000 after 40 s | The overload did not end. |
| Half a second less than the client's | Under 100 after 70 s in three seeds of four, and 2,000 in the other | Clients that stop after three attempts then spread those over 9 s. Of eight bursts in `--suite peak`, seven were not over after 10 s, against none. |

Two bounds, from four seeds each, show that the nodes could end this overload. Neither was kept:

| | The backlog after the burst | 15 s later |
|---|---|---|
| As it is (one seed) | 14,700 | 20,100 |
| A refusal is never sent, so its client waits for its own timeout | 12,000 to 12,500 | 6,400 to 7,400 |
| Writing a refusal costs nothing | 12,200 to 12,400 | 6,700 to 8,300 |

So withholding refusals would pass the test. Done always, it is the second trial above, which fails the bursts of clients with three attempts. What is missing is a sign that tells the two kinds of overload apart on real nodes as well as in
the simulation, where a refusal costs a far smaller part of an append.

[A `Retry-After` that grows](../decisions/refusals-feed-themselves.md#at-the-target-load) has made real clusters worse. Still untried: to make refusals wait only once an overload has
outlasted its new requests, and to remember a tenant's impatience across its connections.

## Clients that heed `Retry-After`

Refusing a backlog of B requests every T seconds takes B/T refusals a second. It drains only if those cost less than the spare CPU, so T must grow with B. The earlier trial's 20 s was too little for its backlog.
After 20 s of overload, `Retry-After` is now drawn from [the same horizon](bug-260-waiting-clients.md#after-45-s) as a producer's pause, which grows with the refused work. A burst or a failover is treated as before.

That alone did not help a real node, for two more reasons:

| Cause | Fix | Test |
|---|---|---|
| After each `GOAWAY` the client counted as patient again, and behind a queue of 8 s its cancellations were excused. So the node refused hardly anything, and served duplicates. | In a lasting overload, a cancelled backlog is always discarded, and a connection that opens just after that counts as giving up. | `only_in_a_lasting_overload_does_an_abandoned_connections_replacement_count_as_impatient` |
| Refusals were made oldest first, 4 to 6 s late, when no client was left to read them. | While a tenant is being paused, its clients that give up are read newest first, and refused until their queue is short. | `clients_that_give_up_are_served_newest_first_while_their_tenant_is_being_paused` |

These are single runs of the review's script `storm.py --rate 19000 --clients impatient --hold 45`, on one release node. The script's own verdict counts duplicates as goodput, so it passed the second row too.

| | New appends stored a second, 10 s after the cause | 50 s after |
|---|---|---|
| `72a49042` | 8,600 | 2,900 |
| The long `Retry-After` | 7,400 | 3,700 |
| And the first fix | 2,400 | 900 |
| **And the second** | 25,400 | 27,700 |

The test of the whole is `producers_that_time_out_and_heed_retry_after_work_off_their_backlog`. The cost is that a stream can wait for minutes after a long overload, and that a patient client which connects
during its tenant's retry storm can be refused, unless it sends `Prefer: wait=30`.

**The floor.** The simulation's clients come back after 1.1 to 2 s whatever they are told, so its test is still expected to fail. Even a refusal that is withheld until their timeout gives them a T of 4.5 s. A real refusal costs 0.4 of an append,
so at 60% of the capacity no order of work drains more than 4.5 s of it, and the test's burst leaves over 20 s.

## The generator collapses first

`failure-at-peak --variant nearly-full --clients impatient` [once failed to recover](../decisions/the-backlog.md#what-is-left) with its generator 34 s behind. Two more runs on eight cores read each thread's CPU.

| Nodes; appends a second | What happened |
|---|---|
| Four; 100,000, at `d9c80115` | The generator needed 3.6 of its 4 cores in the calibration, and fell behind **before any fault**. From then on its cores were full, and the nodes' at 2 to 5%. It grew to 81 GB, and the kernel killed it. |
| Three; 57,000 | The two survivors of the kill were full, as they must be. After 12 s the generator took 4.5 of its 5 cores, and the nodes' request threads fell under half. It was stopped at 12 GB. |

So these collapses are the generator's, which has no bound on its own backlog. The scenario says nothing yet about the nodes, either way. It needs a generator with several times their cores, and one that stops when it is behind.
