# Bug 396: `restore --as` called streams erased that never were

**How it showed.** An independent test of the operator's tools found it. A scratch prefix was erased after one use. A second restore into it left out another user's streams, called them `erased`, and succeeded.

**The cause.** An erasure of a stream's new name counted as one of the stream.

**The fix.** Such a stream is reported as `left_out`, and the command fails with the advice to give another `--as`. It is still not restored: the log has only the prefix's mark, and cannot tell whether the erasure was meant for an earlier copy of this very stream.

**The cost.** An erased scratch prefix cannot be used again with an older backup.

**The test** is `a_stream_is_not_called_erased_because_its_new_name_has_been`. The finder's script demands that the restore into the erased prefix succeeds, and so still counts a harm.

**An independent trial** of the first fix. The restore now fails and names the cause. The script counts that intended failure as harm.
