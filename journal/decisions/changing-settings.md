# Settings that change

**Status:** in use.

## The problem

A temporary chat could not be kept, a retention emptied a quiet device's stream, and a batch trimmed although the snapshot before it had failed its condition.

## Changing an expiry or a retention

An entry must be applied without its stream's earlier state ([why](heads-are-sums.md)). A retention lives in the head as cohorts with absolute deadlines, which a change must move.

| Option | Why not, or why |
|---|---|
| Log the shift, and compose shifts when deltas are added | A delta would hold a function, with a cap, besides its own cohorts. |
| Store each cohort's time, not its deadline | A run without the settings could not tell when it is due, and released heads have deadlines. |
| **The owner works out the new cohorts, and the entry replaces all earlier ones** | One new kind of origin. Heads that never change keep their bytes. |

Only the last was built. Three things followed from it:

- A replay renews the retention of each write, and a later change in the same WAL would undo that. So a replayed change renews the cohorts of the 10 s before it.
- A stream without a TTL ignores its readers, so its head may say "tailed" from long ago. The owner would then never track them, and the new TTL could end early.
  A change that brings a TTL resets that. It also makes the tails read again, which logs their presence and tells them of a fixed expiry.
- Records have no ages in a stream without a retention. Finding them would take a read of the runs inside a decision, so they count as stored at the change.

A change that shortens is refused unless it names its stream. Taking a missing condition for `0.0` would have worked on a young cluster, and failed on an old one.
The right to trim would at first have let an admin give the log of erasures a TTL, since only that right is open on it. A change of its settings is now refused.
A relay never repeats a change that may be in a WAL, since that could undo another client's.

## Keeping the last records

`keep_last` is part of the retention, and is refused without one. As a setting of its own it could have meant "only the last N". Then removing a retention, to keep everything,
would have trimmed at once. It also travels wherever a retention does: through forks, restores and appends that create.

Spared records keep their cohorts, so a slow stream could have had one for each of N records. Beyond 32, those that are overdue are merged.

## An append that trims

It logs the write and an ordinary trim in one WAL batch, as a replacement does. A field in the write would have needed its own case in checkpoints, feeds and compaction.
