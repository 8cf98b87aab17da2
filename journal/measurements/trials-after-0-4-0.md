# Trials after 0.4.0

Four testers searched the programs of `d69c9b20`, each for 30 to 45 minutes, with the promises and the known bugs. Five more then each read a group of fixes, and tried to break those on real processes.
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
| LangGraph and AG-UI | Seven cases, of which two were regressions | 180 random graphs matched LangGraph's own saver, 60 of them begun by 0.4.0. 234 stale runs, 42 deletions, and 125 runs through faults. |
| The upgrade from 0.4.0, and bugs 611, 613, 614, 616, 707 to 709 and 763 | The first fixes of [611](../bugs/bug-611-second-restore-suspended-a-tenant.md) and [616](../bugs/bug-616-two-stops-put-off-every-ttl.md) lost a revocation and streams. The manual's way back failed after a skipped release. | Three upgrades with rollbacks, under load, kills and pauses. 6,958 answers were the same as 0.4.0's. |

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

## Leads that nobody has tried

- A chat's `loadPage` as a prefetch may reset what an open chat has seen.
- A whole restore may bring back old suspensions if the tenants' log was compacted to nothing.
- "The change is stored, but not yet in force" is a 503, so a stored change of a tenant could exit with 6.
- Tokens of a provider whose clock is ahead may escape a revocation.
- A parked retry's offsets after a restore. Tails that stay open across an accepted loss.
- A new provider's key took 8.8 s to work while the discovery document hung, where 0.4.0 took 0.9 s.
- An undo stalls its prefix's feed for 5 to 6 s, which the manual does not say.
