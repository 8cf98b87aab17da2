# A trial of the fixes to chats, text events and live responses

The fixes of bugs 374, 401, 503, 508, 521, 524, 527, 528, 534, 536 and 538 to 540 were tried on real processes. Three faults were found and fixed, each with a test that failed before.

## A revocation cut an event in two

The guard of the tokens' lease looked at every frame of a live response, and ended the response cleanly at the first frame after a revocation. An event above 96 KiB has several frames.
The protocol's npm client delivers an unfinished event at a clean end, and reconnects from the offset before it. Behind a slow proxy it got 10,555,909 bytes of a stream of 8,000,006, and no error. Release 0.3.0 gave the right bytes.

| Option | Verdict |
|---|---|
| Break the connection instead | Right, but the npm client then fails, and a response's body has no error to give. |
| Have each kind of response check its own chunks | A new kind could forget it. |
| **Let the rest of an event pass** | Chosen. Its records were read before its first frame was checked. A client that needs over 2 s for the rest is still cut off. |

The test is `live_responses::a_revocation_ends_no_response_cleanly_within_a_message`.

## A route that gave chunks lost a stored turn

Page A edited a question, and its answer was stored. Page B's edit had been checked before that, and reached the route after it. It replaced A's turn, and neither page got an error. Continuations did the same.

| Option | Verdict |
|---|---|
| Void the turn, and let the page post again, as with a function | The first guess. But cancelling the chunks does not abort the model, so one edit could run its tools twice. |
| Let readers void the turn only if it really conflicts | No needless refusal, but the route cannot read, so it could not tell the page. Pages of 0.3.0 would disagree. |
| **Void the turn, and answer 409 with "Load the chat again"** | Chosen, and the only one built. Any record that overtakes the post causes that error. |

A continuation with approved calls still counts, since its tools are running and the chat must say so. Two such at once both run, and the later answer replaces the earlier. Only a function prevents that.

**So chunks are now refused,** which removes this whole mechanism. `streamText` starts an approved tool before `storeAnswer` is called, so no rule inside `storeAnswer` can stop the second run.
To refuse chunks only with an approval would be worse: the tool would have run, and the chat would not say so. A refusal of all chunks shows at a route's first request, long before any tool.
The test is `a route that starts its model by itself is refused, and stores nothing`. It replaces two tests of overtaken chunks.

## Pieces did not fit smaller records

A large message went into pieces of 250,000 characters. With `--max-record-size=128KiB` it was refused, and so was each later message of its page, which brought it along.
The writer now tries its largest piece in an append whose condition cannot hold, and takes smaller pieces if that is refused for its size. A real attempt would not do: its first record would overtake the next attempt.

## What held

| Trial | Result |
|---|---|
| Three nodes, with a pause, kills and restarts. Four streams of text, one in `windows-1252`, in records of 1 to 5 bytes. Readers reconnect at random nodes after 1 to 4 events, by offset or by ID. | Every reader got its text. |
| 270 of those offsets, under 8 to 10 salts a stream: pages on both sides, backward pages, long-polls, events, a fork, and a trim with a read | All right |
| The same twice through a rolling upgrade, with 0.3.0's marks | Every reader got its text. One kind of offset is inexact: see below. |
| A marked offset in `Freshet-If-Next`, a fork, a batch's trim, `freshet trim` and `freshet read` | As documented |
| A connection that is used again after its token has ended a response | The next response is not cut off. |
| Four chats with three devices each, for 50 s, through a pause and a kill. One post in six fails, comes late or loses its response. Records of 4 KiB. | None of 182 acknowledged questions and edits was lost, none of 86 calls ran twice, and pages of any size agreed. |
| Nine ways for a page that is behind to edit, regenerate or retry | None dropped a question that the page had not seen. |

## What is left

- An event's ID from 0.3.0 has no mark. A reader that resumes with one within a character gets unmarked offsets until its next record comes. Events from there are right, but a plain read lacks the character's first bytes.
  That has since been fixed. A reader that resumes from an unmarked ID, and has no record waiting, has the three records before it read. That costs one read for each such reconnection to a stream of text.
- A page that loads in mid-answer counts as having seen that answer to its end. If it does not resume, its edit drops words that it has never shown.
- A new question that follows a failed edit is posted with `ifNext`. In a busy chat one of about 200 failed with "The chat keeps changing".
- With records of 4 KiB, four questions failed with 413. The likely cause, from reading only: a process has one queue for each chat, and a record that is too large fails the other turns' records in it.
