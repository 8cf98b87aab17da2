# Bug 380: no chat loaded after `cluster resume`

**Found by** the review of `72a49042`.

**How it showed.** Every load failed with `lost`, though no record of the chat was.

**Cause.** A recovery skips numbers in every open stream, and the transport did not read past them.

**Fix.** Its reads go on beyond skipped numbers, in both directions.

**Cost.** One more request for each gap.

**Test.** "a chat loads across numbers that a recovery has skipped" in `chat-agreement.test.js`, which fails without the fix. That test imitates the node's refusal. The review's script, which resumes a real cluster, shows no harm.

**An independent trial** of the first fix. Read, and the script shows no harm.
