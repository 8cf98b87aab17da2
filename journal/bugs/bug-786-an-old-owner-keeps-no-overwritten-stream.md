# Bug 786: an owner of 0.4.0 keeps no stream that a restore overwrites

**Status:** open. **Found by** a tester of the fix of [bug 624](bug-624-overwrite-could-not-be-undone.md). With nodes of both releases, `restore --overwrite` kept only about half of 30 streams, and did not say so.

**The cause.** That fix is the owner's, and the command does not check its release. No fix has been tried. Refusing to overwrite until the upgrade is finalised would take a repair away while it runs.

**The test** is `an_owner_from_the_last_release_keeps_the_stream_that_a_restore_overwrites`, which is expected to fail.
