# Bug 45: `freshet feed` committed unread lines, and `export` replaced a file

Found in the review of `070fa5e` that listed bugs 1 to 78.

**How it showed.** A group's reader died without reading, and its successor got none of 300 records. An export that was killed just after naming a
file was followed by one that wrote other records under that name.

**Cause.** A line counted as dealt with once it was in the pipe. The export named a file before it saved the state that counts it.

**Fix.** The command asks the pipe how much is unread, and `FeedWorker::next_with_backlog` holds each position back until all before it is taken.
Waiting for an empty pipe instead would cost a slow reader its lease. An export syncs a file under a hidden name, saves and syncs its state, and then
renames. The next export finishes a rename that is owed, and numbers past any file that its state does not know.

**What is left.** What a reader has taken into a buffer of its own, or what has crossed a network, is out of the command's sight.

**Tests.** `a_group_gets_again_what_was_still_in_the_pipe_when_its_reader_died` and `an_interrupted_export_replaces_no_file_and_repeats_no_record`.

**Cost.** Two system calls for each event of a group, and two more syncs of the directory for each file.

**Attempts to break it.** With a Unix socket for standard output, which is what Node.js gives a child, the unread record was still committed and lost. On Linux the command
now asks for the socket's send queue too: `a_group_gets_again_what_was_still_in_a_unix_socket_when_its_reader_died`. Other systems' sockets are not covered.
