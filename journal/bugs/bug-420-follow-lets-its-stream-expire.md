# Bug 420: a stream expires under a `follow` loop that works through a backlog

**Found by** an independent test of the clients.

**How it showed.** A loop that took 8 ms for each record got `not_found` after 2,210 of 3,000, with a TTL of 3 s.

**The cause.** A follower that is behind reads pages, and is in no tail. So nothing used the stream while the loop worked through a page.

**The fix.** Such a follower makes an empty read every half second, for as long as its loop takes records. To keep the stream in the shared tail would fetch its new records twice.

**Its cost.** Two small requests a second for each follower that is behind. A loop that is behind, and spends more than the TTL on one record, still loses its stream.

**The test** is "a stream does not expire while its follower works through a backlog".
The finder's script now shows no harm.

**An independent trial** of the first fix. Read, and the script shows no harm.
