# A page names what it has seen

**Status:** in force.

A following page lost turns in three ways, with no fault at all: bugs [654](../bugs/bug-654-stopped-regeneration-dropped-a-turn.md), [655](../bugs/bug-655-watching-tab-took-over-a-turn.md) and [656](../bugs/bug-656-following-page-missed-turns.md).
Each time, something was inferred from the page's present state that was true only of an earlier moment. No stored record has changed.

| Question | Option | Verdict |
|---|---|---|
| Is the page behind? | Add the missing cases to the list of records that are news | Not built. That list had been mended before. |
| | Reload at every record | Not built. It costs two reads for each of a page's own turns, and wipes a failed edit. |
| | **Keep a position, and pass only what the page has posted or read** | Chosen. |
| What may an edit drop? | What was stored before the position at the click | Not built. A page that a server has rendered has no position, and a running answer grows without a record in the chat. |
| | **A snapshot of what the page had shown at the click** | Chosen. `ifNext` then ties the check to the stored record, as before. |
| Who posts the next step? | End a watched answer with an abort | Not built. `onFinish` would report an abort, and version 7 of the SDK then holds back the user's own approval too. |
| | Refuse the post in the transport | Not built. It looks just like a user's "continue". |
| | **Wrap `sendAutomaticallyWhen`** | Chosen, though the field is private. |
| Which `Chat` has posted? | The latest with that ID | Built, and replaced: bugs [757](../bugs/bug-757-replaced-chat-dropped-turns.md) and [758](../bugs/bug-758-remount-during-a-post-lost-the-question.md). |
| | The one whose list of messages the request has | Not built. A resumption has no messages. |
| | **Wrap the chat's `transport`** | Chosen, though that field is private too. |
| Does a page show a load? | Every load of its ID | Built, and replaced: [bug 759](../bugs/bug-759-a-load-reset-an-open-chat.md). |
| | Compare the messages at the next post | Not built. An edit has cut them off by then. |
| | **Compare them when the chat is given messages** | Chosen. |

A wrong guess: making an earlier answer's approval run seemed to concern only the post. In 4 of 40 seeds of a search, pages that had not loaded that answer then resumed it at their end.
