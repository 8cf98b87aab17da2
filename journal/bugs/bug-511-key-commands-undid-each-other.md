# Bug 511: key commands undid each other

**Found by** an independent test of the operator's tools.

**How it showed.** `key retire` beside `key new` succeeded, and the retired key stayed.

**Cause.** Each read the file, changed it and replaced it, without a lock.

**Fix.** Each holds a lock on the file's folder meanwhile.

**Test.** `commands_that_change_the_keys_at_once_undo_none_of_each_others_changes`, which fails without the fix.
