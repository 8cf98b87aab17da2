# Bug 756: a browser's own resend does a `configure` twice

**Open.** It is what is left of [bug 705](bug-705-a-browsers-own-resend-was-trusted.md).

**Found by** a tester of the clients.

**How it shows.** A connection breaks after a node has changed a title, and another device changes it again. Chromium sends the first change once more, which undoes the second.

**Cause.** A page can neither see nor prevent the resend, and both copies are the same bytes. A `configure` has no condition that its first copy makes false.

| What was tried | Result |
|---|---|
| `keepalive`, `cache: "no-store"` or `XMLHttpRequest` | Chromium sent two copies with each. |
| A body that is a stream | Chromium sends none over HTTP/1.1. |
| Metadata on an append with a key and no records | 400. A closed stream would refuse it anyway, and it has no settings. |
| A conditional claim before the `configure`, in one batch | The second claim is refused, but items fail alone, so the title went back. A claim also fences the stream's holder. |

A condition on the old values would let the resend through once another device has put them back, as with a flag. One on the time of the last change would fail every page that changes a busy stream.
So the owner must remember which changes it has made. That takes a producer's stamp on `configure`, and an entry that stores it without a write. Neither has been built.

**Test.** `a_resent_change_of_metadata_undoes_no_later_one`, which is expected to fail.
