# Bug 756: a browser's own resend does a `configure` twice

**Open.** It is what is left of [bug 705](bug-705-a-browsers-own-resend-was-trusted.md).

**Found by** a tester of the clients.

**How it shows.** A connection breaks after a node has changed a title, and another device changes it again. Chromium sends the first change once more, which undoes the second.

**Cause.** A page can neither see nor prevent the resend, and both copies are the same bytes. A `configure` has no condition that its first copy makes false. A fix needs one at the owner, such as a key, and that is a new format.

**Test.** `a_resent_change_of_metadata_undoes_no_later_one`, which is expected to fail.
