# Bugs 456 and 457: a TTL ends while its stream's run is missing

**Found by** two independent tests, of expiry and of the operator's tools. Streams answered 500 while their run was missing, though their clients kept asking. Once the run was put back, the first request deleted them.

**The cause.** A call whose head cannot be loaded renews nothing, and damage was no [outage](bug-311-ttl-ends-in-an-outage.md).

**The fix.** A shard is out from a load of a head that meets damage, until the map no longer shows the shard as damaged. Damage to records alone begins no outage, since those streams can still be renewed.

**The cost.** No TTL of that shard ends meanwhile, and the owner notices a repair only at its next retry or purge. Healthy calls cost no more.

**The test** is `a_ttl_outlasts_a_time_in_which_its_run_is_missing`.

**A later independent check.** Its script passes, and the streams also survive a kill or a stop of their owner during the damage. The cost is real: after one failed read, the shard's sound streams outlasted a TTL of 8 s by 37 s.
