# Conditional replacement

**Status:** in use.

**The problem.** A PUT of a new key succeeds in any bucket, so it cannot show that it has reached the right one ([bug 26](../bugs/bug-26-appends-to-a-swapped-bucket.md)).
A PUT that replaces a known object can. That needs `If-Match` on every kind of store.

**The interface.** Every PUT and GET returns an opaque tag, and `Put::IfMatch` is a third mode. A separate pair of methods would have changed less code,
but each wrapper that injects faults or counts requests would then have had two paths, of which it could miss one. A refusal is one error, whether it was 404, 409 or 412:
providers differ in which they give, and the caller must read the key in any case.

| Store | Tag |
|---|---|
| S3 and its kin | The ETag without quotes. Some releases of Ceph are reported to refuse the quoted form. SeaweedFS takes the bare one. Neither S3 nor Ceph was tried. |
| Google | The generation |
| Azure | The ETag |
| A directory | Inode, size and time of modification |
| The simulation | A hash of the object, so that equal bytes have equal tags, as on S3. The stand-in server counts writes, as Google does. |

**A directory** has no system call for this.

| Option | Verdict |
|---|---|
| A lock around the comparison and the rename | A paused node would keep it, and so block its own failover. |
| Exchange the two files, and undo that if the old one was the wrong one | Readers would see a write that is then refused, over a fence too. |
| Create a successor under a name made from the old tag, which anybody may rename into place | The name is free again afterwards. A writer that was paused before its rename could then install a later writer's stale file. |
| **Delete the rivals' staged files, compare, and rename** | Chosen. A paused writer loses its file, and so its rename. Two rivals can both fail, which S3 allows too. |

Each write and deletion now reads the staging folder, which holds only the uploads in progress. A hash of the file would be the surest tag, but a ranged read would have to read all of it.
Inodes are reused at once, and the kernel's times move in steps of milliseconds, so each file gets a random fraction of a second in its time.
On a file system that keeps only whole seconds, [the tag covers the file's first bytes too](../bugs/bug-488-tags-on-coarse-file-systems.md).

**Nodes test it** with two more PUTs beside the one for `If-None-Match`, in the same round trip: a wrong tag, and a missing key. The missing key is new each time.
With a fixed one, an unsound store would create it, and pass from then on. The tests cost a busy node $3.90 a month, up from $1.30.
Only `check-store` tests that the right tag passes, since a store that fails there loses nothing, and one refusal may be a mere conflict.

**The tests** are `crates/storage/tests/replacement.rs`, four new defects in `each_defect_breaks_its_own_rules_and_no_others`, and `a_node_refuses_a_store_whose_if_match_is_unsound`.
