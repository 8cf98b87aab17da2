# The undo's last checks, and the tools' older cases

## The review's scripts

All 21 scripts of bugs 620 to 636 ran on `74ace732`. Twenty gave no harm. That of bug 625 gave no verdict, since it needs a node of 0.3.0 beside this release; [a test with 0.4.0](../bugs/bug-625-old-relay-after-finalising.md) replaces it.

## The two checkers

Both were written before the fixes. These are all of the changes to them.

| Checker | It demanded | It now demands |
|---|---|---|
| Consumers | No row in `_deletions/` for a stream with only metadata | That row, since bug 731 |
| | That a name's `changed_ms` never falls in a view | That each fall is to exactly the time of an older stream which an undo has brought back. Each undo excuses one fall in each view, in order. |
| Tools | That an overwrite keeps nothing | That it keeps what it replaces, since bug 624 |
| | That nothing is kept after any accepted loss | After a lost WAL, nothing in the stopped shards. After a salvage, no stream that was not kept before, and a release only for names within the rows that the salvage has logged as lost. All other kept streams stay, and the last of each free name is brought back and compared. |

**The view's return to an older stream was the checker's fault.** The manual says that no *stream* goes back to an earlier state. After a deletion and the undo of an earlier one, the name has another stream, with its own `changed_ms`, and a listing shows the same.

| Checker | Runs | Harm | With the new check's excuses taken away |
|---|---|---|---|
| Consumers, strict | Seed 1 on `74ace732`, and seed 2 with bugs 810 to 819 fixed | 0, with 52 and 25 such returns | 18 |
| Tools | `resume` once and `salvage` twice on `74ace732`. With those fixes, seed 3's random steps, and two restores by prefix with a salvage. | 0. In the first two salvages, 39 kept streams had to stay, and 62 were brought back. | 17 |

In the one `resume`, every shard was stopped. So that run does not show that other shards keep their streams.

## Older cases and leads

Bugs [723](../bugs/bug-723-repeated-undo-gives-another-stream.md) and 810 to 819 have those that were fixed. The verdicts below come from reading, and have no new test.

| Case | Verdict |
|---|---|
| A stream that lapsed in the minute before a backup or a stop comes back for one grace | No fix is possible without writes. Between two markers, a cluster that served and one that was down leave the same bucket, and only keeping is safe in both. A shorter minute would narrow it, for more PUTs. |
| A restore leaves out the streams under an erasure that has failed | Intended. Somebody asked for their erasure, the restore names them, and `--include-erased` restores them. |
| A killed restore keeps an erased stream | Fixed before, with bug 270: `an_erasure_deletes_the_fork_that_a_killed_restore_has_just_written`. |
| After a whole restore, the deleted source of an erased fork answers 410 for some seconds | Not changed. The source is deleted, so the answer is true, and its name is held until the reference is checked, as after a crash. |
| A backup misses a fork that is created and orphaned between its last rounds | Fixed before: `a_backup_has_a_fork_that_is_both_created_and_orphaned_between_its_rounds`. |
| An accepted loss forgets producers and claims | Not changed. A producer whose only row is lost equals a new one, so it can be fenced only by closing the stream to all. Fencing those that older rows know was not tried. The manual lists this among what an operator gives up. |
| After a move, a salvage makes sound streams' saved offsets get 404, as a tester of the tools found | The lost row alone said where the stream stood at the move. An offset of the old era may then be of a record that only the original has, so to refuse is the safe answer. The manual now says so. |
| Earlier releases' restores and forks | [The proofs](../decisions/what-earlier-releases-did-not-store.md) stand. |
| A store's notice as plain bytes with a tag, for some keys, is reported as damage | An object that holds those bytes gives the same answers. Nothing is given up unless an operator accepts a loss, and the report ends with the notice. |
| Without any flag, a node begins a new cluster if `freshet-data/` is missing | A first start has the same command and the same disk. Everything that we ship passes `--must-exist`. |
| An export of 0.1.0 and a forgotten deletion | True, and in the changelog's steps for 0.2.0: that release stored no names. To read them back from the exported files was not tried. An export into a new folder mends it. |
| A purge was confirmed when only a log bucket kept versions | No bug. A purge asks every log bucket but those of S3 Express, which has no versions. The stand-in had such a bucket's name. |
| A store's clock that steps back hides a WAL object from a sealer's listing | Not reproduced, and not changed. It takes a store that also forgets acknowledged writes. |
| [One simulated seed left an unused pack](the-last-check.md#again-at-58666605) | Not reproduced: 600 seeds of `clocks` from 15700000 passed, with that one among them, but a seed's run changes with the code. Reading the sweeps showed no pack that none judges. It stays a known issue. |
| After a salvage, a group refused a commit | Not reproduced. The tools' checker commits after each of its salvages. |
| Streams that a salvage loses wholly are never reported as deleted | Their names are lost with them. |
| A parked retry's offsets after a restore; tails that stay open across an accepted loss | Not tried |
