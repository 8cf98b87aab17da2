# Bug 606: a fork of a busy stream had older metadata and an older snapshot

**Found by** the review of `d26fb34c`.

**How it showed.** A fork had its source's newest records, but an earlier record's metadata, and `offset=snapshot` got 410.

**Cause.** The annotations came from an inspection. The fork point came later, from the head.

**Fix.** The reply to `AddRef` has the head's annotations. They travel beside the answer's bytes, as an inspection's do, so no format changes and a relay of 0.4.0 ignores them.
A resent `AddRef` is answered only if its reference would get the same records now, or the source has no annotations. Otherwise the client gets 503, and tries again.

Two other ways were not built. With the inspection's end as the fork point, a source that trims with each append could never be forked. If a resent step widened its reference, a late copy would keep records that no fork needs.

**Cost.** Up to 1 KiB in that reply, and the rare 503. The bug remains while the relay or the source's owner runs 0.4.0.

**Test.** `a_fork_of_a_busy_stream_has_the_metadata_and_snapshot_of_its_last_record` and `a_resent_step_gets_no_annotations_that_are_newer_than_its_fork_refs_records`.
