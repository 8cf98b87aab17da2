# Bug 333: on a narrow uplink, a producer with a backlog stores little or nothing

**Found by** the review of `72a49042`.

**How it showed.** With 10 MB queued on a sound link of 2 Mbit/s, all three clients failed after their patience.

**The cause.** A producer's whole window shared the link, so all its calls timed out together, and were all sent again together.

**The fix.** A call of 64 KiB or more that has timed out takes its turn: a client repeats one such call at a time. It waits for as long as other calls succeed.
To begin with a narrow window would avoid the first timeout too. It was not built, since it would slow every producer's start, and its catching up after a failover.

**Its cost.** Nothing until a call times out. On a narrow link, the first 15 s are still lost. A full call must get through by itself within 15 s, which takes about 0.7 Mbit/s.

**The test** is the shared case "large calls that have timed out together go again one at a time".
The review's script `producers_fail_on_a_narrow_uplink.py` now shows no harm.

**An independent trial** of the first fix. The script shows no harm. Backlogs of 16 MB in TypeScript and Python came through a pause of 35 s, once and in order.
