# Independent checks of the fixes since `26afb2f7`

Each check was made by someone who had not written the change. A bug that a row names has an entry of its own.

## Every promise, at `d0cd6e6d`

Sixteen runs recorded about 300,000 acknowledged appends, at 70 a second, on PostgreSQL and SQLite with one to five nodes. Nodes were killed, paused and cut off, the store and the database failed, and clocks were wrong.
No record was duplicated or reordered. The only losses were four TTLs that ended beside a node of 0.2.0, which is bug 311. Separate trials broke H15, H16 and B6: bugs 501, 503 and 491.

The checker was not tried on forged records. It did not judge scale, tokens, the clients' libraries or the operator's tools.

## Attempts to break fixes, at `d0cd6e6d`

| Bug | What was tried |
|---|---|
| 491 | Opened tails one 5 kB record behind, while sixty readers replayed another stream slowly. The tails got nothing until the replays ended, 32 s later. Readers that never read delayed them by 12 s. |
| 493 | Kept a change feed and a webhook on quiet streams, while twelve to twenty readers replayed another stream at 250 kB/s. Both were silent for 25 to 32 s, until the replays ended. Without replays they kept up. |
| 501 | Made the store fail or hang reads of runs for 55 s, while clients retried twelve cold streams with a TTL of 40 s, pausing 0.3 s. All twelve were deleted once the store healed. Without the fault all were kept. |
| 503 | Gave a stream its first TTL while a stalled reader of events was connected. The stream was deleted after the response's regular end. With the TTL set beforehand, it stayed. |
| 7 | On SQLite, made the store forget a writer's last writes: alone, among three nodes, paused, with single copies, and with the file locked. All six losses were reported, also after a restart and a retry. Both earlier scripts pass. |
| 27 | Stalled readers kept their streams for five minutes, and through cuts, pauses, kills and drains. Departed readers' streams expired. Full sockets and HTTP/2 events still lose theirs, as is known. A TTL set later is missed (503). Readers that never read delay other tails (491). |
| 443 | Held back the first value of Python's append_all across purges, erasures, a replacement and a restart of all nodes. Nothing erased came back, and unused names succeeded. Once another client had appended, the TTL was no longer renewed, and the call failed. |
| 446 | Cancelled about 4,600 Python reads and tails at random moments, some repeatedly, on busy cores while nodes were paused and killed. No descriptor or task leaked. The earlier script stays at nine descriptors. |
| 462 | Emptied a log bucket six times under load, among kills and outages, each followed by a rolling restart. No writer stuck, and nothing was lost. The seed's case, with damaged keys in a second bucket, was not staged. |
| 470 | Read the change, and ran sweeps every 15 s through pauses of up to 20 s and jumping clocks. Nothing was lost, and no confirmed purge left erased bytes. Whether a late sweep covers every shard was not measured. |
| 449 | Its fix does not hold for clients that pause between retries (501). |
| 416 | Of 1,200 pauses of busy nodes on one SQLite file, three caught the write lock, against none with 0.2.0. That is too few to show that the witness makes it likelier. |
| 302 | Its script finds no harm. Five random histories with forks, three owners, two gaps, a rebuild and 0.2.0's WALs lost none of the later owners' appends. But a resume can undo a prefix's erasure, and leave a deleted name unusable (499). |
| 361 | Its script finds no harm. Erasures, revocations and copies of copies held through mixed releases, a rollback and killed restores. Gaps: a backup beside a restore (490), a second restore (497), a lost link (498), and a move with log buckets (510). |
| 455 | Its script finds no harm for a late backup, a late start or a copy. Two rebuilds in a row hold. But a rebuild in an outage's grace, or the restore of a backup from it, deletes the spared streams (480). |
| 300 | Reran the script, which finds no harm. Nothing else was tried. |
| 303 | Its script finds no harm. Streams that were created between the steps of a three-page erasure, with each page sent twice, were restored from every backup that had them. No erased stream was. |
| 350 | After three moves, the deepest fork accepted all 256 saved offsets, on 0.2.0's node too, and so did its copy after finalising. The new command's restore of it through a node of 0.2.0 failed with 400. |
| 429 | Reran the script, which shows only the admitted 410. |
| 430 | The finder's script gave no verdict twice. In another, a killed overwrite's empty copy refused reads and forks with 503. But a restore by prefix makes a whole stream of a copy that was unfinished in its backup (496). |
| 465 | With a saved offset, every kind of read, a tail, a trim, a conditional append and a fork got 503, and the restore then finished. A plain record number still gets a final 400 (502). |
| 469 | 0.2.0's backup was refused straight after finalising, with and without log buckets. So was its rebuild of an idle cluster whose node was killed half a second after finalising. |
| 359 | Reran the script once, which finds no harm. |
| 360 | Reran the script once, which finds no harm. |
| 207 | No purge was confirmed after one move or two, although sweeps had run. A restore was not tried. |
| 335 | Randomly cut text reached four kinds of reader exactly, through both proxies and restarts. But npm's reader loses held bytes when it resumes (bug 482), a shared CRLF becomes two line breaks (483), and Latin-1 is now garbled (484). |
| 451 | The script shows no harm. All 162 readers that began at a time or a count in randomly cut texts and forks got exact text, and a future time gave no early record. |
| 452 | The script shows no harm. With SIGTERM or both signals ignored, all input was stored. With only SIGINT ignored, SIGTERM still ended the command cleanly. |
| 453 | The script shows no harm. On pipes, a non-blocking pipe, a socket and a terminal, the command ended within 0.2 s, and its count of stored records was right. |
| 454 | The script shows no harm. Three mixed signals within 0.1 s, and two under a claim, stored the waiting line and closed nothing. SIGHUP still ends the command at once, without its last lines. |
| 459 | The script shows no harm, and subscriptions missed nothing through kills, pauses and a rolling upgrade. Named streams go on beside a damaged run, but such a run still silences a pattern's subscription (bug 485). |
| 461 | The script shows no harm, and idle feeds outlived repeated cuts in all three clients. The command's feed survives a second break that is further on. It still gives up if it has had only repeats for its whole patience. |
| 475 | In 280 random chats with lost requests and responses, pages always agreed with the whole history. But reposted questions can delete later turns (bugs 481 and 489). |

## Proofs and failed attempts, as they stood at `51102d79`

These were checked by reading.

| Bug | Verdict |
|---|---|
| 1 | holds for a fixed expiry while every clock stays ahead, since the only safe rule is never to expire. Directories are fixed. It does not hold for a bucket whose three clocks jump across a reboot: the entry calls the directory's rule safe there, and does not apply it. Apply it. Bug 513 has no account. |
| 5 | holds. It is fixed where a database answers. Without one, that bucket is exactly a sound one, so the only safe action would be to refuse every backup. A WAL left in unnamed log buckets is no look-alike, though: a flag that names them would work. |
| 7 | does not hold. Its test shows equal states, but it rests on bug 25's premise. And a recovery that finds no witness could wait for the slow bucket, which costs only time in both histories. |
| 12 | holds for a clone, as two real attempts that failed: waiting does not help, and refusing stops every start after a power loss. It does not hold for a promoted standby with all nodes stopped. Its timeline tells it, and refusing until adopt-database is safe in both. |
| 25 | does not hold. The states are equal for the recovery, but the writer knows that it has no witness, and waiting or refusing is safe in both. Its premise is P36, not the design, and a fix may cost availability. Acknowledge nothing without a witness, flush its statement, and let a recovery wait for one. |
| 26 | holds. A current replica looks like ordinary service at every step, so the only safe action would be never to acknowledge. Real attempts are recorded. |
| 27 | holds, now that full sockets and the regular end are fixed. After a forced end behind a proxy nothing is left to probe, and only keeping for ever would do. |
| 94 | holds. It is fixed by keeping, and what is left is a loud refusal that loses nothing. |
| 107 | does not hold for what is left; the main cases are fixed by naming untraced forks. A salvage knows which streams have lost their creation, and the entry rejects naming those only for its cost. Naming just those from before the upgrade would work. A restored stream's lost stand-in has had no attempt. |
| 207 | holds. It is fixed, and nothing stored names the folders of what 0.2.0 moved or restored. |
| 208 | holds as a real, failed attempt, and rightly claims no proof: an era at each start would stop all groups and exports after every power loss. The entry's offsets with a hash of a timestamp would work but for one in 1,000, so a fix is left to try. |
| 211 | holds, as rewritten. It weighs waiting and refusing, which in one history keep an acknowledged record from its readers for the rest of its life. Freshet keeps the data. |
| 309 | does not hold. It has bug 25's premise, and the same cure: no acknowledgement without a witness. |
| 310 | holds, in that the stop is the action that is safe in both, and nothing is answered wrongly. But "no fix is possible" has bug 25's premise: a compulsory, durable witness would give the upper bound. |
| 314 | no real attempt that failed: the trial is unfinished, with six failures untraced and a list of what to do. Finish it, or confirm no purge until a sealed node is known to have ended and its requests to have lapsed. |
| 334 | holds. The refusal is the action that is safe in both, and its answer is true. |
| 367 | does not hold. Waiting is safe in both: hold the later append, or the doubtful read, until the replayed record's time is over. And row l-14 denies its premise, by letting a retry be acknowledged after its record has gone. |
| 374 | does not hold. Running the tool again is not the only other choice. The transport knows which calls it has given, so it can refuse that resumption, or take a function that gives it the page's messages. |
| 416 | holds as a floor. Nobody can take a living process's lock, the nodes wait, and nothing is lost or answered wrongly. |
| 442 | holds for rebuilds and whole restores, which keep. It does not hold for a restore by prefix, which drops the stream though the entry calls keeping safe in both. Judge that TTL as of the newest table too. |
| 463 | no real attempt at what is left. The entry says that a salt would work, and leaves it for changing a protocol. |
| 304 | no real attempt for a missing default folder; PostgreSQL is fixed. Refusing is safe there too, but would end the start without set-up (R8). |
| 311 | no real attempt for what is left, a relay that refuses for its own overload; a tenant's limit is fixed. That relay's heartbeat could count as an outage, as a broken link's does. |
| 401 | holds for what SDK 6 can be sent. Only one page's display is wrong. Refusing that resumption with an error would be safe, and is not weighed. |
| 460 | fixed, by its entry; no account is needed. |
| 472 | fixed, by its entry. No real attempt for a witness that left the map before the recovering process started: the entry names the fix, and leaves it for changing a format. |
| 473 | fixed, by its entry; no account is needed. |
| 474 | fixed, by its entry; no account is needed. |
| 508 | holds as a failed attempt: it was built, and could call the model at each reload. Telling the page what the server left out would work, as the entry says. |
| 56 | holds. The only copy of a batch that may be acknowledged cannot be skipped without losing it. |
| 61 | a real failed attempt, but no floor. The survivors are saturated even without a backlog, yet the miss is 7 to 8 s against 1.4 to 4.9 s without one, and serving tails before appends is not ruled out. |
| 67 | holds for the quarantine, given both promises: the two histories look the same, and a 4 s retry was tried. The two seeds that miss 10 s with fewer deaths have neither proof nor attempt. |
| 70 | real attempts, no floor. "No change to admission or failover" does not cover a cheaper append, or a balancer that leaves more slack. |
| 71 | neither. Its two failures are "not traced further"; only the first can borrow bug 70's attempts. |
| 81 | five real failed attempts. The arithmetic (2 MB at 120 kB/s is 17 s) is right, but assumes two new owners that each read all; one would need 8 s. |
| 129 | holds at 900 ms for the present protocol only, and barely (ten calls and a second); merged calls are not ruled out. From 550 to 900 ms the miss is above the floor, at 16 to 28 round trips against ten. |
| 136 | holds for the present steps: eight round trips of 1.5 s. "At that floor" is true after a kill only. The test's own case takes 20 s, against about 16 by its count. |
| 189 | not shown. The 18 s assumes six owners; the journal says that one owner is in time, and that this was not tried. No attempt has failed since. |
| 339 | none. The journal says "Not tried yet". Its argument covers only a commit that is in doubt, not the windows' length. |
| 129 (again) | the floor stands as above, but no test bounds the system's round trips now, and its author has seen 39. |

## Attempts to break later fixes

| Bug | What was tried |
|---|---|
| 1 | Three imitated reboots, also alternating with 0.2.0, expired nothing early and kept feed positions. But a reboot or whole restore revives a stream past its fixed expiry, and loses a new record under its name: bug 520. Short TTLs set just after a reboot ended late. |
| 94 | Backups, prunes and a restore by prefix in directories, across three imitated reboots and beside 0.2.0's backups, dropped nothing young. No clock was made wrong. |
| 27 | A reader with a full socket kept its stream for nearly four minutes, but did so even after its token had expired and its subject was suspended: bug 521. No proxy was tried. |
| 311 | Refused reads, appends, batches and tails kept their streams for three TTLs, beside a node of 0.2.0, and stored nothing. Refused HEADs and requests beyond the token's scope renewed nothing. |
| 474 | The finder's script, with its upgrade from 0.2.0, finds no harm. |
| 495 | Of 54 forks with various changes of retention, none lost its inherited records early, whether this release or 0.2.0 had made it. They went 33 to 48 s after the fork, under a retention of 30 s. |
| 107 | Sixteen of 0.2.0's deep chains, with long names, trims and deletions, went through a rebuild and a restore. No fork was falsely called untraced, and all were erased. No real loss of ancestry was tried. |
| 207 | A restored cluster confirmed no purge beside its original's WALs, yet removed its own deleted bytes. Release 0.2.0 still took, pruned, verified and restored backups in a place with the new notes. |
| 208 | Restarts, rebuilds, an upgrade and rollbacks kept offsets and feed positions. A bucket whose objects were all written again refused feed positions, and kept every record of a killed node, with or without log buckets. |
| 304 | The review's script finds no harm, and a new node joins 0.2.0's cluster without any flag. But --create is refused whenever FRESHET_MUST_EXIST is set, even to false, and the reverse. |
| 460 | The finder's script finds no harm. Exports of forks were complete through either node of a cluster that mixed this release with 0.2.0. |
| 478 | Init refused a mistyped prefix, and accepted a running cluster of 0.2.0, a trailing slash, and a restored cluster. |
| 479 | A comment was refused in a log bucket and in a SQLite path. |
| 480 | The finder's script finds no harm after a whole restore. Release 0.2.0 read the backups that this release took before the upgrade was finalised. |
| 496 | The finder's script now gets a clear failure in place of a short stream. Ninety-nine finished copies and their forks were all restored again. |
| 499 | The deleted source's name is freed. The erasure now waits until the earlier WAL is committed, so that half of the script loses nothing and gives no verdict. After an ordinary crash, an erasure took 0.4 s. |
| 502 | The finder's script finds no harm. |
| 426 | Its script passes, in 5.5 s. With reads of runs slow for all, new nodes sealed nobody, but a node of 0.2.0 sealed healthy new ones (518). A node cut from the store was then sealed later than by 0.2.0 (519). |
| 518 | Made reads of runs hang for one node of 0.2.0 and two new ones. The old one sealed both, twice, and their warm streams were away until the fault ended. Either release alone sealed nobody. |
| 519 | Slowed reads of runs by 3 s for all nodes, and cut one from the store. Its streams were away for 10.5 and 14.1 s, against 5 s with 0.2.0. |
| 5 | Took 280 backups with the database as witness, on SQLite and PostgreSQL, through kills, a database crash and a rolling upgrade from 0.2.0. None raised a false alarm, nor did 13 verifications. No loss was staged. |
| 472 | Both of its cases now report the loss. So does a loss just after the upgrade's finalisation, or during a crash of the database. A node of 0.2.0 recovered a new one's WAL whole. |
| 473 | Its script now reports the loss. Under load, late heartbeats, lost answers, a crash of PostgreSQL and 400 ms of delay sealed nobody, and lost nothing. |
| 476 | With listings of 6 s, a restarted node served 6.8 s after it was ready, which was 14 s after its start. |
| 486 | Only read, and paused a node for 5 s under load. Nothing was lost. The race itself was not staged. |
| 294 | Beside nodes of 0.2.0, a writer whose WAL writes hung was still replaced in 6.3 s, and an outage of the store sealed nobody. Slow keys were not staged. |
| 488 | Only read; nothing found. |
| 260 | Only read; nothing found. |
| 62 | Only read; nothing found. |
| 464 | Its script passes with four standbys cut from the writers and the store: no seal, and no wait over 0.7 s. In four other cuts, beside nodes of 0.2.0, only cut-off nodes were sealed. |
| 500 | Four standbys that lost the writers and the database became unready, and were ready 0.3 s after the cut ended. An outage of the database alone left all seven nodes ready. |
| 487 | Made PostgreSQL refuse every heartbeat under load. Each node opened ten connections a second, appends went on, and nobody was sealed. |
| 491 | Not tried; its fix was in no build in time. |
| 493 | Not tried; its fix was in no build in time. |

## Changed tests

| Commit | Verdict |
|---|---|
| Replace the test that demanded a regular end of a TTL's events | accepted. The old test demanded the end that causes bug 27. The new one has the same times and both assertions on the stream. H19 is narrower, which is a cost to record. |
| Count no time that only one clock has seen pass | accepted with a reservation. A directory is what that rig claimed to be, and no assertion changed. But bug 1's former set-up (a bucket, all clocks jump across a reboot) still loses records and now has no expected failure. The remaining one covers only a fixed expiry. |
| Give the tests' directory no Date, and say what a limit's refusal renews | accepted. A real directory has no Date. The older model keeps its seeds, random draws and bounds. |
| Record the formats of the stops and the upgrade, and the clocks' rules | accepted. It touches only that hour's new tests. The reboot model's late bound grows by one grace, and its early bound is unchanged. |
| Count a shortened retention from no earlier than the upgrade | accepted. The former expected failure is unchanged, but passes trivially, since its owner knows no upgrade time. The new cluster test checks the fix. |
| Renew the TTL of a stream whose request a limit refuses | accepted. The same request, times and assertion, moved into a function. |
| Confirm no purge beside the WALs of a restored cluster's original | accepted. The old test wanted a copy to delete its original's WALs, which would be unsafe. The new one keeps the last assertion, and adds the wait and a second restore. |
| Name the forks whose ancestry is lost in every erasure | accepted. Naming is weaker than deleting, but is the remedy that the list of bugs asks for. The set-ups are the same. One assertion was dropped without need: that the first erasure's `kept` is empty. |
| Begin an era in a bucket that was put back under its own name | accepted. Copies that keep their claims' times are the harder case. But the simulation now has no lineage, so no seed exercises this fix or a false alarm of it. |
| Create no cluster in PostgreSQL without being told to | accepted. The harnesses only regain their former default, and the former expected failure runs without that variable. |
| Keep the shards' outages in markers and backups | accepted. An expected failure becomes a plain test, unchanged. |
| Renew no fork's TTL by exporting it | accepted. An expected failure becomes a plain test, unchanged. |
| Mend unfinished copies, and deletions that build on a lost WAL | accepted. A set-up moves into a function, and all assertions stay. |
| Replace a salvage's test with one that asserts its damage | accepted. The old test could delete an object that was no longer live. The new one waits for a state, asserts its premise, and removes nothing. |
| Give a backup the links of the copies that are restored during it | it only adds tests. It was not run. |
| Replace the tests of a stuck WAL's seal by stricter ones | the detector's half is ACCEPTED (the old case demanded the bug; both sides of 1.8 s are checked). The slow_partition.rs half is NOT AS STRICT: it drops the six seeds that were known to seal a node, and the search of 600, for seeds 1 to 8. At the journal's old rates (5 of 253, 5 of 117) the two tests pass without the fix with odds of 85% and 70%. Remedy: keep 1 to 8, and add the known seeds (HANG 1799440580000679860, 1799440454000203958, 1799440644000921588; SECONDS 1799440551000570327, 1799440605000774285, 1799440580000679860). Dropping "two of eight may seal" is stricter. |
| Let the database tell a backup of writes that the bucket has lost | NOT AS STRICT. `Vault::try_take` now always passes the witness, and `take_from` returns the same `NoRoot` from `witness.stale_roots` before `find_wals`. So the backup's asserts in roots.rs (lines 99, 117, 140, 177, 280) and three_zones.rs (172) no longer prove that the bucket alone shows the loss, though that is what a backup without --sql relies on. The simulation's backups also nearly always have the witness now. Remedy: let `try_take` pass `DatabaseWitness::default()` as before, and give the witness only to bug 5's tests. The changes in roots.rs and wal_witnesses.rs themselves are as strict or stricter. |
| Let a heartbeat replace only the one that its node expects | ACCEPTED. `set_heartbeat` is the old unconditional write, repeated equal reports still write, and the contract gains two asserts. No limit or timing changes. |
| Ask a WAL's witnesses even if they have been sealed | ACCEPTED, stricter. Both former expected failures now demand a report of damage, and 473's replays the real late call. The extracted helper refuses one connection, as before. |
| Keep the writer alive until its witness is gone, in that witness's test | ACCEPTED for the witness's test (the race spoilt its set-up; the fault and asserts stay). The same commit cuts three_zones.rs's new outage test from 599 appends to 119. That is a lighter workload, with no reason given, so fewer WAL slots are used in the outage. The test is from today, and nothing says that it failed; restore 600 or record why. |
| Wait an interval after a heartbeat that has failed; Tell a directory's files apart...; Test the proofs about unwitnessed losses... | only additions. |
| Let a call wait for its connection to a slow database | ACCEPTED. Shared connections are opt-in, and heartbeats queue as before. |
| Seal the right node in partitions and on partly slow stores | ACCEPTED. 426's test only loses its should_panic, and the rig's split does nothing until used. |
| End an overload once its cause has ended | ACCEPTED. 260's test only loses its should_panic, with the same seeds and windows. |
| Replace a salvage's test with one that asserts its damage | ACCEPTED. It adds a wait and an assert, and removes nothing. |
| Replace the bound on a failover with a slow database by a test of its fix | REJECTED. A fault test failed in 2 of about 100 seeds, untraced, and its replacement has no failover at all. The checks for no lost record and no rejoin went too. Restore it with the failing seed as an expected failure. |
| Replace the lab's check of healthy seals after a kill | ACCEPTED. A killed epoch is not healthy, so the old check was wrong. The excuse covers only that node's epochs from before its restart, for 10 s. |
| Drop a test of large chunks that passes without its fix | allowed, since it is from today and nothing says that it failed. It removes the bound of 30 s for a tail that is far behind. |
| Let the simulation's database refuse a heartbeat that is out of turn | ACCEPTED. It only passes the new refusal on. |
| Show bug 293, and that bug 61 ends with its cause | ACCEPTED. The two existing tests keep their faults, load and limits. |

## Changed tests, up to `9f828315`

These verdicts come from reading the changes. The tests were not run without their fixes.

| Commit | Verdict |
|---|---|
| Replace the lab's check of healthy seals after a kill | Accepted. It excuses only the killed node's epochs from before its restart, and only for 10 s after the kill. Its own test refuses a pause, a later epoch and a later seal. |
| Replace a test of file modes with one that looks at SQLite's log before the backup | Accepted. The same seven paths have the same mask, and a missing file still fails. Only the node's own log is checked, as before, and not one that a backup might create. |
| Run the lints beside the tests that only compute | Accepted. Every step, filter and number of threads stays. A failed lint fails the script at its `wait`, and both builds of other releases end before any test of real clusters begins. |
| Replace the test that demanded a regular end of a TTL's events | Accepted. Both times and both assertions on the stream stay. The check of the response's regular end went with that end. |
| Record the formats of the stops and the upgrade; Give the tests' directory no Date | Accepted. Only the new model with one clock got a later bound, of a whole TTL after a reboot. No early bound moved, and the model with three clocks starts its nodes as before. |
| Count a shortened retention from no earlier than the upgrade | Accepted with a reservation. The former expected failure passes with no time of an upgrade, so only the new test of a cluster guards that time. |
| Keep the scheduler's queue full in the test of a saturated node | Accepted. It changes how a new test causes its fault. The assertion of saturation and both on the TTL stay. |
| Replace the test of streams that expired unseen by a busy and an idle case | Accepted as a record of a cost. The old case keeps both assertions, but its restore is now bug 442's expected failure. |
| Replace a test's times for a lengthened retention | Accepted. It still pins the second, now 9 s later, which is within the promised sixteenth of 160 s. |
| Replace the tests of refused backups with ones that have no database again | As strict as at first. `try_take` goes by the bucket alone again. `take` keeps the database, so few successful backups in these tests go without it. |
| Put back bug 294's known seeds | Accepted. All six are back beside seeds 1 to 8, and none may seal a node. The search of 600 is not back, and any change to nodes sends a seed another way. |
| Put back a withdrawn bound as an expected failure | Accepted as an open bug's test, but it bounds nothing. The load, the 36 round trips and the checks for lost records and rejoins are back. It would still pass if every seed took twice as long. |
| Keep the writer alive until its witness is gone | Still lighter. The test of the main store's outage makes 119 appends where it made 599, and the commit gives no reason. |

## Tests that changed with the door, one writer and the later fixes

A maintainer who wrote none of these changes read each, and found it as strict as what it replaced, or changed only as far as the documented behaviour had.

| Commits | What changed |
|---|---|
| `60836cfe`, `2783d91c`, `9e727748` | Tests of overloads go through the door's queue, with the same loads and limits. |
| `40f919ba` | Bug 129's expected failure demands 30 seeds. |
| `10c28508` | Ten bounds on TTLs move by the documented 3 s. |
| `067cf236` | Three tests pass over a new, empty object. |
| `a4031c79` | A long-poll's token ends within its shorter wait. |
| `bfaab064` | The harness also cuts a rejoined node's connections. |
| `ee2e75f2` | Two tests of a removed form of `storeAnswer` went, and one of its refusal came. |
| `261ce5b8` | The releases' tests finalise before a restore by prefix. |

An independent tester later read these, old beside new. They were not run without their fixes.

| Change | Verdict |
|---|---|
| `1d4bef8e`: the tests of the number of writers | Accepted. Bursts, wavering and removal keep their figures. Lagging writers are now tested by four cases, and by the new rule. The test of noise allows 9 or 10 writers where it demanded 9, but its noise is now also in the CPU. The test of nearly full writers stops at the demand, and no longer goes on to the count. |
| `1d4bef8e`: the writers that the indexes need | Accepted. A writer fills half of its room, and not 60%, so 4.5 became 5.4. The range is as wide as before. |
| `44fa0dec`, `b85e185d`: H19's 12 s | Accepted. The claim still pins the second. A real node answered after 12.006 s. |
| `cff85804`: every header is in the OpenAPI document | **Not as strict.** Ten headers that are both sent and returned, such as `Stream-Closed`, were no longer demanded among the responses'. They are again. |
| `9779608d`: a shard that 0.2.0 has served | Accepted. That release can no longer run beside this one, and what it left can only make a TTL late. |
| `689869be`: two tests of the scheduler | Accepted. Their disciplines went, and the door's queue has a test for each, with tighter bounds. Nothing tests that the work which stays in the scheduler goes oldest first. |
| `13d94f25`, `8007558a`: the transport's tests move to the door | Accepted. Those that kept their names have the same or tighter limits. Two changed with the documented behaviour: a stalled live reader has no timeout, and a request without memory gets 429. A body that looks like a request is now sent after its response, and no longer during a live one. A real node answers a live read that has a body with 400. |
| `9f5ad791`: a TTL under a full queue | Accepted. The refused clients now say that they give up, with the same 80 s and bounds, and a case of patient ones is added. |
| `e739a4de`: the load's requests wake together | Accepted. Its loads, limits and clocks stay. |
| `0e190b24`, `5a029d97`, `202006cd`, `1c5b2592`, `be96842f` | Accepted. Each changes how a test reaches its state, and no assertion. |
| `2659e0c9`: retentions after a rebuild on a slow machine | Accepted. It allows only documented lateness, in one plot. But the allowance is the nodes' own lag, so a lag for a wrong reason would pass there. |
| `78e2d0e2`: late machines have 8 ms, and not 4 | Accepted as following the documented new threshold. That 4 ms ends within 5 s is no longer demanded. A small excess has a new test. |
| `809c9b9d`: deletions that keep, in the simulation and in whole lives | Accepted. The earlier lives are unchanged, and the simulation now deletes as HTTP does. |
| `5221d3d9`, `08d418e2`: the salvage of kept streams | Accepted. They change the set-up of a new test. |
| `772ca6ab`: a pack that has been in use is no garbage | Accepted by a second tester, who did not run it. The sweeps and their periods stay, and it spares only a pack that `verify` has shown in use. |
| `b77f10b7`: replacements after a restart | Accepted by a reader who did not write it. The writer that needs only one replacement is 15% busy, and not 35%, as the new rule has it. Two cases are added. |
| `c21083f3`: two assertions of the queue | The same. One gains a field. The other went with the sum of costs that it checked. |
| `449fb044`, `45cf59f3`, `669ab785` | The same. A test's changes get times of their own, a header that was refused is now refused only when empty, and the OpenAPI test demands more. |

A maintainer who wrote none of these read them too.

| Change | Verdict |
|---|---|
| `4898a23a`, `ff1b8341`: the PUT rates | **Not as strict.** The figures follow the rates that those commits chose, in as narrow a band. But four to eight writers at 250,000 appends a second lost their bound. They have one again. |
| `68c3f6df`: the same for large records | Stricter. It keeps its case, and adds two. |
| `1608c37c`: the rig's `seeded` | Accepted. A wake delay is zero unless a test sets it, and draws no random number. |
| `20b811e3`: the rig's `split_network` | Accepted. A partition silences what it did. Only a test that calls `heal` or `cut_link` sees more. |
| `84a1145d`, `dd8f31ab`, `af58926f`: the rig's `short_store` | Accepted. The first spared blanks, which made one fault milder, and the second tests that case again. The third adds a fault that is off by default. |
| `e7ef71cd`: `widen` in `scripts/test` | Accepted. The computing lane gets a lane's cores only once that has ended, so no timed test shares a core that it did not. |
| `6cf60eef`: an upload's check by the database | Accepted. It demands what the read barrier does: a query begun after the call, a live epoch, and the claim on the bucket. Its test fails without it. Whether a test needs its check of the epoch was not tried. |
| `c58aa8be`: the simulation's regressions on several threads | Accepted. The seeds, plans and demands stay, and a thread's panic fails the test. |

## Breaking keys, parking, the undo and the alerts' series

Their tests had never been seen to fail. One build had all of these breaks, each behind a switch. Every test that was run passed with none switched on.

| Feature | The breaks that its tests caught | Not caught |
|---|---|---|
| Keys | A repeat is stored again, also through the command line and in TypeScript and Python. The digest lacks the records, or the other effects. A key never expires, or at once. It is taken before version 3. Subjects share keys. | |
| Parking | A retry never begins, never ends, or goes to any worker. A change that is parked again leaves with its round. There is no limit. Another prefix is taken, or version 2. | Retries are out of order. An undone deletion is retried. |
| The undo in exports | A stream's return is not noted. A directory's or a bucket's files stay. Other streams' rows go too. | A stream that is deleted again is still withdrawn. |
| The undo in feeds | The stream's earlier records are left out. The clients' filters do not forget it. | |
| Alerts | The backup's or the lag's series has another name. | |

The three that were not caught now have tests, which fail with those breaks. The new test of retries also fails if JSON lacks `undeleted_ms`.
When no retry began, the command line's test waited for ever, since each position renewed its timeout. It now has one deadline. Python's test waits for its file's limit.

## The review's remedies

Each loss and wrong answer that the review of `68a9f1c4` called fixable has a fix, and a test that exists and is no expected failure. That was checked by name, and not by undoing the fixes.
