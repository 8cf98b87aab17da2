# Bug 631: an overtaken export put a withdrawn deletion back

**Found by** the review of `d26fb34c`.

**How it showed.** A slow export's write to `_deletions/` arrived after the next export's. The documented query then left a live stream out for good.

**Cause.** A withdrawal read the file, and wrote it again without a condition.

**Fix.** The write names the tag that was read. If that fails, the export reads the file again.

**Cost.** None.

**Test.** `an_overtaken_export_puts_back_no_row_that_a_later_one_has_withdrawn`.
