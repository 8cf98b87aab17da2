# Bug 169: a deletion overtook a tail's last records over a tail link

Found by reading the code.

**How it showed.** A link was jammed, and a record of 200 kB was crossing it to a tail that had caught up. A second tail of that stream began over a [tail link](bug-112-long-call-closed-its-link.md), and the stream was deleted.
The first tail ended without the record.

**Cause.** A relay gave each update to all of a stream's readers, whichever link had brought it. The tail link brought the deletion first, and had never carried the record.

**Fix.** A reader whose read was answered while there was no tail link takes no update from one. If its own link falls silent, it reads again as before.

**Test.** `a_deletion_that_comes_over_a_tail_link_overtakes_no_record_of_an_older_tail`, which fails without the fix.

**Cost.** A look at the map and the links for each read of a tail. A tail that must read again, as after a lost link or at the end of a tail link, still gets only the records that exist by then.
