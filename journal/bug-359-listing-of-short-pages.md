# Bug 359: a listing of short pages proves a stray checkpoint

**Open.** **Found by** the review of `72a49042`, with its script `stray_checkpoint_passes_in_a_listing_of_short_pages.py`.

**How it shows.** The store's address leads to two buckets at once, and the store cuts its pages short. A checkpoint that went to the wrong bucket is committed, and its records cannot be read.

**The cause.** [The proof of an upload](proving-uploads.md) takes what `Store::list_first` returns for one answer, but that joins several.

**A way to fix it** is a call of `Store` that returns one page, with overlaps that fit any page's length. No fix has been tried.

**The test** is expected to fail: `no_stray_checkpoint_is_committed_though_a_later_page_of_a_listing_shows_it`.
