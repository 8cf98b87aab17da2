# Bug 786: an owner of 0.4.0 kept no stream that a restore overwrote

**Found by** a tester of the fix of [bug 624](bug-624-overwrite-could-not-be-undone.md). With nodes of both releases, `restore --overwrite` kept only about half of 30 streams, and did not say so.

**The cause.** That fix is the owner's, and the command did not check its release.

| Option | Verdict |
|---|---|
| Send a deletion and an import, which 0.4.0 keeps | Not built. A source with forks would be deleted and not restored, and so would a stream whose first append is too large. |
| Ask each owner for its release | Not built. A failover can come between. |
| Refuse the whole command until the upgrade is finalised | An overwrite that is half done could not be finished. |
| **Replace no live stream until then** | Chosen. Free names and unfinished copies are still restored. |

**The cost.** Until the upgrade is finalised, an operator deletes those streams with `freshet rm`, which keeps them, and runs the restore again. The error says so.

**The test** is `a_restore_has_no_owner_from_the_last_release_replace_a_stream_for_good`, with a real node of 0.4.0. It replaces the test that was expected to fail, which demanded that the old owner keep the stream.
