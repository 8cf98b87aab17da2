# Bug 537: after a restore by prefix, the cookbook's outbox sent every mail again

**Found by** the review of `68a9f1c4`. Twenty orders were deleted and restored, and a running mailer sent forty mails.

**The cause.** The manual told consumers to recognise a record by its stream's ID and its number. A restored stream has a new ID.
That key also fails the other way: a whole restore keeps the ID and gives out the same numbers again, so the mailer would drop new events.

## The options

| Option | Why not |
|---|---|
| A restored stream keeps its ID | Its next records would get the keys of those from after the backup, and be dropped. Mirrors hold that ID as deleted, and would not load it again. |
| A mark on a restore's changes | A consumer that skips them misses the events that it had not reached before the deletion. |
| The restore adds a header with the old ID | It reaches every client, but changes users' records, and has no room in the largest. It does nothing for whole restores. |
| Restored records keep their timestamps, which go into the key | A feed finds records by their time, so it would miss them. Retention would remove them at once. |
| The writer puts an ID into each event | It works, but only for those who thought of it before they wrote. |
| Each change carries its stream's originals | A feed reads entries and single rows, without the head. Every write of a restored stream would have to repeat them. |
| **The feed asks each stream's owner, on request** | Chosen |

None of the others was built.

## The fix

A head already lists the streams and eras whose records it begins with, since it accepts their offsets. The farthest of those that reaches a record is where that record was first stored.
Its tag, the stream's name and the record's number are hashed to 128 bits. The name is needed because tags have 40 bits: among a million streams, two would probably share one.
The record's headers and body are hashed too, since [a snapshot](../measurements/trial-of-restores.md) gives the same tag and number to another record.

`POST /v1/feed?keys=true` gives those keys. It is a parameter of the URL, so that `FeedRequest` and Rust programs that build one are unchanged.
It is off by default, since it costs a call for each stream that the feed has not seen lately, and that call may load the stream. That cost was not measured.
The call needs the cluster's version 3.

## What is left

In each of these a record comes again under a new key, so none is missed:

- A restored stream is deleted again before the feed has asked its owner.
- A restored fork gives the records that it had inherited, which first came under its source's name.
- `--as` gives a stream another name.

The binary encoding, and so the Rust client and `freshet feed`, has no keys.

**The tests** are in `record_keys.rs`. The review's script builds its own key from `id`, so it shows the harm until it takes `record.key`.
