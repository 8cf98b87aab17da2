# Bug 359: a listing of short pages proved a stray checkpoint

**Found by** the review of `72a49042`, with its script `stray_checkpoint_passes_in_a_listing_of_short_pages.py`.

**How it showed.** The store's address led to two buckets at once, and the store cut its pages short. A checkpoint that went to the wrong bucket was committed, and its records could not be read.

**The cause.** [The proof of an upload](../decisions/proving-uploads.md) took what `Store::list_first` returns for one answer, but that joins several.

**The fix.** `Store::list_one_page` returns a single answer, and a proof judges each by itself. Pages of 64 keys or more overlap, as full ones did.

**Where pages cannot overlap, nothing can be certain.** A store may end every answer at one key. An address that sent all requests beyond that key to the other bucket would then answer exactly as one sound bucket does.
To refuse such pages would stop a sound cluster's checkpoints for good. So the listing is repeated 16 times, four at once, and each must show both a known object and the upload.
None follows a continuation token from a page with keys. A stray passes only if all 17 listings change buckets between those two.

**The cost** is nothing while pages are full. An upload with no known object on its side of such a boundary takes 16 more listings, in four rounds. A handoff whose proof thereby takes over 5 s becomes a failover.

**The tests** are in `crates/node/tests/cluster/short_pages.rs`, and `a_page_is_the_first_answer_with_a_later_key_and_is_joined_to_no_other`.
The expected failure was replaced: its store joined the two buckets' pages inside one call, so that no caller could have told them apart.
The new test was not run without the fix. The script gave `harm: 0` in three runs, in each of which runs went astray and were refused.
