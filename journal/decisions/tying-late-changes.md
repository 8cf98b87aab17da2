# Tying a late change to its stream

**Status:** replaced by [one check at the owner](late-changes.md). The room for connections that it describes is in use.

**Decision.** A change that may have lain in the node for a second is *tied*: the node gives it the `Freshet-Last-Deletion` that its client could have sent, and the owner refuses it if its name has been deleted since.
The code is `crates/request/src/held.rs` of `dc03e746`.

## The problem

A socket that [a backlog](the-backlog.md) leaves unread hides its cancellations. The door refused such a socket's plain appends, which 0.3.0 had not, and let a producer's pass, since npm's drops its records at a refusal.
The second was thought to be safe but for a producer's first append, and that was written into the assumptions. It is not safe for later ones either, if a producer of the same ID begins again on the new stream.

On real nodes, 50,000 producers' appends of 900 bytes went at once to a relay with 256 MiB. A hundred of them were cancelled after 1 s, and their streams then deleted and created again at the owner.

| Build | The relay was held up by | Cancelled appends that were stored in the new stream |
|---|---|---|
| 0.3.0 | Running for 4 ms in each 64 | 72 of 90, up to 11 s after its creation |
| `d9c80115` | A store that took 1.2 s | 20 of 100, up to 14 s after |
| With ties | The same | 0 of 100 |

So 0.3.0 had this too. It promised only that an unacknowledged append "may or may not appear", and refused late appends only after a pause of 8 s.

## The options

| Option | Verdict |
|---|---|
| Refuse a producer's appends too | npm's producer would lose its records in every deep backlog. |
| The kernel's time of receipt | It misses the bytes that wait for TCP's window at the client, and sockets in memory have none. Not built. |
| Compare the arrival with the stream's time of creation | A promise would rest on two nodes' clocks. |
| Send the change's age, for the owner to judge | It needs a new message, and an heir knows nothing of the times before it. Not built. |
| **Turn the arrival into a logical time at the relay** | Chosen. It uses an existing term, so owners of 0.3.0 heed it too. |

The relay notes each owner's durable prefix about four times a second, and keeps 64 such notes, thinned by age. A change gets the last note before the earliest time at which it can have come:

| It has waited | That time is |
|---|---|
| In the queue, the backlog or its socket | When its connection last began to have unread bytes |
| At its client, behind a full socket | The same for that socket, for a second after it has been read |
| To be accepted | When the kernel's queue of connections was last empty |
| Through a pause of the process | The last tick before the pause |

Every error is towards the past, and so costs at most a 503 with nothing stored, for a name that was deleted shortly before the change came. That is why changes that have waited for less than a second are not tied.
A first version counted a slow upload as a wait, and so would have refused a large append just after its stream's re-creation, on an idle node.

A create or a deletion is still refused outright after 8 s, or from an unread socket. The deletion of a free name leaves no trace, so a tie would let a cancelled create pass.

## What it gains

In [the trial's load](../measurements/trial-of-keys-views-and-the-backlog.md#what-the-backlogs-fix-costs), 1,042 and 1,061 of 1,500 plain appends got 503 before, and none after.
Its sockets were unread at only 31,500 requests because the pool for connections also held the large bodies, the tables of open requests and 750 connections of npm's producers.

The failed fetches came from that pool too. Once it was full, new connections evicted idle ones, which a starved Node.js then used, and `fetch` failed or hung.
A backlog now leaves 18 MiB of the pool free, which changes nothing from about 400 MiB of `--memory`. With 300 producers the pool still fills.
Charging a silent connection 12 KiB in place of 32 (`12bcfc35`) did not help there, since 272 of them still failed. It was taken back.

With 150 producers, 56 failed in one of three runs before. None did in three since, of which two still had that lower charge.

## What is left

A request that a proxy or the network holds arrives as a new one does, with the same bytes at the same time. Refusing it would refuse the first append to every stream that was created again, so that stays [an assumption](../../docs/promises.md#what-no-node-can-tell-apart).
So does a wait of under a second, or a pause that is too short to show.

A node that has never heard from a shard's owner takes the deletions of earlier owners to be old. It would miss one only if the shard also moved while the change waited.

The first version tied only appends. An independent tester then got a cancelled claim and a patch of metadata into a later stream, 10 of 10 times after a pause of 4 s. Now every change of one stream and of a batch is tied.
A late change of settings is refused instead unless it names its stream, since a tie would let it shorten a stream's life without a condition of its client's.

**The tests** are `what_has_waited_behind_a_full_socket_is_dated_no_later_than_it_was_sent`, `a_change_that_has_waited_reaches_its_own_stream_and_no_later_one`, `an_append_that_may_have_waited_out_a_short_pause_reaches_no_later_stream`, `a_slow_upload_is_not_refused_for_a_deletion_just_before_it` and `a_small_nodes_backlog_leaves_room_for_the_connections_of_http1_clients`.

Each was seen to fail with its rule switched off. So were all of the door's tests of backlogs, storms and handshakes, and that of setting requests aside, under 23 such switches. The last does not notice if open requests' bodies are held back, which one of the others does.
