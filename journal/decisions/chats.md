# Chats that reload, stop and scale

**Status:** in use.

A chat was one stream with every token in it. So `loadMessages` replayed them all (bug 262), a first token waited for three commits in a row, nothing could stop a model,
and each chat took one of a browser's six connections.

## Where the tokens go

| Option | Verdict |
|---|---|
| In the chat, with the whole answer behind them | A page of 20 messages still reads past thousands of tokens, which stay for ever. |
| One token stream for each chat | Its TTL never runs out while the chat is in use, and the message must name an offset there, which takes a commit first. |
| **One token stream for each answer** | Chosen. Its name is drawn at random, so the message and the first tokens go in one commit. It can be closed to stop that answer alone. |

Only the last was built. It brought three ways to lose words, each of which has a test:

- The writer dies after its last token. So the answer goes to the chat first, and `done` to the tokens second. That ends an answer one commit later than before.
- A frozen tab wakes after the tokens have expired. It works out the chunks that it lacks from the answer in the chat.
- The writer dies in mid-answer, and the user asks on. The page posts what it shows with the next message. Without a next message, those words expire.

## Stopping

| Option | Verdict |
|---|---|
| The SDK's `stop()` stops the model | It aborts the same signal as a second `resumeStream()`, and the SDK's guide to resumable streams treats it as a disconnection. |
| A record in the chat, which the writer tails | A tail for each running answer, and a right to read that routes did not need. |
| The page closes the token stream | Its token would have to allow appending, so it could forge an answer. |
| **A route closes the token stream** | Chosen. The writer's next append is refused, and a silent model's writer appends an empty record every second or two. |

The close is also the one point at which all readers and the writer agree that the answer ends. The stream ends for the SDK with an `AbortError`, since after a plain end it may send the next request by itself.

## Loading backwards

An edit repeats a message's ID and drops all behind the original, so a page cannot be made from the last records alone. The page now marks a repeat, and the reader goes back until every message that is referred to has its origin.
Stored chats have no marks, and are read whole. Guessing that they have no edits would show dropped messages.

The SDK's reader copies the message after every chunk. So deltas are joined first, and tools' results are hidden from it.

## One tail

The server cannot add a stream to an open tail, and over HTTP/1.1 a browser cannot send on a request that has begun. A second request that changes the first would have to reach the same node.
So the client replaces its request. A follower first reads by itself, which gives the first token without waiting for that, and keeps a stream that is missing or forbidden out of the shared request.

## Figures

Three nodes with the stand-in store (30 to 150 ms a request) on a shared machine with a load of 60 to 80. Each cell has three runs, in ms, unless it says otherwise.

| | Before | After |
|---|---|---|
| An append, median of 100 | 144, 135, 133 | 135, 138, 131 |
| A new chat's first token | 413, 394, 383 | 163, 162, 160 |
| A later first token | 281, 265, 261 | 162, 161, 157 |
| `loadMessages`, ten turns with tools' results, stored as tokens | 13,982, 14,918, 15,932 | 188, 236, 272 |
| The same, stored whole | | 23, 32, 23 |
| `loadMessages`, 400 turns of 300 tokens, stored as tokens | 2,782, 2,721, 2,461 | 815, 880, 652 |
| The same, stored whole | | 17, 30, 15 |
| The newest 20 messages of 20 turns, and of 10,000: median of 100, one run, warm streams | | 2.9, and 2.8 |
| Twenty answers of 3 s in Chromium over HTTP/1.1, until all have a token | 4,043, 3,966, 4,047 | 659, 712, 726 |

`testing/clients/bench-chats.js` gives the first three rows and that of 10,000 turns. The first rows compare the old client and server, in a release build, with the new in a development build. The others use one new server.
A first token takes 1.17 to 1.22 times an append. It waits for the slower of two streams' commits, and then for the page's read. Answering before the message is durable would hide the first, and show an answer to a question that may be lost.

## What a trial found

| Fault | Cause | Fix |
|---|---|---|
| A chat with a TTL expired during a long answer, and lost all its messages. | Tokens and tails touched only the token stream, and a look-up is no use of a stream. | The writer's check is now an append whose condition cannot hold. A read would need a further right, and a real append would fill the chat. |
| After a stopped answer of 4.5 MB, every later message of the tab was too large. | The page sent the answer as a rescue, and its tools' results as amendments. | The page rescues only what the chat lacks. A rescue that does not fit gets a record of its own. |
| Regenerating a page's first message posted no message. | The page began with an answer. | A page goes back to a user's message. |
