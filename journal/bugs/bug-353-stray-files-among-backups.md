# Bug 353: a stray file stopped backups, prunes and restores

**How it showed.** The review of `72a49042` found it. A `.DS_Store` or `desktop.ini` under `backups/` made every command fail.

**The cause.** Every key in that folder passed for a backup. The folders of holds and cut notes were listed in the same way.

**The fix.** The one function that lists those folders leaves out the keys of any other form.

**The cost.** None.

**The test** is `stray_files_stop_no_backup_prune_or_restore_and_are_left_alone`. The review's script finds no harm.

**An independent trial** of the first fix. Read the fix and reran the script, which finds no harm.
