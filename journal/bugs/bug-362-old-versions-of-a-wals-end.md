# Bug 362: a purge overlooks old versions of a WAL's end

**Found by** the review of `72a49042`. With versioning on, a purge was confirmed while an old version under `progress/` held erased records.

**The cause.** The search had a list of folders of its own, from before recoveries copied a WAL's last batches there.

**The fix.** The list is `keys::FOLDERS_WITH_RECORDS`, beside the folders' names, and has `progress/`. It costs a purge one more listing for each bucket.

**The test** is `old_versions_are_sought_in_every_folder_that_holds_records`.
The review's script `purge_overlooks_old_versions_of_a_wals_end.py` gives 0.

**An independent trial** of the first fix. Read only. The script needs SeaweedFS, which was not in the checkout.

**A later independent check.** The review's script on SeaweedFS: the purge stayed unconfirmed while only an old version of a WAL's end held the erased record.
