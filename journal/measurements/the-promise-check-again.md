# The promise check, after the door and the undo

[The promise check](../decisions/promise-check.md) is no part of CI, and its drills were written from the manual of an earlier release. It ran twice at `60f29fdb`, on release builds.

## On a crowded machine

The first run shared 32 cores with [the last check](the-last-check.md), at a load average of 130 to 260. Three stages did not finish, and most times were missed.
Two stages reported acknowledged records as missing. Their final replays had got 503 or no answer, and the checker counts such a stream as empty. In one of them the store's requests were timing out.
The stages `mishaps`, `floods`, `rebuilds` and `blackouts` ran only there. They found no lost or changed record. They did see well nodes sealed, and other missed times, which were not traced.

## On a quiet one

The second run had `outages`, `crowds`, `feeds`, `copies`, `zones`, `churn` and `drills`. 257 rules held, among them all of P1 to P5 with their times. These eight did not:

| Rule | What happened | Verdict |
|---|---|---|
| A token beyond its scope gets 403; path tricks are refused | 6 of 8,179 requests got 503, and learnt nothing. | Probably a node that could not tell which tokens are revoked, which is a known issue. Not traced. |
| A WAL that the store denies is stopped | Its streams got 503, and the status named the failing request. | So it is in 0.3.0. It is bug 56. |
| Damaged objects are named and never served | 3 of 310 reads got 503 where the drill wants 500. The log named the object. | So it is in 0.3.0, with 25 of 311. The drill copies the folder, and a copy's damaged shard stays closed. |
| Deleted records leave the bucket in time | Two deleted streams were still there after `--reclaim-within 20s`, of which the node had been down for a part. | **A miss.** The undo keeps them for half of that time, which leaves 2 or 3 s to spare. It held in the first run, and in three runs with 60 s. |
| Only a client that gives up is refused for want of processors | Nobody was refused, or had to cancel. | The drill's load seems no longer to overload a node. |
| No tenant locks another out with idle connections | None of 1,300 was taken back. | They now fit, at 12 KiB each instead of 32. |
| Idle connections give way | Without tokens 2,197 were kept, where the drill reckons 2,553 and allows a tenth less. With tokens it held. | The node keeps fewer than the manual's figures suggest. Not traced. |

No drill's limit was changed, so `scripts/promise-check` fails on these. The last drill had stopped at a sentence that the manual no longer has, and now reads today's.

**Not run:** the two peaks, and `strains`, which did not finish on the crowded machine.

## After the last fix

The last check's three scripts for the purge ran on a development build of `0d140efc`, and found no harm. The undo's model had 748 deletions and 15 faults there. The author of the fix ran them.
