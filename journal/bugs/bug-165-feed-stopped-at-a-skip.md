# Bug 165: feeds reported damage at skipped numbers

**How it showed.** Found by a trial. After `freshet cluster resume`, every feed and export with earlier records ended with `damaged`, for streams that had lost nothing.
One client's `Skip` could do the same to the feeds of all tenants. The fixes of bugs 8 and 19 brought it in.

**The cause.** A feed reads only the runs that have a change since its position. A skip is no change, so a run with nothing else was left out, and the records on its two sides had a hole between them.

**The fix.** Only the runs before the first one with a change are left out.

**The test** is `a_feed_passes_skipped_numbers_that_have_a_run_to_themselves`, which fails without the fix. Both of the trial's cases now pass.

**The cost.** A feed may look into a few more runs. Nearly all runs have a change, so it was not measured.
