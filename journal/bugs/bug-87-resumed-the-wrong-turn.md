# Bug 87: a chat resumed the wrong turn

**How it showed.** Found by a trial, with no fault. After a stop and a regeneration, a reload brought the discarded answer back as the last
message. And a resume found nothing if an earlier answer had ended after the last question.

**Cause.** The transport took the turn of the last record for the last turn, though two may be written at once. It also remembered the turn that
`loadMessages` had left out beyond the next message.

**Fix.** It looks for the last message, and then for that turn's end. Sending a message forgets the turn that was left out.

**Tests.** "A reload does not resume an answer that has been replaced" and "the last answer is resumed though an earlier one has ended since".

**Cost.** A resume reads the chat's last 256 records in place of one, and more if the last answer is longer.

**Attempts to break it.** 24 resumes of plain, regenerated and overlapping turns, of 10 to 5,000 chunks, all ended as a fresh load does.
