# Thin calls go through a standby

**Status:** in use.

## The problem

We had expected fewer writers to cut the latency, since each would get more of the same PUTs. [On 80 machines](../measurements/the-briefs-load-after-0-4-0.md) they did not.
The writers' machines were short of cores: their request threads stood in the run queue for 0.6 s a second, and each received 25,000 packets a second.

Half of those were the Rust client's. It goes straight to each owner, and 80 producers with nine owners put about one record into a call.

## The options

Each row is one run of the brief's rates, without the idle streams.

| Option | From a cut until two objects hold it: p50; p99 | Delivery p50; p99 | Verdict |
|---|---|---|---|
| Nine writers with 47 batches a second | 120; 174 ms | 177; 290 to 480 in the seconds without a move | |
| Six with 70 | 121; 174 ms | No result | The floor is 13 ms lower, but each object carries more batches, and its PUT took 112 ms for 100. |
| **Nine, and thin calls go through a standby** | | 169; 247 | Chosen. A writer receives 13,000 packets a second. |
| Seven, with that too | 118; 173 ms | 175; 628 | Two writers were too busy, and were replaced. So `--writer-load` stays. |
| One call for all owners | | | Not built. It would wait for the slowest of five owners, which is about 35 ms more. |
| A longer linger | | | Not built. With 20 ms it saves 40% of the calls, and costs 8 ms. |
| The client gathers for its owner's cut | | | Not built. It needs the schedule in the API, and each producer would still send a packet for each cut. |

## The rule

[`thin_calls.rs`](../../crates/client/src/thin_calls.rs) calls a client's calls thin while their mean is under four records. They then go to one of the given nodes that owns nothing.
That takes five owners, and at least as many such nodes, so that small clusters keep their direct routes and no lone standby gets everything.

## What it costs, and what is left

- The nodes count a quarter more bytes between zones: 330 for each append, against 253. Those calls crossed zones before too, but between the client and the owner.
- A client whose standby freezes waits 2 s for all its streams, and not for one owner's. The first version then tried the next standby, and the loss of a zone cost some clients 11.8 s.
  Now a standby gets calls only while it has answered within the last second.
- A standby that was cut from its peers held calls for 7 s, in a tester's run. So only calls that are safe to repeat go through one, and after 2 s they go to the owner.
- **A client that knows only a balancer gains nothing,** since the map names no standbys. Nor do the TypeScript and Python clients.
