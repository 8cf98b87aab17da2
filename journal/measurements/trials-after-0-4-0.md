# Trials after 0.4.0

Four testers searched the programs of `d69c9b20`, each for 30 to 45 minutes, with the promises and the known bugs. Seven more then each read a group of fixes for 15 to 30 minutes, and tried to break those on real processes.
The machine's load average was 60 to 95 on 32 cores, so nobody judged times. Each find has a script that gives no harm without its trigger.

## The searches

| Part | Found | Held |
|---|---|---|
| The core | Bugs 700, 701 and 760 | A checker of the tester's own: 9 runs, 269,000 acknowledgements and 540 faults, with no loss or wrong answer. It caught 13 of 13 forged records. Offsets through 24 accepted losses, and 8,064 judgements after a snapshot was put back. |
| Clients | Bugs 704 to 706, and 761 | 28,900 records in webhooks' wakes through faults; 30,000 guarded appends and 9,000 batches in Rust; 920 loops in Chromium |
| Connectors | Bugs 732, and 766 to 770 | The Go and Java writers; subscriptions through frozen stores and floods; groups with 627 parkings; Python with forks and cancellations; TLS in Chromium |
| The operator's tools | Bugs 702, 703, 707 to 709, 762 to 764, 771 and 772 | About 5,000 mixed forks, restores, erasures and undos; 78 erasures beside 179 restores; 150 interrupted commands |

## The trials of the fixes

| Fixes | Broken by | Held |
|---|---|---|
| Late changes | Seven cases, of which four were regressions: [bug 712](../bugs/bug-712-gaps-in-the-check-of-late-changes.md) | Seven runs of 266 cases through pauses, stalled links, failovers, moves and both releases. None of 140 changes that a failover had held was refused. |
| LangGraph and AG-UI | Seven cases, of which two were regressions: bugs 741 to 746, and the rest of 651 | 180 random graphs matched LangGraph's own saver, 60 of them begun by 0.4.0. 234 stale runs, 42 deletions, and 125 runs through faults. |
| Chats and clients | Six cases, of which two were regressions: bugs 757 to 759, and 773 to 775 | 19 freezes with 111,909 records, none lost or stored twice. 500 keyed values matched across both clients. |
| The undo and its readers | A live view and an erasure of a prefix, which were regressions, and an overwrite beside 0.4.0's nodes: bugs 780, 785 and 786 | 186 races of a fork with a deletion; about 950 batches through faults; purges of 59 kept streams; every consumer with 0.4.0's clients, and on a mixed cluster |
| The upgrade from 0.4.0, and bugs 611, 613, 614, 616, 707 to 709 and 763 | The first fixes of [611](../bugs/bug-611-second-restore-suspended-a-tenant.md) and [616](../bugs/bug-616-two-stops-put-off-every-ttl.md) lost a revocation and streams. The manual's way back failed after a skipped release. | Three upgrades with rollbacks, under load, kills and pauses. 6,958 answers were the same as 0.4.0's. |
| Forks, and the second fixes of 611, 616 and the late changes | Nothing | 4,508 forks that raced with hang-ups and their sources' deletions, through about 65 faults. Five new kinds of stop beside a cut-off node. |
| The second fixes of the chats and the saver | Four cases, of which two were regressions: bugs 747, and 776 to 778 | 315 random graphs; 90 takeovers; 14 scenarios of chats |

Nobody has tried to break the fixes of bugs 747, 760, 766, 767, 769, 770, 776 to 778 and 785.

Four other testers tried the fixes of bugs 690 to 696, 782, 783 and 800 to 827. They found 9 cases in late changes, 5 in restores, 11 in the clients and 5 in placement, of which about two thirds were regressions.
Those are mended, or are known issues. Nobody has tried to break those second fixes, nor those of bugs 872 and 873.

## Changed tests, as those testers read them

| Commit | Verdict |
|---|---|
| `48dc6e54` | The storm test keeps its assertions and gains a case, and one case flips as intended. The model's IDs are narrower, like real serials. The late-upload test moved with its mechanism. |
| `dc03e746`, `0661bc37`, `32d0db2c` | As strict. The seven deleted tests and one dropped refusal went with the mechanisms of version 2. |
| `e7b9f598` | Its reason is right. The first version passed with four lots for nine, so the test now counts them. The tester would allow 2 unchecked requests, where the test allows 19, since 3 were seen on busy cores. |
| `d4b3e73b` | The tests of refusals for age went on purpose. But a subscription's late PUT had no successor, which hid a regression, and three smaller cases were lost. |
| `dd158f9e` | Stricter for `update_state`. It no longer covers a bare `aput` after an empty load. |
| `86dec2cb`, `5db62d05` | As strict |
| `5dbafb97` | The feed's test of an undone deletion went with the look-ahead, and `repeats.test.js` has its case. The test of metadata now accepts a repeat, as the manual does. |
| `6d3cd0a9` | Seven files are stricter, and the adaptations of the rig, lab, load and simulation are as strict. `damage.rs` takes either answer to a deletion. |
| `794b23f4`; `19f861d1` | As strict; looser on purpose, since the header is now accepted beside a producer's |
| `f65746d8`, `4a376a7c`, `0c89e016` | As strict |
| `8c9c091c` | Sound, and as strict. Its stated cause may keep deleted records to the edge of `--reclaim-within`. |
| `a04602b8` | The reason is right, but a creation also excused plain appends and forks, and a look-up counted as a change. Both were mended afterwards. A change that names its stream is still excused, and the excuse has no longest wait of its own. |
| `e334fefb` | Stricter than `a04602b8`, with the same two gaps left |
| `b8aa41a3` | The backups' checks are as strict. The old wait also caught [bug 788](../bugs/bug-788-recovered-wal-waits-for-the-next-sweep.md). |
| `eb1af269` | **Not as strict:** it changed a workload to avoid [bug 787](../bugs/bug-787-overtaken-append-is-refused.md), though the manual allows that refusal. The case of one stream was put back as that reader proposed, and accepts only that refusal. |
| `cf5863b8` | **Looser:** the chaos judge should excuse a refusal only if the rival began later. That is not mended. |
| The search over following pages | The test was wrong. Its first mend was looser than the promise, and the present rule is the one that the reader proposed. |

Two of the review's checkers needed [mending](the-undos-last-checks.md#the-two-checkers).

## Leads that nobody has tried

- A SIGTERM gave `unknown` to 2 of 600 batches. One of 5,700 fresh changes through a kill, a fork, was refused.
- With `records: false`, a feed's filter may leave an earlier stream with the last word.
- Tokens of a provider whose clock is ahead may escape a revocation.
- After a gentle stop of all nodes beside a cut-off one, a recovery by a tool may end the wait for that node's clients.
- A parked retry's offsets after a restore. Tails that stay open across an accepted loss.
- A new provider's key took 8.8 s to work while the discovery document hung, where 0.4.0 took 0.9 s.
