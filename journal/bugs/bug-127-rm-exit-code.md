# Bug 127: `freshet rm` exited with 6 after it had deleted streams

**How it showed.** Found by a trial, which attacked the fix of [bug 109](bug-109-rm-hid-a-doubt.md). With one owner dead, `rm` said "3 of 6 streams are gone" and exited with 6.
Only 7 may mean that something has changed, so a script would try again, and could delete later streams of those names.

**Cause.** The exit code was that of the worst failure, whatever had succeeded.

**Fix.** `rm` exits with 7 if it fails after any of its deletions.

**Test.** `a_removal_that_has_deleted_some_streams_does_not_exit_as_if_nothing_had_changed`.

**Cost.** None.

**Attempts to break it.** With an owner dead, a trial's `rm -f` exited with 7 after partial deletions of 20 and of 6,000 streams. `erase --prefix` still exited with 6 when its node stopped between two pages.
It now exits with 7 if it has deleted any stream, and still says to run it again. `an_erasure_that_has_deleted_some_streams_does_not_exit_as_if_nothing_had_changed` fails without that.
