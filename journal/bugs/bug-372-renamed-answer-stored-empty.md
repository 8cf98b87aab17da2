# Bug 372: an approved tool's answer was stored empty

**Found by** the review of `72a49042`.

**How it showed.** With a route that names its messages, `stored` succeeded, but the words and the result were gone after a reload.

**Cause.** The SDK's reader begins afresh at a new ID, and then fails at the call's result. `assemble` took that failure for the end.

**Fix.** A continued answer keeps its ID. A chunk that fits no part fails `stored`.

**Cost.** The route's `onFinish` may see another ID, unless it passes `originalMessages`.

**Test.** "a continued answer is kept whole, though its route names messages itself" and "the route is told of a chunk that fits no part of its answer" in `chat-agreement.test.js`, which fail without the fix. The script that found the bug shows no harm.

**An independent trial** of the first fix. Read, and the script shows no harm.
