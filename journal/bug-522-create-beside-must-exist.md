# Bug 522: `--create` is refused beside a variable that is false

**Found by** a review of the operator's commands.

**How it showed.** `--create` is refused while `FRESHET_MUST_EXIST` is set, even to false.

**Cause.** The two settings conflict whatever the variable's value.

**Open.** A fix passed its own test, but was left out because the full suite had not run on it. No test shows the bug yet.
