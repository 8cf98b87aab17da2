# Bug 264: the lab's tailers waited for 300 s after a loss of power

**The guess.** A machine that loses power closes no connection, and a waiting reader sends nothing that could be reset. The load's probes notice only a node that is silent on all connections.

**The clients are not affected.** A proxy stopped passing on a tail's bytes, and left its connection open. The next record reached the command line after 4.7 s and TypeScript after 11.9 s, and reached Python too. So it was at `67822936`.

**The change.** The load's connections now have TCP's keep-alive after 30 s, as those of browsers, Node.js and Go do. A timer for each read would cost the generator CPU.

**Three small repeats were clean.** One release node ran in a network namespace under `bench steady --rate 1000 --streams 2000 --tailers 1000`, once each with mixed, patient and impatient clients.
The link went down, the node was killed, and the link came back 6 s later, when the node's sockets had gone without a FIN or a reset. No delivery took longer than the slowest acknowledgement, which was 9.2 to 13.5 s.

**What is left.** In those runs the load's probes could notice the silence. The case has not been repeated with `bench target` on many nodes, so the guess is not confirmed.
