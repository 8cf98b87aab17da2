# Measurements

Each entry has its method, its runs, and what disturbed them. [The benchmarks](../../docs/benchmarks.md) have the current figures.

## Trials and checks

- [First use](first-use.md): what got in the way of a newcomer was mostly words, and those were changed.
- [Do the fixes hold?](rerunning-the-reproducers.md): the bugs' scripts, attempts to break 14 fixes, and every chaos scenario.
- [The last seeds](last-seeds.md): the 25 of 80,000 that failed, and why.
- [Independent checks](independent-checks.md): what was tried against the fixes, and which proofs hold.
- [A trial of chats and events](trial-of-chats-and-events.md): attempts to break the fixes of chats, text events and live responses.
- [A trial of tokens and expiry](trial-of-tokens-and-expiry.md): what faults, floods and mixed releases did to the lease and to TTLs, and verdicts on the replaced tests.
- [A trial of the restores](trial-of-restores.md): an unfinished copy gave out claims, keys ignored snapshots, and a refused restore left its note.
- [A trial of salts](trial-of-salts.md): real processes of both releases under faults, which found that the clients' offsets were refused by forks and backups.
- [A trial of the door](trial-of-the-door.md): faults and odd clients lost no record, but a shutdown left appends unanswered, and slow readers were cut off.
- [A trial of the upgrade from 0.3.0](trial-of-the-upgrade-from-0-3-0.md): clients' records through upgrades and outages show no loss, and version 2 asks former members again.
- [A trial of one writer, restarts and upgrades](trial-of-writers-and-restarts.md): clients' records under faults show no lost append, but a newly joined node ended TTLs early.
- [A trial of keys, views, moves and the backlog](trial-of-keys-views-and-the-backlog.md): LangGraph's fence lost turns, and a cancelled append in the backlog undid an erasure. The rest held.
- [A trial of the undo](trial-of-the-undo.md): erasures, purges, restores and rights held, but the command's own advice lost a kept stream.
- [The last check](the-last-check.md): clients' records under faults, every earlier bug's script and fresh seeds, and what became of each missed time.
- [The promise check again](the-promise-check-again.md): P1 to P5 hold on a quiet machine, and eight other rules do not.
- [Seeds at peak load](peak-seeds.md): why they failed by chance, and what gives them room.
- [Trials after 0.4.0](trials-after-0-4-0.md)
- [The undo's last checks, and the tools' older cases](the-undos-last-checks.md)
- [The brief's load after 0.4.0](the-briefs-load-after-0-4-0.md)

## Speed, cost and scale

- [The cost of an append](cost-per-append.md): fat LTO is kept, and a record in a batch misses its target of an eighth of an append.
- [The cost of a record](cost-per-record.md): a record in a batch call mostly waits for memory, and its cost could not be halved.
- [The cost of the port](cost-of-the-port.md): small changes save about 5% over HTTP/2 and nothing over HTTP/1.1, which misses the target of 25%.
- [Fan-out](fan-out.md): SSE reaches 10,000 readers within 50 ms; long-polls missed that on a busy machine.
- [What the fixes of the bugs cost](cost-of-the-fixes.md): an append takes twice as long, for about the same CPU.
- [The baseline](baseline.md): versions are measured against `4cf0f4d`, the first that worked end to end.
- [The last benchmarks](the-last-benchmarks.md): every run behind the current figures, and the figures that they replaced.
- [The history of runs](benchmark-runs.md): the benchmarks keep one table of current figures, and their runs are here. One node's highest throughput has fallen.
- [An eighth of two billion streams](an-eighth-of-the-target.md): the workload, its seeding and its store, and why replays collapsed under it.
- [The target on many machines](the-target-on-many-machines.md): what one machine could not answer.
- [The target load](the-target-load.md): eight machines carry 250,000 appends/s, and the runs that first failed say why.
- [A thousand nodes](a-thousand-nodes.md): one PostgreSQL behind PgBouncer serves 1,000 nodes with about one core.
- [Where the time goes](where-the-time-goes.md): the brief's load on 80 machines, by phase, step and resource.
- [What 22,000 more lines bought](what-the-lines-bought.md): the growth since `67822936` by part and by purpose, and the resources that have several controllers.
- [The cost of the fixes since 0.2.0](cost-of-the-fixes.md): appends and failovers against that release, and the simulation's margins.
- [The cost of the fixes after 0.3.0](cost-of-the-fixes-after-0-3-0.md): latency and CPU stay within their ranges, and memory and requests rise by up to 3%.
