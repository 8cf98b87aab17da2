# Bug 213: idle feeds kept another from catching up

**How it showed.** Found by the simulation, in 1 of 25,000 seeds, on nodes with 256 KiB of memory. Three feeds were not up to date after 600 s without a fault, and two caught up as soon as the third was closed. No change was missed.

**The cause.** A poll that waits for changes holds some of its owner's memory, and is followed at once by the next. A poll that found no room was refused, and sent again 100 ms later, when there was none either.
By arithmetic, a node with `--memory 256MiB` needs a thousand feeds or more for this. It was not seen on real processes.

| Option | Verdict |
|---|---|
| Refused polls wait in a queue at the owner | They need memory to wait, so the queue has a bound, and those beyond it starve as before. |
| A queue at each relay | Fair among one relay's feeds. Another relay's would still take all the room. |
| Idle polls give way | Busy feeds hold the memory too, and the same polls can win every race. |
| **A poll carries the count of its refusals** | Chosen. The queue takes no memory but one number for each tenant. |

Only the last was built. While a poll that has found no memory is due back, the owner refuses its tenant's polls that have waited less than half as long. Admitting only the eldest would leave the memory idle between its retries.

**The test** is `a_feed_gets_its_turn_though_idle_ones_fill_the_owners_memory`, which failed before.

**The cost.** A number in each poll. After a shortage, the tenant's feeds that had not been refused wait up to 250 ms more.
