# Bug 608: a live view kept erased names in the bucket

**Found by** the review of `d26fb34c`.

**How it showed.** After any live view, a confirmed purge left the erased names in the runs for seven days.

**Cause.** The feed of hints claimed tombstones as any feed does, also while it found its start. Nobody resumes it.

**Fix.** Only a feed whose reader may keep a position claims them.

**Cost.** None.

**Test.** `a_live_view_makes_the_cluster_remember_no_deleted_name`.
