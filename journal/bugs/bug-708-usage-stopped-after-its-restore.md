# Bug 708: nodes recorded no usage after that stream was restored

**Fixed.** **Found by** a tester of the operator's tools: after `restore --prefix _freshet/usage`, `freshet usage` stayed at 100 of 500 operations until the nodes were restarted.

A restore by prefix fences every producer of the saved stream, and each node is one. The node took a new producer after a deletion of the stream, but sent its append again for ever after `stale_producer`. It now takes a new one then too.
The refused append was not stored, so nothing is counted twice.

**The test** is `a_running_node_records_usage_again_once_that_stream_is_restored`.
