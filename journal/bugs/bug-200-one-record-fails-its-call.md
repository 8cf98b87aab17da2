# Bug 200: one refused record failed the other streams of its call

**How it showed.** Found by a trial, with no fault. 20 calls of `appendAll` shared a producer with a stream whose records were above `--max-record-size`, or whose name the token did not allow. Up to all 20 failed, with `invalid` or `forbidden`.
The errors were true: those records were not stored. It was seen in TypeScript and Python, and Rust reads the same.

**The cause.** A node refuses such a request as a whole, and the client gave that error to every item. It cannot check these two limits beforehand.

**The fix.** In all three clients, a producer sends each stream of such a call again in a call of its own, once. An item that was in doubt stays so.

**The tests** are "a record that is refused by itself fails no other stream's" in TypeScript and Python, one for the doubt in each, and `a_rejected_call_goes_again_stream_by_stream…` in Rust. The TypeScript one was seen to fail without the fix.

**The cost.** A rejected call is followed by up to 1,024 small ones, each with a patience of its own. The records of the offending stream still fail together.
