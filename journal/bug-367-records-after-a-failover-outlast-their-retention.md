# Bug 367: records from just after a failover outlast their retention

**Found by** the review of `72a49042`. Under a retention of 4 s, a record that was appended just after a failover was served for 14.

**The cause.** A replayed record counts from 10 s after the replay, since its acknowledgement may still be on its way. A stream is trimmed only from its start, so the next records wait behind it.

**It is open,** and nothing has been tried. To hide each record by its own time would leave a gap among a stream's numbers, which no reader may see.
To trim the replayed record with the later ones would bring back bug 23, in which a record was gone when its append was acknowledged.
A fix must let the new owner learn when the last such acknowledgement was sent, which takes a new message from the relays.

**The test,** which is expected to fail, is `a_record_from_just_after_a_failover_does_not_outlast_its_retention`. The review's script `records_written_after_a_failover_outlast_their_retention.py` shows it on real nodes.
