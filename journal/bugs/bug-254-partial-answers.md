# Bug 254: one failed key repeated a whole bulk delete

**How it showed.** S3 can answer a bulk delete with 200, and an error for some keys. The node then sent all keys again. If 1% of keys fail, a call of 1,000 succeeds
once in 23,000 attempts, so garbage piled up.

**Fix.** The store's error names the keys that are left, and only those are sent again. An attempt that has deleted some counts as a success for congestion control, unless the others were throttled.

The same search turned up these:

| Answer | Before | Now |
|---|---|---|
| `SlowDown`, 429 or 503 for one key of a bulk delete | A plain failure | Throttling |
| 400 `ThrottlingException`, from S3's key service | A denial, which slowed nothing, and could make an object count as unreadable | Throttling |
| 400 `RequestTimeout` or `IncompleteBody` | A denial | A plain failure |
| No answer to a request for a token or for a session of S3 Express | Every request waited behind it for up to 600 s | It is given up after 10 s |

S3 counts each deleted key as a write. Deletions are not weighted by their keys here: they have the lowest priority, and now slow down when any key is throttled.

The stand-in store can give these answers: see `delete_failure_rate`, `key_service_throttle_rate` and `--deletes-are-writes`. None was compared with a real provider's.

**The tests** are `only_the_keys_that_failed_in_a_bulk_delete_are_sent_again`, `the_code_of_a_400_tells_throttling_and_a_broken_upload_from_a_denial`,
`a_request_for_credentials_that_hangs_is_soon_given_up` and `a_store_that_fails_some_keys_of_each_bulk_delete_passes`.
