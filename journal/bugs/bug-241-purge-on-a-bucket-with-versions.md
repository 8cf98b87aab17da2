# Bug 241: a purge was confirmed on a bucket with versions

**How it showed.** By reading. A purge said that records had left the bucket once no ordinary listing showed them. With versioning, or with soft deletion, which is Google's default, anybody with the right could still restore them.

| Option | Verdict |
|---|---|
| Read the bucket's settings | Needs rights beyond the documented roles, and misses the versions from before a setting was turned off. |
| Delete the old versions | Soft-deleted objects cannot be, and an operator has turned versioning on so that Freshet cannot do this. |
| Wait only for the versions that were old when the purge ended | It would complete with versioning on. But that means remembering millions of keys, since Azure does not say when a version became old. |
| **List the old versions, and confirm once there is none** | Chosen. It is late, or never comes, but it is not early. |

The purge gains a fourth stage, so that every node can say what it waits for, and the command ends rather than wait for days. Otherwise a purge lists its three folders once more, and twice on Google's store.
If S3 denies the listing, as the policy documented until now does, the answer to a PUT tells whether versioning is on.

**What is left** is in [the manual](../../docs/erasure.md#confirming-that-the-bytes-have-left): what a bucket keeps and will not list. The formats follow the providers' documents. SeaweedFS and Azurite answered the listing, but only the stand-in and scripted answers had old versions.

**The tests** are `a_purge_is_confirmed_only_once_the_bucket_keeps_no_old_versions`, `a_purge_is_confirmed_on_seaweedfs_and_azurite`,
`an_old_version_is_found_on_a_later_page_and_a_current_one_is_passed_over` and `without_the_right_to_list_versions_only_a_bucket_without_versioning_passes`.
