# Bugs 538 and 539: a large attachment, and a record of another shape

**Found by** the review of `68a9f1c4`.

**Bug 538.** A question with a file of 6.5 MB was refused, and then stored with the next message. A user's message had to fit in a record, but the failed messages that a later post brings along went into pieces of any number.

Either side could have given way. To refuse both, the page would have to take the message out of its chat, or fail on every later post. So the exception went: any message that does not fit is stored in pieces, which release 0.3.0 reads too. The route's own limit on a request's size is the only one.

**Bug 539.** One record such as `{"message": {"content": "…"}}` made every load throw. Readers took any record with a known key for one of theirs, and a record that was no object broke them too.

Readers now take only what `isChatRecord` accepts. It asks just for what a replay uses, so it skips nothing that loaded before. `storeAnswer` refuses a message that fails the same check, since it would be acknowledged and never shown.

**Tests.** "a question that is larger than a record is stored by its own post" and the two cases behind it in `chat-agreement.test.js`.
