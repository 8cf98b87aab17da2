# Bug 627: a feed said that records begin anew, and left them out

**Found by** the review of `d26fb34c`.

**How it showed.** A busy consumer got an undone stream twice. The second change had `undeletedMs` and only the newest record, so a copy that began anew lost the others.

**Cause.** A scan from before the undo gave the stream whole, and so did the next. The filter took the repeated records out, and left the flag.

**Fix.** A repeat of a life that has begun loses its flag with its records. The earlier scan also passes over that life, which helps the clients of 0.4.0. See [the decision](../decisions/lives-of-a-stream.md).

**Cost.** None.

**Test.** "a repeated undeletion that has grown begins nothing anew" in `testing/clients/shared/repeats.json`, and `a_feed_in_the_middle_of_a_stream_gives_its_next_life_once_and_from_its_beginning`.
