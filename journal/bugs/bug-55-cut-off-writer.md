# Bug 55: a writer that reached only the store never heard of its seal

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** A writer was cut from the database and its peers, and went on taking large records. Its recovery chased it for 10 to 50 s.
An idle one stayed ready, and its tails stayed open and silent.

**The cause.** Only a fence told such a node of its seal, and fences come last. Even then it trusted a map that still gave it shards.

**The fix.** A recovery first writes `seals/{node epoch}`. A node whose database has been silent for a second looks for that once a second,
and ends its epoch. A node whose epoch has ended no longer counts as serving its own shards, so it finds itself isolated.

**The tests** are `a_writer_that_cannot_hear_the_database_stops_although_its_recovery_is_far_behind` and
`a_writer_that_reaches_only_the_store_learns_of_its_seal_and_ends_its_tails`. `an_owner_that_has_been_replaced_unawares_answers_nothing` now
withholds the notice, so that its owner is still unaware.

**The cost.** One PUT and one empty object for each failover, and one GET a second for each node during an outage of the database.

**Attempts to break it.** The code was only read. A notice is written only after a snapshot has shown the seal, and nothing but the end of an epoch rests on it.

**The changed tests** were checked in a review. Two tests in `answers.rs` withhold the notice. Without that their owners would stop early, and the tests would pass without
reaching the read barrier. They assert the same, and are as strict.
