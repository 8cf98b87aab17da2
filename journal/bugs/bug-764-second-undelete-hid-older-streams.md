# Bug 764: a second `undelete` hid the older streams

**Found by** a tester of the tools. An `undelete` with too late a `--since` brought back each name's newer stream. A second, with an earlier one, brought back nothing and exited with 0, where the manual promises 4 and advice.

**The cause.** The command passes over a name whose stream an earlier run has brought back. The listing gave `other_undeleted_ms` also if that stream was newer than the listed one.

**The fix.** It gives that only if the returned stream's last change is before the listed deletion, which shows it to be the older.

**The cost.** Once the returned stream has been written to, a repeat reports a name with further kept streams as in use. So it does before the upgrade from 0.4.0 is finalised.

**The test** is `only_the_return_of_an_older_stream_counts_as_an_earlier_run_of_the_undo`.
