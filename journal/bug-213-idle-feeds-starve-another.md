# Bug 213: idle feeds can keep another from catching up (open)

**How it shows.** Found by the simulation, in 1 of 25,000 seeds, on nodes with 256 KiB of memory. Three feeds were not up to date after 600 s without a fault, and two caught up as soon as the third was closed. No change is missed.

**The cause.** A poll that waits for changes holds some of its owner's memory, and is followed at once by the next. A poll that finds no room is refused, and sent again 100 ms later, when there is none either.
By arithmetic, a node with `--memory 256MiB` needs a thousand feeds or more for this. It has not been seen on real processes.

**No fix has been tried.** Refused polls would have to queue, or idle ones give way to them.

**The test** is `a_feed_gets_its_turn_though_idle_ones_fill_the_owners_memory`, which is expected to fail.
