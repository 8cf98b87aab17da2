# Bug 300: after a rollback to 0.1.0, offsets of the first upgrade skip records

**Found by** the review of `72a49042`.

**How it shows.** A cluster of 0.1.0 is upgraded, rolled back by that release's `restore`, and upgraded again. An offset from the first upgrade is then accepted, though other records have its numbers. A read skips those, and a trim destroys them.

**Cause.** The old `restore` keeps the streams' IDs and begins no era. Nor did an upgrade, so both upgrades computed the same tags.

**The fix.** The first start on a cluster of 0.1.0 begins a random era, and so does a rebuild of its bucket. That release's offsets have no tags, so no stream needs a row for the end of the old era.

Feeds, groups and subscriptions go by the life together with the era, and must go on after an upgrade. So upgrades draw from a range of eras of their own, which consumers count as none. A field in the map would have changed the formats of maps and markers.
The range lies beyond what thousands of copies in a row could reach under 0.2.0.

**The cost.** Such a cluster's epochs have 16 digits. Like a restored one, it reads each shard's rows once before it serves that shard.

**What stays.** Release 0.1.0 itself ignores tags, and cannot change. So the changelog's rollback says to discard saved offsets. Two upgrades can [draw the same era](bug-463-two-copies-draw-one-era.md).

**The test** is `a_second_upgrade_of_a_cluster_refuses_the_offsets_of_the_first`. The review's script `rollback_accepts_later_offsets.py` finds no harm.
