# Bug 609: after a failover, a key's only append was called a repeat

**Found by:** the review of `d26fb34c`.

**How it showed.** About 20 keyed appends that were in flight at a kill got 204, so no caller ever got the 200 of those keys.

**Cause.** The relay sent the append to the new owner again, who could not tell that from another client's repeat.

**Fix.** The relay looks a keyed append up in the dead owner's WAL, as it does a plain one. If the WAL cannot tell, or the owner lives, it sends the append again, and turns an answer of `duplicate` into `unknown`.

**Cost.** Keyed appends in flight at a failure wait for that read. After a broken link, some get 503 where they got 204. Storing the call's ID with the key would avoid that, for 16 bytes a key and a new format.

**Test:** `the_only_append_with_a_key_is_no_repeat_though_its_owner_dies`.
