# Bug 349: streams from the first backup after a move refused their offsets

**How it showed.** The review of `72a49042` found it. Nodes started while the first backup of a moved bucket was copying. Streams that were restored from it by prefix refused their saved offsets.

**The cause.** The restore took the era from the backup's position, which is read last. The shards had been cut in the era before.

**The fix.** It takes the era of the stream's shard, as a rebuild does.

**The cost.** None.

**The test** is `streams_keep_their_offsets_in_a_backup_during_which_a_copys_first_node_starts`. The review's script finds no harm.

**An independent trial** of the first fix. Reran the script, which finds no harm.
