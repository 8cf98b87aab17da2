# Bug 271: a repeated erasure keeps newer streams out of a restore

An erasure by IDs deletes no newer stream, however late it arrives. But [its record](bug-225-second-run-undid-an-erasure.md) has only names and prefixes, and each repeat writes a new one.

On a real node, a user was erased by IDs, wrote a new stream, and the same request arrived again. The stream stayed, and a backup was taken. A new cluster from that backup lacked the stream, and reported it as `erased`.
A request with a `prefix` and an `after` did the same to the streams before `after`. So would a long erasure to a stream that is created behind its current page.

It affects the backups until about 10 s after the last such request. Nothing is lost: the restore names each stream, and `--include-erased` brings it back.

## What is left

All of it. A plan could carry the end that the log had when it was made, and the record could count from there. That changes the call and the log's format, and was not built.
`a_late_repeat_of_an_erasure_by_ids_keeps_no_newer_stream_out_of_a_restore` shows it.
