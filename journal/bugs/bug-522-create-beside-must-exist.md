# Bug 522: `--create` is refused beside a variable that is false

**Found by** a review of the operator's commands.

**How it showed.** `--create` is refused while `FRESHET_MUST_EXIST` is set, even to false.

**Cause.** The two settings conflict whatever the variable's value.

**The fix.** A switch whose variable is `false` loses that variable before the command line is parsed, in every command. Comparing the two values would have mended only this pair: `FRESHET_TENANTS=false` also asked for `--auth-keys`.

**The test** is `a_switch_whose_variable_is_false_conflicts_with_nothing_and_requires_nothing`.
