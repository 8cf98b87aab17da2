# Bug 314: a late upload brings erased records back after a purge

**Found by** the review of `72a49042`. A node froze with a checkpoint's upload on its way. A stream was erased, a purge was confirmed, and the upload then landed. No reader is served from it, and the next sweep deletes it.

**The cause.** Uploads of runs, packs and stream objects have no condition, and a purge does not wait for a sealed node's requests.

**It is open,** and nothing has been tried. These were considered:

| Option | What it needs |
|---|---|
| Fence the keys | Conditional uploads, and keys that a sweeper can predict. A stream object's key has its stream in it. |
| Confirm nothing for 15 minutes after a seal, since S3 and Azure refuse older signatures | A node must sign no upload once it may have been sealed, though it goes on without the database. Google's bearer tokens last an hour, and a directory has no limit. |
| A node that finds itself sealed deletes its uncommitted uploads | It shortens the time, unless the node dies first. |

**The test,** which is expected to fail, is `no_upload_lands_after_a_confirmed_purge`. The review's script `late_upload_outlives_a_confirmed_purge.py` shows it on real nodes.
