# A trial of salts and of positions' histories

[Offsets and positions name their history](../decisions/offsets-name-their-history.md) changed the text of every offset. Someone who had not written that change read it, and tried to break it with real processes.
The promise under trial: no good offset or position is refused or changes its meaning, every way to get one place's offset agrees, and a discarded history's is refused.

## What held

Each ran once, on the dev profile and a busy machine. The first and the third had three nodes, PostgreSQL and the stand-in store.

| Trial | Checked |
|---|---|
| Six writers create, append, fork, trim, close and delete about 300 streams. Nodes of 0.3.0 are replaced by stops and kills, and the upgrade is finalised under that load. Then come restarts, kills, a pause of 6 s, a kill of all, a stop of all, a rebuild and a whole restore. Checkpoints are 2 s apart. | At each of eight stages, about 230 saved offsets and all saved positions, up to 20. The ends from an append, a duplicate, `HEAD`, `offset=now`, `last`, a backward page, a batch, an event, a feed and the answers 400, 409 and 412 were equal. The restore refused the later offsets. |
| 72 owners in turn of one stream, with four forks and a trim | Every offset and position was taken, and each fork refused those after its point. |
| Four kills under a chain of `Freshet-If-Next`, an event stream that resumes by `Last-Event-ID`, a group's worker, and exports and a tail by 0.3.0's command line. Then a restore by prefix. | Nothing was refused, missed or exported twice. The stock Python client resumed. The restored streams took their originals' offsets, and refused the later ones. |
| A lone node's folder is put back in place | The later offset got 404, and the later position 400. |
| Three running nodes, on SQLite and a directory, are copied while paused, go on, and are killed and put back | All 126 later offsets got 404, and the later position 400. The 218 earlier offsets and the earlier position were taken. |

The first run of the first trial used executables from before salts, by mistake. That showed since it counts the tags in a stream, and found one.

## What did not

**A client's offsets were refused by forks and backups.** The TypeScript and Python clients gave each record of a page the salt of the page's end, and the stream accepts that. But a fork, a backup or a snapshot
from before the page's last writer has never heard of that salt. So a good offset got 404, and its reader began again. The model had such offsets only from before each fork or copy was made.

| Option | What stands against it |
|---|---|
| End a JSON page where the salt changes | It would mend 0.3.0's clients too. But a small stream would take up to 64 reads, and programs that read it once would get a part after every restart. |
| Forks and copies take any salt up to their point | They would take a discarded history's offsets, and a snapshot would still refuse good ones. |
| **A page lists the last offset before each change of salt** | Chosen. It is absent if one node has written the whole page. |

**A subscription took an acknowledgement from a discarded history,** and its cursor passed seven records that no worker had seen. A random wake ID would not do, since the snapshot may hold the open wake.
Now the stream judges each offset whose salt the link does not know for that number. That costs an inspection when a worker has read beyond the tail that its link knows, and the acknowledgement then waits for that stream's owner.

**A new record had a discarded record's key,** in seven of seven cases. [The trial of the restores](trial-of-restores.md) found and fixed that at the same time. With the record's content in the key, the script finds none.

**A refusal at the edge of a read of text** joined the salt of the chunk's end to the stream's first number. After a trim between two reads, that number is later, and the offset would get 404. It now has its own salt, or none. This was found by reading, and has no test.

## Wrong guesses

- That the command line's trim at a marked offset is wrong. It joins a salt to an earlier number of the same stream, which is always valid.
- That a commit of a discarded position makes its group skip records. The commit is taken if the map has not yet reached that position, but the group's feed then gave every new record, both at once and after eight restarts.
  The 200 was a wrong answer all the same. A commit is now judged as a feed's start is, and so can wait for a failover.
- That the TypeScript client's shared tail, which compares second halves, would stall. By reading, each follower makes one read of its own after a change of salt, and joins again.

## What is left

- Release 0.3.0's TypeScript and Python clients still give the salt of a page's end.
- A Rust producer's receipt is the offset before its record, with that record's salt. A fork or a backup that ends exactly there refuses it, if another node wrote the record before.
  That has since been fixed: a receipt is the offset that a read gives, and the command line takes the next one from `Receipt::offsets`. A receipt without a salt would have suited both uses, but a snapshot would not have refused it.
- Not tried with real processes: an accepted loss, and an identical era in two copies. The cluster tests and the model have those.
