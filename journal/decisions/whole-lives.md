# A test of whole lives

**Status:** in use.

**The problem.** Restores, moves, rebuilds and accepted losses each had tests of their own. Bugs 295 and 346 needed two of them in a row, or one beside a setting.

**The test** is in `crates/node/tests/cluster/backups/whole_lives.rs`. Each seed has 24 steps: a crash with an append in flight, an accepted loss, a purge, a move, a rebuild, a restore of any earlier backup,
or a backup that must leave out a fork. Between them, clients create, append, fork, trim, delete and erase under 24 names, and runs are compacted all the time.
After each step, every stream is compared with a model, and every offset that any history has given out is tried. Its own stream must accept it, and no stream with other earlier records may.

| With this fix taken out | The test's eight seeds |
|---|---|
| Bug 295 | Two lose a whole stream |
| Bug 296 | The first has a later stream accept an offset |
| Bug 346 | The first loses a record that `keep_last` spares, in its second step |

With the fixes, 200 seeds passed.

**What else it found.** With a `reclaim_within` of 3 s, the seed 1799000000000000040 gave a move and a restore the same era, 5007, so one took the other's offset for its own.
That is [bug 463](../bugs/bug-463-two-copies-draw-one-era.md). The setting was changed for another reason: with it, the backup's race found no WAL object left to delete in 4 of 60 seeds.

**What it leaves out.** Three more lives begin in 0.2.0's version, and have upgrades among their steps: a rolling restart and a finalising, which a restore of an earlier backup takes back. All of their nodes run this release's code, so `chaos last-release` and the frozen archives cover the old executable. Its accepted loss is a WAL's end, and not a damaged run. It restores no prefix.
