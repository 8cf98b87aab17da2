# Bug 346: an accepted loss destroyed the records that `keep_last` spares

**How it showed.** The review of `72a49042` found it. After a `cluster resume`, every quiet stream with `keep_last` in those shards had lost its last records, and `last=N` got 410.

**The cause.** A stream skips 2^40 numbers after a loss, and `first_spared` subtracted N from its end. So did `last=N`, and `freshet trim --keep`, which destroyed records too.

**The fix.** A field for the skips would be a new format, and would not help the streams that 0.2.0 has made skip. But every skip has the same length, so a number's low 40 bits count the records before it.
That leaves the question of which skips precede the Nth last record:

| Who asks | Learns it from |
|---|---|
| A retention | The starts of its cohorts. The first append after a skip now begins one. In doubt it spares more. |
| `last=N` | The runs. If the start turns out to be lost, the owner tries one skip earlier. |
| `trim --keep` | Such a read. In doubt it keeps more. |

**The cost** is one comparison in an append to a stream with a retention, and a look at its cohorts if it has `keep_last`.

**What is left.** A fork, a stream that gets its retention after a skip, or one whose first append after it was made by 0.2.0, may spare the records since the skip until it has had N more appends.
A live read from `last=N`, and one that begins among a fork's inherited records, still get the 410 for the skipped numbers. The counts that the command line prints include them.

**The tests** are `a_retention_spares_just_the_last_records_on_both_sides_of_skips`, `a_read_of_the_last_records_counts_no_skipped_numbers` and `a_trim_keeps_as_many_records_as_it_is_told_to`. The review's script finds no harm.

**An independent trial** of the first fix. The script passes. A model of 115 streams through three losses and a restore found no record destroyed by a retention or a trim. Some reads of the last records still get a 410 that points past them (429).
