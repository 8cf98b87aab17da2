# Bug 500: standbys that reached no owner and no database stayed ready

**How it showed.** Found by CI: `a_majority_that_learns_of_its_seals_from_the_store_sends_its_clients_elsewhere` failed with `FRESHET_TEST_SEED=1799503538087908359` at `d0cd6e6d`, and in 4 of 1,400 other seeds.
Two standbys stayed ready, with open and silent tails, although they could serve nothing.

**The cause.** Two writers and two standbys had lost the database and the third writer. In those seeds the standbys got one more map from a writer, with the writers' seals but not their own.
That left them two peers, of which one answered. So they had not lost half of the nodes, and did not know that they were sealed: a node without shards gets no notice in the store.
No rule covered the plain fact that they reached no owner. A majority of standbys that is cut from the writers and the database got there every time.

**The fix.** A node is isolated if the database is silent and every live owner is unreachable.

**The test** is `a_majority_of_standbys_that_loses_the_writers_and_the_database_sends_its_clients_elsewhere`. It failed in 10 seeds of 10 without the fix.

**The cost.** If all writers die during an outage of the database, the standbys fail `/ready` and refuse calls at once, where they held them for 10 s.
