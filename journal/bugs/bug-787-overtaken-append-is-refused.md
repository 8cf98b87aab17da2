# Bug 787: a patient append that another has overtaken is refused at once

**Status:** fixed between connections, and kept within one. **Found by** a run of CI, in which `more_uploads_than_a_small_node_has_memory_for_all_wait_their_turn` failed. One of its 400 appends to one stream got 429 for the WAL, after about a second.
With nine runs at once on four cores, that test failed in 3 of 24 runs, and in 1 of 24 with 0.4.0's server.

**The cause.** A relay kept all plain appends to one stream in order, whoever had sent them. If the WAL refused one and then took a later one that was already on its way, the relay could not send the first again, and passed the refusal on.

**The fix.** A stream's queue notes the applied changes by their connections. Only a later change of its own connection keeps an append from being sent again.

**What is left.** The appends of one HTTP/2 connection keep their order, so one of them can still get that 429. Storing it behind its successor would be worse for a client that pipelines them.
The owner could instead go on refusing that connection's appends until the first is back. It cannot know that the first will ever come back, so each refusal of an impatient client would stop a gateway's appends to that stream for a timeout. That was not built.

**The cost.** A queue holds 12 bytes for each connection with an applied change behind a waiting one.

**The tests** are `a_patient_append_waits_for_the_log_though_another_connections_has_overtaken_it` and `an_append_is_not_stored_behind_a_later_one_of_its_own_connection`.
