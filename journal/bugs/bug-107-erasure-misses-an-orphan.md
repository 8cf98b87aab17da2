# Bug 107: an erasure missed a fork whose reference was given up as lost

**How it showed.** Found by a review of the code, and then reproduced. A salvage lost a fork's reference in its source's head. An erasure of the
source then succeeded, and the fork stayed, with the records that were appended to it. `freshet cluster resume` did the same, also by losing the
deletion of a fork whose reference had been dropped.

**The cause.** An erasure finds forks only through their references. The other half of the link is in the fork's head, in any shard.

**The fix** is a *reference repair*, which the cluster map tracks as it does a purge. The end of a salvage begins one, as does a resume. So do a rebuild and an upgrade, since
neither knows what was lost before. Each owner reads its shards' heads. For each fork that is in an affected shard, or has an ancestor there, it has the source add the
reference if that is missing. The new reference keeps what the source still has.

The source may be gone: lost whole, or deleted while it seemed to have no forks. Its name is then free, and may be in use again. So the reference goes to a *stand-in*, an empty,
soft-deleted stream of the same name under `_freshet/lost/`, and also to the next ancestor. An erasure looks in that folder too. The last 30 bytes of the longest names do not fit
there, so the stand-in keeps them in its content type, which a listing shows. A prefix of over 482 bytes reads all stand-ins that begin alike: `an_erasure_of_a_long_prefix_deletes_the_fork_of_a_lost_source`.

Until every shard is done, owners refuse an erasure's lookups and deletions, and its relay waits. The relay's own map would not do: it may be older than the loss.

A reference that keeps less than its fork inherited is marked as incomplete. Otherwise a backup would take it for [narrowed](bug-105-deleted-fork-in-a-chain.md), and the fork for deleted.

| Not built | Why |
|---|---|
| Each erasure reads all heads | It would not end within a request's 10 s. |
| A stream that lists the orphans | It would keep their names for ever, and protect no records. |

**The tests** are `an_erasure_deletes_a_fork_whose_fork_ref_is_lost`, which was expected to fail, `an_erasure_deletes_a_fork_that_a_resume_has_left_without_its_fork_ref`, and those in
`crates/node/tests/cluster/damage/orphans.rs`.

**Its cost.** A new command, and new versions of the map and the peer protocol. Each repair reads the directories of all shards once, which was not measured on a large cluster. All erasures wait
for it, and so for any shard whose heads cannot be read. Every erasure of a name makes one more call, and each page of a prefix one more listing.

**Attempts to break it.** After lost WALs, with a kill just after the resume, a trial's erasures missed none of 615 live streams. They also worked after salvages, with names of 500 bytes and a reused name. With forks of earlier builds they missed 19 of 150 and 14 of 154.
Erasures waited for 6 to 15 s after a restore or an upgrade, on a busy machine.

## Forks of earlier releases

A trial showed that the fix did not cover them. Their heads name only their sources. So if a salvage lost B, in a chain of A, B and C, the repair did not get from C to A, and an erasure of A left C.

Now a repair, and so the upgrade, first writes the missing ancestors into such a head, with the new entry `ExtendLineage`. A new fork of such a fork looks them up too. And an erasure tries
the stand-in of any fork that it does not find, which helps while A still has its reference to B. The tests are `an_erasure_deletes_an_earlier_releases_fork_whose_source_is_lost_after_the_upgrade`
and `an_erasure_follows_the_reference_to_a_fork_that_was_lost_before_the_upgrade`. No test covers the new fork's look-up. The trial's case, with an earlier release's binary, now erases C.

That costs the upgrade one write for each fork of a fork, and a call for each of its ancestors. An erasure makes one more call for each reference whose fork is gone.

B may be lost before C's head is extended. A's reference to B is then the only link, and a check used to drop it. Now a check keeps it, without records, while B's stand-in has a fork that descends from B, and
drops nothing while a repair may yet make that stand-in. The test is `an_erasure_deletes_a_fork_whose_source_was_lost_before_the_upgrade_and_is_forgotten`. That of the second rule is `the_reference_to_a_lost_fork_is_not_dropped_before_the_repair_has_made_its_stand_in`. In a cluster that has had a repair, each drop of a reference costs one more call.

## A paused relay

A relay that was paused between two steps, from before the loss until the repair had ended, acted on what the loss had undone. It created a fork whose reference was lost, or dropped the reference of one whose deletion was.

Now such a step has a fencing token: the position of the relay's map before the step that it builds on. An owner that knows of a later loss refuses it. One that does not has yet to do its part of the repair.
The tests are `an_erasure_deletes_a_fork_whose_creation_was_paused_across_a_repair` and `an_erasure_deletes_a_fork_whose_references_check_was_paused_across_a_repair`.
That costs new versions of the map and the peer protocol, and a 503 for a fork whose creation spans the beginning of a repair.

## A fork that has lost its creation

A loss can take both halves of a link: A's reference to B, and B's creation. If later rows of B survived, B looked like a stream that never was a fork, and an erasure of A left it.

Now a fork's first entry in each WAL batch comes with an `ExtendLineage`, which repeats its lineage with as many distant ancestors as fit in about 550 bytes. So each of its rows names its source. A salvage keeps that lineage, and the repair
adds the reference again. The fork also reads its inherited records again. A repair logs such a copy for each fork that it visits, so that the upgrade covers the forks of earlier releases.

| Not built | Why |
|---|---|
| One copy for each checkpoint | When an entry is logged, it is not known where the next checkpoint will end. |
| Erasures that refuse to confirm while any stream lacks its creation | Most such streams never were forks, so no erasure would be confirmed until sound data was deleted. |

The tests are `an_erasure_deletes_a_fork_that_has_lost_its_creation_together_with_its_fork_ref`, which was expected to fail, `an_erasure_deletes_an_earlier_releases_fork_that_loses_its_creation_after_the_upgrade`
and `a_fork_that_has_lost_its_creation_inherits_what_it_did_before`.

At first the copy named only the source. A trial lost one run with two creations in it, and the erasure missed the second fork.
`an_erasure_deletes_a_fork_that_has_lost_its_creation_together_with_all_of_its_source` failed before.

**The cost.** For each batch in which a fork changes, the WAL gets its name twice, its source's name, those ancestors and about 50 bytes. Its row in each run grows likewise. A repair makes a write for each fork, so erasures wait longer for it.
Neither was measured. No format changes.

## Forks whose ancestors have no names left

One loss can take a fork's creation, every ancestor that its later rows name, and the reference to the last of those. An earlier release's fork needs only the loss of its source, and of the reference to that.
Nothing then tells whose fork it is. But its lineage still has its depth, so a repair knows that the chain is cut.

To delete such an *untraced* fork could destroy a stranger's records, and to confirm an erasure beside it could be wrong. To name it is right in both cases.
The repair gives it a reference in the stand-in of `_freshet/untraced`. Every erasure does its work, and then lists those forks in `untraced`, and `freshet erase` exits with 5. That ends when the forks are gone.

It costs each request of an erasure one more read, for which that stand-in's shard must be up. No stored format changes.

At first this also replaced two expected failures that demanded a fork's deletion. That gave up too early: in both, the stored rows could have told whose fork it was. Both tests are back, and pass.

| Test | What had been thrown away | Now |
|---|---|---|
| `an_erasure_deletes_a_fork_that_has_lost_its_creation_together_with_two_ancestors` | A fork's later rows had only 550 bytes of its lineage. | They have all of it. |
| `an_erasure_deletes_an_earlier_releases_fork_whose_source_is_lost_with_its_fork_ref` | The salvage turned the deleted source into a tombstone, and dropped its lineage. | From the cluster's version 3, the tombstone keeps the ancestors' names for a day, and the repair links it as it does [a restored copy](bug-498-loss-hides-a-restored-copy.md). |

The whole lineage puts up to 8 KiB into each batch that changes a fork, which is charged to its tenant. With names of 40 bytes, nothing changes up to a depth of seven. It was not measured.
If the repair takes more than that day, the fork is named and not deleted.

The forks that really have no trace are in `an_erasure_names_a_fork_that_has_lost_more_ancestors_than_its_head_names` and `an_erasure_names_an_earlier_releases_fork_whose_source_is_lost_with_all_of_its_rows`.

## A fork of 0.1.0 that has lost its creation

Release 0.1.0 wrote a lineage only with the creation. If a loss took that, the source's reference and any rows since the upgrade, the fork looked like any other stream.

A salvage now marks a stream that has lost its creation as untraced, if its ID is from before the [era](../../crates/values/src/numbers.rs) that the upgrade from 0.1.0 began. To mark every such stream would make
each erasure exit with 5 for thousands that are known to be no forks. The mark is an original with the unknown tag, so it needs no new format. That matters, since the damage may have to be accepted before the upgrade is finalised.
The test is `an_erasure_names_an_earlier_releases_fork_that_lost_its_creation_before_the_upgrade`.

## What is left

A cluster whose upgrade from 0.1.0 began no such era cannot tell that release's streams. But it has no life, so there a salvage marks every stream that has lost its creation.
The test is `an_erasure_names_such_a_fork_though_the_upgrade_has_begun_no_era`. What an earlier release has lost, or has restored, [cannot be told](../decisions/what-earlier-releases-did-not-store.md).

| Not kept | Why |
|---|---|
| Copies that also name the first ancestor | Not tried. A read divides its records among consecutive ancestors, so a gap needs a new format. An erasure of an ancestor in the gap would still miss the fork. |
