# When a relay may send a change again

**Status:** in use.

## The problem

The protocol's official producer does not retry a 5xx, so a relay should see a change through the
death of its owner. But it cannot know whether the first sending took effect. A producer's counter
makes an append safe to repeat on one stream, and not on a later stream of the same name:

1. The relay sends an append. The owner stores it, and dies before answering.
2. Another client deletes the stream and creates it again.
3. The relay sends the append to the heir. The new stream has never seen the producer, and takes it.

A create has the same trouble with a deletion in between, and one more: sent again, it finds its own
stream and says "already exists", although its records were stored.

## Options

| | |
|---|---|
| Never send again | Every append in flight at a crash gets a 503, which stops a stock producer. |
| Ask for the stream's ID first | A round trip before every append, or a cache of every stream on every relay. |
| Compare times | A promise would rest on a clock. |
| Refuse if the stream was created since the first sending | The relay's idea of "since" lags by a batch or a ping, so the first appends of a new conversation would be refused at every crash. |
| **Refuse if the name was *deleted* since** | Chosen. |

## The choice

A `Moment` is a stream epoch and a batch number: a point in a shard's history that needs no clock.
Every packet from an owner states its durable prefix, so a relay knows a moment that is no later than
its own sending. A tombstone records the moment after its deletion, a stream inherits that from the
tombstone it replaced, and a merge that drops tombstones keeps the latest of their moments in its
run. So the owner always has a bound on the name's last deletion. A change that is sent again
carries the moment of its first sending, and is answered "unknown" if a deletion may lie between.

The relay also chooses the ID of any stream that a call creates. A create that finds that ID knows
its own work, and answers as it would have the first time.

## Appends without a producer

No head remembers these, so at first they were never sent again: each one in flight at a crash got
`unknown`. That is the default way to append, and its sender can only lose the record or risk a double.
It also set the figure for a failover, since a stream counts as away from a failure to its next success:
up to 2.02 s after a kill and 4.02 s after a pause, where no request had waited over 0.81 and 2.64.

| | |
|---|---|
| The relay acts as a producer | It needs a counter for each stream, and every head would remember every relay for ever. |
| The last checkpoint keeps receipts in its heads | A merge drops them, so manifests would have to say how far the receipts reach. |
| The sealer puts receipts into `Finish` | Some 150,000 for a busy node, read from the database by every node. |
| **The relay reads the dead node's log** | Chosen. The others were not built. |

Each write in the log names its call, and `Finish` says where the log ends. A relay with such appends
reads the batches from the durable prefix that it had heard of when it sent them. That is one round trip,
beside the one in which the heirs save their marks. Then:

- **It is there.** The answer is made from the entry.
- **It is not, and no batch is missing.** It never took effect and never can, so it is sent as new.
- **It is not, but [a later change](#order) may be.** It would now be out of order, so it is refused.
- **A batch is missing,** because it was collected: `unknown`. This is why the end has to come from
  `Finish`. A collected log looks like a short one.

If the link breaks and the owner lives on, the answer is still `unknown`. The relay holds calls back from
an owner that has missed three pings, so that there are few of those.

## Order

Two more things could reorder a stream's changes in a handoff, which the batch calls promise not to:

- An owner that turned away a call for a shard that it was still loading, and took the next. So a
  call names the stream epoch that it means, and an owner that is not there yet parks it. This also
  spares the relay from polling.
- A relay that sent a new change to the heir while an older one was on its way back from the old
  owner. So calls queue by name, and a change waits until those before it are out on the same link.

A third we first documented and left: a change that was refused unheard was simply sent again, and could
come in behind a later one. We thought of an append before its create, which harms nothing. The
[promise check](promise-check.md) thought of "delete it if it is there, then write it anew", and the second
sending of the delete destroyed acknowledged records: 8 of 5,905 in one run.

Sending each item only when the last is answered would close that, at a PUT's time for each item. Looking
in the log for every change would make each pipelining producer wait for it in a failover. But order is
promised only within a batch, so a batch's calls form a *series*, and a change knows whether later ones of
its series and stream follow it; its producer's next appends do not count. Only such a change is looked for
in the log. It goes again if it is there, or if nothing that may be later is: a later write of this relay, or
any trim or deletion, since those name no call. Otherwise it is refused, or is `unknown` if it may itself be
that trim or deletion. With the owner still alive it is `unknown`.

A review found two things that are left, and documented. An append that waits for its producer's predecessor
is passed by the rest of its batch, with no fault at all; nothing is lost by that. And a lone plain append
that is not in the log is refused if anybody trimmed its stream meanwhile, which is truthful but needless.
Refusing only those that have followers was tried, and seed 1820 then had one relay's appends out of order.

The Rust client had the same hole one step out: it retried a deletion, trim or closing that was in doubt.

A new link from a process makes the owner stop reading the old one before it answers the first ping.
Otherwise a first sending could arrive after the second.
