# Credentials, and a full disk

**Status:** in use.

## Credentials

`object_store` refreshes credentials inside the request that finds them near their expiry. That request has
a second to finish, so a provider that failed or took two seconds stopped every append, while the old
credentials were good for minutes. It also reads no profile.

Wrapping its providers in a background task would have mended the first. But they do not say when their
credentials expire, and profiles, assumed roles and SSO would have been ours to write. So `aws-config` finds
the credentials, and one task keeps the latest in a cell that requests only read. It brings 27 crates, and
is a dependency of the `freshet` command alone, so the simulation and the fuzzers do not build it.

Not covered: the five-minute sessions of S3 Express are still made inside a request.

## The directory store

`object_store` stages a file beside its destination as `name#1`, hides it from listings, and never removes it
after a crash. Nothing tells such a file from one that another process is writing, short of its age. The
directory store is now our own: uploads are staged in one folder, each under a lock that dies with its writer.

Deleting a stream takes a log object, a checkpoint and a compaction before it frees a byte, and a restart takes
a join and a recovery. On a full disk neither could begin. Refusing appends early does not help when another
program fills the disk. A ballast file alone must be as large as the largest compaction, on every laptop. So
there are both: headroom that grows with the runs, and a small ballast. Each has a test on a 192 MiB tmpfs:
`cargo test -p freshet-e2e --test serve disk::`.

The first version failed its test. All the data was in one shard, whose ordinary compaction needed more than the
headroom, ran out of room half way, and kept what it had written. A compaction now starts only if its inputs
are at most a quarter of the free space, or if it drops deleted records.

Not covered: one that drops deleted records can still run out of room, if what survives in its shard is larger
than the free space. Nor may a disk of under about 200 MiB hold both a burst's log and its checkpoint. The
operator must then free some space.
