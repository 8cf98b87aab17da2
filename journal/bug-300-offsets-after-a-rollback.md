# Bug 300: after a rollback to 0.1.0, offsets of the first upgrade skip records

**Found by** the review of `72a49042`. It is open.

**How it shows.** A cluster of 0.1.0 is upgraded, rolled back by that release's `restore`, and upgraded again. An offset from the first upgrade is then accepted, though other records have its numbers. A read skips those, and a trim destroys them.

**Cause.** The old `restore` keeps the streams' IDs and begins no era. Nor does an upgrade, so both upgrades compute the same tags.

**What a fix needs,** by reading. The first start could begin an era, as that of a copy does. But feeds, groups and subscriptions go by the life together with the era, so every upgrade from 0.1.0 would then refuse their saved positions.
`its_postgres_and_log_buckets_open_whole` demands that they go on. The life cannot make up for the era, since it also names the folders in the log buckets.
So the map must record the era that the upgrade began, for consumers to count as none. That is a new format, which has not been built.

Release 0.1.0 itself ignores tags, and cannot change. So the changelog's rollback now says to discard saved offsets.

**Test.** `a_second_upgrade_of_a_cluster_refuses_the_offsets_of_the_first` is expected to fail.
