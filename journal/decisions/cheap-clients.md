# Cheap clients

**Status:** in use.

**Problem.** A gateway paid more CPU for an append than its node did. On sparse streams a second of CPU gave TypeScript 20,000 records, and Python 5,000. The aims were twice and three times that.

## Remembered openings

A stream's queue began with a look-up or a bare create, so an idle stream cost two calls for each record, and a new one two commits. All three producers now remember the result, and create with the first append.

- An opening is renewed only if the first append of its epoch was refused, and none of that append's attempts was in doubt. No later append can have been stored without it. The queue then takes a new epoch.
- **The price:** if the stream was deleted meanwhile and the first answer is lost too, the record fails with `unknown`. Nothing tells whether the deletion came before the attempt. A fresh look-up had no such case.
- A browser may resend a request unseen, so its refusal proves nothing. There, nothing is remembered or renewed. [Bug 46](../bugs/bug-46-retry-undid-an-erasure.md) would be back otherwise.
- The memory has two generations of ten minutes, and takes no new name once it is full. Evicting the least recently used would always miss when too many streams take turns, and would keep dead names for good.
- `appendAll` learns its stream from the first acknowledgement, not from the opening, which may be stale.

## The calls were the cost

We expected that to halve the CPU. Together with calls to owners it gained nothing: 20,120 records against 20,865. A call cost as much as a hundred records, and three owners meant more calls.

| µs of CPU for a call with one item | |
|---|---|
| Node.js 20: `fetch`; `node:http`; `node:http2` | 1,318; 498; 468 |
| Python 3.11: httpx; its transport alone; aiohttp; a bare socket | 1,430; 1,163; 461; 134 |

httpx's pool also asks the kernel about every idle connection for each request, which was half of its time in a profile. A pool for each connection cured only that.

So a call whose answer has no records goes beneath both. TypeScript hands it to the dispatcher that `fetch` uses, which keeps the user's proxy and authorities, as `node:http` would not.
Python writes it to a connection of its own, and parses with httptools. aiohttp would have been a second large client beside the one that `transport` belongs to.
A `fetch`, a `transport` or a proxy of the user's gets every call, at the old price.

Each of these changes one thing in TypeScript, at 20,000 records a second on 40,000 streams, in three turns. The ration was 200 small calls a second.

| | Thousands of records for a second of CPU | p50, ms |
|---|---|---|
| Before (`f98561df`) | 22.0, 22.2, 20.6 | 457, 478, 320 |
| All changes | 34.8, 34.7, 36.3 | 151, 131, 129 |
| With `fetch` | 24.3, 25.0, 27.3 | 140, 137, 132 |
| Without remembering | 28.3, 32.3, 30.2 | 273, 261, 253 |
| Without going to owners | 43.6, 45.0, 47.0 | 170, 150, 151 |
| Without a ration | 33.6, 36.8, 39.9 | 146, 140, 140 |
| With half the ration | 39.7, 39.8, 44.4 | 143, 143, 141 |

- **Owners cost the client a quarter of its records,** and save the nodes a hop. The hash is 1 µs of that. The nodes' CPU was not measured.
- The ration of 200 gained nothing at this load, where the window allows few more. It bounds the calls for many owners. A producer whose calls have 16 items or more now gets half, and lighter ones wait no longer than they did.
- Without remembering, a record took two commits' time. Its look-up shared a call with other streams' appends, and a call is answered when all of its items are. A busy producer's new streams had the same wait, so look-ups now go apart, in Rust too.

Plain Python also woke its loop for each record, and made a `Condition` for each future. Now the loop polls while records keep coming, and a future's lock is its own condition. The two together gave 13,900 for 11,600, in single runs.

## Where it stands

`node testing/clients/bench.js cpu CHECKOUT`, against the clients of `67822936`, in turns. Three nodes of a development build, and a shared machine with about two runnable threads for each core.
The figures are thousands of records for a second of the process's CPU, and include making and checking them, which is 3 µs in TypeScript.

| Client; records a second | To known streams | Before | To new streams | Before |
|---|---|---|---|---|
| TypeScript; 20,000 | 38.3, 36.3, 40.5 | 21.8, 20.3, 21.2 | 21.6, 21.5, 21.0 | 17.8, 15.5, 19.0 |
| TypeScript; 2,000 | 11.6, 11.8, 10.9 | 4.3, 4.3, 4.6 | 7.5, 7.7, 7.9 | 3.2, 3.4, 3.6 |
| asyncio; 5,000 | 19.8, 19.5, 18.4 | 7.7, 7.7, 6.7 | 18.3, 16.8, 15.8 | 7.7, 7.7, 7.2 |
| asyncio; 1,000 | 5.8, 5.6, 5.6 | 1.7, 1.8, 1.8 | 6.1, 6.0, 6.0 | 1.9, 1.9, 1.8 |
| Plain Python; 5,000 | 13.0, 13.4, 11.4 | 5.5, 5.8, 6.0 | 12.0, 11.5, 10.4 | 5.4, 5.6, 6.4 |
| Plain Python; 1,000 | 4.8, 4.7, 4.9 | 1.4, 1.6, 1.5 | 5.3, 5.3, 5.8 | 1.6, 1.6, 1.7 |

**The aims are met at the lower rates, and missed at the higher:** 1.8 times in TypeScript, 2.6 with asyncio, and 2.2 in plain Python. At those rates the old clients fell behind, which made their calls large and cheap.
What is left is flat. In TypeScript the collector has a fifth, for records that live through a commit, and the kernel's send an eighth. In Python no function has a tenth. Neither was run on a quiet machine, and Rust's producer was not measured.
