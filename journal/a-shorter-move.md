# A shorter move

**Status:** kept. A shard is closed for 0.64 s, where the target is 0.4. [Bug 339](bug-339-move-during-a-database-outage.md) is still open.

## The problem

A moving shard was closed for 0.9 s, and [relief](late-machines.md) pays that for each writer that it replaces. Its last checkpoint took four round trips to the store: a blank, the body, a look for the claim, and [the proof](proving-uploads.md#handoffs).

## The change

Since [bug 314](bug-314-late-upload-outlives-a-purge.md) each run replaces a blank. The handoff now writes that blank and proves it by a listing while the shards are open, in place of its trial listing.
Only one bucket has the blank, so a PUT with `If-Match` that succeeds has reached the cluster's, as in the WAL. [A model](../testing/model/tests/last_upload.rs) fails without any one of its four safeguards.
A last checkpoint of several parts, or one whose PUT fails, is proved as before.

Two waits have left the closed time as well. While uploads hang or go astray the shards now stay open. And the owner asks the database once more just before it closes them.
