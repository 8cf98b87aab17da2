# Bug 116: the first node of a restart took most of the shards

**How it showed.** Found by a trial, in the promise check. After a restart of all three nodes at 75% of their CPU, one took 27 of 32 shards, and streams were away
for 20 s. Nothing was lost. Without load it took 22 in six of nine restarts, against none of six at `070fa5e`.

**Cause.** A recovery announces its shards' new owners as it begins, and that choice is kept. The first node to join began its recoveries just before the others had
joined. Joins have gained requests to the store, which probably spread them further apart; that was not traced.

**Fix.** Nothing is announced while more nodes await recovery than are fit. The owners are then chosen as the recovery ends.

**Test.** `nodes_that_join_during_the_recoveries_of_a_restart_get_their_share`. In twelve restarts of real nodes without load, none had over 12 shards of 32.
The case under load has not been run again, and nobody else has tried to break the fix.

**Cost.** In such a recovery the new owners do not warm their caches beforehand. A node that joins after the recoveries have ended still waits for the balancer.
