# Bug 432: the repair of joined runs brought back deleted forks

**How it showed.** An independent test of the fixes found it, in the repair of [bug 295](bug-295-joined-runs.md). A client had appended to a left-out fork, and then deleted or erased it. After the repair it was served again.

**The cause.** The repair looked only at the oldest tombstone, the backup's, which gives way to later records.

**The fix.** A client's tombstone comes first. That costs nothing.

**The test** is `only_a_backups_tombstone_gives_way_and_only_to_later_records`. The finder's script finds no harm.

**A later independent check.** The finder's script, with erasures: all six forks stayed away after the repair.

**A later independent check.** Six left-out forks were appended to and then erased under 0.2.0. All stayed gone after the upgrade's repair. This was a variant in the finder's script.
