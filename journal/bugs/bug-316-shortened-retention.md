# Bug 316: a shortened retention keeps far older records

**Found by** the review of `72a49042`. A retention of an hour was shortened to 10 s, and a record of 30 s was served for another 10.

**The cause.** A cohort spans a sixteenth of the old retention, and knows no ages within that.

**The fix.** Before the owner decides such a change, it [looks up](../../crates/owner/src/serve/record_ages.rs) where 33 times fall among the records, and divides the cohorts there.
The change's entry has always carried all cohorts, so no format changes. To cap the cohorts by the last write would have needed no reads, but helps only streams that have gone quiet.

**The cost.** The stream's calls wait for up to 33 parallel reads of the runs, once for each such change. An append has one more test of its kind.

**What stays late.** A retention counts from the acknowledgement, which can follow the timestamp by 10 s, so earlier records get that much more.
If the runs are damaged, the change goes ahead without ages.

**The test** is `records_keep_their_ages_under_a_far_shorter_retention`.
The review's script `shortened_retention_keeps_old_records.py` gives 0.

**An independent trial** of the first fix. The script gives 0. A retention was shortened over records in several runs and in forks, before a kill or a return to 0.2.0. None left early, and streams' own records left about 10 s late.
