# Bug 323: the cookbook's loader lost rows after a pause

**Found by** the review of `72a49042`.

**How it showed.** A worker woke after its lease, and loaded the batch that it had in hand. That deleted the rows of a later stream of a name, and brought a deleted stream back.

**Cause.** The loader took each change's ID for the newest of its name, and forgot deletions.

**Fix.** It keeps a row for every stream, with a mark of deletion. IDs have no order, and a feed may join a deletion with the next creation, so it asks the cluster which ID has a name whenever it meets a new one.

The other recipes were read for the same mistake. The mailer's key drops a late repeat, a late snapshot is only older, and a claim refuses a late agent.

**Cost.** One request and one row for each stream.

**Test.** The recipe ends by loading its first batches again, and `cookbook.test.js` runs it. The review's script shows no harm, in a copy whose one change is `load(client, changes)` for `load(changes)`.

**An independent trial** of the first fix. The script needs the loader's new argument. A copy with that shows no harm.
