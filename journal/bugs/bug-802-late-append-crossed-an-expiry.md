# Bug 802: a late append crossed an expiry into the name's next stream

**Found by** a tester of the core, before its release. A slow append arrived after its stream's TTL, while the stream still answered. The stream expired and was created again, and the append landed in the new one.

**The cause.** An expiry was dated by the stream's deadline, since the owner may find it much later. But other nodes' clients, outages and readers all put the real end off.

**The fix.** The deadline is only the earliest end. The owner asks the rule of expiry whether the stream had ended by the usual time after that. If not, it has ended only now.

**The cost.** A late change is refused in doubt if it arrived up to 3 s after a cluster's stream had expired unseen.

**The test** is `an_append_that_arrives_in_a_streams_last_seconds_stays_out_of_the_next`.
