# A new stream's first record in one commit

**Status:** in use.

## The problem

Since [bug 46](../bugs/bug-46-retry-undid-an-erasure.md), a producer created its stream with one commit and appended with a second. An append that creates could not be retried:
the first attempt might have been stored and erased.

A condition on the name's last deletion makes that retry safe. But the condition must be confirmed *before* any attempt is in doubt. If it is a guess, a `deleted_since`
on the retry does not tell whether the deletion came before the first attempt or after it. Only the create could confirm it, since a look-up of a free name was refused.

## Options

| Option | Round trips and commits | What is wrong with it |
|---|---|---|
| Create, then append | 2 and 2 | It is twice as slow as an append. |
| Guess `0.0`, and correct it | 1 or 2, and 1 | Once a shard has dropped a tombstone, the guess is wrong for every name. A failover would then fail each first record in flight. Not built. |
| Remember a time for each shard from earlier answers | 1 and 1 | A client behind a load balancer, or with a narrow token, does not know the shards. Not built. |
| **Look up the free name, then append with that condition** | 2 and 1 | The look-up waits at the read barrier. It can be made ahead of time. |

The look-up of a free name gives the present logical time, not the shard's last forgotten deletion. That one rises whenever a compaction drops any name's tombstone,
which would refuse first records for no reason.

## Figures

Medians in ms of 60 calls each, one at a time, through `/v1/batch` on three nodes with the stand-in store, on a busy machine. The three ways took turns, in three runs.

| | An append | Create, then append | Look up, then append | The look-up alone |
|---|---|---|---|---|
| Store at 30 to 150 ms | 119, 122, 121 | 233, 239, 246 | 124, 119, 124 | 1.5, 1.7, 1.5 |
| Three log buckets | 8.0, 8.3, 7.6 | 16.9, 16.9, 16.6 | 9.6, 9.5, 9.5 | 1.4, 1.3, 1.3 |

That is 0.98 to 1.04 times an append, and 1.14 to 1.25 with log buckets. The client was on loopback. A distant one pays its round trip once more, unless it looks up early.
