# Bug 365: a purge of a large bucket is never confirmed

**Found by** the review of `72a49042`. With a million objects and 1% of listings failing, a purge never ended.

**The cause.** One attempt walked all pages of versions, so any failure began the walk again.

**The fix.** `Store::find_old_version` searches one page and returns a cursor, so each page has its own retries and timeout. It costs no request.

**The test** is `an_old_version_is_found_on_a_later_page_and_a_current_one_is_passed_over`, whose second page now fails once.
The review's script `purge_of_a_large_bucket_is_never_confirmed.py` gives 0.

**An independent trial** of the first fix. Read only.

**A later independent check.** The review's script: with 1% of listings failing, one walk read all 1,000 pages, and the purge was confirmed after 64 s.
