# Bug 138: an owner that only small packets reached kept its shards

**How it showed.** Found by a trial. Connections to one node's peer port fell silent at their first large packet, as behind an MTU black hole. Appends of 1.5 kB through
the other nodes ended `unknown` for as long as that lasted, and nobody was sealed.

**The cause.** Each link was closed after 3 s, and the next died alike. But probes were one byte and passed, so the node never counted as unreachable.

**The fix.** A probe and its answer are padded to 9,000 bytes, as IS-IS pads its hellos.

**The test** is `an_owner_that_only_small_packets_reach_loses_its_shards`. In the trial's scenario, streams were now away for at most 3.2 s, in place of 26.

**The cost.** Probes have a new version, and take 45 kB/s each way. A healthy cluster has none. Such a node joins again, looks well while it is idle, and is sealed again
once it has shards: five times in those 25 s.
