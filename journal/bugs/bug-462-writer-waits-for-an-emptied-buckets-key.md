# Bug 462: a writer waited for ever for a key of an emptied log bucket

**Found by** the review of `72a49042`, with `freshet-sim --log-stores 3 --seed 920001852`.

**How it showed.** A node served nothing for ten minutes after all had healed. It logged nothing, and nobody sealed it.

**The cause,** from the seed's log and the code. The window was 2, and keys 116 and 117 were damaged in a second bucket. So both slots needed the first bucket, which was down and had not got those keys.
It came back empty, and its keys were never made. The two writes went on waiting for them, and a writer gives up on a full window only once all of its PUTs have ended.

A second mistake can hide such a stall from the failure detector. A WAL's lag counted only batches that somebody waits for, and appends that wait for keys. An append behind a window of empty batches was neither.

**The fix.** A write that waits for a key ends when its bucket is found lost, so the writer ends its epoch. An append behind a full window of empty batches counts as lag. Neither costs a request.

**The tests** are `a_writer_waits_for_no_key_of_a_log_bucket_that_has_been_emptied` and `an_append_that_waits_behind_a_window_of_empty_batches_counts_as_lag`. Each fails without its fix.
The seed takes another course on any later build, so it cannot confirm the fix.
