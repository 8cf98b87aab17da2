# Quarantine

**Status:** in use.

**The problem.** One batch of 2,000 chosen names made a filter's construction panic. The owner died at its
checkpoint, each node that recovered its log died in turn, and so did every node that was started later.
That panic is [fixed](panics.md), but the shape is general: whatever one node cannot survive is handed to the
next. The cause may be an abort or an out-of-memory kill, so the dying node may say nothing.

**What was built.** A node declares a job in the command log before it starts, and reports back when it
ends. An attempt whose node is sealed and never reports back is a crash. So neither the seal nor the
heartbeat knows of quarantine, and a node that was sealed alive takes its crash back by reporting late.

| Job | Declared | Crashes before it is suspended |
|---|---|---|
| Recovery of a log | Always, unless the node had no shards | 4. After 2 the log is only fenced. |
| Adoption | If the last owner was sealed | 3, the last of them six at a time. 1 if it replays a log. |
| Compaction | If the last owner was sealed, and the first input is from before | 2, the second alone |

A normal failover gains one write to the database before the log is read, and one beside the read of the
manifests. Neither waits for the map. Its effect on the time of a failover was not measured.

**One shard, not a node's worth.** After two crashes a recovery fences the log and commits no checkpoint.
Each shard then carries a note of the log, and its new owner replays that shard's entries alone, as its own
commit. The log stays until no shard has such a note. The first replays run six at a time, and retries one
at a time ([why](simulation.md#one-seed-in-3000-with-quarantine)).

**What failed.** The first version quarantined a job as soon as its budget was spent, and retried it after
30 s. The simulation refused that: 4 of the 200 seeds of
`a_node_that_is_sealed_while_it_joins_does_not_blame_the_store` told a client that an innocent log was
quarantined, and seed 358 left an innocent shard so. I had guessed that three or four deaths in one job
would be too rare by chance. With a slow store and a kill every 0.8 s, they are not. So a spent budget now
only *suspends* a job, which clients see as a slow failover, and it is retried after 1, 4 and 6 s. (The last was 16 s,
until the simulation showed that this alone breaks P4 when the deaths have an outside cause and then stop.) Only then
is it quarantined. The simulation's tests pass unchanged. The price is three more deaths for a guilty job: 7
for a poisoned log, where the first version took 5 (`cargo test -p freshet-node --test cluster quarantine`).

**Suspects go six at a time.** At first they went one by one, and 2 of 2,000 seeds broke P4: two chance deaths
deferred an innocent log, and each of its shards then took 0.5 to 0.9 s. Now only retries run alone. A crash
suspends all six for a second, and costs a guilty shard no more deaths than before. With 32 shards on one node,
the usual store, and a third death during the first replays, the outage after it is 12.3 s one by one, 11.7 s if the
first replays all run at once (`885c3b4`), and 3.5 s six at a time
(`cargo test -p freshet-node --test cluster an_innocent_log`). It still grows with the number of shards and the
length of the log, which every replay reads whole.

**Innocent work must not wait long.** The first retry of a quarantined job used to come after 15 minutes, and each further
one four times later. With a store that left reads of a log unanswered, and something that killed seven recovering nodes, all 64
streams of a test still answered 500 after a healthy node had run for a minute. Nothing tells such deaths from a guilty job's,
except that they end. So the first retry now comes after 30 s, and the wait doubles. The steward's process counts it, so a
cluster whose nodes keep dying spends no retries. The streams were back 31 s after the healthy node's start. The price: a guilty
job kills 6 more nodes in its first hour, where it killed 1, and 11 in its first day, where it killed 4.

**An attempt has a deadline.** A suspect's recovery was left to one node for as long as that lived, so one that hung kept the
shards out for good, and nothing said why. After 15 s an attempt now reports that it is overdue, with the key and the error of
the request that has been failing for longest. It then keeps nobody else from trying, and its node gets no part of the log to
replay. With real processes, the streams were back 16 s after the attempt began. It is not cancelled: a long log takes
[longer than that](recovery-memory.md), and if the store is down for everybody, a cancelled attempt would add a backoff to the
outage. So a guilty log that takes minutes to crash a node can draw in another every 15 s. An overdue *adoption* is named too,
but stays with its owner.

**Not built.**

- *Catching unwinds* costs no node, but sees neither aborts nor memory, so it could only be a second
  mechanism. It also needs `panic = "unwind"`, and state that is sound after a panic.
- *A dying declaration from a panic hook* would be certain evidence, and could skip the three retries. It
  needs a write to the database from a process that is failing. It is the next step if 7 deaths are too many.
- *Declaring jobs in heartbeats* adds no commands, but a job would wait for a beat, and the counts would
  still have to reach the map.

**What it does not contain.** A crash while serving a request, in loading a head or reading records, is no
declared job: it recurs whenever a client asks again. A relay that looks for its call in a finished log
decodes that log undeclared, once. And a job can still be quarantined innocently, if nodes die during it six
or seven times running; it is then retried after 30 s, or by `freshet cluster retry`.

## An eighth crash

In 9 of 900 runs of `a_log_that_crashes_its_recoverers`, eight nodes died, where the documents promise seven. The second recoverer
had crashed but was not sealed yet, so the third saw one crash, and replayed the WAL too. Making the third wait would cost a failover
15 s whenever the second merely hangs. So it goes ahead, but only fences the WAL: once one node has crashed, every earlier attempt
counts as a crash. Before any crash, attempts overlap freely, because the loss of a zone depends on that.
