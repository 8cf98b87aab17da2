# Bug 653: a successor broke AG-UI's protocol

Found in the review of `d26fb34c`.

**How it showed.** AG-UI's client rejected a run that had been taken over, or took a dead subagent for a success, or left a cut-off payment pending beside its repeat.

**Cause.** Steps were told apart by their names alone, and everything was ended with its plain end.

**Fix.** `RunSoFar` keys a step by its owner too. Before `RUN_FINISHED` it gives an error to each subagent that is still open, and to each call that was cut off or has been repeated. It leaves out a successor's repeats of starts and ends.
Ending subagents at the takeover was the first plan. But the client takes a subagent's ID only once, and a successor may well use it again, or go on within it.

**Cost.** A dead subagent looks busy until the run ends. A predecessor's whole call without a result counts as void if the successor calls the same tool.

**Test.** The class `Takeovers`, in which AG-UI's own client judges a run for every place where a worker can die.
