# Bug 816: `verify` reported damage after an undo during the upgrade

**Found by** a tester of the tools, before the release of [bug 635's fix](bug-635-undo-scrambled-the-latest-streams.md). Before the upgrade was finalised, a stream was brought back and then configured. `verify` said that its whole head was not the sum of its rows.

**The cause.** In version 3 a row gets the undeletion's time as that of its last change, for the feeds of 0.4.0. The owner's head, which becomes the whole head, keeps the earlier time.

**The fix.** `verify` takes the two for the same. To raise the whole head's time too would not do, since a whole head of version 4 can follow rows of version 3.

**What is left.** After a rollback, the `verify` of 0.4.0 reports such a stream until it is written to. Its records are right.

**The test** is `an_undo_before_the_upgrade_is_finalised_leaves_nothing_for_verify_to_report`, which failed without the fix.
