# The batches and routes of the TypeScript and Python clients

**Status:** in use.

## A stream's items go in rounds

**Problem.** A batch may hold several changes to one stream. After a lost answer, a retry of one could store it twice, or behind a later one.

| Option | After a lost answer | Commits for one stream's *n* changes |
|---|---|---|
| One request, and no retry of what is in doubt, as in Rust | `unknown`. A browser's own resend stores appends twice. | 1 |
| One request, with counters 0, 1, 2 of one producer | An append that fails its condition leaves a gap, and the next waits 2 s to be refused. | 1 |
| One request, with an epoch for each append | The retry of an earlier append is fenced by a later one, and learns nothing. | 1 |
| **A round for each of a stream's items** | Each is retried by its own rules. | *n*, but plain appends in a row are joined |

Rounds also make every single call a batch of one, so there is one path. Each round has a look-up, which takes no commit.
None of the others was built or measured. A create followed by an append takes two commits, so use the append's `create`.

A stream remembers each producer's ID for good. So an append takes the client's lowest ID that no other call to that stream is using, and a new epoch.
A client that never races itself leaves one ID in a stream.

## An owner is tried before it is used

**Problem.** The map's URLs are what nodes call themselves. From behind a load balancer they may be silent, or a stranger's.

The Rust client sends to them at once, and notices silence by HTTP/2's pings. `fetch` and httpx have no pings, and a silent address would hold a call for 15 s.
So these clients try each owner in the background, and only then give it calls. The first two requests have no token: the address must refuse a wrong cluster ID, and accept the right one.

**What failed.**

- At first all three clients used only URLs that the user had given, or had matched with a pattern. Then a released program that is given one node no longer outlived it,
  as `every_line_is_stored_and_tailed_once_though_the_owner_is_killed` showed, and by default nobody went to owners. That was taken back.
- A request that is aborted while it connects kept Node.js 20 and 26 from exiting for 9.7 s. So an address is first tried with a socket that holds nothing up.
- Asking only the given node for the map would keep a client on the old map of a node that is cut off. All nodes take turns.

**A frozen owner** would hold its calls for 15 s, where a relay notices in about 3. So a call that has waited 2 s fetches the map twice a second, and gives up once its node is in it no more.
No owner gets more than half of a producer's window, so the others' streams go on meanwhile.

Five clients, each given only the first of three nodes, appended 520 records a second to 300 streams for 34 s, beside a chain of conditional appends. They were TypeScript on Node.js 20 and 26, Python 3.11 with asyncio,
plain Python 3.15, and Rust. Every record was read back, and none failed. These are single runs of a development build, on a busy machine:

| Fault | Slowest append in TypeScript and Python | In Rust |
|---|---|---|
| The given node is killed | 1.5 to 1.7 s | 1.6 s |
| It is frozen for 20 s | 3.2 to 3.3 s | 3.2 s |
| Another is frozen | 3.1 to 3.2 s | 3.1 s |

**The hash** is XXH3, from hash-wasm and xxhash. TypeScript loads it on first use, so that a page which never routes never fetches it.
Tails and feeds still go to the given URL, and the nodes relay their records.
