# Bug 636: a deleted neighbour blocked an erasure by prefix

**Found by** the review of `d26fb34c`. `erase --prefix users/4` was refused for 12 hours after the deletion of `users/42/chat`.

**The cause.** An erasure's listing had every kept stream that began with the prefix, and a name outside its segments refuses the erasure.

**The fix.** That listing has only the kept streams within the segments. The neighbour stays kept.

**The test** is `a_kept_neighbour_neither_blocks_an_erasure_nor_goes_with_it`.
