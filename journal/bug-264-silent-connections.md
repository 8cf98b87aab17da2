# Bug 264: the lab's tailers waited for 300 s after a loss of power

**The guess.** A machine that loses power closes no connection, and a waiting reader sends nothing that could be reset. The load's probes notice only a node that is silent on all connections.

**The clients are not affected.** A proxy stopped passing on a tail's bytes, and left its connection open. The next record reached the command line after 4.7 s and TypeScript after 11.9 s, and reached Python too. So it was at `67822936`.

**The change.** The load's connections now have TCP's keep-alive after 30 s, as those of browsers, Node.js and Go do. A timer for each read would cost the generator CPU.

**What is left.** The loss of power has not been repeated, so the guess is not confirmed, and the server is not ruled out.
