# Bug 275: the loss of every key just after a first adoption was silent

**How it showed.** By reading. A node [makes its first keys](../decisions/wal-rings.md#choices-within-it) beside its first adoption, and told the database afterwards. If that commit was slow, the node acknowledged appends meanwhile.
A recovery that then found no key at all took the WAL for one that was never begun.

| Option | Cost |
|---|---|
| The adoption waits for the keys, and names them | Three round trips in a row for each standby's failover, and an adoption that hangs if keys cannot be made |
| **The first slot waits until the database, or else a progress report, has been told** | One commit before an epoch's first append, if the keys were not ready at the adoption |

The commit also counted as made once *any* key was ready. It now needs the first window.

**The test** is `the_loss_of_every_key_is_noticed_however_soon_after_a_first_adoption_it_comes`.

**What is left.** A rebuild or a backup has no database, and learns of the keys from the marker that follows the commit. The loss of all of a WAL before that is [bug 5](bug-05-stale-roots.md).
