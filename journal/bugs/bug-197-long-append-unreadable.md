# Bug 197: one append of a million values could not be read with its numbers

**How it showed.** Found by a trial, without a fault. After one append of 1,048,576 JSON numbers, every read with `format=records` was cut in mid-body on nodes of up to 512 MiB, and server-sent events on those of 1 GiB too.
So the reader never got past it. And 16 compressed reads of it took a node with `--memory 256MiB` to 600 MiB.

**The cause.** A response that gives each record its number has at most 65,536 of them, but it was cut only between appends. The fix of [bug 48](bug-48-burst-of-small-values.md) had made an append ten times longer.
The response then had 57 MB, and was evicted as the heaviest holder of memory.

**The fix.** The response is cut inside an append too, and at 8 MiB of records, since a fork that begins inside a record can have 16 MiB in one span. All its readers already went on after a shortened one.

**The test** is `no_append_is_too_long_to_be_shortened`, which fails without the fix. `a_span_of_two_of_the_largest_records_is_shortened` is for the bytes. The trial's scripts now read all records, and the node peaks at 80 MiB.

**The cost.** An append of over 65,536 records comes in several responses, and a shorter one can come in two.

**What failed.** A response of server-sent events ended at each cut. So a trial's `EventSource` got a long append 3 s later for each 65,536 records. The response now goes on:
`events_go_on_after_a_long_append_has_been_cut` failed before. Two tests that expected cuts only between appends now expect them at 65,536 records.
A trial found that one of those had lost its check of the cut in events, which the new test now makes.
