# Listing by stems (bug 261)

**Status:** in use.

## The problem

An application lists a user's conversations on every visit. A cold cluster answered 14 such listings a second, at about 100 GETs each, however many nodes it had. There were four limits:

1. Filters knew only whole names, so a listing read a block of every run of every shard.
2. An owner ran two listings at a time, and each kept its turn while it waited for the store.
3. Each took 512 KiB at its relay and at every owner, so a small node had room for 30.
4. Each read the name of every WAL entry since the last checkpoint, which is 100,000 or more on a busy writer.

## Options

By arithmetic, for a user with ten streams in a cluster of 600 shards with 30 runs each. A GET a second costs $1.04 a month.

| | GETs for a listing | A month of 1,000 a second | Other costs | |
|---|---|---|---|---|
| As it was | 18,000 | Out of reach | | |
| An index of names, in shards that are ranges of names | 1 for each of its runs, and then 10 | $11,400 or more | Two rounds of GETs. Each create and delete commits on two nodes. A tenant's creates meet in one shard. | Not built |
| The same, with whole heads | 1 for each of its runs | $1,000 to $3,000 | Each *append* commits on two nodes, since a listing shows every acknowledged change | Not built |
| A copy of the old runs' heads, ordered by name, and filters for the newer runs | 1, and 1 for each stream that has changed since | About $4,500, if a third have changed | All of the chosen design, a shuffle between all nodes, and a second place that erasure must reach | Not built |
| **Prefixes in each table's filter** | 10, and about 1 in vain | $11,400 | 1.4 bytes for each prefix of each table | Chosen |

A listing shows each stream's `next`, `bytes` and `changed_ms`. So an index of names alone saves no GET: it still needs each head, and the heads lie in ten shards.
Only a copy of the heads would be cheaper. That is worth building if users have hundreds of streams each and are listed cold at such rates, since the filters' cost grows with the streams that are listed, up to one GET for each run.

## Which prefixes

A *stem* is a prefix that ends in `/` or `:`. Nothing tells a node at which depth an application has its users, and all stems of `users/ID/chats/ID/answers/N` would make a filter five times as large.

- **A fixed depth** fails either `users/ID/` or `tenants/ID/users/ID/`.
- **The stems below what a block's first key shares** adapt block by block. But a listing would have to search each run's index before it could ask the filter, which takes about ten cache misses in place of three.
- **A range filter such as SuRF** needs no separators, but errs often on names of hexadecimal digits, and would be a second structure.
- **A budget for each table** was chosen. A table has all stems down to the greatest depth at which they are at most 2.5 for each name, or 4 in a small run. Shared stems cost nothing, so that finds the depth at which names part.

A hyphen is no separator, since a UUID has four.

## The owner

A listing is first *planned* from memory, two at a time. It then takes turns and memory by the number of blocks in its plan, so narrow listings run by the hundred and wide ones as before.
The blocks that it fetches count as load, so a cluster that is busy with listings gets more writers.

Each durable batch gets an index of its entries by stem when a listing first asks it. Appends pay nothing where nobody lists.

The next limit was the 256 GETs that a node had under way for replays and listings. At 90 ms each, that is 850 listings of ten streams a second on three nodes. It is now 1,024.

## Figures

On a busy machine, with a store that takes 30 to 150 ms. In the bug's own case, 300 users at a time make 600 listings of ten streams, on three nodes of 512 MiB. Three runs each, alternately:

| | Answered within 2 s | Answers a second, errors included |
|---|---|---|
| `db75a769` | 26, 25, 26 | 31, 31, 31 |
| With stems | 600, 600, 600 | 323, 319, 318 |

[At 1,000 a second](filters-and-caches.md#figures) among 25 million streams, a listing took 7.8 GETs and 2.2 ms of the nodes' CPU, with a p99 of 195 ms.
In a profile, the threads that make GETs took 38% of the CPU, and those that plan and read rows 21%.

**Not measured:** the rate at which three nodes are full, and that six answer more. Every owner still plans every listing, so only the GETs are divided among more nodes.
Nor has it been measured what stems add to the CPU of a checkpoint.
