# Bug 762: an export was late to report an expired stream

**Found by** a tester of the tools. 55 s after 20 streams had expired, an export wrote no deletion.

**The cause.** An expiry is logged only when a call or a compaction meets the stream, and the export only followed the feed.

**The fix.** An export first lists its prefix, which logs every expiry that is due. To look only at the exported streams that have an expiry would be cheaper, but a feed does not tell of a change of settings.

At first the listing's failure ended the export. A tester showed that a damaged old run then stopped every export, though the feed needs no such run. The export now goes on after 15 s, and says that expiries may be missing.

**The cost.** A call for each 1,000 streams under the prefix, in every export. So a later export's time now grows with the streams, and not only with their changes.

**The test** is `an_export_has_the_deletion_of_a_stream_that_has_expired_unseen`, which failed without the fix.
