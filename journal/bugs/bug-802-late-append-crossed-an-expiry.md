# Bug 802: a late append crossed an expiry into the name's next stream

**Found by** a tester of the core, before its release. A slow append arrived after its stream's TTL, while the stream still answered. The stream expired and was created again, and the append landed in the new one.

**The cause.** An expiry was dated by the stream's deadline, since the owner may find it much later. But other nodes' clients, outages and readers all put the real end off.

**The fix.** The deadline is only the earliest end. The owner asks the rule of expiry whether the stream had ended by the usual time after that. If not, the expiry counts like a deletion by the call that has found it.
A first fix did that only for changes that had waited 250 ms, and a tester got through with 150.

**The cost.** A change is refused in doubt if it arrived up to 3 s after a cluster's stream had expired unseen, and is late or is overtaken by another call.

**The tests** are the two that begin with `an_append_that_arrives_in_a_streams_last`.
