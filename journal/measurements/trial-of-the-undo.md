# A trial of the undo, and of the rights of keys and views

A second independent tester read the three changes, and tried on real nodes of `7d013da9` what [the first trial](trial-of-keys-views-and-the-backlog.md#not-tried) had left.
Each case ran once or twice, on one to three nodes without other load. The scripts are not in this repository.

## What broke

| Finding | How it showed | Since then |
|---|---|---|
| **The advice of `freshet undelete` lost the stream that was wanted.** | A name had four kept streams and a live one. The command said to delete the live one, which released the oldest. The next run brought back a later stream, and exited with 0. | Fixed in `63350d1b`, which advises a TTL there. That worked in three runs, within 6 s. A run after 3 s still found the name in use. |
| A repeat after a success gave the same advice. | It took the stream that it had brought back for the newer one. Following the advice brought back the other. | Fixed in `63350d1b`, also after a kill of all nodes. If that stream is deleted again, the same `--since` gives the other, whose deletion is now the first. |
| An undo waits for a checkpoint. | It took 4 to 6 s by default, and 16 s with `--checkpoint-every 20s`. With 60 s it took 46 s, and once the command gave up, saying that the cluster had stopped answering. | Fixed: [an undo hurries the checkpoint](../decisions/undo.md#the-design). |
| `freshet undelete y/1` also brings back `y/10`. | An erasure takes whole segments, and this does not. Only HTTP and the Rust client can undo one name alone. | The manual says so. |

## What held

| Of | What was tried |
|---|---|
| Erasure and purge | By name and by prefix, with four kept streams of a name, beneath a source with forks, and over pages of 2,000 kept streams and more. A search of the bucket found 66 of 69 markers before the purge, and no marker or erased name after it. |
| `--reclaim-within` | With 24 s, kept records had gone in time, also beneath a live stream. With 60 s, so had erased ones, through a kill and a stop of their owners. |
| Forks | None can be made of a kept stream, one can of a stream that has come back, and kept streams outlast a fork or a source of their name. A restored fork and a copy from `--as` are not kept. |
| Backups | `restore --prefix`, with `--as` and with `--overwrite`, and a whole restore served no kept or erased stream, and all of one that had come back. Erasing a kept original took its copy. A purge emptied the restored bucket of them. |
| Rebuilds and upgrades | A rebuild and a whole restore end the undo, and later deletions can be undone. Before version 3 nothing is kept, and the undo and keys get 409. A stream of 0.3.0 then came back whole. |
| Settings | A TTL began anew and then ended, a deadline ended the undo, and a retention applied at once. |
| Readers | No listing, view, feed or export had a kept stream's records or metadata. A subscription is woken for all of a stream that has come back, also for what it had passed. |
| Rights | Five tokens with too few rights got 403, and only an admin saw who had deleted. No log line had a name. A change outside a group's prefix cannot be parked. |
| Keys | Each subject's are its own, also in a batch. They come back with their stream and outlast a restore. A fork or a later stream of the name has none, and none is in the bucket after an erasure and a purge. |
| Watches | Other prefixes got 403, and no line had another's name. Expiry and revocation ended the response before the next change. |
| Bad input | About 45 odd flags, parameters and bodies got a clear error or an empty answer at once. |

The search first found no marker beside large records, even before a purge, because their text was compressed. The results above are from runs with random bytes.

A purge with `--checkpoint-every 60s` had not ended after 270 s, and nor had 0.3.0's. A purge takes about six checkpoints: with one in 20 s it took 118 s, and 125 s in 0.3.0.
A PUT or a DELETE ignores an `Idempotency-Key`, also as in 0.3.0.

## Not tried

A key's expiry, which takes a day. Splits of shards, a move of the bucket, an accepted loss, a full disk, and webhooks. Tenants' usage was only seen to count these requests.
