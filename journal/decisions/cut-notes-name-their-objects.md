# A cut note names what its backup copies

**Status:** in use.

**The problem.** [A trial](../measurements/trial-of-restores.md#what-is-left) killed a prune and ran it again. It exited with 0, and left about 25 objects with erased records.

**The cause** has two parts. A prune's DELETEs can land late, so it [deletes only what the cluster has dropped](../bugs/bug-16-slow-prune.md). An empty note said that *some* backup had copied from later roots, and the prune then spared every object
except those of the entries that it had itself removed. The killed prune had taken those entries with it. And by reading, a complete backup leaves a note whenever it discards its last round, or makes one more to check restored copies.
No interrupted prune is needed: the objects of a backup that was killed before an erasure stayed too, for as long as any note did.

| Option | Verdict |
|---|---|
| Keep a removed entry under another key until its objects are gone | It mends the trial's case, and not the killed backup's. |
| Have a complete backup delete all of its notes | Its discarded rounds have copied later objects, which the next backup trusts. |
| Compare the times of the objects and the notes | A clock would decide a deletion. |
| Fail whenever a note makes the prune spare something | Honest, but a busy cluster's backups leave notes routinely. |
| **The note has the roots' manifests** | Chosen. The prune spares just what those refer to, as it does for a kept backup. |

The runs that a backup makes from WALs are in no root. So it takes their serials from one range, which its notes name.

A note that cannot be read, such as 0.3.0's empty one, may stand for anything. So may a backup that is listed during the prune, since it has deleted the notes of others that may still be running.
The prune then does as before, and the command fails with the size of what it has left.

**The cost,** not timed: a note is as large as a backup's entry, and a prune scans its shards' directories if it has found objects that no backup has.

**The tests** are `a_killed_backup_keeps_only_its_own_objects_from_a_prune_that_is_run_again` and `a_prune_reports_what_the_empty_note_of_an_earlier_release_makes_it_leave`.
